package fence

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// beat passes a commit without rows, which logs the catalog if that is due.
func (r *rig) beat(position lsn.Position) {
	_, err := r.account.pass(&decode.Commit{Entry: &entry.Entry{Position: position}}, nil)
	check(r.t, err)
}

// takeOver starts a fence from the catalog in the log, and ticks.
func (r *rig) takeOver() {
	r.start(r.account.logged)
	r.tick()
}

// reload returns once the fence's session has the server's new setting.
func (r *rig) reload(setting, value string) {
	r.exec("ALTER SYSTEM SET "+setting+" = "+value, "SELECT pg_reload_conf()")
	testkit.Eventually(r.t, "the reload", func() (done bool) {
		check(r.t, r.watch.conn.QueryRow(r.t.Context(), "SELECT current_setting($1) = $2", setting, value).Scan(&done))
		return done
	})
}

func writeNow() *decode.Commit {
	return &decode.Commit{Entry: &entry.Entry{CommitMicros: time.Now().UnixMicro(), Ops: []entry.Op{{Kind: entry.Insert}}}}
}

func TestAnUnwatchedReloadConcernsThoseWhomAnotherSettingFails(t *testing.T) {
	r := parallelRig(t)
	for manner, interrupt := range map[string]func(){
		"held up":  func() { r.tickedAt = r.tickedAt.Add(-blindlyUnwatchedAfter) },
		"replaced": func() { r.start(r.account.catalog) },
		"replaced twice": func() {
			r.start(r.account.catalog)
			r.tick()
			r.start(r.account.unjudged())
		},
	} {
		r.reload("row_security", "off")
		between := writeNow()
		r.reload("row_security", "on")
		interrupt()
		r.tick()
		if r.account.judgeReload(between); r.doubted("SELECT id FROM notes") == nil {
			t.Errorf("a reader that was %s trusts a write under row_security = off", manner)
		}
	}
}

// Each case has the milliseconds from the head to a heartbeat, if there is one, and to a write. Then the server restarts.
func TestAWriteThatNoReaderAttendedBeforeARestartConcernsEveryone(t *testing.T) {
	r := parallelRig(t)
	head := r.account.catalog.Clone()
	head.Stamp.Server.StartedMicros--
	headMicros := head.Stamp.LoadedMicros - time.Minute.Microseconds()
	for _, c := range []struct {
		beat, write int64
		doubted     bool
	}{{0, 100, false}, {0, 1000, true}, {5000, 5100, false}, {5000, 6000, true}} {
		r.start(head)
		r.account.attendedMicros = headMicros
		if r.tick(); c.beat != 0 {
			r.account.judgeReload(&decode.Commit{Entry: &entry.Entry{CommitMicros: headMicros + c.beat*1000, Beat: entry.Beat{Number: 1}}})
		}
		write := writeNow()
		write.CommitMicros = headMicros + c.write*1000
		if r.account.judgeReload(write); (r.doubted("SELECT id FROM notes") != nil) != c.doubted {
			t.Errorf("for %+v the doubt is %+v", c, r.account.catalog.Doubt)
		}
	}
}

// Each case has the times of the last heartbeat and of a write, in milliseconds from the new primary's last reload.
func TestAWriteThatNoReaderAttendedBeforeAPromotionConcernsEveryone(t *testing.T) {
	t.Parallel()
	promoted := pgtest.Start(t, "autovacuum=off").NewStandby(t)
	promoted.Promote(t)
	r := newRig(t, promoted, true)
	fork, err := readFork(t.Context(), r.owner)
	check(t, err)
	head := r.account.catalog.Clone()
	head.Stamp.Server.Timeline = "00000001"
	for name, c := range map[string]struct {
		position    lsn.Position
		beat, write int64
		doubted     bool
	}{
		"the old primary's last write":        {fork, 5000, 5100, false},
		"one in an outage":                    {fork, 5000, 6000, true},
		"the new primary's first":             {fork + 1, 5000, 60000, false},
		"one that the new one reloaded after": {fork + 1, -60000, -5000, true},
	} {
		r.start(head)
		r.account.attendedMicros = head.Stamp.LoadedMicros + c.beat*1000
		r.tickBeforeSurvey()
		write := writeNow()
		write.Position, write.CommitMicros = c.position, head.Stamp.LoadedMicros+c.write*1000
		if r.account.judgeReload(write); (r.doubted("SELECT id FROM notes") != nil) != c.doubted {
			t.Errorf("for %s the doubt is %+v", name, r.account.catalog.Doubt)
		}
	}
}

func TestAnUnwatchedReloadCountsThoughNoFileShowsAnEdit(t *testing.T) {
	t.Parallel()
	f := &finding{before: &catalog.Catalog{Stamp: &catalog.Stamp{LoadedMicros: time.Hour.Microseconds()}}, unticked: blindlyUnwatchedAfter}
	last := loading{at: time.Unix(7200, 0), editedAt: new(time.Unix(0, 0))}
	if !f.reloadedUnwatched(&watch{loadedMicros: last.at.UnixMicro()}, last) {
		t.Error("a file that came and went would go unseen")
	}
}

const afterAll = lsn.Position(1 << 62)

// No rows are written, so only a heartbeat could pass under the other zone.
func TestASettingThatCameAndWentIsDoubtedAtOnce(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][2]string{{"DATABASE THIS", "everyone"}, {"ROLE clerk", "@clerk"}} {
		lima, tokyo := "ALTER "+c[0]+" SET TimeZone = 'America/Lima'", "ALTER "+c[0]+" SET TimeZone = 'Asia/Tokyo'"
		r.exec(lima)
		r.findings()
		r.exec(tokyo, lima)
		r.tick()
		r.beat(1)
		early := r.account.logged
		if r.beat(afterAll); early.Doubt == nil || r.account.logged.Doubt != nil {
			t.Errorf("for %s, the doubt is %+v in the span and %+v after it", c[0], early.Doubt, r.account.logged.Doubt)
		}
		if r.takeOver(); r.findings() != "" {
			t.Errorf("a new fence doubts %s after its span", c[0])
		}
		r.start(early)
		if r.tick(); r.doubts() != c[1] {
			t.Errorf("a new fence trusts a heartbeat in the span of %s", c[0])
		}
	}
}

func TestAReloadBetweenWritesDisturbsNobody(t *testing.T) {
	r := parallelRig(t)
	cat := r.account.catalog.Clone()
	cat.Stamp.LoadedMicros--
	r.start(cat)
	r.tick()
	if r.beat(1); r.account.reload == nil || r.account.catalog.Doubt != nil {
		t.Errorf("the reload is %+v, and the doubt %+v", r.account.reload, r.account.catalog.Doubt)
	}
}

// The login may not read pg_authid, so the outage may have hidden anything about roles.
func TestARestartWithoutWritesDisturbsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), false)
	cat := r.account.catalog.Clone()
	cat.Stamp.Server.StartedMicros--
	r.start(cat)
	r.tick()
	r.account.due = true
	if r.beat(1); r.account.catalog.Doubt != nil {
		t.Errorf("there is a doubt: %+v", r.account.catalog.Doubt)
	}
	early := r.account.logged
	r.beat(afterAll)
	if r.takeOver(); r.account.reload != nil {
		t.Error("a new fence suspects the restart after its span")
	}
	r.start(early)
	r.tick()
	if r.account.judgeReload(&decode.Commit{Entry: &entry.Entry{Ops: []entry.Op{{Kind: entry.Insert}}}}); r.doubts() != "everyone" {
		t.Error("a new fence trusts a write from before the restart")
	}
}

func TestASecondSetupDoubtsNoTableThatIsNamedLikeItsOwn(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE TABLE members (id int PRIMARY KEY); CREATE TABLE control (id int PRIMARY KEY); GRANT SELECT ON members, control TO anon")
	r.settle()
	_, err := setup.Install(t.Context(), r.url, setup.Options{})
	check(t, err)
	if got := strings.Fields(r.findings()); slices.ContainsFunc(got, func(name string) bool { return name[0] != '@' && name[0] != '+' && name != "fanlight" }) {
		t.Errorf("found %q", got)
	}
}

// A new reader's head may be before commits that the last one has delivered.
func TestEachReaderEndsTheDoubtOfAReloadAtTheSameCommit(t *testing.T) {
	r := parallelRig(t)
	head := r.account.catalog.Clone()
	loaded := head.Stamp.LoadedMicros
	head.Stamp.LoadedMicros--
	commits := []struct {
		millis        int64
		rows, doubted bool
	}{{-9, false, false}, {-8, true, true}, {-7, false, true}, {1, true, true}, {-1, true, true}, {100, false, true}, {300, true, false}, {400, true, false}}
	pass := func(c *decode.Commit) (doubted bool) {
		r.account.endSpans(c.Position)
		r.account.judgeReload(c)
		r.account.log(nil)
		return r.account.logged.Doubt != nil && r.account.logged.Doubt.Everyone
	}
	for from := range commits {
		r.start(head)
		r.tick()
		for i, c := range commits[from:] {
			commit := &decode.Commit{Entry: &entry.Entry{Position: lsn.Position(1 + from + i), CommitMicros: loaded + c.millis*1000}}
			if c.rows {
				commit.Ops = []entry.Op{{Kind: entry.Insert}}
			}
			if got := pass(commit); got != c.doubted {
				t.Errorf("for the reader from commit %d, the doubt at commit %d is %v", from, from+i, got)
			}
			if i == 0 {
				head = r.account.logged
			}
		}
	}

	// Another doubt of everyone is not the reload's to end.
	r.start(head)
	r.tick()
	r.account.start(span{doubt: &catalog.Doubt{Reason: catalog.ReasonSchema, Everyone: true}, until: afterAll})
	pass(&decode.Commit{Entry: &entry.Entry{CommitMicros: loaded, Ops: []entry.Op{{Kind: entry.Insert}}}})
	r.takeOver()
	if !pass(&decode.Commit{Entry: &entry.Entry{CommitMicros: loaded + 2*reloadSlackMicros}}) {
		t.Error("a new reader has dropped another doubt with the reload's")
	}
}

func TestAnOldSessionsTimeShowsOnlyASecondReload(t *testing.T) {
	r := parallelRig(t)
	r.tick()
	seen := time.UnixMicro(r.watch.loadedMicros)
	loaded := loading{at: seen.Add(time.Second), byOld: true}
	if check(t, loaded.settle(t.Context(), r.watch)); !loaded.at.Equal(seen) {
		t.Errorf("one reload at %v counts as at %v", seen, loaded.at)
	}
	r.exec("SELECT pg_reload_conf()")
	testkit.Eventually(t, "the second reload", func() bool {
		check(t, loaded.settle(t.Context(), r.watch))
		return loaded.at.After(seen)
	})
}

func TestTwoReloadsBetweenTwoTicksConcernThoseWhomAnotherSettingFails(t *testing.T) {
	r := parallelRig(t)
	r.reload("row_security", "off")
	between := writeNow()
	r.reload("row_security", "on")
	r.tickedAt = time.Now().Add(time.Hour) // However long that took, it counts as no time.
	r.tick()
	var wrong error
	if r.account.judgeReload(between); r.doubted("SELECT id FROM notes") == nil {
		wrong = errors.New("a write under row_security = off is trusted")
	}
	testkit.KnownBug(t, "known-24-reload", wrong)
}
