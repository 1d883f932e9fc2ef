package replica

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Later pieces read rows that earlier ones then change or delete. After each run the node starts again from its disk.
func TestRunsOfColdCommitsArriveWholeAndInOrder(t *testing.T) {
	const keys = 3000
	byScore := &catalog.Index{Columns: []value.Order{{Column: 1}}}
	c := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: 1, Key: []int{0}, Columns: []*catalog.Column{{}, {}, {}}, Indexes: []*catalog.Index{byScore}}}}
	loader, rows := store.NewLoader(c, 1, store.Options{}), map[int64]value.Row{}
	for key := range int64(keys) {
		rows[key] = value.NewRow(value.Int(key), value.Int(key%50), value.Int(0))
		loader.Add(1, rows[key])
	}
	first, err := loader.Finish()
	testkit.Check(t, err)
	r, err := Create(vfs.NewMemory(), Options{MaxLogBytes: 1 << 30, Store: store.Options{MaxBytes: 1, Retain: time.Hour}}, 7, first, quiet)
	testkit.Check(t, err)
	defer r.Close()
	random := rand.New(rand.NewPCG(1, 3))
	change := func() entry.Op {
		key := random.Int64N(keys)
		old, op := rows[key], entry.Op{Kind: entry.Update, Table: 1, New: value.NewRow(value.Int(key), value.Int(key%50+random.Int64N(8)/7), value.Int(random.Int64()))}
		rows[key] = op.New
		if old == "" {
			op.Kind = entry.Insert
		} else if random.IntN(6) == 0 {
			op = entry.Op{Kind: entry.Delete, Table: 1, Old: old}
			delete(rows, key)
		}
		return op
	}
	appendBatches := func(count int, op func() entry.Op) (batches []*chain.Batch) {
		for range count {
			head, _ := r.Head()
			run, _, err := chain.NewRun([]*entry.Entry{{Position: head.Position + 1, Ops: []entry.Op{op(), op(), op()}}, {Position: head.Position + 2, Ops: []entry.Op{op()}}}, nil)
			testkit.Check(t, err)
			batches = append(batches, run.Link(head))
			r.Append(batches[len(batches)-1])
		}
		return batches
	}
	for _, count := range []int{1, 70, 500} {
		tables, err := r.Load(quiet)
		testkit.Check(t, err)
		last, reads := tables.Head(), tables.Stats().DiskReads
		take := func(commits []entry.Commit) {
			for _, commit := range commits {
				if last++; commit.Position != last {
					t.Fatalf("got %s in place of %s", commit.Position, last)
				}
			}
		}
		rest, err := (&Applier{Spill: take}).Apply(tables, appendBatches(count, change))
		testkit.Check(t, err)
		take(rest)
		if reads = tables.Stats().DiskReads - reads; reads == 0 || reads > int64(1+4*count/pieceOps) {
			t.Errorf("%d batches waited for the disk %d times", count, reads)
		}
		var got []value.Row
		pin := tables.PinHead()
		testkit.Check(t, pin.Snapshot().Read(&access.Request{Table: 1, Ranges: []access.Range{{}}, Order: byScore.Columns}, func(row value.Row) bool { got = append(got, row); return true }))
		pin.Release()
		if slices.Sort(got); last != tables.Head() || !slices.Equal(got, slices.Sorted(maps.Values(rows))) {
			t.Fatalf("after %d batches the commits end at %s of %s, with %d rows of %d, or other ones", count, last, tables.Head(), len(got), len(rows))
		}
		testkit.Check(t, r.Sync())
		_, err = r.checkpoint(tables, tables.Head(), 0, quiet)
		testkit.Check(t, err)
	}

	tables, err := r.Load(quiet)
	testkit.Check(t, err)
	batches := slices.Concat(appendBatches(100, change), appendBatches(1, func() entry.Op { return entry.Op{Kind: entry.Update, Table: 1, New: value.NewRow(value.Int(-1))} }), appendBatches(300, change))
	if _, err := new(Applier).Apply(tables, batches); !errors.Is(err, ErrDiverged) || tables.Head() != batches[99].Last.Position {
		t.Errorf("a commit that does not fit gave %v, and left the tables at %s", err, tables.Head())
	}
}

func TestAnApplierSaysWhenTheDiskTakesNearlyAllItsTime(t *testing.T) {
	var rates []int
	a, now := Applier{Starved: func(rate int) { rates = append(rates, rate) }}, time.Unix(1, 0)
	for _, waited := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond} {
		for range 2 * starvedAfter / (100 * time.Millisecond) {
			a.noteWait(now, waited, 300)
			now = now.Add(100 * time.Millisecond)
		}
		if (len(rates) > 0) != (waited == 100*time.Millisecond) || slices.ContainsFunc(rates, func(rate int) bool { return rate < 2900 || rate > 3100 }) {
			t.Errorf("waits of %s in each 100 ms gave the rates %v", waited, rates)
		}
	}
}
