package cluster

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestARestartedNodeHasItsIndexesWhenItIsReady(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.exec("INSERT INTO filler SELECT n, 'body ' || n FROM generate_series(1, 20000) n")
	f.converge(f.nodes...)
	reader, others := f.reader()
	reader.SetLoad(member.Load{Known: true, Ready: true})
	n := others[0]
	eventually(t, "reads to bring an index about", func() bool {
		pin := n.seen().tables.PinHead()
		defer pin.Release()
		for _, table := range pin.Snapshot().Catalog().Tables {
			if table.Name == "filler" {
				request := &access.Request{Table: table.ID, Ranges: []access.Range{{}}, Order: []value.Order{{Column: 1}}}
				check(t, pin.Snapshot().Read(request, func(value.Row) bool { return false }))
			}
		}
		return n.seen().tables.Stats().AutomaticIndexes == 1
	})
	n.stop()
	n.start()
	eventually(t, "the node to be ready", n.Ready)
	if got := n.seen().tables.Stats().AutomaticIndexes; got != 1 {
		t.Errorf("it has %d automatic indexes", got)
	}
}
