package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/follow/stages"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// backlogPoll is how often a feed that is held back looks again.
	backlogPoll = 10 * time.Millisecond
	// flushAfter is how long the log of a growing transaction waits for other commits to flush it. A needless
	// heartbeat would make a first result wait for the next.
	flushAfter = 3 * time.Millisecond
)

// feed is a running member.Feed.
type feed struct {
	member.Feed
	cancel context.CancelFunc
	// done is closed when this feed and all before it have stopped.
	done chan struct{}
	// stream is set, under mu, before the member hears that it is open.
	stream *source.Stream
}

func (h host) Feed(next member.Feed) {
	if next.Kind.Installs() {
		h.release()
	}
	ctx, cancel := context.WithCancel(h.ctx)
	f := &feed{Feed: next, cancel: cancel, done: make(chan struct{})}
	before, released, held := h.feed.done, h.released, h.holding.Load()
	h.feed.cancel()
	h.feed = f
	h.metrics.countFeed(next.Kind)
	h.workers.Go(func() {
		var err error
		switch f.Kind {
		case member.Follow:
			err = h.follow(ctx, f, held)
		case member.Stream:
			<-before
			err = h.stream(ctx, f, held)
		case member.Fetch, member.Copy, member.Reopen:
			<-before
			<-released
			err = h.install(ctx, f)
		}
		if errors.Is(err, spool.ErrDisk) {
			h.fail(fmt.Errorf("cannot use %s: %w", h.config.Dir, err))
		}
		if err != nil {
			h.tell(func(m *member.Member, _ time.Duration) { m.Ended(f.ID, classify(err)) })
		}
		<-before
		close(f.done)
	})
}

// awaitRoom holds a feed back while the replica is backlogged.
func awaitRoom(ctx context.Context, held *holding) (err error) {
	for err == nil && held.Backlogged() {
		err = wait.Sleep(ctx, backlogPoll)
	}
	return err
}

// open asks the feed's peer for something, and reports large things as they arrive.
func (c *Cluster) open(ctx context.Context, f *feed, kind peer.Kind, meter *meter, kept ...string) (*peer.Receiver, error) {
	return c.network.Open(ctx, f.Peer, peer.Request{Kind: kind, Format: replica.Format, History: f.History, After: f.After, Kept: kept}, func(bytes int) {
		c.receiving(f, meter, bytes)
	})
}

func (c *Cluster) receiving(f *feed, meter *meter, bytes int) {
	meter.add(bytes)
	c.tell(func(m *member.Member, _ time.Duration) {
		m.Receiving(f.ID)
		m.Fetched(f.ID, bytes)
	})
}

func (c *Cluster) follow(ctx context.Context, f *feed, held *holding) error {
	meter := c.newMeter("receiving a large transaction")
	upstream, err := c.open(ctx, f, peer.Log, meter)
	if err != nil {
		return err
	}
	c.tell(func(m *member.Member, _ time.Duration) { m.Connected(f.ID) })
	reader := chain.Reader{Dir: c.dir}
	for {
		frame, err := upstream.Frame()
		if err != nil {
			return err
		}
		batch, part, err := reader.Read(frame)
		if err != nil {
			return err
		}
		if part != nil {
			held.Offer(part)
			c.receiving(f, meter, len(frame))
			continue
		}
		meter.reset()
		c.tell(func(m *member.Member, now time.Duration) { m.Relayed(now, f.ID, batch) })
		if err := awaitRoom(ctx, held); err != nil {
			return err
		}
	}
}

// stream makes one batch of all that is ready. The source spaces out its reads under load, so commits
// then share the system calls and wake-ups that a batch costs each node.
func (c *Cluster) stream(ctx context.Context, f *feed, held *holding) error {
	stream, err := c.openStream(ctx, f, held)
	if stream == nil {
		return err
	}
	defer stream.Close()
	stream.Time(c.metrics.delays)
	// A heartbeat flushes the log, and brings the next batch.
	flush := time.AfterFunc(math.MaxInt64, func() { c.WantProof(time.Now()) })
	defer flush.Stop()
	var scratch []byte
	for {
		entries, err := stream.Next(ctx)
		if err != nil {
			return err
		}
		var run *chain.Run
		if run, scratch, err = chain.NewRun(entries, scratch); err != nil {
			return err
		}
		c.tell(func(m *member.Member, now time.Duration) { m.Streamed(now, f.ID, run) })
		c.metrics.delays.NoteEntries(stages.Logged, time.Now(), entries...)
		if stream.Growing() {
			flush.Reset(flushAfter)
		}
		if err := awaitRoom(ctx, held); err != nil {
			return err
		}
	}
}

// openStream returns neither a stream nor an error if the slot is good but has moved past this node.
func (c *Cluster) openStream(ctx context.Context, f *feed, held *holding) (*source.Stream, error) {
	head, document := held.Head()
	tables, err := catalog.Decode(document)
	if err != nil {
		return nil, err
	}
	uncompared, err := held.Uncompared()
	if err != nil {
		c.config.Logger.Warn("the last commits of the log cannot be compared with the database's", "error", err)
		uncompared = entry.Uncompared{} // Whoever next reads that part of the log deals with the damage.
	}
	stream, err := c.database.Lead(ctx, source.Start{
		Generation: f.Generation, Head: head.Position, HeadMicros: head.CommitMicros, Catalog: tables, Skip: f.Skip, Offer: held.Offer, Uncompared: uncompared,
	})
	if err == nil {
		c.tell(func(m *member.Member, _ time.Duration) { f.stream = stream; m.Opened(f.ID, stream.Start()) })
	}
	if !errors.Is(err, source.ErrHistory) {
		return stream, err
	}
	slot, slotErr := c.database.Slot(ctx, f.Generation)
	if slotErr != nil {
		return nil, slotErr
	}
	if !slot.Exists || slot.Lost || slot.Confirmed <= head.Position {
		return nil, err
	}
	c.tell(func(m *member.Member, _ time.Duration) { m.Opened(f.ID, slot.Confirmed) })
	return nil, nil
}

// install gets another replica: from a peer, from the primary or from the disk.
func (c *Cluster) install(ctx context.Context, f *feed) (err error) {
	var made *replica.Replica
	var tables *store.Store
	switch f.Kind {
	case member.Fetch:
		made, err = c.fetch(ctx, f)
	case member.Reopen:
		made, err = c.reopen(f)
	default:
		made, tables, err = c.copy(ctx, f)
	}
	if err != nil {
		c.checkDisk(err)
		return err
	}
	head, _ := made.Head()
	accepted := false
	c.tell(func(m *member.Member, _ time.Duration) {
		if accepted = m.Installed(f.ID, head); accepted {
			c.hold(made, tables)
		}
	})
	if !accepted {
		return made.Close()
	}
	return nil
}

func (c *Cluster) reopen(f *feed) (*replica.Replica, error) {
	held, err := c.recover()
	if held != nil && held.History() == f.History {
		return held, nil
	}
	if held != nil {
		err = held.Close()
	}
	return nil, errors.Join(errors.New("the disk no longer has that history"), err)
}

func (c *Cluster) fetch(ctx context.Context, f *feed) (*replica.Replica, error) {
	kept, err := image.Kept(c.dir)
	if err != nil {
		return nil, err
	}
	upstream, err := c.open(ctx, f, peer.Checkpoint, c.newMeter("receiving a checkpoint"), kept...)
	if err != nil {
		return nil, err
	}
	return replica.Receive(c.dir, c.replicaOptions(), upstream)
}

func (c *Cluster) copy(ctx context.Context, f *feed) (*replica.Replica, *store.Store, error) {
	if err := c.database.Evict(ctx); err != nil {
		return nil, nil, err
	}
	load := func(options store.Options) (*store.Store, error) { return c.database.Copy(ctx, f.Generation, options) }
	return replica.Copy(c.dir, c.replicaOptions(), f.History, load, c.newMeter("writing the first checkpoint").progress(ctx))
}
