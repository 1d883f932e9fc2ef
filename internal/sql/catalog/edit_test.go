package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func manyTables(count int) *Catalog {
	c := small()
	c.Stamp = &Stamp{Versions: map[string]int64{}, Rows: map[TableID]*Rows{}, Known: map[string]string{"pg_policy": strings.Repeat("[1,2),", count)}}
	for i := range count {
		addTable(c, 100+i)
	}
	return c
}

func addTable(c *Catalog, id int) {
	name := fmt.Sprint("t", id%50)
	c.Tables = append(c.Tables, &Table{Object: Object{Schema: fmt.Sprint("s", id/50), Name: name}, ID: TableID(id), Columns: []*Column{{Name: "id"}}})
	c.Stamp.Versions[name] ^= int64(id) << 50
	c.Stamp.Rows[TableID(id)] = &Rows{Types: []uint32{23}}
}

func TestEditsLeadToTheSameCatalogAndAreSmall(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 33))
	logged := manyTables(200).Clone()
	held := logged.Clone()
	for step := range 150 {
		next := logged.Clone()
		for range random.IntN(4) {
			i := 2 + random.IntN(len(next.Tables)-2)
			table := next.Tables[i]
			changes := []func(){
				func() { addTable(next, 1000+random.IntN(1<<20)) },
				func() { delete(next.Stamp.Rows, table.ID); next.Tables = slices.Delete(next.Tables, i, i+1) },
				func() { next.Tables[2], next.Tables[i] = table, next.Tables[2] },
				func() { table.Name += "é" },
				func() { table.Columns[0].NotNull = !table.Columns[0].NotNull },
				func() { next.Stamp.Rows[table.ID].Earlier = []uint32{} },
				func() { next.Stamp.Rows[table.ID] = &Rows{} },
				func() { delete(next.Stamp.Versions, table.Name) },
				func() { next.Stamp.Known["pg_policy"] += "[7,8)," },
				func() { next.Zones = strings.Repeat("zone\n", 100) + string(rune('é'+random.IntN(3))) + "\n" },
				func() { next.Doubt = &Doubt{Names: []string{table.Name}, Everyone: i%2 == 0} },
				func() { next.Doubt, next.Settings, next.Views = nil, nil, nil },
				func() { next.Settings, next.Views = map[string]Setting{table.Name: {}}, append(next.Views, &View{}) },
			}
			changes[random.IntN(len(changes))]()
		}
		next.Stamp.Edition++
		edit, was := logged.EditTo(next), string(mustEncode(held))
		edited, err := held.WithEdit(edit)
		if err != nil || string(mustEncode(edited)) != string(mustEncode(next)) || string(mustEncode(held)) != was || len(edit) > 1200 {
			t.Fatalf("step %d fails (%v) with %s", step, err, edit)
		}
		if _, err := edited.WithEdit(edit); !errors.Is(err, ErrOtherEdition) {
			t.Fatalf("a second time gives %v", err)
		}
		if edited.Tables[0] != held.Tables[0] {
			t.Fatal("an unchanged table was copied")
		}
		logged, held = next, edited
	}
}
