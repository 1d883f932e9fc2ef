package engine

import (
	"errors"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/window"
)

const heldUpMessage = "another visitor's query holds this connection up"

var errCrowding = errors.New("the query is too costly for a scope that strangers share")

// guest is a worker that gives up where it would keep strangers waiting for memory.
type guest struct {
	window.Worker
	giveUp func() error
}

func (g guest) Wait(cause wait.Cause, done <-chan struct{}) error {
	if cause == wait.ForMemory {
		return g.giveUp()
	}
	return g.Worker.Wait(cause, done)
}

// acquireAsGuest is acquire for a visitor's new subscription. Past its share it fails with errCrowding.
func (r *runner) acquireAsGuest(sub *subscription) error {
	s, sc, before, crowding := sub.session, r.scope, r.spent(), false
	total := func() expense {
		cost := r.spent().minus(before)
		return expense{time: s.guestCost.time + cost.time, bytes: s.guestCost.bytes + cost.bytes}
	}
	giveUp := func() error {
		crowding = true
		return errCrowding
	}
	job := r.jobAt(sc.at, window.Start)
	job.Worker = guest{job.Worker, giveUp}
	err := r.acquire(sub, unless(job, func() error {
		if total().time > maxGuestTime {
			return giveUp()
		}
		return s.ctx.Err()
	}))
	switch {
	case err != nil && !crowding:
		return err
	case err == nil && len(sub.view.subscriptions) > 1:
		return nil
	case err == nil && !sc.epoch.crowds(total()):
		s.guestCost = total()
		return nil
	}
	sc.unsubscribe(s, sub.ID)
	return errCrowding
}

// stepAside moves a visitor to its group, with all that it has asked for so far. One that is there stays.
func (s *session) stepAside() {
	if s.leaving {
		return
	}
	s.leaving = true
	s.enqueue(priorityLive, func(r *runner) {
		if !s.leaving { // It has moved for another reason.
			return
		}
		s.waiting = append(s.waiting, s.takeReleased()...)
		if s.ownGroup() == r.scope.group {
			r.chooseGroup(s)
			return
		}
		s.moves++
		r.sendAll(s)
		r.scope.carryOver(s)
	})
}

// advanceForVisitors applies a commit to the set, unless that keeps strangers waiting. Then they part without it,
// and it gives no outcomes.
func (sc *scope) advanceForVisitors(p *window.Pass, job window.Job) []window.Outcome {
	start, worker := clock(), job.Worker
	verdict := sync.OnceValue(func() error {
		if !sc.hasStrangers() {
			return nil
		}
		return errCrowding
	})
	job = unless(job, func() error {
		if clock()-start <= maxSharedCommit {
			return nil
		}
		return verdict()
	})
	outcomes := sc.epoch.costs.advance(sc.set, p, job)
	if len(outcomes) > 0 && outcomes[0].Before != nil {
		for _, o := range outcomes {
			o.Window.Tag.(*view).latest = &snapshot{Result: *o.Before}
		}
		sc.scatter(worker.Pause)
		return nil
	}
	if clock()-start > maxSharedCommit {
		for _, s := range sc.sessions {
			s.stepAside()
		}
	}
	return outcomes
}

// scatter moves all visitors from the position before a commit that was abandoned. Each applies it on the way to its group.
func (sc *scope) scatter(pause func()) {
	for _, s := range slices.Clone(sc.sessions) {
		switch {
		case sc.withdrawals != nil:
			sc.withdrawals.withdraw(sc, s)
		case sc.isAmidCommand(s):
			sc.close(s, refusal(heldUpMessage))
		default:
			sc.dismiss(s)
			s.addMerged(pause)
			s.send(sc.epoch.history, sc.at)
			s.flush(sc.epoch.history, sc.at, clock())
			sc.carryOver(s)
		}
	}
}

// isAmidCommand reports whether a session cannot move now.
func (sc *scope) isAmidCommand(s *session) bool { return s == sc.serving && sc.next == nil }

// dismiss readies a visitor for a move to its group.
func (sc *scope) dismiss(s *session) {
	if s == sc.serving {
		s.putBack(sc.next)
		sc.next = nil
	}
	if s.leaving = true; s.ownGroup() != sc.group {
		s.moves++
	}
}
