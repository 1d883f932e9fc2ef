package decode

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestTheReadingsOfARowIncludeTheTrueOne(t *testing.T) {
	t.Parallel()
	random, read := rand.New(rand.NewPCG(33, 1)), 0
	for range 3000 {
		types := []uint32{23, 23 * random.Uint32N(2), 23, 23}
		states := [][]uint32{slices.Clone(types)}
		for range 1 + random.IntN(6) {
			if random.IntN(2) == 0 {
				types = append(types, 23)
			} else {
				types[random.IntN(len(types))] = 0
			}
			states = append(states, slices.Clone(types))
		}
		var truth []int
		for i, typ := range states[random.IntN(len(states))] {
			if typ != 0 && types[i] != 0 {
				truth = append(truth, i)
			} else if typ != 0 {
				truth = append(truth, -1)
			}
		}
		readings, err := byPlace(&catalog.Rows{Earlier: states[0], Types: types}, &relation{columns: make([]sentColumn, len(truth))})
		if err != nil {
			continue
		}
		read++
		if !slices.ContainsFunc(readings, func(r []int) bool { return slices.Equal(r, truth) }) {
			t.Fatalf("after %v a row of %v is read as %v", states, truth, readings)
		}
	}
	if read < 2900 {
		t.Errorf("only %d rows could be read", read)
	}
}

func TestNamesRuleOutOnlyWhatTheyProve(t *testing.T) {
	t.Parallel()
	rel, gone := &relation{columns: []sentColumn{{name: "id"}, {name: "a"}}}, []uint32{23, 0, 23}
	for name, c := range map[string]struct {
		rows catalog.Rows
		want int
	}{
		"its name alone":                {catalog.Rows{Earlier: []uint32{23, 23}, Types: gone, Dropped: map[int]string{1: "a"}}, 1},
		"a name that the row lacks":     {catalog.Rows{Earlier: []uint32{23, 23}, Types: gone, LongDropped: map[int]string{1: "b"}}, 1},
		"a name that may be used again": {catalog.Rows{Earlier: []uint32{23, 23}, Types: gone, LongDropped: map[int]string{1: "a"}}, 2},
		"a new column, perhaps renamed": {catalog.Rows{Earlier: []uint32{23}, Types: gone, Dropped: map[int]string{1: "b"}}, 2},
	} {
		if readings, err := byPlace(&c.rows, rel); len(readings) != c.want {
			t.Errorf("%s gives %v and %v", name, readings, err)
		}
	}
}

// A new column may take any name that is free, also one that a dropped column had.
func TestNamesNeverRuleOutTheTrueReading(t *testing.T) {
	t.Parallel()
	random, first := rand.New(rand.NewPCG(33, 2)), []string{"a", "b", "c", "d"}
	for range 3000 {
		names := slices.Clone(first)
		rows := catalog.Rows{Earlier: []uint32{23, 23, 23, 23}, Types: []uint32{23, 23, 23, 23}, Dropped: map[int]string{}, LongDropped: map[int]string{}}
		states := [][]string{first}
		for range 1 + random.IntN(8) {
			i, name := random.IntN(len(names)), string(rune('a'+random.IntN(5)))
			switch free := !slices.Contains(names, name); {
			case free && names[i] != "" && random.IntN(3) == 0:
				names[i], rows.Dropped = name, nil
			case free:
				names, rows.Types = append(names, name), append(rows.Types, 23)
			case names[i] != "":
				if rows.Dropped != nil {
					rows.LongDropped[i] = names[i]
				}
				names[i], rows.Types[i] = "", 0
			}
			states = append(states, slices.Clone(names))
		}
		for _, state := range states {
			rel, truth := sentRow(state, rows.Types)
			readings, err := byPlace(&rows, rel)
			if err == nil && !slices.ContainsFunc(readings, func(r []int) bool { return slices.Equal(r, truth) }) {
				t.Fatalf("after %q a row of %q is read as %v", states, state, readings)
			}
		}
	}
}

// sentRow gives the fields of a row whose columns have these names, or none if dropped, and its true reading under later types.
func sentRow(names []string, types []uint32) (rel *relation, reading []int) {
	rel = &relation{}
	for i, name := range names {
		if name == "" {
			continue
		}
		if types[i] == 0 {
			i = -1
		}
		rel.columns, reading = append(rel.columns, sentColumn{name: name}), append(reading, i)
	}
	return rel, reading
}
