package catalog

import "testing"

func threeLevels() *Catalog {
	level := func(id TableID, name string, children ...TableID) *Table {
		columns := []*Column{{Name: "n"}, {Name: "twice", Generated: "n * 2"}}
		return &Table{Object: Object{Schema: "public", Name: name}, ID: id, Columns: columns, Children: children, Partitioned: len(children) > 0}
	}
	return &Catalog{Tables: []*Table{level(1, "root", 2), level(2, "middle", 3), level(3, "leaf")}}
}

// A reader of 0.2.0 passes no doubt up.
func TestADoubtOfAMiddleLevelAloneTouchesTheReadersOfItsRoot(t *testing.T) {
	view, reads := threeLevels().Recording()
	view.AsOne(view.Tables[0])
	for name, want := range map[string]bool{"middle": true, "leaf": false} {
		if got := (&Doubt{Names: []string{name}}).Touches(reads); got != want {
			t.Errorf("a doubt of %s touches them: %v", name, got)
		}
	}
}

func TestALeafPassesUpOnlyItsDoubtOfAGeneratedColumn(t *testing.T) {
	for _, c := range []struct {
		doubted, read string
		touches       bool
	}{{"twice", "twice", true}, {"", "twice", true}, {"n", "twice", false}, {"n", "n", false}, {"", "n", false}} {
		view, reads := threeLevels().Recording()
		view.AsOne(view.Tables[0])
		view.NoteColumn(c.read)
		doubt := DoubtOfParts(map[string][]Part{"leaf": {{Schema: "public", Column: c.doubted}}})
		if view.WithAncestors(doubt, nil).Touches(reads) != c.touches {
			t.Errorf("wrong for %+v", c)
		}
	}
}
