package catalog

import "testing"

func TestADoubtOfTheServersSettingsSparesARelationWithoutNamesakes(t *testing.T) {
	notes := func(schema, unsupported string) *Table {
		return &Table{Object: Object{Schema: schema, Name: "notes", Grants: []Grant{{Role: Public, Privilege: "SELECT"}}}, Unsupported: unsupported}
	}
	unreadable := DoubtOfServerSettings(&Catalog{Tables: []*Table{notes("public", ""), {Object: Object{Schema: "auth", Name: "notes"}}}})
	earlier := &Doubt{Reason: ReasonSettings, Everyone: true, Only: &ServerFiles{Settings: true, Namesakes: []string{"notes"}}}
	alone := &Catalog{Tables: []*Table{notes("public", "")}}
	view, reads := alone.Recording()
	view.NoteServersPath("notes", "clerk")
	view.TableNamed("public", "notes")
	reload := DoubtOfServerSettings(alone)
	beside := func(p Part) *Doubt { return reload.Join(DoubtOfParts(map[string][]Part{"notes": {p}})) }
	for name, c := range map[string]struct {
		doubt   *Doubt
		touches bool
	}{
		"alone":                     {reload, false},
		"with the zones":            {reload.Join(DoubtOfZones()), false},
		"a later namesake":          {DoubtOfZones().Join(DoubtOfServerSettings(&Catalog{Tables: []*Table{notes("public", ""), notes("decoy", "")}})), true},
		"one that is not followed":  {DoubtOfServerSettings(&Catalog{Tables: []*Table{notes("public", ""), notes("cached", "it is materialized")}}), true},
		"a namesake that has gone":  {beside(Part{Schema: "decoy"}), true},
		"beside a new column":       {beside(Part{Schema: "public", Column: "extra"}), false},
		"one that it may not read":  {(&Catalog{Doubt: unreadable.Join(reload)}).Clone().Doubt, false},
		"one that it may have read": {unreadable.Join(DoubtOfParts(map[string][]Part{"notes": {{Schema: "auth", Grantee: Public}}})), true},
		"an earlier release's":      {unreadable.Join(earlier), true},
		"with a doubt of everyone":  {reload.Join(&Doubt{Reason: ReasonSettings, Everyone: true}), true},
	} {
		if got := c.doubt.Touches(reads); got != c.touches || got && c.doubt.ReasonFor(reads) != ReasonSettings {
			t.Errorf("%s: touched is %v, for the reason %s", name, got, c.doubt.ReasonFor(reads))
		}
		if !c.doubt.Everyone {
			t.Errorf("%s: a node of an earlier release would doubt nobody", name)
		}
	}
}
