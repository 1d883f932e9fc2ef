package engine

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// proofPoll is how often the latest proof is looked at while anyone waits. One may come with no commit.
const proofPoll = 5 * time.Millisecond

// awaitProof follows the log until that is proved as of an instant, or for maxStartAge.
func (r *runner) awaitProof(ctx context.Context, asked time.Time) {
	sc, ep := r.scope, r.scope.epoch
	ctx, proved := context.WithTimeout(ctx, maxStartAge)
	defer proved()
	ep.watchProofs(func(asOf time.Time) bool {
		if !asOf.Before(asked) {
			proved()
		}
		return ctx.Err() != nil
	})
	for ctx.Err() == nil {
		var grown <-chan struct{}
		if len(sc.sessions) > 0 {
			sc.flush(sc.at, clock())
			grown = ep.log.Beyond(sc.at.Position)
		}
		_ = r.wait(ctx, grown)
		r.catchUp(never)
	}
	r.catchUp(never)
}

// proofWatch looks at the proofs for all who wait. It has a goroutine while there are any.
type proofWatch struct {
	mu       sync.Mutex
	watchers []watcher
	running  bool
}

// watcher is told the instant as of which the log holds every commit, until it reports that it is done.
type watcher func(provenAsOf time.Time) (done bool)

func (ep *epoch) provenAsOf() time.Time {
	return ep.config.FreshAsOf(ep.history, ep.log.Head().Position)
}

// watchProofs calls a watcher now, then at each new proof, and at least every admissionPoll.
func (ep *epoch) watchProofs(w watcher) {
	if w(ep.provenAsOf()) {
		return
	}
	p := &ep.proofs
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watchers = append(p.watchers, w); !p.running {
		p.running = true
		go ep.pollProofs()
	}
}

func (ep *epoch) pollProofs() {
	var watchers []watcher
	var told time.Time
	for toldAt := clock(); wait.Sleep(ep.ctx, proofPoll) == nil; {
		asOf := ep.provenAsOf()
		if asOf.Equal(told) && clock()-toldAt < admissionPoll {
			continue
		}
		told, toldAt = asOf, clock()
		p := &ep.proofs
		p.mu.Lock()
		watchers, p.watchers = append(watchers, p.watchers...), nil
		p.running = len(watchers) > 0
		p.mu.Unlock()
		if len(watchers) == 0 {
			return
		}
		watchers = slices.DeleteFunc(watchers, func(w watcher) bool { return w(asOf) })
	}
}
