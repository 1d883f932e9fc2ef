package cluster

import (
	"context"
	"reflect"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// The timeline is kept apart from the tables, so that a node which gives those up still knows a former primary.
const (
	timelineFile = "timeline"
	warnEvery    = 10 * time.Second
)

// hearTimeline takes a peer's news of the primary, and reports whether the rest of its status counts.
//
// Release 0.2.0 sends no record. Its timeline is a guess, made without the servers that the operator has ruled out.
// So that is no news, and a peer that has guessed another server must not draw the node there as its reader.
func (c *Cluster) hearTimeline(status member.Status) bool {
	c.database.LearnTimeline(status.Record)
	return status.Record.Host != "" || !c.database.Contradicts(status.Timeline.Timeline())
}

func (c *Cluster) storedTimeline() (lsn.Timeline, error) {
	stored, _, err := readNote[lsn.Timeline](c, timelineFile)
	return stored, err
}

func (c *Cluster) storeTimeline() error {
	c.stored.Lock()
	defer c.stored.Unlock()
	known := c.database.Timeline()
	if reflect.DeepEqual(known, c.stored.Timeline) {
		return nil
	}
	if err := c.writeNote(timelineFile, known); err != nil {
		return err
	}
	c.stored.Timeline = known
	return nil
}

// Follow takes the operator's word that one of the URL's hosts is the primary. When it returns, the word is on this
// node's disk. Peers get it with the next status.
func (c *Cluster) Follow(ctx context.Context, host string) (lsn.Timeline, error) {
	named, err := c.database.Follow(ctx, host)
	if err == nil {
		err = context.Cause(c.ctx) // A node that has stopped has let go of its disk.
	}
	if err != nil {
		return named, err
	}
	c.config.Logger.Info("the operator has named the primary", "host", named.Host, "timeline", named.Number)
	return named, c.storeTimeline()
}

// Undecided says why the node follows none of the URL's hosts and what to run, if that takes an operator.
func (c *Cluster) Undecided() string { return c.database.Undecided() }
