package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Both releases of format 1 store tenant() RETURNS text alike, and so does 4179e33 if it returns a domain over text.
func TestAnUpgradeRefusesOnlyFunctionsThatMayHaveLostADomain(t *testing.T) {
	text, integer := value.Of(value.BaseText), value.Of(value.BaseInt4)
	email, plain := &Domain{Name: "email", Type: text, NotNull: true}, &Domain{Name: "label", Type: text}
	for name, c := range map[string]struct {
		function Function
		domain   *Domain
		refused  bool
	}{
		"without parameters":           {Function{Result: text}, email, true},
		"with a parameter, of 4179e33": {Function{Args: []Argument{{Type: text}}, Result: integer}, email, true},
		"with a parameter, of 5b3f869": {Function{Args: []Argument{{Type: text, Position: 1}}, Result: text}, email, false},
		"with a stored domain":         {Function{Result: text, ResultDomain: "public.email"}, email, false},
		"of another type":              {Function{Result: integer}, email, false},
		"beside a bare domain":         {Function{Result: text}, plain, false},
		"that returns a table's rows":  {Function{ResultRow: "public.t", Columns: []Argument{{Type: text}}, Result: value.Of(value.BaseRecord)}, email, false},
	} {
		stored := Catalog{Version: 1, Functions: []*Function{&c.function}, Domains: []*Domain{c.domain}}
		stored.StandIn.LastID = 1
		if stored.Upgrade(); (c.function.Unsupported != "") != c.refused {
			t.Errorf("a function %s: the reason to refuse it is %q", name, c.function.Unsupported)
		}
	}
}

func TestAnUpgradeTellsConstraintsFromIndexesWhereTheirFormDoes(t *testing.T) {
	up := []value.Order{{}}
	indexes := map[*Index]Origin{
		{Columns: up}:                                              ByCreateIndex,
		{Columns: up, Unique: true}:                                ByEither,
		{Columns: up, Unique: true, Where: "a > 0"}:                ByCreateIndex,
		{Columns: []value.Order{{Descending: true}}, Unique: true}: ByCreateIndex,
		{Columns: up, Unique: true, Primary: true}:                 ByConstraint,
		{Columns: up, Unique: true, Deferrable: true}:              ByConstraint,
	}
	others := map[*OtherIndex]Origin{{Exprs: []string{`"a"`}, Unique: true}: ByEither, {Exprs: []string{"lower(a)"}, Unique: true}: ByCreateIndex}
	table := &Table{Columns: []*Column{{Name: "a"}}, Indexes: slices.Collect(maps.Keys(indexes)), OtherIndexes: slices.Collect(maps.Keys(others))}
	(&Catalog{Version: 1, Tables: []*Table{table}, StandIn: StandIn{LastID: 1}}).Upgrade()
	for index, want := range indexes {
		if index.Origin != want {
			t.Errorf("%+v must be %q", index, want)
		}
	}
	for index, want := range others {
		if index.Origin != want {
			t.Errorf("%+v must be %q", index, want)
		}
	}
}
