package replica

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Commit n is made at second n. It adds row n, and sets row 0 to n.
func TestARestartLeapsToTheHistoryAndCheckpointsNothingBefore(t *testing.T) {
	const commits, retain = 1000, 60
	dir, quiet := vfs.NewMemory(), func(int) error { return nil }
	options := Options{MaxLogBytes: 1 << 20, Store: store.Options{Retain: retain * time.Second}}
	number := &catalog.Column{Type: value.Of(value.BaseInt8), NotNull: true}
	table := &catalog.Table{ID: 1, Columns: []*catalog.Column{number, number}, Key: []int{0}}
	row := func(id, n int64) value.Row { return value.NewRow(value.Int(id), value.Int(n)) }
	loader := store.NewLoader(&catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{table}}, 0, options.Store)
	loader.Add(1, row(0, 0))
	tables, err := loader.Finish()
	testkit.Check(t, err)
	r, err := Create(dir, options, 7, tables, quiet)
	testkit.Check(t, err)
	for n := int64(1); n <= commits; n++ {
		ops := []entry.Op{{Kind: entry.Insert, Table: 1, New: row(n, n)}, {Kind: entry.Update, Table: 1, New: row(0, n)}}
		run, _, err := chain.NewRun([]*entry.Entry{{Position: lsn.Position(n), CommitMicros: n * 1e6, Ops: ops}}, nil)
		testkit.Check(t, err)
		head, _ := r.Head()
		r.Append(run.Link(head))
	}
	testkit.Check(t, r.Sync())

	options.MaxLogBytes = r.LogBytes() // A checkpoint is due, and half of the log is amid the leap.
	for range 2 {
		r, err = Open(dir, options)
		testkit.Check(t, err)
		tables, err = r.Load(quiet)
		testkit.Check(t, err)
		pin := tables.PinHead()
		head := int64(pin.Position())
		counter, _ := pin.Snapshot().Get(1, value.Int(0))
		if pin.Release(); head > commits-retain || head < commits-2*retain || counter != row(0, head) || tables.Stats().Rows != head+1 {
			t.Fatalf("the tables are at %d, with %d rows and the counter %v", head, tables.Stats().Rows, counter.Value(1))
		}
		_, err = r.Maintain(tables, quiet)
		testkit.Check(t, err)
	}
	if r.base == 0 {
		t.Error("no checkpoint was written")
	}
}
