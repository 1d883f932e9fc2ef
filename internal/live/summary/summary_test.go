package summary

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// rig is a registry over a table of 1,000 rows, and the caller of its summaries.
type rig struct {
	*Registry
	t   *testing.T
	db  *sqltest.DB
	pin *store.Pin
	// worked counts the rows that it was charged for, and fails is what Worked returns.
	worked  int
	fails   error
	elapsed time.Duration
	// pause is how long Worked takes.
	pause time.Duration
}

func newRig(t *testing.T, maxBytes int) *rig {
	db := sqltest.Open(t, `CREATE TABLE t (id int PRIMARY KEY, kind int, x int)`, `GRANT SELECT ON t TO authenticated`,
		`INSERT INTO t SELECT n, n % 2, 1 FROM generate_series(1, 1000) n`)
	pin := db.Store.PinHead()
	log := match.NewLog(match.Mark{Position: pin.Position(), Catalog: pin.Snapshot().Catalog()}, time.Hour)
	return &rig{Registry: NewRegistry(log, Limits{MaxBytes: maxBytes}), t: t, db: db, pin: pin}
}

func (r *rig) Worked(rows int, _ bool) error {
	r.worked += rows
	time.Sleep(r.pause)
	return r.fails
}

func (*rig) Wait(wait.Cause, <-chan struct{}) error { return errors.New("this test does not wait") }

// commit makes a commit a second after the last.
func (r *rig) commit(statements ...string) lsn.Position {
	commits := r.db.Exec(statements...)
	r.elapsed += time.Second
	for i := range commits {
		commits[i].ElapsedMicros = r.elapsed.Microseconds()
	}
	r.log.Append(commits)
	r.Tend()
	return r.db.Store.Head()
}

const byKind = `SELECT kind, sum(x) FROM t GROUP BY kind`

func (r *rig) open(sql string, position lsn.Position) *Summary {
	r.t.Helper()
	return r.openBound(r.bind(sql, position), position)
}

func (r *rig) bind(sql string, position lsn.Position) *Bound {
	r.t.Helper()
	q, err := planner.Live(r.pin.At(position).Catalog(), "authenticated", sql)
	if err != nil {
		r.t.Fatal(err)
	}
	args, err := q.Bind(nil, "authenticated", "{}", nil)
	if err != nil {
		r.t.Fatal(err)
	}
	node := q.Root.Node
	if m, ok := node.(*plan.Map); ok {
		node = m.Input
	}
	return ShapeOf(node.(*plan.Group)).Bind(args)
}

func (r *rig) openBound(b *Bound, position lsn.Position) *Summary {
	r.t.Helper()
	s, err := r.Open(b, access.Range{}, r.pin.At(position), position, r)
	if !errors.Is(err, r.fails) {
		r.t.Fatal(err)
	}
	return s
}

// sums lists the first aggregate of each total, and is "unknown" if the summary cannot tell.
func (r *rig) sums(s *Summary, position lsn.Position) string {
	totals, _, ok, _ := s.Totals(position, r)
	if !ok {
		return "unknown"
	}
	var sums []int64
	for _, total := range totals {
		v, _ := total.Parts[0].Accumulator.Result()
		sums = append(sums, v.Int())
	}
	slices.Sort(sums)
	return fmt.Sprint(sums)
}

func (r *rig) want(s *Summary, position lsn.Position, want string) {
	r.t.Helper()
	if got := r.sums(s, position); got != want {
		r.t.Errorf("at %v: got %s, want %s", position, got, want)
	}
}

func TestASummaryIsReadAtEarlierPositions(t *testing.T) {
	r := newRig(t, 1<<20)
	first := r.commit(`UPDATE t SET x = 2`)
	second := r.commit(`UPDATE t SET kind = 2 WHERE id <= 10`)
	third := r.commit(`DELETE FROM t WHERE kind = 1`)
	late := r.open(byKind, second)
	r.want(late, third, "[20 990]")
	r.want(late, second, "[20 990 990]")
	r.want(late, first, "unknown")

	// One from further back takes its place, and serves all who come later.
	early := r.open(byKind, first)
	r.want(early, third, "[20 990]")
	r.want(early, first, "[1000 1000]")
	fourth := r.commit(`UPDATE t SET x = 0`)
	r.want(late, fourth, "unknown")
	if r.worked = 0; r.open(byKind, third) != early || r.worked > 0 {
		t.Error("the summary was not used again")
	}
}

func TestHistoryIsBounded(t *testing.T) {
	r := newRig(t, 1<<20)
	first := r.db.Store.Head()
	s := r.open(byKind, first)
	for i := range 2 * spareChanges {
		r.want(s, r.commit(`UPDATE t SET x = x + 1 WHERE id = 1`), fmt.Sprintf("[500 %d]", 501+i))
	}
	r.worked = 0
	if r.want(r.open(byKind, first), first, "unknown"); r.worked > 0 {
		t.Error("a summary was built for a position that it would forget")
	}
}

func TestASummaryEndsAtACommitThatListsNoRows(t *testing.T) {
	for _, statement := range []string{`TRUNCATE t`, `ALTER TABLE t ALTER id TYPE bigint`} {
		r := newRig(t, 1<<20)
		s := r.open(byKind, r.db.Store.Head())
		before, after := r.commit(`UPDATE t SET x = 2`), r.commit(statement)
		r.want(s, after, "unknown")
		r.want(s, before, "[1000 1000]")
		later := r.commit(`INSERT INTO t VALUES (0, 0, 1)`)
		late := r.open(byKind, before)
		r.want(late, before, "[1000 1000]")
		r.want(late, after, "unknown")
		r.want(late, later, "unknown")
	}
}

func TestLateUsersShareASummary(t *testing.T) {
	r := newRig(t, 1<<20)
	first := r.commit(`UPDATE t SET x = 2`)
	r.commit(`CREATE TABLE other (id int PRIMARY KEY)`)
	second := r.commit(`UPDATE t SET x = 3`)
	r.commit(`TRUNCATE t`)
	third := r.commit(`INSERT INTO t SELECT n, n % 2, 4 FROM generate_series(1, 1000) n`)
	r.commit(`DROP TABLE other`)
	head := r.commit(`UPDATE t SET x = 5`)
	plan := r.bind(byKind, first)
	early, next := r.openBound(plan, first), r.openBound(plan, third)
	if early == nil || next == nil {
		t.Fatal("a late user must count the rows itself")
	}
	r.want(early, second, "[1500 1500]")
	r.want(early, third, "unknown")
	r.want(next, third, "[2000 2000]")
	r.want(next, head, "[2500 2500]")
	early.Close()
	next.Close()
	head = r.commit(`UPDATE t SET x = 6`)
	if r.worked = 0; r.openBound(plan, second) != early || r.openBound(plan, third) != next || r.open(byKind, head) != next || r.worked > 0 {
		t.Error("a summary was built again")
	}
	if r.open(byKind, second) != early || r.worked > 0 {
		t.Error("a plan of another catalog did not get the summary")
	}
}

func TestUsersOfAllCatalogsShareASummary(t *testing.T) {
	r := newRig(t, 1<<20)
	standing := r.open(byKind, r.db.Store.Head())
	var positions []lsn.Position
	for _, migration := range []string{
		`CREATE TABLE other (id int PRIMARY KEY)`, `ALTER TABLE other ADD y int`, `GRANT SELECT ON t TO anon`,
		`CREATE INDEX ON t (x)`, `TRUNCATE other`, `DROP TABLE other`,
	} {
		r.commit(migration)
		positions = append(positions, r.commit(`UPDATE t SET x = x + 1 WHERE id = 1`))
	}
	for i, position := range slices.Backward(positions) {
		if r.worked = 0; r.open(byKind, position) != standing || r.worked > 0 {
			t.Errorf("after migration %d the rows were added up again", i)
		}
		r.want(standing, position, fmt.Sprintf("[500 %d]", 501+i))
	}
}

// None of these migrations touches the table's rows.
func TestAQueryThatHasComeToMeanSomethingElseGetsAnotherSummary(t *testing.T) {
	for _, c := range []struct{ before, sql, migration, want string }{
		{
			`CREATE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n'`, `SELECT sum(f(x)) FROM t`,
			`CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * 2'`, "[2000]",
		},
		{
			`CREATE VIEW v AS SELECT x FROM t; GRANT SELECT ON v TO authenticated`, `SELECT sum(x) FROM v`,
			`CREATE OR REPLACE VIEW v AS SELECT x FROM t WHERE id % 4 = 0`, "[250]",
		},
		{
			`UPDATE t SET x = 1`, `SELECT sum(x) FROM t`,
			`ALTER TABLE t RENAME x TO y; ALTER TABLE t RENAME kind TO x`, "[500]",
		},
		{
			`CREATE TYPE grade AS ENUM ('2')`, `SELECT sum(x) FROM t WHERE (2 - kind)::text::grade < '2'`,
			`ALTER TYPE grade ADD VALUE '1' BEFORE '2'`, "[500]",
		},
	} {
		t.Run(c.migration, func(t *testing.T) {
			r := newRig(t, 1<<20)
			old := r.open(c.sql, r.commit(strings.Split(c.before, "; ")...))
			after := r.commit(strings.Split(c.migration, "; ")...)
			s := r.open(c.sql, after)
			if old == nil || s == nil || s == old {
				t.Fatalf("the summary was %p, and is %p", old, s)
			}
			r.want(s, after, c.want)
		})
	}
}

func TestReshapedTablesAreForgottenWithTheLog(t *testing.T) {
	r := newRig(t, 1<<20)
	if r.commit(`CREATE TABLE other (id int PRIMARY KEY)`); len(r.reshaped) != 1 {
		t.Fatalf("%d tables are noted", len(r.reshaped))
	}
	for range 4 {
		r.elapsed += time.Hour
		r.commit(`UPDATE t SET x = x + 1`)
	}
	if len(r.reshaped) > 0 {
		t.Error("the table is still noted")
	}
}

func TestASummaryGoesAMinuteAfterItsLastUser(t *testing.T) {
	r := newRig(t, 1<<20)
	s := r.open(byKind, r.db.Store.Head())
	after := func(d time.Duration) (summaries, bytes int) {
		r.elapsed += d
		r.commit(`UPDATE t SET x = x + 1 WHERE id = 1`)
		return r.Size()
	}
	if summaries, _ := after(2 * linger); summaries != 1 {
		t.Error("it went while it was used")
	}
	s.Close()
	if summaries, _ := after(linger / 2); summaries != 1 {
		t.Error("it did not wait for another user")
	}
	if summaries, bytes := after(linger); summaries+bytes+len(r.families) != 0 || !r.index.Empty() {
		t.Errorf("%d summaries and %d bytes are left", summaries, bytes)
	}
}

func TestWhatDoesNotPayIsTriedOnce(t *testing.T) {
	for sql, maxBytes := range map[string]int{`SELECT id / 2, sum(x) FROM t GROUP BY 1`: 1 << 20, `SELECT max(id), count(*) FROM t`: 16 << 10} {
		r := newRig(t, maxBytes)
		if r.open(sql, r.db.Store.Head()) != nil {
			t.Errorf("%s has a summary", sql)
		}
		if r.worked = 0; r.open(sql, r.db.Store.Head()) != nil || r.worked > 0 {
			t.Errorf("%s was read again", sql)
		}
		if _, bytes := r.Size(); bytes > 2*summaryBytes {
			t.Errorf("%s leaves %d bytes", sql, bytes)
		}
	}
}

func TestASummaryThatStopsPayingEnds(t *testing.T) {
	r := newRig(t, 1<<20)
	s := r.open(byKind, r.db.Store.Head())
	r.commit(`UPDATE t SET kind = id`)
	r.want(s, r.commit(`UPDATE t SET x = 2`), "unknown")
}

func TestAnotherUserTakesOverAbandonedWork(t *testing.T) {
	r := newRig(t, 1<<20)
	r.fails = errors.New("gone")
	if r.open(byKind, r.db.Store.Head()) != nil {
		t.Fatal("a build that failed gave a summary")
	}
	r.fails = nil
	s := r.open(byKind, r.db.Store.Head())
	before, after := r.db.Store.Head(), r.commit(`UPDATE t SET x = 2`)
	r.fails = errors.New("gone")
	r.want(s, after, "unknown") // It leaves the commit half counted.
	r.fails = nil
	r.want(s, before, "[500 500]")
	r.want(s, after, "[1000 1000]")
}

func TestASummaryThatItsUserNeverReadsKeepsNoCommitBeyondTheLog(t *testing.T) {
	r := newRig(t, 1<<20)
	s := r.open(byKind, r.commit(`UPDATE t SET x = 2`))
	for range 4 {
		r.elapsed += time.Hour
		r.commit(`UPDATE t SET x = x + 1`)
	}
	if summaries, _ := r.Size(); summaries > 0 {
		t.Error("the summary is still offered every change")
	}
	if s.Close(); r.bytes.Load() != 0 {
		t.Errorf("%d bytes are left", r.bytes.Load())
	}
}
