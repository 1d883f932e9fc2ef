package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/changelog"
)

// The timeline is kept apart from the tables, so that a node which gives those up still knows a former primary.
const (
	timelineFile  = "timeline"
	timelineEvery = 100 * time.Millisecond
	warnEvery     = 10 * time.Second
)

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
func (c *Cluster) keepTimeline(stored lsn.Timeline) {
	for running := true; running; {
		running = wait.Sleep(c.ctx, timelineEvery) == nil
		known := c.database.Timeline()
		if known == stored {
			continue
		}
		if err := changelog.WriteFile(c.dir, timelineFile, func(file io.Writer) error { return json.NewEncoder(file).Encode(known) }); err != nil {
			c.fail(fmt.Errorf("writing to %s: %w", c.config.Dir, err))
			return
		}
		stored = known
	}
}
