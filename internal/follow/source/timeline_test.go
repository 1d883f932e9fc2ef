package source

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// pair is a primary and its standby.
type pair struct {
	*mirror
	first, second *pgtest.Server
}

func newPair(t *testing.T) pair {
	t.Parallel()
	first := pgtest.Start(t)
	m := prepare(t, first.URL(), notes)
	m.source.Close()
	return pair{m, first, first.NewStandby(t)}
}

// node is one that lists those servers, and has a timeline from its disk.
func (p pair) node(stored lsn.Timeline, servers ...*pgtest.Server) *Source {
	var hosts []string
	for _, server := range servers {
		hosts = append(hosts, hostOf(p.t, server.URL()))
	}
	return open(p.t, Config{URL: withHosts(p.t, p.engineURL, strings.Join(hosts, ",")), Timeline: stored, Roles: []string{"postgres"}})
}

func (p pair) identityOf(server *pgtest.Server) uint64 {
	return visit(p.t, p.node(lsn.Timeline{}, server))
}

// failOver gives a node that has followed the promoted server, beside a former primary that takes writes.
func (p pair) failOver() *Source {
	p.first.Stop(p.t)
	p.second.Promote(p.t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	visit(p.t, s)
	p.first.Restart(p.t)
	return s
}

func wantFormerPrimary(t *testing.T, what string, s *Source) {
	t.Helper()
	eventually(t, what+" to reach the former primary", func() bool {
		_, err := s.Visit(t.Context())
		if err == nil {
			t.Fatalf("%s follows the former primary", what)
		}
		return errors.Is(err, ErrFormerPrimary)
	})
}

// The node gets the log from a peer meanwhile, and the former primary never stops.
func TestANodeThatMissedAFailoverPassesOverTheFormerPrimary(t *testing.T) {
	p := newPair(t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	visit(t, s)
	p.second.Promote(t)
	want := p.identityOf(p.second)
	eventually(t, "a visit to the promoted server", func() bool {
		s.slowSurvey.Store(nil) // A busy machine may not answer a survey in time.
		time.Sleep(awayAfter)
		return visit(t, s) == want
	})
}

func TestANewNodePassesOverAFormerPrimary(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	want := p.identityOf(p.second)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	eventually(t, "a visit to the promoted server", func() bool {
		s.vouched.Store(nil) // A busy machine may not answer a survey in time.
		return visit(t, s) == want
	})
	p.second.Stop(t)
	wantFormerPrimary(t, "the node", s)
	wantFormerPrimary(t, "a restarted node", p.node(s.Timeline(), p.first, p.second))
	told := p.node(lsn.Timeline{}, p.first, p.second)
	told.LearnTimeline(s.Timeline())
	wantFormerPrimary(t, "a new node with a peer", told)
	p.first.Restart(t)
	wantFormerPrimary(t, "a node that saw it start", s)

	t.Run("with an empty disk and no peer, while the promoted server is down", func(t *testing.T) {
		var wrong error
		if visit(t, p.node(lsn.Timeline{}, p.first, p.second)) != 0 {
			wrong = errors.New("the node follows the former primary")
		}
		testkit.KnownBug(t, "two-servers", wrong)
	})
}

func TestAnEarlierTimelineIsFollowedOnTheWordOfTheLatersHost(t *testing.T) {
	t.Parallel()
	t.Run("that is restored", func(t *testing.T) {
		p := newPair(t)
		s := p.failOver()
		later := s.Timeline()
		p.second.Follow(t, p.first) // A snapshot of the first's disk is started there.
		p.second.Stop(t)
		p.first.Stop(t)
		p.second.RemoveFile(t, "data/standby.signal")
		p.second.Restart(t)
		wantEqual(t, "the server", visit(t, s), p.identityOf(p.second))
		s.LearnTimeline(later)
		wantEqual(t, "the timeline after a peer's old news", s.Timeline().Number, 1)
	})
	t.Run("that becomes a standby of the earlier", func(t *testing.T) {
		p := newPair(t)
		s := p.failOver()
		p.second.WriteFile(t, "data/standby.signal", nil)
		p.second.Restart(t)
		for range 2 {
			wantFormerPrimary(t, "with the promoted server in recovery, the node", s)
		}
		p.second.Follow(t, p.first)
		wantEqual(t, "the server", visit(t, s), p.identityOf(p.first))
	})
	t.Run("or if that is taken out of the URL", func(t *testing.T) {
		p := newPair(t)
		peer := p.failOver()
		p.second.Stop(t)
		s := p.node(peer.Timeline(), p.first)
		s.LearnTimeline(peer.Timeline())
		wantEqual(t, "the server", visit(t, s), p.identityOf(p.first))
		wantEqual(t, "the server once it is listed again", visit(t, p.node(s.Timeline(), p.first, p.second)), p.identityOf(p.first))
	})
}

func (p pair) read(s *Source) {
	p.source = s
	p.beat = must(s.Seize(p.t.Context(), must(s.Control(p.t.Context()))(p.t), 8, "second"))(p.t).Beat
	check(p.t, s.widen(p.t.Context()))
	must(s.Identity(p.t.Context()))(p.t)
	p.copy()
	check(p.t, p.connect())
}

// beatAt leaves a heartbeat on a server, and no session.
func (p pair) beatAt(server *pgtest.Server) {
	t := p.t
	other := p.node(lsn.Timeline{}, server)
	beat := must(other.Seize(t.Context(), must(other.Control(t.Context()))(t), 9, "other"))(t).Beat
	beat.Number++
	must(other.Heartbeat(t.Context(), beat))(t)
	other.Close()
}

func TestAStandbyThatIsPromotedForADrillDrawsNoNodeAway(t *testing.T) {
	p := newPair(t)
	p.read(p.node(lsn.Timeline{}, p.first, p.second))
	p.second.Promote(t)
	want := p.identityOf(p.first)
	for _, order := range [][]*pgtest.Server{{p.first, p.second}, {p.second, p.first}} {
		eventually(t, "a new node to follow the primary", func() bool { // A busy machine may not answer a survey in time.
			p.beatAndApply()
			return attempt(t, p.node(lsn.Timeline{}, order...)) == want
		})
	}
}

func TestAReaderLeavesAFormerPrimaryOnAPeersWord(t *testing.T) {
	p := newPair(t)
	p.read(p.node(lsn.Timeline{}, p.first, p.second))
	p.second.Promote(t)
	later := p.source.Timeline()
	later.Number, later.Host = 2, hostOf(t, p.second.URL())
	p.source.LearnTimeline(later)
	if got, _ := p.source.Identity(t.Context()); got == p.identityOf(p.first) { // It fails, or is at the promoted server already.
		t.Error("the reader still vouches for the former primary")
	}
	eventually(t, "the stream to end", func() bool { _, err := p.stream.Next(t.Context()); return err != nil })
	p.stream.Close()
	wantEqual(t, "the server", visit(t, p.source), p.identityOf(p.second))
}

func TestAReaderLeavesAFormerPrimaryForAServerThatNodesHaveFollowed(t *testing.T) {
	p := newPair(t)
	p.read(p.node(lsn.Timeline{}, p.first, p.second))
	p.second.Promote(t)
	pgtest.Exec(t, p.second.URL(), "SELECT pg_create_logical_replication_slot('fanlight_postgres_1', 'pgoutput')")
	check(t, p.stream.tendOtherServers(t.Context(), 0))
	wantEqual(t, "the timeline in a drill on a copy with the slot", p.source.Timeline().Number, 1)
	p.beatAt(p.second)
	eventually(t, "the reader to notice", func() bool { return p.source.Timeline().Number == 2 })
}

func TestANodeWaitsForAPromotedServerThatIsFull(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	want := p.identityOf(p.second)
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres CONNECTION LIMIT 0")
	eventually(t, "a new node to wait", func() bool { // A busy machine may not answer a survey in time.
		_, err := p.node(lsn.Timeline{}, p.first, p.second).Visit(t.Context())
		return err != nil && strings.Contains(err.Error(), "no connection to spare")
	})
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres CONNECTION LIMIT 6")
	eventually(t, "a visit to the promoted server", func() bool { return attempt(t, p.node(lsn.Timeline{}, p.first, p.second)) == want })
}

// settlesOn makes new nodes until one has had its survey answered in time, which on a busy machine not each has.
func settlesOn(t *testing.T, want uint64, node func() *Source) {
	t.Helper()
	eventually(t, "a node to choose the right server", func() bool { return attempt(t, node()) == want })
}

func TestADrillDrawsNoNodeThatHasJustLostItsReader(t *testing.T) {
	p := newPair(t)
	reader := p.node(lsn.Timeline{}, p.first, p.second)
	identity := visit(t, reader)
	p.second.Promote(t)
	follower := func() *Source {
		s := p.node(lsn.Timeline{}, p.first, p.second)
		s.LearnReader(identity, reader.Timeline())
		time.Sleep(holdFor) // The reader has fallen silent.
		return s
	}
	wantEqual(t, "the server", visit(t, follower()), identity)
	p.first.Restart(t) // Then it was a failover.
	settlesOn(t, p.identityOf(p.second), follower)
}

func TestOfTwoServersWithOneTimelineNumberTheFollowedWins(t *testing.T) {
	p := newPair(t)
	third := p.first.NewStandby(t)
	p.first.Stop(t)
	p.second.Promote(t)
	third.Promote(t)
	p.second.Stop(t)
	reader := p.node(lsn.Timeline{}, p.second, third)
	want := visit(t, reader)
	p.second.Restart(t)
	settlesOn(t, want, func() *Source { return p.node(reader.Timeline(), p.second, third) })
	settlesOn(t, want, func() *Source {
		s := p.node(lsn.Timeline{}, p.second, third)
		s.lastRead.Store(&vouched{identity: want, at: time.Now()})
		return s
	})
}

func TestANodeThatCannotReachTheReadersServerFollowsNoOther(t *testing.T) {
	p := newPair(t)
	reader := p.node(lsn.Timeline{}, p.first, p.second)
	identity := visit(t, reader)
	p.second.Promote(t)
	p.first.Stop(t)
	s := p.node(reader.Timeline(), p.first, p.second)
	s.lastRead.Store(&vouched{identity: identity, at: time.Now().Add(time.Hour)}) // Its statuses keep coming.
	wantEqual(t, "the server while a peer reads the other", attempt(t, s), 0)
	s.lastRead.Store(&vouched{identity: identity, at: time.Now()})
	wantEqual(t, "the server afterwards", visit(t, s), p.identityOf(p.second))
}

// To the node, a primary that it alone has lost looks like one that has stopped.
func TestANodeThatLosesThePrimaryWaitsForAPeerToTakeOver(t *testing.T) {
	p := newPair(t)
	reader := p.node(lsn.Timeline{}, p.first, p.second)
	identity, followed := visit(t, reader), reader.Timeline()
	p.second.Promote(t)
	p.first.Stop(t)
	want := p.identityOf(p.second)
	// Each gives a node whose last sign of the primary is at that time.
	for name, lose := range map[string]func(*Source, time.Time){
		"the reader":     func(s *Source, at time.Time) { s.vouched.Store(&vouched{identity, followed.Host, at}) },
		"a follower":     func(s *Source, at time.Time) { s.lastRead.Store(&vouched{identity: identity, at: at}) },
		"a started node": func(s *Source, at time.Time) { s.recalled = at },
	} {
		var s *Source
		eventually(t, name+" to wait", func() bool { // A busy machine may not answer within the wait.
			s = p.node(followed, p.first, p.second)
			s.recalled = time.Time{}
			lost := time.Now().Add(-holdFor)
			lose(s, lost)
			got, err := s.Visit(t.Context())
			if got != 0 && time.Since(lost) < takeoverWait {
				t.Fatalf("%s follows the promoted standby before a peer can have taken over", name)
			}
			return errors.Is(err, errNotFollowed)
		})
		wantEqual(t, "the timeline that "+name+" tells its peers", s.Timeline(), followed)
		lose(s, time.Now().Add(-takeoverWait))
		wantEqual(t, "the server of "+name+" once no peer has taken over", visit(t, s), want)
	}
}

func TestNodesThatLoseThePrimaryForLongInADrillStayWithIt(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	// The primary keeps running. All that the node has of it is an address that no longer answers.
	lost := fmt.Sprint("127.0.0.1:", testkit.FreePort(t))
	url := withHosts(t, p.engineURL, lost+","+hostOf(t, p.second.URL()))
	s := open(t, Config{URL: url, Timeline: lsn.Timeline{Major: strconv.Itoa(pgtest.Release(t)), Number: 1, Host: lost}})
	s.recalled = time.Now().Add(-takeoverWait)
	var wrong error
	if visit(t, s) == p.identityOf(p.second) {
		wrong = errors.New("the node follows the promoted standby")
	}
	testkit.KnownBug(t, "two-servers", wrong)
}

func TestTheServerFromBeforeAnUpgradeIsAFormerPrimary(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	p.first.Stop(t)
	// The second has the higher number, but the first's host has had a later version.
	upgraded := lsn.Timeline{Major: strconv.Itoa(pgtest.Release(t) + 1), Number: 1, Host: hostOf(t, p.first.URL())}
	wantFormerPrimary(t, "a restarted node", p.node(upgraded, p.first, p.second))
	told := p.node(lsn.Timeline{}, p.first, p.second)
	want := visit(t, told)
	told.LearnTimeline(upgraded)
	wantFormerPrimary(t, "a node with a peer", told)
	wantEqual(t, "the server once the upgraded one is not listed", visit(t, p.node(upgraded, p.second)), want)
	p.first.Restart(t)
	s := p.node(upgraded, p.first, p.second)
	visit(t, s)
	wantEqual(t, "the version once its host has gone back", s.Timeline().Major, strconv.Itoa(pgtest.Release(t)))
}

func TestAnUpgradedServerWinsUnlessTheOldOneIsInUse(t *testing.T) {
	t.Parallel()
	// Both have the heartbeat, since an upgrade keeps unlogged tables.
	old := candidate{Timeline: lsn.Timeline{Major: "17", Number: 3}, identity: 1, followed: true, known: true}
	upgraded := candidate{Timeline: lsn.Timeline{Major: "18beta1", Number: 1}, identity: 3, followed: true}
	for _, old.inUse = range []bool{false, true} {
		wantEqual(t, "whether the upgraded server wins", upgraded.beats(old), !old.inUse)
		wantEqual(t, "whether the old server wins", old.beats(upgraded), old.inUse)
		wantEqual(t, "whether a server that does not answer wins", candidate{}.beats(old), false)
	}
}

func TestATrialOfAnUpgradeDrawsNoNodeAtARestart(t *testing.T) {
	t.Parallel()
	trial := candidate{Timeline: lsn.Timeline{Major: "18", Number: 1}, identity: 3, followed: true, version: 4, beat: 50}
	for name, live := range map[string]candidate{
		"has had more heartbeats":      {known: true, followed: true, version: 4, beat: 60},
		"has lost its row in a crash":  {known: true},
		"a node with no disk looks at": {followed: true, version: 5, beat: 1},
	} {
		live.Timeline, live.identity = lsn.Timeline{Major: "17", Number: 1}, 1
		if trial.beats(live) || !live.beats(trial) {
			t.Errorf("nodes leave a primary that %s", name)
		}
	}
	busy := trial
	busy.inUse, busy.version = true, 9
	for _, live := range []candidate{{inUse: true}, {known: true}} { // As a reader sees it, and just after its restart.
		if live.Timeline = (lsn.Timeline{Major: "17", Number: 1}); busy.beats(live) {
			t.Errorf("a trial with a node of its own draws nodes from %+v", live)
		}
	}
	old := candidate{Timeline: lsn.Timeline{Major: "17", Number: 1}, identity: 1, followed: true, version: 3, beat: 900}
	wantEqual(t, "whether a node with no disk takes an upgraded server that has been used since", trial.beats(old), true)
}

func TestANodeThatLosesThePrimaryTakesNoCopiedHeartbeatForItsPeers(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	p.first.Stop(t)
	p.beatAt(p.second)
	s := p.node(lsn.Timeline{Major: strconv.Itoa(pgtest.Release(t) - 1), Number: 1, Host: hostOf(t, p.first.URL())}, p.first, p.second)
	s.recalled = time.Now().Add(time.Hour)
	eventually(t, "the node to wait", func() bool {
		_, err := s.Visit(t.Context())
		if err == nil {
			t.Fatal("the node follows a trial of an upgrade before a peer can have taken over")
		}
		return errors.Is(err, errNotFollowed)
	})
	s.recalled = time.Time{}
	wantEqual(t, "the server once no peer has", visit(t, s), p.identityOf(p.second))
}

// newStrangers gives two servers that share no disk. Both are on timeline 1, and both have a heartbeat.
func newStrangers(t *testing.T) pair {
	t.Parallel()
	p := pair{first: pgtest.Start(t), second: pgtest.Start(t)}
	for _, server := range []*pgtest.Server{p.first, p.second} {
		p.mirror = prepare(t, server.URL(), notes)
		p.source.Close()
		p.exec("ALTER ROLE fanlight_postgres PASSWORD 'same'")
		p.engineURL = "postgres://fanlight_postgres:same@" + hostOf(t, server.URL()) + "/postgres"
		p.beatAt(server)
	}
	return p
}

func TestATrialWithANodeOfItsOwnDrawsNoNodeDuringARestart(t *testing.T) {
	p := newStrangers(t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	live := visit(t, s)
	own := p.node(lsn.Timeline{}, p.second)
	p.read(own)
	p.first.Stop(t)
	s.vouched.Store(&vouched{live, s.Timeline().Host, time.Now().Add(time.Hour)}) // It has only just lost that.
	wantEqual(t, "the server during a restart of the primary", attempt(t, s), 0)

	p.first.Restart(t)
	primary := must(s.candidateOf(t.Context(), pgtest.Connect(t, p.first.URL()).PgConn()))(t)
	trial := must(s.candidateOf(t.Context(), pgtest.Connect(t, p.second.URL()).PgConn()))(t)
	primary.known, primary.inUse, trial.inUse = true, false, true
	var wrong error
	if trial.beats(primary) {
		wrong = errors.New("after the restart, the node follows a copy of the same version that is in use")
	}
	testkit.KnownBug(t, "two-servers", wrong)
}

func TestTheServerFromBeforeAMoveByADumpIsAFormerPrimary(t *testing.T) {
	p := newStrangers(t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	old, before := visit(t, s), s.Timeline()
	wantEqual(t, "the first server", old, p.identityOf(p.first))
	p.first.Stop(t)
	s.vouched.Store(&vouched{old, before.Host, time.Now().Add(time.Hour)}) // It has only just lost that.
	wantEqual(t, "the server during a restart of the first", attempt(t, s), 0)
	s.vouched.Store(&vouched{old, before.Host, time.Time{}})
	wantEqual(t, "the server after the move", visit(t, s), p.identityOf(p.second))
	moved := s.Timeline()

	p.first.Restart(t)
	p.second.Stop(t)
	s.LearnTimeline(before)
	wantFormerPrimary(t, "the node", s)
	told := p.node(before, p.first, p.second)
	told.LearnTimeline(moved)
	wantFormerPrimary(t, "a node that missed the move", told)
	wantEqual(t, "the server once the new one is not listed", visit(t, p.node(moved, p.first)), p.identityOf(p.first))
	p.second.Restart(t)
	wantEqual(t, "the server once the new one is back", visit(t, s), p.identityOf(p.second))
}

func TestAServerThatIsNotSetUpMakesNoFormerPrimary(t *testing.T) {
	p := newStrangers(t)
	pgtest.Exec(t, p.second.URL(), "DROP SCHEMA fanlight CASCADE")
	settlesOn(t, p.identityOf(p.first), func() *Source { return p.node(lsn.Timeline{}, p.second, p.first) })
	s := p.node(lsn.Timeline{}, p.first, p.second)
	visit(t, s)
	followed := s.Timeline()
	p.first.Stop(t)
	s.vouched.Store(&vouched{}) // The wait for a takeover is over.
	wantEqual(t, "the server while the primary is down", attempt(t, s), 0)
	wantEqual(t, "the timeline", s.Timeline(), followed)
	fresh := p.node(lsn.Timeline{}, p.first, p.second)
	visit(t, fresh)
	wantEqual(t, "a new node's timeline", fresh.Timeline(), lsn.Timeline{})
	p.first.Restart(t)
	wantEqual(t, "the server afterwards", visit(t, s), p.identityOf(p.first))
}

func TestANodeThatMissedAnUpgradeAndStartsAloneTakesTheNewServer(t *testing.T) {
	t.Parallel()
	old := candidate{Timeline: lsn.Timeline{Major: "17", Number: 1}, identity: 1, followed: true, known: true, version: 4, beat: 50}
	upgraded := candidate{Timeline: lsn.Timeline{Major: "18", Number: 1}, identity: 3, followed: true, version: 7, beat: 9}
	var wrong error
	if !upgraded.beats(old) {
		wrong = errors.New("the node stays with the old server")
	}
	testkit.KnownBug(t, "two-servers", wrong)
}
