package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

func TestASmallBatchOfLargeRowsIsPassedOnInPieces(t *testing.T) {
	const commits, rowBytes = 50, 1 << 20
	c := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: 1, Key: []int{0}, Columns: []*catalog.Column{{}, {}, {}}}}}
	loader := store.NewLoader(c, 0, store.Options{})
	loader.Add(1, value.NewRow(value.Int(1), value.Int(0), value.Text(strings.Repeat("x", rowBytes))))
	tables, err := loader.Finish()
	testkit.Check(t, err)
	var entries []*entry.Entry
	for n := int64(1); n <= commits; n++ {
		op := entry.Op{Kind: entry.Update, Table: 1, New: value.NewRow(value.Int(1), value.Int(n), value.Unchanged)}
		entries = append(entries, &entry.Entry{Position: lsn.Position(n), CommitMicros: n, Ops: []entry.Op{op}})
	}
	run, _, err := chain.NewRun(entries, nil)
	testkit.Check(t, err)
	var last lsn.Position
	brakes := 0
	take := func(piece []entry.Commit) {
		for _, commit := range piece {
			if last++; commit.Position != last || len(piece) > 1 {
				t.Fatalf("got %s in place of %s, among %d", commit.Position, last, len(piece))
			}
		}
	}
	rest, err := (&Applier{Spill: take, Brake: func() { brakes++ }}).Apply(tables, []*chain.Batch{run.Link(chain.Origin(7, 0))})
	testkit.Check(t, err)
	if take(rest); last != commits || brakes != commits*rowBytes/brakeBytes {
		t.Errorf("the commits end at %s, after %d brakes", last, brakes)
	}
}

func TestALargeCommitIsPassedOnApartFromItsNeighbours(t *testing.T) {
	c := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: 1, Key: []int{0}, Columns: []*catalog.Column{{}}}}}
	tables, err := store.NewLoader(c, 0, store.Options{}).Finish()
	testkit.Check(t, err)
	var entries []*entry.Entry
	for n, rows := range []int{1, 1, 10_000, 1, 1} {
		e := &entry.Entry{Position: lsn.Position(n + 1)}
		for i := range rows {
			e.Ops = append(e.Ops, entry.Op{Kind: entry.Insert, Table: 1, New: value.NewRow(value.Int(int64(n<<20 + i)))})
		}
		entries = append(entries, e)
	}
	run, _, err := chain.NewRun(entries, nil)
	testkit.Check(t, err)
	var heads []lsn.Position
	rest, err := (&Applier{Spill: func([]entry.Commit) { heads = append(heads, tables.Head()) }}).Apply(tables, []*chain.Batch{run.Link(chain.Origin(7, 0))})
	if err != nil || !slices.Equal(heads, []lsn.Position{2, 3}) || len(rest) != 2 {
		t.Errorf("commits were passed on at %v, and %d at the end: %v", heads, len(rest), err)
	}
}
