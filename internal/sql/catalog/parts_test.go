package catalog

import "testing"

func TestAPartTouchesOnlyTheReadsThatDependOnIt(t *testing.T) {
	cat := &Catalog{}
	reading := func(read func(*Catalog)) *Reads {
		view, reads := cat.Recording()
		view.Role("clerk")
		view.TableNamed("acme", "notes")
		view.NoteColumn("id")
		read(view)
		return reads
	}
	plain, starred := reading(func(*Catalog) {}), reading(func(c *Catalog) { c.NoteWholeRow("notes") })
	searched, typed := reading(func(c *Catalog) { c.NoteSearch("notes") }), reading(func(c *Catalog) { c.Type("acme", "notes") })
	part := func(p Part) *Doubt { return DoubtOfParts(map[string][]Part{"notes": {p}}) }
	other, bare := part(Part{Schema: "globex"}), &Doubt{Reason: ReasonSchema, Names: []string{"notes"}}
	for name, test := range map[string]struct {
		doubt *Doubt
		want  [4]bool
	}{
		"the table":             {part(Part{Schema: "acme"}), [4]bool{true, true, true, true}},
		"a namesake":            {other, [4]bool{false, false, false, false}},
		"one on any path":       {part(Part{}), [4]bool{false, false, true, true}},
		"a column that is used": {part(Part{Schema: "acme", Column: "id"}), [4]bool{true, true, true, true}},
		"another column":        {part(Part{Schema: "acme", Column: "due"}), [4]bool{false, true, false, true}},
		"the role's grant":      {part(Part{Schema: "acme", Grantee: "clerk"}), [4]bool{true, true, true, true}},
		"everyone's grant":      {part(Part{Schema: "acme", Grantee: Public}), [4]bool{true, true, true, true}},
		"another role's grant":  {part(Part{Schema: "acme", Grantee: "guest"}), [4]bool{false, false, false, true}},
		"two parts":             {other.Join(part(Part{})), [4]bool{false, false, true, true}},
		"a part, then the name": {other.Join(bare), [4]bool{true, true, true, true}},
		"the name, then a part": {bare.Join(other), [4]bool{true, true, true, true}},
	} {
		var got [4]bool
		for i, reads := range []*Reads{plain, starred, searched, typed} {
			got[i] = test.doubt.Touches(reads)
		}
		if got != test.want {
			t.Errorf("%s touches %v, want %v", name, got, test.want)
		}
	}
}
