package engine

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxAdmissionWait is how long a subscription waits for the node before it is refused.
	maxAdmissionWait = 5 * time.Second
	// admissionPoll is how often it is tried meanwhile. The node needs its cores to catch up.
	admissionPoll = 50 * time.Millisecond
)

// waiter is a subscription that has not started, because of its position, the node, its socket, the catalog or an index.
type waiter struct {
	delivery.Subscription
	asked time.Time
	// deadline is set once it has waited for the node, and not just for its position.
	deadline time.Duration
	// unknown has its planning's reads while it would be parked. Only a migration can end that.
	unknown *catalog.Reads
	// index, if set, is closed once the one that it needs is built or given up.
	index <-chan struct{}
	// group is one whose visitors have all asked for it.
	group group
}

// Subscribe implements delivery.Session.
func (s *session) Subscribe(request delivery.Subscription) {
	s.mu.Lock()
	asked := time.Now()
	if !s.closed {
		s.requests = append(s.requests, waiter{Subscription: request, asked: asked})
	}
	ep, watched := s.scope.epoch, s.watched
	s.watched = true
	s.mu.Unlock()
	ep.wantProof(asked)
	if !watched {
		ep.watchProofs(s.releaseRequests)
	}
}

// releaseRequests lets those run that a proof covers, or that have waited too long. It reports whether that was all.
func (s *session) releaseRequests(provenAsOf time.Time) bool {
	s.mu.Lock()
	for ; s.released < len(s.requests); s.released++ {
		if w := &s.requests[s.released]; provenAsOf.Before(w.asked) {
			if time.Since(w.asked) <= maxAdmissionWait {
				break
			}
			w.deadline = clock() - 1
		}
	}
	all := s.released == len(s.requests)
	s.watched = !all
	s.unlockAndWake(priorityNew)
	return all
}

// takeReleased gives the subscribes that may run now. None may while a refresh waits.
func (s *session) takeReleased() (requests []waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; s.released > 0 && s.refresh.calls == 0; s.released-- {
		requests = append(requests, shift(&s.requests))
	}
	return requests
}

// withdraw drops a subscribe that has yet to run, and reports whether there was one.
func (s *session) withdraw(id uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.requests, func(w waiter) bool { return w.ID == id })
	if i < 0 {
		return false
	}
	s.requests = slices.Delete(s.requests, i, i+1)
	if i < s.released {
		s.released--
	}
	return true
}

// subscribe starts a subscription, or has it wait. That is decided before any costly work.
func (r *runner) subscribe(s *session, w waiter) {
	sc := r.scope
	// A refresh may have passed it, and the result is then the new token's.
	behind := !sc.holds(w.asked) || !sc.holds(s.asked) || sc.epoch.lagUpTo(rankNarrow) > maxShardLag
	switch now := clock(); {
	case w.After > sc.at.Position || w.awaitsIndex():
		w.deadline = 0
		s.waiting = append(s.waiting, w)
	case behind && w.deadline != 0 && now > w.deadline:
		sc.epoch.metrics.refusals.Inc()
		err := &sqlerr.Error{Code: sqlerr.InsufficientResources, Message: behindMessage}
		s.step.Ends = append(s.step.Ends, delivery.End{ID: w.ID, Err: err, RetryAfter: retryAfter})
		r.send(s)
	case behind || s.sink.Backlog() > maxBacklogBytes:
		if behind && w.deadline == 0 {
			w.deadline = now + maxAdmissionWait
			// A shard looks at alarms only when the log moves, and it may have stopped.
			time.AfterFunc(maxAdmissionWait+admissionPoll, func() { sc.wake(priorityLive, nil) })
		}
		s.waiting = append(s.waiting, w)
	default:
		r.begin(s, w)
	}
}

// awaitIndex has a subscription start again once an index is there.
func (s *session) awaitIndex(w waiter, built <-chan struct{}) {
	w.index, w.deadline = built, 0
	s.waiting = append(s.waiting, w)
	go func() {
		select {
		case <-built:
			s.enqueue(priorityLive, func(*runner) {}) // Its runner then attends to it.
		case <-s.ctx.Done():
		}
	}()
}

func (w *waiter) awaitsIndex() bool {
	select {
	case <-w.index:
		return false
	default:
		return w.index != nil
	}
}

func (r *runner) attendAll() {
	for _, s := range r.scope.sessions {
		r.attend(s)
	}
}

// attend does what the session was waiting to do at the scope's position.
func (r *runner) attend(s *session) {
	waiting := s.waiting
	s.waiting = nil
	for _, w := range waiting {
		w.unknown = nil
		r.subscribe(s, w)
	}
	s.reach(r.scope.at.Position)
}
