package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/ledger"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/stages"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	syncEvery     = 100 * time.Millisecond
	maintainEvery = 250 * time.Millisecond
	// A checkpoint works for checkpointBurst and then rests for checkpointRest, so that it takes a
	// third of one core and never keeps a commit waiting for long.
	checkpointBurst = 2 * time.Millisecond
	checkpointRest  = 4 * time.Millisecond
	// Queries wait while an index is built on the disk. So on a node with hurryCores, that does not
	// rest. See journal/indexes-on-disk.md.
	hurryCores = 3
	// largeBatchBytes is where applying a batch takes long enough to be worth a line in the log.
	largeBatchBytes = 32 << 20
)

// holding is a replica with the goroutines that sync it, apply it and write its checkpoints.
type holding struct {
	*replica.Replica
	ctx            context.Context
	cancel         context.CancelFunc
	applied        atomic.Uint64
	caughtUp, warm atomic.Bool
	tables         atomic.Pointer[store.Store]   // nil until they are loaded
	receipts       atomic.Pointer[ledger.Ledger] // the same
	brake          brake
}

// hold starts to use a replica. It loads the tables unless they are given. The caller holds mu.
func (c *Cluster) hold(held *replica.Replica, tables *store.Store) {
	h := &holding{Replica: held, brake: brake{rounds: make(chan chan struct{})}}
	h.ctx, h.cancel = context.WithCancel(c.ctx)
	released := make(chan struct{})
	c.released = released
	c.holding.Store(h)
	c.workers.Go(func() {
		defer close(released)
		var workers sync.WaitGroup
		workers.Go(func() { c.react(h, h.keepSynced()) })
		c.react(h, c.useTables(h, tables, &workers))
		workers.Wait()
		h.Close()
	})
}

// release stops using the replica. The caller holds mu.
func (c *Cluster) release() {
	if h := c.holding.Swap(nil); h != nil {
		h.cancel()
	}
}

// react deals with an error from a replica. Damaged data can be replaced, but a disk that fails or
// is full stops the node: its peers carry on, and what it has synced stays good.
func (c *Cluster) react(h *holding, err error) {
	switch {
	case err == nil || h.ctx.Err() != nil:
	case errors.Is(err, replica.ErrDiverged):
		c.tell(func(m *member.Member, _ time.Duration) { m.Diverged(h.History(), err) })
	case errors.Is(err, changelog.ErrCorrupt):
		c.tell(func(m *member.Member, _ time.Duration) {
			if c.holding.Load() == h {
				c.config.Logger.Warn("the data on disk is damaged, and will be replaced", "error", err)
				c.release()
				m.Discarded()
			}
		})
	default:
		c.fail(fmt.Errorf("cannot use %s: %w", c.config.Dir, err))
	}
}

// checkDisk stops the node if an error that may have come from anywhere came from its disk.
func (c *Cluster) checkDisk(err error) {
	if onDisk := (*fs.PathError)(nil); errors.As(err, &onDisk) {
		c.fail(fmt.Errorf("cannot use %s: %w", c.config.Dir, err))
	}
}

func (h *holding) keepSynced() error {
	for {
		stopping := wait.Sleep(h.ctx, syncEvery) != nil
		if err := h.Sync(); err != nil || stopping {
			return err
		}
	}
}

func (c *Cluster) useTables(h *holding, tables *store.Store, workers *sync.WaitGroup) (err error) {
	if tables == nil {
		end := memory.BeFrugal()
		tables, err = h.Load(c.newMeter("loading the checkpoint").progress(h.ctx))
		if end(); err != nil {
			return err
		}
	}
	h.tables.Store(tables)
	c.consumer.Install(h.History(), tables)
	c.noteApplied(tables.Head(), false)
	workers.Go(func() { c.react(h, c.maintain(h, tables)) })
	workers.Go(func() { c.react(h, c.keepIndexes(h, tables)) })
	workers.Go(func() { c.react(h, keepUp(h.ctx, h, tables.Head)) })
	return c.apply(h, tables)
}

func (c *Cluster) apply(h *holding, tables *store.Store) error {
	cursor := h.Cursor(tables.Head())
	defer cursor.Close()
	defer context.AfterFunc(h.ctx, tables.Abandon)()
	advance := func(commits []entry.Commit) {
		c.metrics.delays.NoteCommits(stages.Applied, time.Now(), commits)
		c.consumer.Advance(commits)
		c.metrics.delays.NoteCommits(stages.Advanced, time.Now(), commits)
		c.metrics.countCommits(commits)
	}
	brake := func() { h.brake.slow(h.ctx, tables.Strain) }
	receipts := ledger.New(tables.Head(), c.config.ledgerLimits())
	h.receipts.Store(receipts)
	applier := replica.Applier{Spill: advance, Brake: brake, Read: receipts.Add, Starved: func(rowsPerSecond int) {
		c.config.Logger.Warn("commits change rows that are not in memory about as fast as this node can read them, or faster", "rows_per_second", rowsPerSecond,
			"remedy", "give it a disk with more random reads a second, or raise --max-tables-mib")
	}}
	replayed := c.newMeter("catching up with the log")
	return cursor.Each(h.ctx, func(batches []*chain.Batch) error {
		last := batches[len(batches)-1]
		if last.Bytes() > largeBatchBytes {
			c.config.Logger.Info("applying a large transaction", "position", last.Last.Position, "mib", last.Bytes()>>20)
		}
		if slices.ContainsFunc(batches, func(b *chain.Batch) bool { return !entry.Joinable(b.Parts) }) {
			defer memory.BeFrugal()()
		} else if slices.ContainsFunc(batches, func(b *chain.Batch) bool { return len(b.Parts) > 0 }) {
			memory.Postpone()
		}
		if err := c.awaitRevocations(h.ctx, last.Last.Position); err != nil {
			return err
		}
		commits, err := applier.Apply(tables, batches)
		if err != nil {
			return err
		}
		advance(commits)
		brake()
		h.applied.Store(uint64(last.Last.Position))
		if h.caughtUp.Load() {
			return nil
		}
		for _, batch := range batches {
			replayed.add(batch.Bytes())
		}
		caughtUp := c.staleness(h) < staleAfter/2 && c.warmEnough(h)
		if c.noteApplied(last.Last.Position, caughtUp); caughtUp {
			h.caughtUp.Store(true)
			c.served.Store(true)
			c.config.Logger.Info("caught up with the primary", "position", last.Last.Position)
		}
		return nil
	}, func(parts []*entry.Part) error {
		memory.Postpone()
		tables.FetchAhead(parts)
		c.consumer.Foresee(tables.Stage(parts))
		return nil
	})
}

// restOfCheckpoint leaves most of the checkpoint's share to a gentle collection, which takes about as much.
func restOfCheckpoint() time.Duration {
	if memory.IsMarkingGently() {
		return 5 * checkpointRest
	}
	return checkpointRest
}

func (c *Cluster) maintain(h *holding, tables *store.Store) error {
	accounts := c.config.openAccounts()
	defer accounts.close()
	pause := maintainEvery
	for {
		endRound, ok := h.brake.nextRound(h.ctx, pause)
		if !ok {
			return nil
		}
		accounts.count(tables)
		hurries := tables.FilesIndex() && runtime.GOMAXPROCS(0) >= hurryCores
		began := time.Now()
		rested := began
		wrote, err := h.Maintain(tables, func(int) (err error) {
			if !hurries && time.Since(rested) > checkpointBurst && !h.Backlogged() && !h.brake.waiting.Load() {
				err, rested = wait.Sleep(h.ctx, restOfCheckpoint()), time.Now()
			}
			return errors.Join(err, h.ctx.Err())
		})
		if endRound(); err != nil {
			return err
		}
		if wrote {
			c.metrics.checkpoints.Inc()
			c.config.Logger.Debug("wrote a checkpoint", "mib", h.CheckpointBytes()>>20, "took", time.Since(began))
		}
		pause = maintainEvery
		if tables.FilesIndex() {
			pause = checkpointRest
		}
	}
}
