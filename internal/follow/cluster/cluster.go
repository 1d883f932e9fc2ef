// Package cluster keeps one node's tables current from the primary's log, together with its peers.
//
// The decisions are made by package member, which is pure. This package gives it a clock, sockets,
// a disk and the database.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// farewell gives the last statuses time to leave, so that the standby takes over at once.
const farewell = 50 * time.Millisecond

// Consumer follows the tables. Its methods are never called concurrently.
type Consumer interface {
	// Install replaces the tables. Commits follow from their head. They may be old, or even from
	// another database, so nobody may be answered from them until Ready.
	Install(lsn.History, *store.Store)
	// Advance passes commits that were just applied, in order, heartbeats included. The slice is
	// used again, so the consumer copies those that it keeps. If it blocks, only this node's tables fall behind.
	Advance([]entry.Commit)
	// Foresee passes changes that open transactions are expected to make. Any of them may be wrong.
	Foresee([]entry.TableChange)
}

// Cluster is one node's part in a cluster.
type Cluster struct {
	config   Config
	consumer Consumer
	started  time.Time
	dir      *vfs.Watched
	database *source.Source
	network  *peer.Network
	metrics  *metrics
	proofs   proofs
	wanted   wantedProof
	// awakeUntil is how long, from started, a client needs no Rouse.
	awakeUntil atomic.Int64
	wake       *time.Timer // the member's WakeAfter
	replay     replay
	// served is set once the node has been ready.
	served atomic.Bool
	// warming is set while a standby prepares for a takeover.
	warming atomic.Bool
	// undecided spaces out the warnings that the primary is not known.
	undecided rate.Sometimes
	// stored is the timeline on disk. Its lock is held while that is written.
	stored struct {
		sync.Mutex
		lsn.Timeline
	}
	notes       notes
	revocations revocations

	// ctx ends when the node stops, with the reason as its cause.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	done    chan struct{}
	failure error

	// mu guards member and all that its Host changes. Nothing blocks while it is held.
	mu     sync.Mutex
	member *member.Member
	feed   *feed
	// usesDatabase is what the member said at the last tick, which was at tickedAt.
	usesDatabase bool
	tickedAt     time.Duration
	holding      atomic.Pointer[holding] // nil while the node has no replica
	// released is closed when the last holding has let go of the disk and the consumer.
	released <-chan struct{}
}

// Start opens the node's disk and joins the cluster. It does not wait for the tables. The node runs
// until ctx ends or it fails.
func Start(ctx context.Context, config Config, consumer Consumer) (*Cluster, error) {
	disk, err := vfs.OpenDisk(config.Dir)
	if err != nil {
		return nil, err
	}
	c, err := start(ctx, config, consumer, disk, disk.Close)
	if err != nil {
		disk.Close()
	}
	return c, err
}

func start(ctx context.Context, config Config, consumer Consumer, dir vfs.Dir, closeDir func() error) (_ *Cluster, err error) {
	if err := changelog.ClaimForNode(dir); err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", config.Dir, err)
	}
	listener, err := config.listen()
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: config, consumer: consumer, started: time.Now(), dir: vfs.Watch(dir), done: make(chan struct{})}
	c.undecided.Interval = warnEvery
	c.wanted.raised, c.wake = make(chan struct{}, 1), time.NewTimer(0)
	defer func() {
		if err != nil {
			listener.Close()
		}
	}()
	if c.network, err = peer.New(listener, config.Secret, config.AlternateSecret, handler{c}, config.Logger); err != nil {
		return nil, err
	}
	if err = c.loadNotes(); err != nil {
		return nil, err
	}
	timeline, err := c.storedTimeline()
	if err != nil {
		return nil, err
	}
	c.database, err = source.Open(source.Config{
		URL: config.DB, AlternatePassword: config.AlternateDBPassword, Node: config.Advertise, Roles: config.Roles,
		Registerer: config.Registerer, Applied: c.applied, Dir: c.dir, Timeline: timeline, Fenced: config.Fenced,
		Secret: config.Secret, AlternateSecret: config.AlternateSecret, LogicalOnly: config.LogicalOnly, HasEarlierPeer: c.hasEarlierPeer,
	})
	if err != nil {
		return nil, err
	}
	var held *replica.Replica
	if err = c.checkUpgrade(ctx); err == nil {
		held, err = c.recoverAtStart()
	}
	if err != nil {
		c.database.Close()
		return nil, err
	}
	c.ctx, c.stop = context.WithCancelCause(ctx)
	c.workers.Go(c.watchReplay)
	c.stored.Timeline = timeline
	c.join(held)
	c.workers.Go(c.keepNotes)
	c.workers.Go(c.keepRevocationsInLease)
	go func() {
		c.run()
		c.failure = errors.Join(c.failure, closeDir())
		close(c.done)
	}()
	return c, nil
}

func (c *Cluster) replicaOptions() replica.Options {
	c.config.limitHeap()
	tables := store.Options{Retain: c.config.Retain, MaxPastBytes: sharedMemory() / pastShare, MaxBytes: c.config.MaxTablesBytes, ShareCatalogs: true}
	tables.Fetchers = fetchersWithin(ownLimit())
	images := image.Pebble{CacheBytes: c.config.cacheBytes()}
	return replica.Options{MaxLogBytes: c.config.MaxLogBytes, Store: tables, Images: images}
}

// recover returns nil if the disk has nothing to use.
func (c *Cluster) recover() (*replica.Replica, error) {
	held, err := replica.Open(c.dir, c.replicaOptions())
	switch {
	case errors.Is(err, changelog.ErrCorrupt):
		c.config.Logger.Warn("the data on disk is damaged, and will be replaced", "dir", c.config.Dir, "error", err)
	case errors.Is(err, replica.ErrOutdated):
		c.config.Logger.Info("the data on disk is from an earlier release, and will be replaced", "dir", c.config.Dir)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("opening %s: %w", c.config.Dir, err)
	}
	return held, nil
}

func (c *Cluster) join(held *replica.Replica) {
	c.mu.Lock()
	defer c.mu.Unlock()
	nothing := make(chan struct{})
	close(nothing)
	c.released, c.feed = nothing, &feed{cancel: func() {}, done: nothing}
	c.metrics = newMetrics(c)
	config := member.Config{
		Address: c.config.Advertise, Join: c.config.Join, Zone: c.config.Zone, Logger: c.config.Logger,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), IdleAfter: c.config.IdleAfter, LeastFormat: replica.NarrowFormat,
	}
	if held != nil {
		config.History = held.History()
		config.Head, _ = held.Head()
		c.hold(held, nil)
	}
	config.Memory, config.OtherSecret = c.recall(config.History)
	c.member = member.New(config, host{c})
	c.network.Start()
}

// tell passes an event to the member, unless the node is stopping.
func (c *Cluster) tell(event func(m *member.Member, now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	event(c.member, time.Since(c.started))
	// The ticker may be far back among thousands of goroutines that are ready to run.
	if now := time.Since(c.started); now-c.tickedAt > 2*member.TickEvery {
		c.tick(c.member, now)
	}
}

func (c *Cluster) run() {
	c.workers.Go(func() {
		if err := keepTicking(c.ctx, func() { c.tell(c.tick) }); err != nil {
			c.fail(err)
		}
	})
	for c.ctx.Err() == nil {
		select {
		case <-c.wake.C:
			c.tell((*member.Member).Wake)
		case <-c.wanted.raised:
			c.tell(func(m *member.Member, now time.Duration) { m.WantProof(now, time.Duration(c.wanted.asOf.Load())) })
		case <-c.ctx.Done():
		}
	}
	c.mu.Lock()
	c.member.Leave()
	c.mu.Unlock()
	time.Sleep(farewell)
	c.network.Close()
	c.workers.Wait()
	c.noteReplayEnded()
	c.database.Close()
	if fatal := (fatalError{}); errors.As(context.Cause(c.ctx), &fatal) {
		c.failure = fatal.error
	}
}

// keepTicking goes by the kernel's clock. One of Go's timers stands still while the garbage collector holds its processor,
// which can be for longer than the lease.
func keepTicking(ctx context.Context, tick func()) error {
	timer, err := nonblock.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	for began := time.Now(); ctx.Err() == nil; timer.Sleep(member.TickEvery - time.Since(began)%member.TickEvery) {
		tick()
	}
	return nil
}

func (c *Cluster) tick(m *member.Member, now time.Duration) {
	used := c.usesDatabase
	c.tickedAt = now
	m.Tick(now)
	if c.usesDatabase = m.UsesDatabase(); used && !c.usesDatabase {
		c.workers.Go(c.database.StandDown)
	}
}

// fatalError tells the node's own failure from the end of the caller's context.
type fatalError struct{ error }

func (c *Cluster) fail(err error) { c.stop(fatalError{err}) }

// Wait returns when the node has stopped: nil if its context ended, and otherwise why it failed.
func (c *Cluster) Wait() error {
	<-c.done
	return c.failure
}

// Status describes a node.
type Status struct {
	member.View
	// Applied is the position of the tables.
	Applied lsn.Position `json:"applied"`
	Ready   bool         `json:"ready"`
}

// Status describes the node and what it knows of its peers.
func (c *Cluster) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Status{View: c.member.View(), Applied: c.applied(), Ready: c.Ready()}
}

// applied is the position of the tables, or zero without any.
func (c *Cluster) applied() lsn.Position {
	if h := c.holding.Load(); h != nil {
		return lsn.Position(h.applied.Load())
	}
	return 0
}
