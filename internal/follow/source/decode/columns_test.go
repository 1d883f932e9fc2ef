package decode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// someKnown says of some columns that have gone whether a state has them.
func someKnown(random *rand.Rand, rows *catalog.Rows, state []uint32) map[int]bool {
	has := map[int]bool{}
	for i, typ := range rows.Earlier {
		if typ != 0 && rows.Types[i] == 0 && random.IntN(2) == 0 {
			has[i] = state[i] != 0
		}
	}
	return has
}

// Columns come and go at random, and some have names of their own. A row of each state in between is then placed.
func TestARowIsPlacedRightlyOrNotAtAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		rows := &catalog.Rows{Types: []uint32{1, 1, 0, 1}, Earlier: []uint32{1, 1, 0, 1}, OwnNames: map[int]string{}}
		states := [][]uint32{rows.Earlier}
		for range 1 + random.IntN(5) {
			if random.IntN(2) == 0 {
				rows.Types = append(rows.Types, 1)
			} else {
				rows.Types[random.IntN(len(rows.Types))] = 0
			}
			states = append(states, slices.Clone(rows.Types))
		}
		table, allNamed := &catalog.Table{}, true
		for i, typ := range rows.Types {
			table.Columns = append(table.Columns, &catalog.Column{Dropped: typ == 0})
			switch {
			case i < len(rows.Earlier) && rows.Earlier[i] == typ:
			case random.IntN(2) == 0:
				rows.OwnNames[i] = fmt.Sprint(i)
			default:
				allNamed = false
			}
		}
		for _, state := range states {
			var rel relation
			var want []int
			for i, typ := range state {
				if typ != 0 {
					rel.columns, want = append(rel.columns, sentColumn{name: fmt.Sprint(i)}), append(want, i)
				}
			}
			rows.Has = someKnown(random, rows, state)
			got, err := byPlace(table, rows, &rel)
			alike := func(a, b int) bool { return a == b || rows.Types[a]+rows.Types[b] == 0 }
			if err != nil && allNamed || err == nil && !slices.EqualFunc(got, want, alike) {
				t.Fatalf("under %+v, the columns %d are taken for %d (%v)", rows, want, got, err)
			}
		}
	}
}
