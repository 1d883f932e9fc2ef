package cluster

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// filler counts the rows of that table at a node's head, and those that were changed.
func (n *node) filler() (rows, changed int, err error) {
	pin := n.seen().tables.PinHead()
	defer pin.Release()
	for _, table := range pin.Snapshot().Catalog().Tables {
		if table.Name == "filler" {
			err = pin.Snapshot().Read(&access.Request{Table: table.ID, Ranges: []access.Range{{}}}, func(row value.Row) bool {
				rows, changed = rows+1, changed+strings.Count(row.Value(1).Str(), "changed")
				return true
			})
		}
	}
	return rows, changed, err
}

func TestTablesLargerThanMemoryThroughACopyAPeerRestartsAndDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.exec("CREATE INDEX ON filler (body); INSERT INTO filler SELECT n, 'body ' || n FROM generate_series(1, 3000) n")
	for _, n := range f.nodes {
		n.config.MaxTablesBytes, n.config.Memory = 64<<10, new(memory.Node)
	}
	verify := func() {
		t.Helper()
		f.converge(f.nodes...)
		for _, n := range f.nodes {
			if rows, changed, err := n.filler(); rows != 3000 || changed != 30 || err != nil {
				t.Fatalf("a node has %d rows, of which %d are changed: %v", rows, changed, err)
			}
			if n.metric("fanlight_disk_reads_total") == 0 || n.metric("fanlight_partial_tables") != 1 {
				t.Fatal("a node did not read its disk")
			}
			eventually(t, "the tables and the cache are counted once", func() bool {
				return n.config.Memory.Used(memory.Tables) > 0 && n.config.Memory.Used(memory.DiskCache) == n.config.cacheBytes()
			})
		}
	}
	f.converge(f.nodes...)
	f.exec("UPDATE filler SET body = 'changed' WHERE id % 100 = 0")
	verify()
	_, others := f.reader()
	n := others[0]
	n.stop()
	verify()

	n.stop()
	names, err := n.disk.List()
	check(t, err)
	for _, name := range names {
		file, err := n.disk.Open(name)
		check(t, err)
		if size, _ := file.Size(); strings.HasSuffix(name, ".sst") && size > 8<<10 {
			_, err = file.WriteAt([]byte("damage"), 100)
			check(t, err)
		}
	}
	n.start()
	eventually(t, "it takes its peer's checkpoint", func() bool { return n.metric("fanlight_checkpoint_fetches_total") > 0 })
	verify()
}
