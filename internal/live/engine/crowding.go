package engine

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/window"
)

const heldUpMessage = "another visitor's query holds this connection up"

// newcomer is a worker that gives up where it would keep strangers waiting for memory.
type newcomer struct {
	window.Worker
	guest *guest
}

func (n newcomer) Wait(cause wait.Cause, done <-chan struct{}) error {
	if cause == wait.ForMemory {
		return n.guest.giveUp()
	}
	return n.Worker.Wait(cause, done)
}

// acquireAsGuest is acquire for a visitor's new subscription. Past its share it fails with errCrowding.
func (r *runner) acquireAsGuest(sub *subscription) error {
	s, sc, before, g := sub.session, r.scope, r.spent(), &guest{worker: r, patience: maxGuestTime}
	total := func() expense {
		cost := r.spent().minus(before)
		return expense{time: s.guestCost.time + cost.time, bytes: s.guestCost.bytes + cost.bytes}
	}
	job := r.jobAt(sc.at, window.Start)
	job.Worker, job.Strangers = newcomer{job.Worker, g}, g
	err := r.acquire(sub, unless(job, func() error {
		if total().time > maxGuestTime {
			return g.giveUp()
		}
		return cmp.Or(g.err, s.ctx.Err())
	}))
	switch {
	case err != nil && g.err == nil:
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
	g := &guest{worker: worker, patience: maxSharedCommit, alone: sync.OnceValue(func() bool { return !sc.hasStrangers() })}
	job.Strangers = g
	job = unless(job, func() error {
		if clock()-start > maxSharedCommit {
			return g.giveUp()
		}
		return g.err
	})
	outcomes := sc.epoch.costs.advance(sc.set, p, job)
	if len(outcomes) > 0 && outcomes[0].Before != nil {
		for _, o := range outcomes {
			o.Window.Tag.(*view).latest = &snapshot{Result: *o.Before}
		}
		sc.scatter(worker.Pause)
		return nil
	}
	sc.noteBusy(start)
	if clock()-start > maxSharedCommit || g.err != nil {
		for _, s := range sc.sessions {
			s.stepAside()
		}
	}
	return outcomes
}

func (sc *scope) noteBusy(since time.Duration) {
	sc.busyUntil = max(sc.busyUntil, since) + sharedTimeShare*(clock()-since)
}

// partIfBusy follows a commit's steps. Strangers part once commits together have kept them waiting too long. A command
// would come too late for that, since it waits for the log's head. So does a newcomer, who is not yet among the sessions.
func (sc *scope) partIfBusy(pause func()) {
	if sc.busyUntil == 0 || sc.busyUntil-clock() <= maxSharedCommit || slices.ContainsFunc(sc.sessions, sc.isAmidCommand) {
		return
	}
	sc.busyUntil = 0
	if len(sc.sessions) > 1 && sc.hasStrangers() || sc.welcomesStrangers() && sc.hasArrivals() {
		sc.scatter(pause)
	}
}

// scatter moves all visitors from the scope's position. Each applies the later commits on the way to its group.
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
	s.leaving = true
	if s.ownGroup() != sc.group {
		s.moves++
	}
}
