package cluster

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

const (
	// staleAfter is how far behind the primary a node may be and still count as ready.
	staleAfter = 2 * time.Second
	// keptProofs is how far back proofs are kept from the latest, which covers several times staleAfter.
	keptProofs = 12 * time.Second
)

// proofs holds the latest proofs, oldest first. There is one writer, and readers take no lock.
type proofs struct {
	list atomic.Pointer[[]chain.Proof]
}

func (p *proofs) all() []chain.Proof {
	if list := p.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (p *proofs) add(proof chain.Proof) {
	list := p.all()
	for len(list) > 1 && list[1].At < proof.At-keptProofs {
		list = list[1:]
	}
	list = append(list, proof)
	p.list.Store(&list)
}

// wantedProof gathers the calls of WantProof, so that the member hears of many at once.
type wantedProof struct {
	asOf   atomic.Int64
	raised chan struct{}
}

// WantProof has FreshAsOf reach an instant as soon as it can. That may be a few milliseconds ahead. It does not
// block, and however often nodes call it, the primary gets at most 200 heartbeats a second.
func (c *Cluster) WantProof(asOf time.Time) {
	w, next := &c.wanted, int64(asOf.Sub(c.started))
	for last := w.asOf.Load(); last < next; last = w.asOf.Load() {
		if w.asOf.CompareAndSwap(last, next) {
			queue.Signal(w.raised)
		}
	}
}

// FreshAsOf returns the latest instant at which a position is known to have covered every commit on
// the primary. It is zero if there is none in the last ten seconds of heartbeats or so. It has a
// monotonic reading, depends on no other machine's clock, and takes no lock.
func (c *Cluster) FreshAsOf(history lsn.History, position lsn.Position) time.Time {
	for _, proof := range slices.Backward(c.proofs.all()) {
		if proof.History == history && proof.Position <= position {
			return c.started.Add(proof.At)
		}
	}
	return time.Time{}
}

// staleness is how far behind the primary the consumer may be.
func (c *Cluster) staleness(h *holding) time.Duration {
	return time.Since(c.FreshAsOf(h.History(), lsn.Position(h.applied.Load())))
}

// Staleness is how far behind the primary the consumer may be. Without tables it is for ever.
func (c *Cluster) Staleness() time.Duration {
	if h := c.holding.Load(); h != nil {
		return c.staleness(h)
	}
	return math.MaxInt64
}

// Ready reports whether the consumer has caught up and is fresh now. Until then its tables may show
// the past, or even another database.
func (c *Cluster) Ready() bool {
	h := c.holding.Load()
	return h != nil && h.caughtUp.Load() && c.staleness(h) < staleAfter && c.isInformed() && c.ctx.Err() == nil
}
