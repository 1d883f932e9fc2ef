package sorted

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestSortedRowsAgreeWithASortedSlice(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	order := []value.Order{{Column: 0, Descending: true}}
	compare := func(a, b value.Row) int { return value.CompareTotal(order, a, b) }
	rows, model := Rows{Keys: &order}, []value.Row{}
	for step := range 30_000 {
		var c entry.Change
		if len(model) > 0 && r.IntN(3) == 0 {
			c.Old = model[r.IntN(len(model))]
		}
		if c.Old == "" || r.IntN(2) == 0 {
			c.New = value.NewRow(value.Int(r.Int64N(300)), value.Int(r.Int64N(3)))
		}
		from, to := rows.Apply(c)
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
			rows.Truncate(rows.PlaceOf(keep))
			model = model[:keep]
		}
		if step%100 == 99 && (rows.Len != len(model) || !slices.IsSortedFunc(model, compare) || !slices.Equal(rows.Slice(), model)) {
			t.Fatalf("step %d: the rows differ from the model", step)
		}
	}
}
