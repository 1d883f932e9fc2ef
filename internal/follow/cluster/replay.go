package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
)

// A log may pass through tables that do not fit in memory, though they are small again by now. A node
// would die in it at every start. So the starts that have not got through the log leave strikes on disk.
// Giving a copy up can cost a history, so a start leaves them only as far as it may have died for memory.
const (
	strikesFile = "strikes"
	maxStrikes  = 6
	// A start leaves one strike once it takes heavyBytes, since not every limit can be seen from inside.
	heavyBytes = 256 << 20
	weighEvery = 20 * time.Millisecond
)

func strikesFor(usedBytes, limitBytes int64) int {
	switch {
	case usedBytes >= limitBytes/2:
		return 2
	case usedBytes >= heavyBytes:
		return 1
	}
	return 0
}

// replay is the state of that count. Once a copy is given up, the count stands until the node has caught
// up. Otherwise nodes would hand the same log back and forth.
type replay struct {
	mu               sync.Mutex
	underWay, gaveUp bool
	// These are the strikes of earlier starts, and of this one.
	earlier, own int
	// end is where the log ended at the start.
	end        lsn.Position
	limitBytes int64
}

// recoverAtStart is recover, unless the node keeps dying in what is on its disk.
func (c *Cluster) recoverAtStart() (*replica.Replica, error) {
	r := &c.replay
	err := changelog.ReadFile(c.dir, strikesFile, func(file io.Reader) error {
		_, err := fmt.Fscan(file, &r.earlier)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, changelog.ErrCorrupt) {
		r.earlier = 0
	} else if err != nil {
		return nil, fmt.Errorf("opening %s: %w", c.config.Dir, err)
	}
	if r.earlier >= maxStrikes {
		c.config.Logger.Warn("this node has died in its own log at each of its last starts, probably for lack of memory, so it gives that copy of the tables up", "dir", c.config.Dir)
		r.underWay, r.gaveUp = true, true
		return nil, nil
	}
	held, err := c.recover()
	if held != nil {
		head, _ := held.Head()
		r.underWay, r.end, r.limitBytes = true, head.Position, MemoryLimit()
		c.weighReplay()
	}
	return held, err
}

// watchReplay keeps this start's strikes on disk, ahead of a death that gives no warning.
func (c *Cluster) watchReplay() {
	for c.ctx.Err() == nil && c.weighReplay() {
		time.Sleep(weighEvery)
	}
}

func (c *Cluster) weighReplay() (again bool) {
	r := &c.replay
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.underWay || r.gaveUp {
		return false
	}
	if strikes := strikesFor(c.config.memoryUsed(), r.limitBytes); strikes > r.own {
		r.own = strikes
		err := changelog.WriteFile(c.dir, strikesFile, func(file io.Writer) error {
			_, err := fmt.Fprint(file, r.earlier+r.own)
			return err
		})
		if err != nil {
			c.config.Logger.Warn("cannot count this start", "error", err)
		}
	}
	return true
}

// noteApplied clears the count once the tables are through the log.
func (c *Cluster) noteApplied(position lsn.Position, caughtUp bool) {
	c.endReplay(func(r *replay) bool { return caughtUp || !r.gaveUp && position >= r.end })
}

// noteReplayEnded is for a node that stops in good order, which is no death.
func (c *Cluster) noteReplayEnded() { c.endReplay(func(r *replay) bool { return !r.gaveUp }) }

func (c *Cluster) endReplay(due func(*replay) bool) {
	r := &c.replay
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.underWay || !due(r) {
		return
	}
	r.underWay = false
	if r.earlier+r.own > 0 {
		if err := errors.Join(changelog.Discard(c.dir, strikesFile), c.dir.Sync()); err != nil {
			c.config.Logger.Warn("cannot clear the count of starts", "error", err)
		}
	}
}
