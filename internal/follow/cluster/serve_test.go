package cluster

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/tables/store"
)

func TestAnEarlierReleaseIsSentNoCheckpoint(t *testing.T) {
	held, err := replica.Create(vfs.NewMemory(), replica.Options{MaxLogBytes: minLogBytes}, 7, store.New(store.Options{}), func(int) error { return nil })
	check(t, err)
	defer held.Close()
	c := new(Cluster)
	c.holding.Store(&holding{Replica: held})
	// Without a sender, anything that it wrote would panic.
	if err := (handler{c}).Serve(t.Context(), peer.Request{Kind: peer.Checkpoint, History: 7}, nil); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("got %v", err)
	}
}
