package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A function without parameters is stored alike by both releases of format 1, so the others tell which one wrote it.
func TestAnUpgradeDoubtsOnlyWhatTheFirstReleaseMayHaveWritten(t *testing.T) {
	text, integer := value.Of(value.BaseText), value.Of(value.BaseInt4)
	for name, c := range map[string]struct {
		others  []*Function
		refused bool
	}{
		"alone":                        {nil, false},
		"beside a function of 5b3f869": {[]*Function{{Args: []Argument{{Type: integer, Position: 1}}, Result: integer}}, false},
		"beside a function of 4179e33": {[]*Function{{Args: []Argument{{Type: integer}}, Result: integer}}, true},
		"beside one that returns a table's rows": {
			[]*Function{{ResultRow: "public.t", Columns: []Argument{{Type: integer}}, Result: value.Of(value.BaseRecord)}}, false,
		},
	} {
		tenant := &Function{Result: text}
		stored := Catalog{Version: 1, Functions: append(c.others, tenant), Domains: []*Domain{{Name: "email", Type: text, NotNull: true}}}
		stored.StandIn.LastID = 1
		if stored.Upgrade(); (tenant.Unsupported != "") != c.refused {
			t.Errorf("%s: the reason to refuse it is %q", name, tenant.Unsupported)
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
