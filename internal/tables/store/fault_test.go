package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const handles = catalog.TableID(1)

func handlesCatalog(key []int, more ...*catalog.Column) entry.Op {
	columns := []*catalog.Column{{Name: "name", Type: value.Of(value.BaseCIText)}, {Name: "n", Type: value.Of(value.BaseInt4)}}
	return entry.Op{Kind: entry.SetCatalog, Catalog: &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{
		Object: catalog.Object{Name: "handles"}, ID: handles, Columns: append(columns, more...), Key: key,
		Indexes: []*catalog.Index{{Name: "by_n", Columns: []value.Order{{Column: 1}}}},
	}}}}
}

func handle(name, n string) value.Row {
	return value.NewRow(value.CIText(name), value.Stored(value.Of(value.BaseInt4), n))
}

// failing marks each column with "x" if a fault bears on it, and otherwise with ".".
func failing(s Snapshot, columns int) (marks string) {
	fault := s.Faults([]catalog.TableID{handles})[handles]
	for column := range columns {
		marks += map[bool]string{true: "x", false: "."}[fault.Clash || slices.Contains(fault.Unreadable, column)]
	}
	return marks
}

func reloaded(t *testing.T, s *Store) *Store {
	t.Helper()
	var file bytes.Buffer
	if _, err := s.PinHead().Snapshot().WriteTo(&file); err != nil {
		t.Fatal(err)
	}
	s, err := ReadFrom(&file, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// handlesModel is a table whose index tells the cases of a name apart.
type handlesModel map[string]string

func (m handlesModel) change(rng *rand.Rand) entry.Op {
	names := []string{"ann", "Ann", "ANN", "bob", "Bob", "cy"}
	name, to, n := names[rng.IntN(len(names))], names[rng.IntN(len(names))], []string{"1", "2", "3", "4", "bad", "worse"}[rng.IntN(6)]
	op := entry.Op{Kind: entry.Update, Table: handles}
	switch old, exists := m[name]; {
	case rng.IntN(40) == 0:
		clear(m)
		op.Kind = entry.Truncate
	case !exists:
		m[name], op.Kind, op.New = n, entry.Insert, handle(name, n)
	case rng.IntN(4) > 0:
		delete(m, name)
		op.Kind, op.Old = entry.Delete, handle(name, old)
	default:
		if delete(m, name); m[to] != "" {
			to = name
		}
		m[to], op.Old, op.New = n, handle(name, old), handle(to, n)
	}
	return op
}

func (m handlesModel) failing(keyed bool) string {
	lower := map[string]bool{}
	for name := range m {
		lower[strings.ToLower(name)] = true
	}
	switch {
	case keyed && len(lower) < len(m):
		return "xx"
	case slices.ContainsFunc(slices.Collect(maps.Values(m)), func(n string) bool { return len(n) > 1 }):
		return ".x"
	default:
		return ".."
	}
}

func TestFaultsFollowTheRows(t *testing.T) {
	rng, s, m, keyed := rand.New(rand.NewPCG(1, 2)), New(Options{}), handlesModel{}, true
	commit(t, s, handlesCatalog([]int{0}))
	seen := map[string]int{}
	for step := range 5000 {
		before, was := s.PinHead(), m.failing(keyed)
		var ops []entry.Op
		for range 1 + rng.IntN(3) {
			ops = append(ops, m.change(rng))
			if rng.IntN(50) == 0 {
				keyed = !keyed
				ops = append(ops, handlesCatalog(map[bool][]int{true: {0}}[keyed]))
			}
		}
		c := commit(t, s, ops...)
		if rng.IntN(20) == 0 {
			s = reloaded(t, s)
		}
		after, want := s.PinHead(), m.failing(keyed)
		if got := failing(after.Snapshot(), 2); got != want || failing(before.Snapshot(), 2) != was || want != was && len(c.Reshaped) == 0 {
			t.Fatalf("step %d: with %v the faults went from %s to %s, want %s, and %v was reshaped", step, m, was, got, want, c.Reshaped)
		}
		seen[want]++
		var rows []value.Row
		for name, n := range m {
			rows = append(rows, handle(name, n))
		}
		order := []value.Order{{Column: 0}, {Column: 1, Descending: true}}
		got := readAll(t, after.Snapshot(), &access.Request{Table: handles, Ranges: []access.Range{{}}, Order: order})
		if !slices.IsSortedFunc(got, func(a, b value.Row) int { return value.CompareRows(order, a, b) }) || !sameRows(got, rows) {
			t.Fatalf("step %d: got %q, want %v", step, got, m)
		}
		before.Release()
		after.Release()
	}
	if min(seen["xx"], seen[".x"], seen[".."]) < 100 {
		t.Errorf("the states came up %v times", seen)
	}
}

func TestAnUnreadableDefaultFailsItsColumnWhileARowHasIt(t *testing.T) {
	s := New(Options{})
	added := catalog.Column{Name: "added", Type: value.Of(value.BaseInt4), Missing: new("bad")}
	commit(t, s, handlesCatalog([]int{0}), entry.Op{Kind: entry.Insert, Table: handles, New: handle("ann", "1")})
	for _, step := range []struct {
		op   entry.Op
		want string
	}{
		{handlesCatalog([]int{0}, &added), "..x"},
		{entry.Op{Kind: entry.Update, Table: handles, New: value.NewRow(value.CIText("ann"), value.Int(1), value.Int(2))}, "..."},
		{entry.Op{Kind: entry.Insert, Table: handles, New: handle("bob", "1")}, "..x"},
		{handlesCatalog([]int{0}, &catalog.Column{Dropped: true}), "..."},
	} {
		commit(t, s, step.op)
		for _, s := range []*Store{s, reloaded(t, s)} {
			if got := failing(s.PinHead().Snapshot(), 3); got != step.want {
				t.Errorf("after %+v the faults are %s, want %s", step.op, got, step.want)
			}
		}
	}
}
