package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheWritesToATableThatIsCopiedAgainWaitOnDisk(t *testing.T) {
	const writes, budget, copied = 2000, 16 << 10, "5:5:"
	s := New(Options{MaxBytes: budget})
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: documents(1).Marking([]catalog.TableID{jobs})}, insert(document(0, 0, value.Null)))
	saved := newImage(t, s, vfs.NewMemory())
	write := func(n int) entry.Op { // Each follows only from the one before.
		op := entry.Op{Kind: entry.Update, Table: jobs, Old: document(n, 0, value.Null), New: document(n+1, 0, value.Null)}
		return entry.Defer(&op, s.Head()+1, 0, 9)
	}
	for n := range writes {
		commit(t, s, write(n))
	}
	settle(t, s, saved)
	settle(t, s, saved)
	if held := s.TableStats()[1]; held.Rows != writes || held.MemoryBytes > budget {
		t.Fatalf("the backlog has %d rows, and takes %d bytes of memory", held.Rows, held.MemoryBytes)
	}
	for n := range 6 {
		if ops := []entry.Op{write(writes + n), entry.NewReplay(jobs, copied, "20:20:", 300)}; n == 4 {
			commitHuge(t, s, ops...)
		} else {
			commit(t, s, ops...)
		}
		if n == 2 {
			saveHead(t, s, saved)
			s = load(t, saved, Options{MaxBytes: budget})
		}
	}
	commit(t, s, entry.NewReplay(jobs, copied, copied, 0), entry.Op{Kind: entry.SetCatalog, Catalog: documents(1)})
	if got := allRows(t, s, jobs); !sameRows(got, []value.Row{document(writes+6, 0, value.Null)}) {
		t.Errorf("got %q", got)
	}
	settle(t, s, saved)
	checkNothingSpare(t, saved)
}

func TestWideRowsPassThroughTheBacklogOnTheDisk(t *testing.T) {
	const wide, budget, copied, seen, unseen = 100, 256 << 10, "5:5:", 4, 9
	row := func(n int) value.Row { return document(n, 0, value.Text(fmt.Sprintf("%10000d", n))) }
	finish := []entry.Op{entry.NewReplay(jobs, copied, copied, 0), {Kind: entry.SetCatalog, Catalog: documents(1)}}
	step := func(limit int) []entry.Op { return []entry.Op{entry.NewReplay(jobs, copied, "20:20:", limit)} }
	writes := func(transaction uint32) (ops []entry.Op) {
		for n := range wide {
			ops = append(ops, entry.Defer(new(insert(row(n))), 2, n, transaction))
		}
		return ops
	}
	for name, c := range map[string]struct {
		waiting []entry.Op
		commits [][]entry.Op
		rows    int
	}{
		"at once":          {writes(unseen), [][]entry.Op{finish}, wide},
		"in steps":         {writes(unseen), [][]entry.Op{step(40), step(50), finish}, wide},
		"steps together":   {writes(unseen), [][]entry.Op{slices.Concat(step(40), step(50)), finish}, wide},
		"dropped":          {writes(seen), [][]entry.Op{step(wide), finish}, 0},
		"in a huge commit": {nil, [][]entry.Op{writes(unseen), finish}, wide},
		"all in one":       {nil, [][]entry.Op{slices.Concat(writes(unseen), step(60)), finish}, wide},
	} {
		t.Run(name, func(t *testing.T) {
			whole := New(Options{})
			commit(t, whole, entry.Op{Kind: entry.SetCatalog, Catalog: documents(1).Marking([]catalog.TableID{jobs})})
			commit(t, whole, c.waiting...)
			saved := newImage(t, whole, vfs.NewMemory())
			s := load(t, saved, Options{MaxBytes: budget})
			s.commitBytes, s.wholeBytes = budget/2, budget/4
			for i, ops := range c.commits {
				views := slices.Collect(maps.Values(s.schema.Load().views))
				e := &entry.Entry{Position: s.Head() + 1, Ops: ops}
				if len(ops) >= wide {
					e = packed(e, 5)
				}
				_, err := s.Apply(e)
				testkit.Check(t, err)
				for _, v := range slices.AppendSeq(views, maps.Values(s.schema.Load().views)) {
					if v.slabs.usedBytes > budget {
						t.Errorf("commit %d brought %d bytes of table %d into memory", i, v.slabs.usedBytes, v.definition.ID)
					}
				}
			}
			var want []value.Row
			for n := range c.rows {
				want = append(want, row(n))
			}
			settle(t, s, saved)
			checkNothingSpare(t, saved)
			for _, s := range []*Store{s, load(t, saved, Options{MaxBytes: budget})} {
				if !sameRows(allRows(t, s, jobs), want) {
					t.Error("the rows are wrong")
				}
			}
		})
	}
}
