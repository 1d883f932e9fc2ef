package source

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/follow/source/hosts"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Package choice has the rule's tables. These tests show that real servers give it the answers that it expects.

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

// newStrangers gives two servers that share no disk, as after a move by a dump. Both are on timeline 1.
func newStrangers(t *testing.T, settings ...string) pair {
	t.Parallel()
	p := pair{first: pgtest.Start(t, settings...), second: pgtest.Start(t, settings...)}
	for _, server := range []*pgtest.Server{p.first, p.second} {
		p.mirror = prepare(t, server.URL(), notes)
		p.source.Close()
		p.exec("ALTER ROLE fanlight_postgres PASSWORD 'same'")
		p.engineURL = "postgres://fanlight_postgres:same@" + p.host(server) + "/postgres"
	}
	return p
}

func (p pair) host(server *pgtest.Server) string { return hostOf(p.t, server.URL()) }

func (p pair) urlOf(servers ...*pgtest.Server) string {
	var hosts []string
	for _, server := range servers {
		hosts = append(hosts, p.host(server))
	}
	return withHosts(p.t, p.engineURL, strings.Join(hosts, ","))
}

// node is one that lists those servers, and has a timeline from its disk.
func (p pair) node(stored lsn.Timeline, servers ...*pgtest.Server) *Source {
	return open(p.t, Config{URL: p.urlOf(servers...), Timeline: stored, Roles: []string{"postgres"}})
}

// restarted is a node that lists both servers, and starts with what another knew.
func (p pair) restarted(s *Source) *Source { return p.node(s.Timeline(), p.first, p.second) }

// follower is a node that lists both servers, and has been to the first.
func (p pair) follower() *Source {
	s := p.node(lsn.Timeline{}, p.first, p.second)
	p.wantAt(s, p.first)
	return s
}

func (p pair) identityOf(server *pgtest.Server) uint64 {
	return visit(p.t, p.node(lsn.Timeline{}, server))
}

func (p pair) wantAt(s *Source, server *pgtest.Server) {
	p.t.Helper()
	wantEqual(p.t, "the server", visit(p.t, s), p.identityOf(server))
}

func (p pair) name(s *Source, server *pgtest.Server) {
	p.t.Helper()
	must(s.Follow(p.t.Context(), p.host(server)))(p.t)
	p.wantAt(s, server)
}

func (p pair) read(s *Source) {
	p.source = s
	p.beat = must(s.Seize(p.t.Context(), must(s.Control(p.t.Context()))(p.t), 8, "second"))(p.t).Beat
	check(p.t, s.widen(p.t.Context()))
	p.copy()
	check(p.t, p.connect())
	p.verify()
}

// streamEnd waits for the stream to end, and closes it.
func (p pair) streamEnd() (err error) {
	for err == nil {
		_, err = p.stream.Next(p.t.Context())
	}
	p.stream.Close()
	return err
}

// readUntilShutdown gives a pair whose primary has stopped cleanly, and the node that was reading it.
func readUntilShutdown(t *testing.T) (pair, *Source) {
	p := newPair(t)
	s := p.follower()
	p.read(s)
	p.first.Stop(t)
	_ = p.streamEnd()
	return p, s
}

// wantUndecided fails if the node follows any server before it offers the command for each of those hosts.
func wantUndecided(t *testing.T, s *Source, hosts ...string) {
	t.Helper()
	eventually(t, "the node to ask for an operator", func() bool { // A busy machine may not answer a survey in time.
		_, err := s.Visit(t.Context())
		if err == nil {
			t.Fatalf("the node follows %s", s.Timeline().Host)
		}
		for _, host := range hosts {
			if command := "fanlight follow " + host; !strings.Contains(err.Error(), command) || !strings.Contains(s.Undecided(), command) {
				return false
			}
		}
		return errors.Is(err, choice.ErrUndecided) && !errors.Is(err, ErrUnprepared)
	})
}

func TestAFailoverAfterACrashWaitsForTheOperator(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	before := s.Timeline()
	p.read(s)
	p.first.Crash(t)
	_ = p.streamEnd()
	p.second.Promote(t)
	wantUndecided(t, s, p.host(p.second)) // A drill looks the same to a node that has lost the primary.
	p.name(s, p.second)

	p.first.Restart(t)
	p.wantAt(p.restarted(s), p.second)
	missed := p.node(before, p.first, p.second)
	wantUndecided(t, missed, p.host(p.first), p.host(p.second))
	missed.LearnTimeline(s.Timeline())
	p.wantAt(missed, p.second)

	p.second.Stop(t)
	wantUndecided(t, s, p.host(p.first))
	wantUndecided(t, p.restarted(s), p.host(p.first))
	wantUndecided(t, p.node(lsn.Timeline{}, p.first, p.second), p.host(p.first))
	p.second.Restart(t)
	p.wantAt(s, p.second)
}

func TestWithFencingAFailoverNeedsNoCommand(t *testing.T) {
	p := newPair(t)
	s := open(t, Config{URL: p.urlOf(p.first, p.second), Fenced: true})
	p.wantAt(s, p.first)
	p.first.Crash(t)
	p.second.Promote(t)
	p.wantAt(s, p.second)
	p.first.Restart(t)
	p.second.Stop(t)
	wantUndecided(t, s, p.host(p.first))
}

func TestASwitchoverNeedsNoCommand(t *testing.T) {
	p, s := readUntilShutdown(t)
	p.second.Promote(t)
	p.wantAt(p.restarted(s), p.second)
	p.wantAt(s, p.second)

	p.first.Restart(t) // So it may have been a drill during a restart.
	wantUndecided(t, p.restarted(s), p.host(p.first), p.host(p.second))
}

func TestTheReaderOfADrillNoticesThatThePrimaryIsBack(t *testing.T) {
	p, s := readUntilShutdown(t)
	p.second.Promote(t)
	p.wantAt(s, p.second)
	p.ownerURL = p.second.URL()
	p.read(s)
	p.first.Restart(t)
	p.wantPromptEnd()
}

// wantPromptEnd is for a stream that has just been opened, and so has had its regular look at the other hosts.
func (p pair) wantPromptEnd() {
	p.t.Helper()
	began := time.Now()
	if err := p.streamEnd(); !errors.Is(err, choice.ErrUndecided) || time.Since(began) > hosts.CheckEvery/2 {
		p.t.Errorf("the stream ended after %v with %v", time.Since(began), err)
	}
}

func TestASwitchoverWhileNoStreamIsOpenNeedsNoCommand(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.first.Stop(t)
	p.second.Promote(t)
	p.wantAt(p.restarted(s), p.second)
}

func TestAnEarlierShutdownIsNoSwitchover(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	peer := p.restarted(s)
	p.first.Stop(t)
	p.second.Stop(t)
	p.first.Restart(t)
	p.wantAt(s, p.first)
	peer.LearnTimeline(s.Timeline())
	p.first.Stop(t)
	p.second.Restart(t)
	p.second.Promote(t)
	wantUndecided(t, peer, p.host(p.second))
}

func TestAHostThatRefusesTheLoginMayBeThePrimary(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.second.Promote(t)
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres NOLOGIN")
	s = p.restarted(s)
	wantUndecided(t, s, p.host(p.first))
	p.name(s, p.first)
	p.wantAt(p.restarted(s), p.first)
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres LOGIN")
	wantUndecided(t, p.restarted(s), p.host(p.first), p.host(p.second))
}

// The server ends the reader's other sessions first, and the reader may close its stream for that.
func TestAShutdownIsHeardAfterTheStreamWasClosed(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.read(s)
	lingering := pgtest.Connect(t, p.first.URL())
	p.first.Run(t, "pg_ctl", "stop", "--pgdata=data", "--mode=smart", "--no-wait")
	eventually(t, "the shutdown to begin", func() bool { return s.conns.Hosts.Stopping(p.host(p.first)) })
	p.stream.stop(errClosed)
	p.first.Stop(t)
	p.stream.Close()
	lingering.Close(t.Context())
	p.second.Promote(t)
	p.wantAt(s, p.second)
}

func TestAStandbyThatLacksTheEndOfTheLogIsNoSuccessor(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.read(s)
	p.second.Stop(t)
	p.exec("UPDATE notes SET id = id + 1")
	p.verify()
	p.first.Stop(t)
	_ = p.streamEnd()
	if s.Timeline().EndedAt == 0 {
		t.Error("the node did not see the stream end in order")
	}
	p.second.Restart(t)
	p.second.Promote(t)
	wantUndecided(t, s, p.host(p.second))
}

func TestARestartTakesBackTheEndOfTheStream(t *testing.T) {
	p, s := readUntilShutdown(t)
	p.first.Restart(t)
	p.wantAt(s, p.first)
	p.first.Crash(t)
	p.second.Promote(t)
	wantUndecided(t, s, p.host(p.second))
}

func TestAServerWhoseOtherHostsAreItsStandbysIsFollowed(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.first.Crash(t)
	p.second.Promote(t)
	p.first.Follow(t, p.second)
	p.wantAt(s, p.second)
}

func TestTheReaderStopsWhenAnotherHostTakesWrites(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	peer := p.restarted(s)
	p.wantAt(peer, p.first)
	p.read(s)
	p.second.Promote(t)
	p.wantPromptEnd()
	wantUndecided(t, s, p.host(p.first), p.host(p.second))

	p.second.Stop(t) // The promotion stays known, also to a node that did not see it.
	peer.LearnTimeline(s.Timeline())
	wantUndecided(t, peer, p.host(p.first))

	p.second.Restart(t)
	p.name(s, p.first) // It was a drill.
	check(t, p.connect())
	check(t, p.stream.tendOtherServers(t.Context(), p.generation))
	p.verify()
}

func TestTheReaderLeavesItsServerOnAPeersWord(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.read(s)
	p.second.Promote(t)
	peer := p.node(lsn.Timeline{}, p.first, p.second)
	p.name(peer, p.second)
	s.LearnTimeline(peer.Timeline())
	if got, _ := s.Identity(t.Context()); got == p.identityOf(p.first) { // It fails, or is at the promoted server already.
		t.Error("the reader still vouches for the former primary")
	}
	_ = p.streamEnd()
	p.wantAt(s, p.second)
}

func TestAPromotedServerInRecoveryIsNoStandbyOfTheFormerPrimary(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	p.name(s, p.second)
	p.second.WriteFile(t, "data/standby.signal", nil)
	p.second.Restart(t)
	wantUndecided(t, s, p.host(p.first))
	wantUndecided(t, p.node(lsn.Timeline{}, p.first, p.second), p.host(p.first))
	p.second.Follow(t, p.first)
	p.wantAt(s, p.first)
}

func TestAPrimaryThatStartsInRecoveryIsNoStandbyOfADrill(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	p.second.Promote(t)
	p.name(s, p.first)
	p.first.WriteFile(t, "data/standby.signal", nil)
	p.first.Restart(t)
	wantUndecided(t, p.restarted(s), p.host(p.second))
	wantUndecided(t, p.node(lsn.Timeline{}, p.first, p.second), p.host(p.second))
}

// The rival answers only after the time that a survey gives a host which it does not need.
func TestTheOperatorsWordRulesOutASlowRival(t *testing.T) {
	p := newPair(t)
	recorded := p.follower().Timeline()
	p.second.Promote(t)
	slow := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { slow.Close() })
	drilled := p.host(p.second)
	go func() {
		for node, err := slow.Accept(); err == nil; node, err = slow.Accept() {
			time.AfterFunc(2500*time.Millisecond, func() { passOn(node, drilled) })
		}
	}()
	recorded.Rivals = []string{slow.Addr().String()}
	both := withHosts(t, p.engineURL, p.host(p.first)+","+slow.Addr().String()) + "?sslmode=disable"
	eventually(t, "the rival to be ruled out", func() bool { // A busy machine may not answer a survey in time.
		return len(must(open(t, Config{URL: both, Timeline: recorded}).Follow(t.Context(), p.host(p.first)))(t).Former) == 1
	})
}

func TestANewNodeWaitsWhileThePromotedServerIsFull(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres CONNECTION LIMIT 0")
	s := p.node(lsn.Timeline{}, p.first, p.second)
	wantUndecided(t, s, p.host(p.first))
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres CONNECTION LIMIT 6")
	wantUndecided(t, s, p.host(p.first), p.host(p.second))
}

func TestOfTwoServersWithOneTimelineNumberTheNamedIsFollowed(t *testing.T) {
	p := newPair(t)
	third := p.first.NewStandby(t)
	p.first.Stop(t)
	p.second.Promote(t)
	third.Promote(t)
	s := p.node(lsn.Timeline{}, p.second, third)
	p.name(s, third)
	p.wantAt(p.node(s.Timeline(), p.second, third), third)
	third.Stop(t)
	wantUndecided(t, s, p.host(p.second))
}

func TestAHostThatIsRestoredToAnEarlierTimelineCanBeNamed(t *testing.T) {
	p := newPair(t)
	p.second.Promote(t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	p.name(s, p.second)
	later := s.Timeline()
	p.second.Follow(t, p.first) // A snapshot of the first's disk is started there.
	p.second.Stop(t)
	p.first.Stop(t)
	p.second.RemoveFile(t, "data/standby.signal")
	p.second.Restart(t)
	wantUndecided(t, s, p.host(p.second))
	p.name(s, p.second)
	s.LearnTimeline(later)
	wantEqual(t, "the timeline after a peer's old news", s.Timeline().Number, 1)
}

func TestACopyByADumpIsFollowedOnlyOnTheOperatorsWord(t *testing.T) {
	p := newStrangers(t)
	s := p.node(lsn.Timeline{}, p.first, p.second)
	wantUndecided(t, s, p.host(p.first), p.host(p.second))
	p.name(s, p.first)
	p.read(p.node(lsn.Timeline{}, p.second)) // The trial has a node of its own.
	p.first.Stop(t)
	wantUndecided(t, s, p.host(p.second))
	p.first.Restart(t)
	p.wantAt(s, p.first)

	before := s.Timeline()
	p.name(s, p.second)
	p.first.Restart(t)
	s.LearnTimeline(before)
	p.wantAt(p.restarted(s), p.second)
	p.wantAt(p.node(s.Timeline(), p.first), p.first)

	p.second.Stop(t)
	missed := p.node(before, p.first, p.second)
	missed.LearnTimeline(s.Timeline())
	wantUndecided(t, missed, p.host(p.first))
}

func TestOnlyAListedHostThatTakesWritesCanBeNamed(t *testing.T) {
	p := newPair(t)
	s := p.follower()
	before := s.Timeline()
	for name, want := range map[string]string{"elsewhere": "does not name one of the hosts", p.host(p.second): "is a standby"} {
		if _, err := s.Follow(t.Context(), name); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("naming %s gave %v", name, err)
		}
	}
	wantEqual(t, "the record", s.Timeline(), before)
}

func TestAFirstStartBesideAStandbyWithoutAReceiver(t *testing.T) {
	p := newPair(t)
	p.exec(`SET allow_system_table_mods = on; ALTER VIEW pg_catalog.pg_stat_wal_receiver RENAME TO former_receiver;
		CREATE FUNCTION unsupported() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE feature_not_supported; END';
		CREATE VIEW pg_catalog.pg_stat_wal_receiver AS SELECT WHERE unsupported()`)
	standby := pgtest.Connect(t, p.second.URL())
	eventually(t, "the standby to refuse", func() bool {
		_, err := standby.Exec(t.Context(), "SELECT FROM pg_stat_wal_receiver")
		return sqlstate.Of(err) == "0A000"
	})
	p.follower()
}
