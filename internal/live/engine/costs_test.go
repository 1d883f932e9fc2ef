package engine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
)

func TestWorkIsChargedToTheQueryThatCausedIt(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	c.subscribe(`SELECT count(*) FROM numbers WHERE n > 7`)
	c.subscribe(`SELECT count(*) FROM numbers WHERE n > 9 -- the same`)
	// This one never changes, and is slow to find that out.
	c.subscribe(`SELECT n FROM numbers WHERE md5(repeat(n::text, 400000)) = 'secret'`)
	for n := range 30 {
		h.commit(fmt.Sprintf(`INSERT INTO numbers VALUES (%d)`, 100+n))
		c.sync()
	}
	costs := h.engine.Costs()
	slices.SortFunc(costs, func(a, b QueryCost) int { return cmp.Compare(b.CommitCores, a.CommitCores) })
	if len(costs) != 2 {
		t.Fatalf("got %+v, want two queries", costs)
	}
	if slow := costs[0]; slow.SQL != `SELECT n FROM numbers WHERE md5(repeat(n::text, ?)) = ?` || slow.Subscriptions != 1 || slow.DeliveriesPerS != 0 {
		t.Errorf("the costliest is %+v", slow)
	}
	if quick := costs[1]; quick.SQL != `SELECT count(*) FROM numbers WHERE n > ?` || quick.Subscriptions != 2 || quick.DeliveriesPerS == 0 || quick.OpensPerS == 0 {
		t.Errorf("the other is %+v", quick)
	}
	c.disconnect()
	h.eventually("no query has subscribers", func() bool {
		return !slices.ContainsFunc(h.engine.Costs(), func(c QueryCost) bool { return c.Subscriptions != 0 })
	})
}

func TestWhatAPolicyCostsIsShown(t *testing.T) {
	const (
		rows = 5000
		// Each row of numbers is one that the policy must know, and the result has only one row.
		sql = `SELECT id FROM docs`
	)
	h := newNotes(t, time.Hour, `CREATE TABLE docs (id int PRIMARY KEY)`, `GRANT SELECT ON docs TO authenticated`, `INSERT INTO docs VALUES (1)`,
		fmt.Sprintf(`INSERT INTO numbers SELECT generate_series(1, %d)`, rows), `ALTER TABLE docs ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY costly ON docs USING (length((SELECT string_agg(md5(n::text || auth.jwt()::text), '' ORDER BY n) FROM numbers)) + id > 0)`)
	in, err := h.engine.Inspect(t.Context(), user(1), delivery.Subscription{SQL: sql})
	if err != nil || in.Rows != 1 || in.Bytes < 32*rows || in.HeldBytes > 4096 {
		t.Errorf("got %+v, %v, want the policy's rows in Bytes alone", in, err)
	}
	c := h.connect(user(1))
	c.subscribe(sql)
	if costs := h.engine.Costs(); len(costs) != 1 || costs[0].Bytes < 32*rows || costs[0].RowsPerS < rows*costs[0].OpensPerS {
		t.Errorf("got %+v, want the policy's rows and bytes", costs)
	}
	c.disconnect()
	h.eventually("the query holds nothing", func() bool { return h.engine.Costs()[0].Bytes == 0 })
}

func TestSamplingKeepsItsRateAtAnyLoad(t *testing.T) {
	l := newLedger()
	now := l.periodStart
	for _, advancesPerSecond := range []int{10, 1_000_000, 5000, 50} {
		var samples int
		for second := range 600 {
			samples = 0
			for end := now + time.Second; now < end; samples++ {
				now += time.Second * time.Duration(l.skip.Load()+1) / time.Duration(advancesPerSecond)
				l.pace(now)
			}
			if want := min(advancesPerSecond, samplesPerSecond); second > 2 && math.Abs(math.Log2(float64(samples)/float64(want))) > 1.1 {
				t.Fatalf("%d advances a second gave %d samples in second %d", advancesPerSecond, samples, second)
			}
		}
	}
}

func TestQueriesPastTheBoundShareAnAccount(t *testing.T) {
	l := newLedger()
	for i := range maxAccounts + 50 {
		l.open(fmt.Sprintf("SELECT a AS name%d", i), expense{time: time.Millisecond}).subscriptions.Add(1)
	}
	if other := l.accounts[otherQueries]; len(l.accounts) != maxAccounts+1 || other.subscriptions.Load() != 50 {
		t.Errorf("there are %d accounts", len(l.accounts))
	}
}

func TestAnInspectionFindsAWindowsFamilyAndLeavesNoTrace(t *testing.T) {
	const wide, narrow = `SELECT id, tier FROM notes`, `SELECT id FROM notes WHERE id > 1`
	h := newNotes(t, time.Hour)
	h.commit(`INSERT INTO notes VALUES (2, 1, 0), (3, 2, 0), (4, 1, 1)`)
	inspect := func(sql string) *Inspection {
		in, err := h.engine.Inspect(t.Context(), user(1), delivery.Subscription{SQL: sql})
		if err != nil {
			t.Fatal(err)
		}
		return in
	}
	if in := inspect(narrow); in.Rows != 1 || in.ExaminedRows < 2 || len(in.Reads) == 0 || in.Connections != 0 || in.Child {
		t.Errorf("with no connection: %+v", in)
	}
	c := h.connect(user(1))
	c.subscribe(wide)
	if in := inspect(narrow); in.Live || !in.Child || in.Parent != wide || in.Connections != 1 || h.windows() != 1 {
		t.Errorf("beside a wider window: %+v, and %d windows", in, h.windows())
	}
	c.subscribe(narrow)
	if in := inspect(wide); !in.Live || in.Child || !slices.Equal(in.Children, []string{`SELECT id FROM notes WHERE id > ?`}) {
		t.Errorf("a live parent: %+v", in)
	}
	if _, err := h.engine.Inspect(t.Context(), user(1), delivery.Subscription{SQL: `SELECT 1 / (id - 2) FROM notes`}); err == nil {
		t.Error("a query that fails on a row was inspected")
	}
	h.commit(`INSERT INTO notes VALUES (5, 1, 0)`)
	c.want(2, "initial 2", "update 2 5")
	c.disconnect()
	h.eventually("nothing is left", func() bool { return h.windows() == 0 && !h.engine.Serves(user(1).Context) })
}

// BenchmarkAccounting gives what it adds to a user's share of a commit, with a set that has no work.
func BenchmarkAccounting(b *testing.B) {
	l, set, pass := newLedger(), window.NewSet(&window.Config{}), new(window.Pass)
	job := window.Job{Kind: window.Commit}
	for name, advance := range map[string]func(){
		"none":    func() { set.Advance(pass, job) },
		"sampled": func() { l.advance(set, pass, job) },
		"always":  func() { l.sample(set, pass, job, 1) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				advance()
			}
		})
	}
}
