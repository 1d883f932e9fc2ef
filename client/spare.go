package client

import (
	"context"
	"math/rand/v2"
	"time"
)

// A client whose ping gets no answer dials another node, and leaves its own as soon as that link opens. Leaving
// that early in any case would drop good connections whenever the client's own network has a hiccup.

// spareAfter is the least time for which a pinged node is silent before that. The results are stale by then.
const spareAfter = 400 * time.Millisecond

// spare is an attempt beside a session. If the session ends first, connect takes it over.
type spare struct {
	node     *node
	outcomes chan attempt
	cancel   context.CancelFunc
}

// giveUp does nothing to nil, or to a link that has been taken.
func (s *spare) giveUp() {
	if s != nil {
		s.cancel()
	}
}

// suspect follows quietLimit of silence.
func (s *session) suspect(now time.Time) {
	// Patience runs from now, so that a client that was itself paused does not blame its node.
	s.suspected = now
	// A balancer's URL may lead to the same node, where the attempt would hang and put off the next.
	if s.serving && len(s.client.nodes.all) > 1 {
		s.spareDue = now.Add(max(spareAfter, s.slowness) + rand.N(failoverSpread))
	}
}

// acquit follows any input.
func (s *session) acquit() {
	s.spare.giveUp()
	s.suspected, s.spareDue, s.spare, s.overdue = time.Time{}, time.Time{}, nil, false
}

// tendSpare starts the attempt if that is due. It gives the earlier of next and when it must be called again.
func (s *session) tendSpare(now, next time.Time) time.Time {
	switch {
	case s.spareDue.IsZero() || next.Before(s.spareDue):
	case now.Before(s.spareDue):
		return s.spareDue
	default:
		s.spareDue, s.spare = time.Time{}, s.dialSpare(s.clientLife)
	}
	return next
}

func (s *session) dialSpare(ctx context.Context) *spare {
	ctx, cancel := context.WithCancel(ctx)
	started := &spare{node: s.client.nodes.others(s.node, 1)[0], outcomes: make(chan attempt), cancel: cancel}
	go func() {
		a := s.client.attempt(ctx, started.node)
		if a.err == nil && ctx.Err() == nil {
			_ = s.link.drop(errSilent)
		}
		a.offer(ctx, started.outcomes)
	}()
	return started
}
