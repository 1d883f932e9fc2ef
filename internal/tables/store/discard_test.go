package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func discard(row value.Row) entry.Op { return entry.Op{Kind: entry.Discard, Table: jobs, Old: row} }

func markedDocuments() entry.Op {
	return entry.Op{Kind: entry.SetCatalog, Catalog: documents(1).Marking([]catalog.TableID{jobs})}
}

func TestDiscardsAgreeWithAModelInMemoryOnDiskAndInRewrites(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, options := rand.New(rand.NewPCG(seed, 0)), Options{MaxBytes: int64(seed) * 2 << 10}
			s, model := New(options), map[int]value.Row{}
			commit(t, s, markedDocuments())
			saved := newImage(t, s, vfs.NewMemory())
			for round := range 30 {
				var ops []entry.Op
				for range 60 {
					id := random.IntN(300)
					named := document(id, -1, value.Null)
					switch delete(model, id); random.IntN(3) {
					case 0:
						ops = append(ops, discard(named))
					case 1: // The later transaction's change stays in the backlog.
						other := entry.Op{Kind: entry.Delete, Table: jobs, Old: document(random.IntN(300), 0, value.Null)}
						ops = append(ops, entry.Defer(&other, s.Head()+1, len(ops), 30),
							entry.Defer(&entry.Op{Kind: entry.Update, Table: jobs, New: named}, s.Head()+1, len(ops)+1, 9), entry.NewOutdate(jobs, "5:5:", "20:20:", 0))
					default:
						model[id] = document(id, round, value.Null)
						ops = append(ops, discard(model[id]), insert(model[id]))
					}
				}
				if seed > 0 && random.IntN(4) == 0 {
					commitHuge(t, s, ops...)
				} else {
					commit(t, s, ops...)
				}
				if !sameRows(allRows(t, s, jobs), slices.Collect(maps.Values(model))) {
					t.Fatalf("the rows differ after round %d", round)
				}
				if random.IntN(3) == 0 {
					settle(t, s, saved)
					s = load(t, saved, options)
				}
			}
		})
	}
}

func TestADiscardSparesAKeyThatOnlyClashesAndNeedsAMark(t *testing.T) {
	row := func(key string) value.Row {
		return value.NewRow(value.Stored(value.Type{Base: value.BaseNumeric}, key), value.Int(0), value.Null)
	}
	s := New(Options{})
	commit(t, s, markedDocuments(), insert(row("1.0")), insert(row("2.0")))
	commit(t, s, discard(row("1.00")), discard(row("2.0")), entry.Op{Kind: entry.SetCatalog, Catalog: documents(1)})
	if got := allRows(t, s, jobs); !sameRows(got, []value.Row{row("1.0")}) {
		t.Errorf("got %q", got)
	}
	if _, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: []entry.Op{discard(row("1.0"))}}); err == nil {
		t.Error("a table that queries read took a discard")
	}
}
