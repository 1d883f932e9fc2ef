package window

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestSortedRowsAgreeWithASortedSlice(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	order := []value.Order{{Column: 0, Descending: true}}
	compare := func(a, b value.Row) int { return value.CompareTotal(order, a, b) }
	rows, model := sortedRows{keys: &order}, []value.Row{}
	for step := range 30_000 {
		var c change
		if len(model) > 0 && r.IntN(3) == 0 {
			c.Old = model[r.IntN(len(model))]
		}
		if c.Old == "" || r.IntN(2) == 0 {
			c.New = value.NewRow(value.Int(r.Int64N(300)), value.Int(r.Int64N(3)))
		}
		from, to := rows.apply(c)
		if c.Old != "" {
			if model[from] != c.Old {
				t.Fatalf("step %d: the old row was not at rank %d", step, from)
			}
			model = slices.Delete(model, from, from+1)
		}
		if c.New != "" {
			model = slices.Insert(model, to, c.New)
		}
		if step%2500 == 2499 {
			keep := r.IntN(2) * r.IntN(len(model))
			rows.truncate(rows.placeOf(keep))
			model = model[:keep]
		}
		if step%100 == 99 && (rows.len != len(model) || !slices.IsSortedFunc(model, compare) || !slices.Equal(rows.slice(), model)) {
			t.Fatalf("step %d: the rows differ from the model", step)
		}
	}
}

func TestDiffTurnsOneResultIntoAnother(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	random := func(column int) (result delivery.Result, texts []string) {
		result.Output = []int{column}
		for range r.IntN(8) {
			result.Rows = append(result.Rows, value.NewRow(value.Int(r.Int64N(6)), value.Int(r.Int64N(6))))
			texts = append(texts, rowText(result.Rows[len(texts)], result.Output))
		}
		return result, texts
	}
	h := &harness{t: t}
	for range 2000 {
		from, before := random(0)
		to, want := random(1)
		output, edits := Diff(from, to)
		if got := h.edit(slices.Clone(before), output, edits); !slices.Equal(got, want) || slices.Equal(before, want) && len(edits) > 0 {
			t.Fatalf("from %q: got %q in %d edits, want %q", before, got, len(edits), want)
		}
	}
}
