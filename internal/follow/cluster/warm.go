package cluster

import (
	"reflect"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// The users who return to a restarted node would wait for the automatic indexes that it had. So it notes those on its disk, and builds
// them while it catches up. It is ready without them if no peer is, or after warmLimit.
const (
	indexesFile  = "indexes"
	indexesEvery = 5 * time.Second
	warmLimit    = time.Minute
)

type indexNote struct {
	History lsn.History
	Shapes  []store.IndexShape
}

// keepIndexes builds the indexes of the note, and then keeps that current for as long as the tables are in use.
func (c *Cluster) keepIndexes(h *holding, tables *store.Store) error {
	noted, _, err := readNote[indexNote](c, indexesFile)
	if err != nil {
		return err
	}
	if noted.History == h.History() {
		defer time.AfterFunc(warmLimit, func() { h.warm.Store(true) }).Stop()
		for _, built := range tables.BuildIndexes(noted.Shapes) {
			select {
			case <-built:
			case <-h.ctx.Done():
				return nil
			}
		}
	}
	h.warm.Store(true)
	for running := true; running && err == nil; {
		running = wait.Sleep(h.ctx, indexesEvery) == nil
		if now := (indexNote{h.History(), tables.IndexShapes()}); len(now.Shapes)+len(noted.Shapes) > 0 && !reflect.DeepEqual(now, noted) {
			noted, err = now, c.writeNote(indexesFile, now)
		}
	}
	return err
}

// warmEnough reports whether a node that has caught up may be ready. One that has been may have clients, who must not wait.
func (c *Cluster) warmEnough(h *holding) bool {
	if h.warm.Load() || c.served.Load() {
		return true
	}
	loads, _ := c.PeerLoads()
	return !slices.ContainsFunc(loads, func(peer member.Load) bool { return peer.Ready })
}
