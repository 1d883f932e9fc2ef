package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// The copy's snapshot saw transactions 10 and 12, and not 11, 13 or 14.
func TestABacklogIsReplayedHoweverItsCommitsAreGrouped(t *testing.T) {
	const table, copied = catalog.TableID(20000), "11:13:11"
	setCopying := func(number int64) entry.Op {
		integer := value.Type{Base: value.BaseInt8}
		cat := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{
			ID: table, Key: []int{0}, Copying: number, Columns: []*catalog.Column{{Name: "id", Type: integer}, {Name: "n", Type: integer}},
		}}}
		cat.FitBacklog()
		return entry.Op{Kind: entry.SetCatalog, Catalog: cat}
	}
	row := func(id, n int64) value.Row { return value.NewRow(value.Int(id), value.Int(n)) }
	deferred := func(transaction uint32, kind entry.OpKind, from, to value.Row) entry.Op {
		return entry.Defer(&entry.Op{Kind: kind, Table: table, Old: from, New: to}, lsn.Position(transaction), 0, transaction)
	}
	commits := [][]entry.Op{
		{setCopying(1)},
		{deferred(10, entry.Insert, "", row(1, 0))},
		{deferred(11, entry.Update, row(1, 0), value.NewRow(value.Int(3), value.Unchanged))},
		{deferred(12, entry.Delete, row(9, 0), "")},
		{{Kind: entry.Insert, Table: table, New: row(1, 7)}, {Kind: entry.Insert, Table: table, New: row(2, 7)}},
		{deferred(13, entry.Delete, row(2, 0), "")},
		{entry.NewReplay(table, copied, "20:20:", 2)},
		{entry.NewReplay(table, copied, "13:20:13", 2)},
		{deferred(14, entry.Insert, "", row(2, 8))},
		{entry.NewReplay(table, copied, copied, 0), setCopying(0)},
	}
	for group := 1; group <= len(commits); group++ {
		t.Run(fmt.Sprint("groups of ", group), func(t *testing.T) {
			s := store.New(store.Options{})
			read := func(table catalog.TableID) (rows []value.Row) {
				pin := s.PinHead()
				defer pin.Release()
				request := &access.Request{Table: table, Ranges: []access.Range{{}}, Order: []value.Order{{Column: 0}}}
				testkit.Check(t, pin.Snapshot().Read(request, func(row value.Row) bool { rows = append(rows, row); return true }))
				return rows
			}
			applied := 0
			for ops := range slices.Chunk(commits, group) {
				commit, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: slices.Concat(ops...)})
				testkit.Check(t, err)
				first := applied == 0
				applied += len(ops)
				if len(commit.Changes) > 0 || (first || applied == len(commits)) != slices.Contains(commit.Reshaped, table) {
					t.Errorf("commit %d gave %+v", applied, commit)
				}
				if applied == 8 && len(read(catalog.BacklogID)) != 1 {
					t.Error("the change that had not settled should be the one that waits")
				}
			}
			if got := read(table); !slices.Equal(got, []value.Row{row(2, 8), row(3, 7)}) {
				t.Errorf("got %v", got)
			}
		})
	}
}

// A failover can lose an ADD COLUMN that a catalog had.
func TestAMarkedTableMayHaveFewerColumnsThanItHad(t *testing.T) {
	const table = catalog.TableID(20000)
	integer := value.Type{Base: value.BaseInt8}
	id := &catalog.Column{Name: "id", Type: integer}
	shape := func(mark int64, columns ...*catalog.Column) entry.Op {
		cat := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: table, Key: []int{0}, Copying: mark, Columns: columns}}}
		cat.FitBacklog()
		return entry.Op{Kind: entry.SetCatalog, Catalog: cat}
	}
	insert := func(fields ...value.Value) entry.Op {
		return entry.Op{Kind: entry.Insert, Table: table, New: value.NewRow(fields...)}
	}
	s := store.New(store.Options{})
	apply := func(ops ...entry.Op) error {
		_, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: ops})
		return err
	}
	testkit.Check(t, apply(shape(0, id, &catalog.Column{Name: "lost", Type: integer, Missing: new("7")}), insert(value.Int(1), value.Int(7))))
	testkit.Check(t, apply(insert(value.Int(2), value.Int(7)), shape(1, id)))
	testkit.Check(t, apply(insert(value.Int(1)), shape(0, id)))
	testkit.Check(t, apply(shape(0, id, &catalog.Column{Name: "next", Type: integer, Missing: new("8")})))
	pin := s.PinHead()
	defer pin.Release()
	var rows []value.Row
	request := &access.Request{Table: table, Ranges: []access.Range{{}}, Order: []value.Order{{Column: 0}}}
	testkit.Check(t, pin.Snapshot().Read(request, func(row value.Row) bool { rows = append(rows, row); return true }))
	if !slices.Equal(rows, []value.Row{value.NewRow(value.Int(1), value.Int(8))}) {
		t.Errorf("got %v", rows)
	}
	if apply(shape(0, id)) == nil {
		t.Error("a table that is not marked has lost a column")
	}
}
