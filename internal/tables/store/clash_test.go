package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

func steadyHandles() (rows []value.Row) {
	for n := range 40 {
		rows = append(rows, handle(fmt.Sprint("b", n), "2"))
	}
	return rows
}

// changes makes one commit's, which leave the steady rows as they are.
func (m handlesModel) changes(rng *rand.Rand) (ops []entry.Op) {
	for range 1 + rng.IntN(3) {
		op := m.change(rng)
		if op.Kind == entry.Update && rng.IntN(2) == 0 {
			op.New = value.NewRow(op.New.Value(0), value.Unchanged)
		}
		ops = append(ops, op)
		if op.Kind == entry.Truncate {
			for _, row := range steadyHandles() {
				ops = append(ops, entry.Op{Kind: entry.Insert, Table: handles, New: row})
			}
		}
	}
	return ops
}

// copiedHandles has the rows of a model beside the steady ones, on the disk and in memory.
func copiedHandles(t *testing.T, m handlesModel) (cold, whole *Store, saved image.Image) {
	copied := func(options Options) *Store {
		l := NewLoader(handlesCatalog([]int{0}).Catalog, 1, options)
		l.runBytes = 2 << 10
		for name, n := range m {
			l.Add(handles, handle(name, n))
		}
		l.Add(handles, steadyHandles()...)
		s, err := l.Finish()
		testkit.Check(t, err)
		return s
	}
	saved = emptyImage(t)
	cold = copied(Options{MaxBytes: 1, Image: saved})
	cold.commitBytes = 8 << 10 // That is room for a few changes, and not for the table.
	saveHead(t, cold, saved)
	return cold, copied(Options{}), saved
}

func TestAClashBringsNoOtherRowIntoMemory(t *testing.T) {
	clash := entry.Op{Kind: entry.Insert, Table: handles, New: handle("B7", "1")}
	for name, commitIt := range map[string]func(*Store){
		"a small commit": func(s *Store) { commit(t, s, clash) },
		"a huge one":     func(s *Store) { commitHuge(t, s, clash) },
		"a staged one":   func(s *Store) { commitStaged(t, s, []*entry.Part{entry.NewPart([]entry.Op{clash})}) },
		"its end": func(s *Store) {
			commit(t, s, clash)
			commit(t, s, entry.Op{Kind: entry.Delete, Table: handles, Old: clash.New})
		},
		"a new key": func(s *Store) { commit(t, s, handlesCatalog([]int{0, 1}), clash, handlesCatalog([]int{0})) },
	} {
		s, _, _ := copiedHandles(t, nil)
		commitIt(s)
		if rows, marks := s.schema.Load().views[handles].slots.used, failing(s.PinHead().Snapshot(), 1); rows > 2 || (marks == ".") != (name == "its end") {
			t.Errorf("%s brought %d rows into memory, and left the faults %s", name, rows, marks)
		}
	}
}

func TestClashesOnDiskAgreeWithThoseInMemory(t *testing.T) {
	requests := []*access.Request{{Table: handles, Ranges: []access.Range{{}}}}
	for _, equal := range []access.Equal{{Value: value.CIText("aNN")}, {Value: value.CIText("bob")}, {Column: 1, Value: value.Int(2)}} {
		requests = append(requests, &access.Request{Table: handles, Ranges: []access.Range{{Equal: []access.Equal{equal}}}})
	}
	rng, seen := rand.New(rand.NewPCG(8, *stressSeed)), map[bool]int{}
	for _, m := range []handlesModel{{}, {"ann": "1", "Ann": "bad", "ANN": "2"}} {
		s, whole, saved := copiedHandles(t, m)
		for step := range 100 {
			ops := m.changes(rng)
			apply := func() {
				s.commitBytes = 8 << 10
				if rng.IntN(8) == 0 {
					commitHuge(t, s, slices.Clone(ops)...)
				} else {
					commit(t, s, ops...)
				}
			}
			before := s.PinHead()
			commit(t, whole, ops...)
			apply()
			if rng.IntN(4) == 0 { // It starts again from a checkpoint that is behind the head.
				testkit.Check(t, before.Snapshot().Save(saved, nil, quiet))
				s = load(t, saved, Options{MaxBytes: 1})
				apply()
			}
			if before.Release(); rng.IntN(20) == 0 {
				settle(t, s, saved)
			}
			want := failing(whole.PinHead().Snapshot(), 2)
			after := s.PinHead()
			if got := failing(after.Snapshot(), 2); got != want {
				t.Fatalf("step %d: the faults are %s, want %s", step, got, want)
			}
			after.Release()
			if request := requests[rng.IntN(len(requests))]; !sameRows(rowsAtHead(t, s, request), rowsAtHead(t, whole, request)) {
				t.Fatalf("step %d: %v gives %q", step, request.Ranges, rowsAtHead(t, s, request))
			}
			if s.TableStats()[0].Partial {
				seen[want == "xx"]++
			}
		}
		settle(t, s, saved)
		checkNothingSpare(t, saved)
	}
	if min(seen[true], seen[false]) < 5 {
		t.Errorf("on the disk, the states came up %v times", seen)
	}
}
