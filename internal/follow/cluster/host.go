package cluster

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

// callTimeout is long, because giving up costs a new connection, and the member notices a slow call
// by itself.
const callTimeout = 5 * time.Second

// takeoverBeats is how many heartbeats of a term leave the connection to the opening of the log as soon as they can.
const takeoverBeats = 5

// host is the member's view of the Cluster. Its methods run with mu held.
type host struct{ *Cluster }

func (h host) Send(to string, status member.Status) {
	status.Format, status.Record = replica.Format, h.database.Timeline()
	status.Timeline = status.Record.Flat()
	if !status.Withheld {
		h.tellOptions(&status)
		status.Revocations = h.revocations.List().Digest()
	}
	h.network.Send(to, status)
}

func (h host) Redial(peer string) { h.network.Redial(peer) }

func (h host) Append(batch *chain.Batch) { h.holding.Load().Append(batch) }

func (h host) Confirm(position lsn.Position) { h.feed.stream.Confirm(position) }

func (h host) Stop(err error) { h.fail(err) }

func (h host) Prove(proof chain.Proof) {
	h.proofs.add(proof)
	if h.config.Proved != nil {
		h.config.Proved()
	}
}

func (h host) WakeAfter(delay time.Duration) { h.wake.Reset(delay) }

func (h host) Disk() (disk member.Disk) {
	if held := h.holding.Load(); held != nil {
		disk.Start, disk.Durable = held.Bounds()
		disk.Backlogged = held.Backlogged()
	}
	disk.Call = h.dir.Oldest()
	if stream := h.feed.stream; stream != nil {
		disk.Costly, disk.Choked = stream.Costly(), stream.Choked()
	} else if h.feed.Kind == member.Copy {
		disk.Choked = h.database.Choked()
	}
	return disk
}

func (h host) Call(call member.Call) {
	h.workers.Go(func() {
		row, err := h.execute(call)
		if errors.Is(err, choice.ErrUndecided) { // The member reports only the start of an outage.
			h.undecided.Do(func() { h.config.Logger.Warn("no host of --db is followed, so results stay stale", "error", err) })
		}
		warmUp := false
		h.tell(func(m *member.Member, now time.Duration) {
			if err != nil {
				m.Failed(now, classify(err))
			} else {
				row.Distance, row.WatchedFrom = h.database.Distance(), h.database.WatchedFrom()
				m.Answered(now, row)
				warmUp = call.Kind == member.Read && m.MayWarmUp()
			}
		})
		if warmUp && h.warming.CompareAndSwap(false, true) {
			defer h.warming.Store(false)
			ctx, cancel := context.WithTimeout(h.ctx, callTimeout)
			defer cancel()
			h.database.StandBy(ctx)
		}
	})
}

func (c *Cluster) execute(call member.Call) (member.Row, error) {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	if call.Kind == member.Visit {
		database, err := c.database.Visit(ctx)
		return member.Row{Database: member.Database(database)}, err
	}
	if call.Kind == member.EarlyBeat || call.Kind == member.Heartbeat {
		c.database.SetIdle(call.Idle)
	}
	if call.Kind == member.EarlyBeat {
		return member.Row{}, c.database.EarlyBeat(ctx, call.Beat)
	}
	if call.Kind == member.Heartbeat && call.Beat.Number > takeoverBeats {
		c.database.Measure(ctx)
	}
	database, err := c.database.Identity(ctx)
	if err != nil {
		return member.Row{}, err
	}
	row, err := c.control(ctx, call)
	if err == nil {
		err = c.readRevocationsIn(row.Document, database)
	}
	return member.Row{Version: row.Version, Beat: row.Beat, Document: row.Document, Database: member.Database(database)}, err
}

func (c *Cluster) control(ctx context.Context, call member.Call) (source.Control, error) {
	old := source.Control{Version: call.Old.Version, Beat: call.Old.Beat, Document: call.Old.Document}
	switch call.Kind {
	case member.Swap:
		return c.database.Swap(ctx, old, call.Document)
	case member.Seize:
		return c.database.Seize(ctx, old, call.Beat.Term, call.Document)
	case member.Heartbeat:
		return c.database.Heartbeat(ctx, call.Beat)
	}
	return c.database.Control(ctx)
}

// classified is an error that also matches class, without saying the same thing twice.
type classified struct {
	error
	class error
}

func (c classified) Unwrap() []error { return []error{c.class, c.error} }

// classify marks an error of the database with what it means to the member.
func classify(err error) error {
	switch {
	case errors.Is(err, source.ErrConflict):
		return member.ErrConflict
	case errors.Is(err, source.ErrHistory):
		return classified{err, member.ErrHistory}
	case errors.Is(err, source.ErrReopen):
		return classified{err, member.ErrReopen}
	case errors.Is(err, source.ErrStalled):
		return classified{err, member.ErrStalled}
	case errors.Is(err, source.ErrUnprepared), errors.Is(err, errLacksRevocations):
		return classified{err, member.ErrRefused}
	case absent(err):
		return classified{err, member.ErrAbsent}
	}
	return err
}

// absent reports whether nothing is at the database's address. One that is slow or cannot be reached may be.
func absent(err error) bool {
	unknown, ok := errors.AsType[*net.DNSError](err)
	return ok && unknown.IsNotFound || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT)
}
