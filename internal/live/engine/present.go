package engine

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// Nothing starts in the past, where a policy may still allow what it now forbids: neither a new
// subscription nor the whole result that follows new claims or a failed resume. Each waits until a
// heartbeat that began after its request has proved a position. Heartbeats keep their own pace, so
// requests cost the primary nothing. It is not enough that the node has reached that position. A
// scope that has been busy may be far behind its node.

const (
	// maxStartAge is the age of the oldest commit that such a result may lack, however early its request was.
	maxStartAge = 2 * time.Second
	// proofPoll is how often the latest proof is looked at while anyone waits. One may come with no commit.
	proofPoll = 5 * time.Millisecond
)

const behindMessage = "this node is behind the database"

func (sc *scope) provenAsOf() time.Time {
	return sc.epoch.config.FreshAsOf(sc.epoch.history, sc.at.Position)
}

func (sc *scope) inThePast() bool {
	return !sc.epoch.config.Ready() || time.Since(sc.provenAsOf()) > maxStartAge
}

// holds reports whether the scope is current, and has every commit that was confirmed before an instant.
func (sc *scope) holds(asked time.Time) bool {
	return !sc.inThePast() && !sc.provenAsOf().Before(asked)
}

// reachPresent reports whether the scope can give a session the whole results that it asked for. If it
// is in the past even after it has caught up, the session is sent away, and its client resumes.
func (r *runner) reachPresent(s *session, asked time.Time) bool {
	sc := r.scope
	if sc.holds(asked) {
		return !s.closed
	}
	if r.catchUp(never); !s.closed && !sc.inThePast() {
		r.awaitProof(s.ctx, asked)
	}
	if !s.closed && !sc.holds(asked) {
		sc.close(s, refusal(behindMessage))
	}
	return !s.closed
}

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
