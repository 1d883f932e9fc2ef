package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// The timeline is kept apart from the tables, so that a node which gives those up still knows a former primary.
const (
	timelineFile  = "timeline"
	timelineEvery = 100 * time.Millisecond
	warnEvery     = 10 * time.Second
)

// hearTimeline takes a peer's news of the primary, and reports whether the rest of its status counts.
//
// Release 0.2.0 sends no record. Its timeline is a guess, made without the servers that the operator has ruled out.
// So that is no news, and a peer that has guessed another server must not draw the node there as its reader.
func (c *Cluster) hearTimeline(status member.Status) bool {
	c.database.LearnTimeline(status.Record)
	return status.Record.Host != "" || !c.database.Contradicts(status.Timeline.Timeline())
}

// storedTimeline gives none if the file is damaged. Peers have it too.
func (c *Cluster) storedTimeline() (stored lsn.Timeline, err error) {
	err = changelog.ReadFile(c.dir, timelineFile, func(file io.Reader) error {
		text, err := io.ReadAll(file)
		if err == nil && json.Unmarshal(text, &stored) != nil {
			return changelog.ErrCorrupt
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, changelog.ErrCorrupt) {
		return lsn.Timeline{}, nil
	} else if err != nil {
		return stored, fmt.Errorf("opening %s: %w", c.config.Dir, err)
	}
	return stored, nil
}

// keepTimeline writes each change to disk, until the node stops.
func (c *Cluster) keepTimeline() {
	for running := true; running; {
		running = wait.Sleep(c.ctx, timelineEvery) == nil
		if err := c.storeTimeline(); err != nil {
			c.fail(err)
			return
		}
	}
}

func (c *Cluster) storeTimeline() error {
	c.stored.Lock()
	defer c.stored.Unlock()
	known := c.database.Timeline()
	if !known.Replaces(c.stored.Timeline) {
		return nil
	}
	if err := changelog.WriteFile(c.dir, timelineFile, func(file io.Writer) error { return json.NewEncoder(file).Encode(known) }); err != nil {
		return fmt.Errorf("writing to %s: %w", c.config.Dir, err)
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
