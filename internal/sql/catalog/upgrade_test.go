package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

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
