package catalog

import (
	"errors"
	"reflect"
	"testing"
)

func small() *Catalog {
	return &Catalog{
		Version: Version,
		Roles:   []*Role{{Name: "clerk", Inherits: []string{"staff"}}, {Name: "staff"}, {Name: "guest"}},
		Tables: []*Table{
			{Object: Object{Schema: "public", Name: "jobs"}, ID: 1, Columns: []*Column{{Name: "id"}}, Policies: []*Policy{}},
			{Object: Object{Schema: "public", Name: "sites"}, ID: 2},
		},
		Settings: map[string]Setting{"app.mode": {Value: "on"}},
	}
}

func TestDifferences(t *testing.T) {
	names := func(names ...string) *Doubt { return &Doubt{Reason: ReasonSchema, Names: names} }
	for name, test := range map[string]struct {
		change func(*Catalog)
		want   *Doubt
	}{
		"nothing":       {func(*Catalog) {}, nil},
		"an index":      {func(c *Catalog) { c.Tables[0].Indexes = []*Index{{Name: "i"}} }, nil},
		"a doubt":       {func(c *Catalog) { c.Doubt = &Doubt{Everyone: true} }, nil},
		"another order": {func(c *Catalog) { c.Tables[0], c.Tables[1] = c.Tables[1], c.Tables[0] }, nil},
		"a column":      {func(c *Catalog) { c.Tables[0].Columns[0].NotNull = true }, names("jobs")},
		"a rename":      {func(c *Catalog) { c.Tables[0].Name = "tasks" }, names("jobs", "tasks")},
		"a schema":      {func(c *Catalog) { c.Tables[0].Schema = "old" }, names("jobs")},
		"a drop":        {func(c *Catalog) { c.Tables = c.Tables[:1] }, names("sites")},
		"a function":    {func(c *Catalog) { c.Functions = []*Function{{Object: Object{Name: "f"}}} }, names("f")},
		"a membership":  {func(c *Catalog) { c.Roles[0].Inherits = nil }, &Doubt{Reason: ReasonRoles, Roles: []string{"clerk"}}},
		"a setting":     {func(c *Catalog) { c.Settings = nil }, &Doubt{Reason: ReasonSettings, Names: []string{"app.mode"}}},
		"the collation": {func(c *Catalog) { c.Collation.Locale = "C" }, &Doubt{Reason: ReasonSchema, Everyone: true}},
		"a cast":        {func(c *Catalog) { c.Casts = []*Cast{{Name: "int4", Target: "text"}} }, names("int4")},
		"two kinds": {
			func(c *Catalog) { c.Roles[2].BypassRLS, c.Tables[1].Owner = true, "guest" },
			&Doubt{Reason: ReasonSchema, Roles: []string{"guest"}, Names: []string{"sites"}},
		},
	} {
		after := small().Clone()
		test.change(after)
		if got := Differences(small(), after); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: the differences are %+v, want %+v", name, got, test.want)
		}
	}
}

func TestAnIndexChangesItsTable(t *testing.T) {
	after := small()
	after.Tables[1].Indexes = []*Index{{Name: "i"}}
	if got := Changes(small(), after); got == nil || !reflect.DeepEqual(got.Names, []string{"sites"}) {
		t.Errorf("the changes are %+v", got)
	}
}

func TestADoubtTouchesWhatWasLookedUp(t *testing.T) {
	view, reads := small().Recording()
	view.Authority("clerk")
	view.TableNamed("public", "absent")
	view.Table(2)
	for _, test := range []struct {
		doubt  *Doubt
		reason string // empty if it does not touch
	}{
		{nil, ""},
		{&Doubt{Reason: ReasonSchema, Names: []string{"jobs", "staff"}, Roles: []string{"guest", "sites"}}, ""},
		{&Doubt{Reason: ReasonSchema, Names: []string{"absent"}}, ReasonSchema},
		{&Doubt{Reason: ReasonSchema, Names: []string{"sites"}}, ReasonSchema},
		{&Doubt{Reason: ReasonSchema, Roles: []string{"staff"}}, ReasonRoles},
		{&Doubt{Reason: ReasonSettings, Everyone: true}, ReasonSettings},
	} {
		if touches := test.doubt.Touches(reads); touches != (test.reason != "") || touches && test.doubt.ReasonFor(reads) != test.reason {
			t.Errorf("%+v touches the reads: %v, want the reason %q", test.doubt, touches, test.reason)
		}
	}
	if view.Table(3); !(&Doubt{Names: []string{"jobs"}}).Touches(reads) {
		t.Error("a table that was missed by its ID may turn up under any name")
	}
}

func TestADatabasesCatalogInFormat1IsRefused(t *testing.T) {
	if _, err := Decode([]byte(`{"version": 1, "doubt": {"everyone": true, "answer": "0/16B3748"}}`)); !errors.Is(err, ErrFormat) {
		t.Errorf("got %v", err)
	}
}
