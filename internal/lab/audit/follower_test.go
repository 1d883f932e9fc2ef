package audit

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestTheFollowersOwnAdditionsAreNoWrites(t *testing.T) {
	t.Parallel()
	const table = 20000
	describe := func(changed lsn.Position, doubt *catalog.Doubt, mark int64) entry.Op {
		cat := &catalog.Catalog{Release: 18, Stamp: &catalog.Stamp{Changed: changed}, Doubt: doubt, Tables: []*catalog.Table{{ID: table, Copying: mark}}}
		return entry.Op{Kind: entry.SetCatalog, Catalog: cat}
	}
	f := &follower{catalog: describe(1, nil, 0).Catalog}
	for i, step := range []struct {
		name  string
		op    entry.Op
		write bool
	}{
		{"a row", entry.Op{Kind: entry.Insert, Table: table}, true},
		{"a migration", describe(2, &catalog.Doubt{}, 1), true},
		{"another within its doubt", describe(3, &catalog.Doubt{}, 1), true},
		{"the end of the doubt", describe(3, nil, 1), false},
		{"a copied row", entry.Op{Kind: entry.Insert, Table: table}, false},
		{"a row in the backlog", entry.Op{Kind: entry.Insert, Table: catalog.BacklogID}, true},
		{"the end of the copy", describe(3, nil, 0), false},
		{"a doubt alone", describe(3, &catalog.Doubt{}, 0), true},
	} {
		position := lsn.Position(i + 1)
		f.keep(&entry.Entry{Position: position, Ops: []entry.Op{step.op}}, nil)
		if write := f.lastWrite().Position == position; write != step.write {
			t.Errorf("%s counts as a write: %v", step.name, write)
		}
	}
}
