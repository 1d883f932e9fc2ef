package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
)

// A log may pass through tables that do not fit in memory, though they are small again by now. A node
// would die in it at every start. So the starts that have not got through the log are counted on disk.
const (
	startsFile = "starts"
	maxStarts  = 3
)

// replay is the state of that count. Once a copy is given up, the count stands until the node has caught
// up. Otherwise nodes would hand the same log back and forth.
type replay struct {
	mu              sync.Mutex
	counted, gaveUp bool
	// end is where the log ended at the start.
	end lsn.Position
}

// recoverAtStart is recover, unless the node keeps dying in what is on its disk.
func (c *Cluster) recoverAtStart() (*replica.Replica, error) {
	starts := 0
	err := changelog.ReadFile(c.dir, startsFile, func(r io.Reader) error {
		_, err := fmt.Fscan(r, &starts)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, changelog.ErrCorrupt) {
		return nil, fmt.Errorf("opening %s: %w", c.config.Dir, err)
	}
	if err == nil && starts >= maxStarts {
		c.config.Logger.Warn("this node has died in its own log at each of its last starts, probably for lack of memory, so it gives that copy of the tables up", "starts", starts, "dir", c.config.Dir)
		c.replay.counted, c.replay.gaveUp = true, true
		return nil, nil
	}
	held, err := c.recover()
	if held == nil {
		return nil, err
	}
	head, _ := held.Head()
	c.replay.counted, c.replay.end = true, head.Position
	err = changelog.WriteFile(c.dir, startsFile, func(w io.Writer) error {
		_, err := fmt.Fprint(w, starts+1)
		return err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot use %s: %w", c.config.Dir, err), held.Close())
	}
	return held, nil
}

// noteApplied clears the count once the tables are through the log.
func (c *Cluster) noteApplied(position lsn.Position, caughtUp bool) {
	c.clearStarts(func(r *replay) bool { return caughtUp || !r.gaveUp && position >= r.end })
}

// noteReplayEnded is for a node that stops in good order, which is no death.
func (c *Cluster) noteReplayEnded() { c.clearStarts(func(r *replay) bool { return !r.gaveUp }) }

func (c *Cluster) clearStarts(due func(*replay) bool) {
	r := &c.replay
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counted && due(r) {
		r.counted = false
		if err := errors.Join(c.dir.Remove(startsFile), c.dir.Sync()); err != nil {
			c.config.Logger.Warn("cannot clear the count of starts", "error", err)
		}
	}
}
