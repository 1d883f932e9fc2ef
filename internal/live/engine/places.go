package engine

import (
	"context"
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Work that gives up its turn before it ends keeps its memory, and lets the next user begin. So it needs one of
// memory.Places. While those are crowded, the rest waits where it holds next to nothing:
//
//	a visit is set aside, and has no goroutine until a runner comes with its place
//	a runner waits between two runs of commits, without its scratch space
//	an opening that proves long is given up, and begins again with a place
//
// See journal/places.md.

// Each class of work has a place for every bytesPerPlace that windows may hold, and at least minPlaces.
const bytesPerPlace, minPlaces = 4 << 20, 128

// places keeps the classes of memory.Queue apart, for the same reasons.
type places struct{ live, starts, visitorsLive, visitorsStarts *memory.Places }

func newPlaces(usual int) places {
	return places{memory.NewPlaces(usual), memory.NewPlaces(usual), memory.NewPlaces(usual), memory.NewPlaces(usual)}
}

func (sc *scope) placesFor(kind window.Kind) *memory.Places {
	switch all, visitor := &sc.epoch.places, sc.user.Load() == 0; {
	case visitor && kind.IsNew():
		return all.visitorsStarts
	case visitor:
		return all.visitorsLive
	case kind.IsNew():
		return all.starts
	default:
		return all.live
	}
}

// A commit's work has the commit's position as its kind. These are for work that no one commit stands for.
const kindUnseated, kindUntouched = ^uint64(0), ^uint64(1)

// kindOf gives that of a run's first work, or zero if it has none for the scope.
func (sc *scope) kindOf(run match.Run) uint64 {
	next, due := sc.set.Inbox.Peek(run)
	switch {
	case next == nil && due:
		return kindUnseated
	case next == nil:
		return 0
	case due:
		return uint64(next.Position)
	}
	before, ok := run.Before(next)
	if !ok {
		before = sc.at
	}
	if reshapes(next, before) && sc.epoch.migrations.at(next, before).touchesScope(sc) {
		return uint64(next.Position)
	}
	return kindUntouched // It must not wait behind those whom the migration concerns.
}

// replayInPlace is replayRun, unless the scope is set aside.
func (r *runner) replayInPlace(run match.Run) (whole bool) {
	sc := r.scope
	if places := sc.placesFor(window.Commit); r.place.Held() || places.Crowded() {
		kind := sc.kindOf(run)
		if kind == 0 { // A place that came with the runner is for a later run.
			defer func() { r.applying = 0 }()
			return r.replayRun(run)
		}
		if !r.place.Held() && !r.seekPlace(places, kind) {
			return false
		}
	}
	r.applying = kindUnseated
	whole = r.replayRun(run)
	r.applying = 0
	r.place.Leave()
	return whole
}

// seekPlace reports whether the work may begin now.
func (r *runner) seekPlace(places *memory.Places, kind uint64) bool {
	sc := r.scope
	switch r.place = places.Try(kind); {
	case r.place.Held():
	case r.visiting:
		r.setAside = true
		sc.setAside()
		sc.epoch.metrics.deferred.Inc()
		places.Queue(kind, sc.offerPlace)
		return false
	default:
		r.away.following.Store(r.resuming() == nil)
		r.awaitPlace(sc.epoch.ctx, places, kind)
	}
	return true
}

// occupy is for a runner that gives up its turn, perhaps amid a commit.
func (r *runner) occupy() {
	if r.applying != 0 && !r.place.Held() {
		r.place = r.scope.placesFor(window.Commit).Take(r.applying)
	}
}

// awaitPlace is for a runner that is amid no job. It gets none if ctx ends first.
func (r *runner) awaitPlace(ctx context.Context, places *memory.Places, kind uint64) {
	r.scope.epoch.metrics.deferred.Inc()
	passes.Put(r.pass)
	r.pass = nil
	r.idle(func() { r.place = places.Await(kind, ctx.Done()) })
	r.pass = passes.Get().(*window.Pass)
}

var (
	errNoPlace = errors.New("the work must wait for a place")
	errBusy    = sqlerr.New(sqlerr.InsufficientResources, "this node has too many costly queries under way")
)

// openInPlace opens a window. A commit's place serves for its openings too, and a guest gives up before it is long.
func (r *runner) openInPlace(ctx context.Context, job window.Job, spec window.Spec) (*window.Window, error) {
	set := r.scope.set
	if r.applying != 0 || job.Strangers != nil {
		return set.Open(r.pass, job, spec)
	}
	defer r.place.Leave()
	a := &applicant{Worker: job.Worker, runner: r, places: r.scope.placesFor(job.Kind), kind: job.Line, began: r.workTime()}
	first := job
	first.Worker = a
	if w, err := set.Open(r.pass, first, spec); err == nil || a.err == nil {
		return w, err
	}
	waiting := ctx
	if job.Kind == window.Start {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, maxQueueWait)
		defer cancel()
	}
	switch r.awaitPlace(waiting, a.places, a.kind); {
	case r.place.Held():
		return set.Open(r.pass, job, spec)
	case ctx.Err() != nil:
		return nil, ctx.Err()
	default:
		return nil, errBusy
	}
}

// applicant is a worker that gives up in place of being put down without a place. It has a time slice without one.
type applicant struct {
	window.Worker
	runner *runner
	places *memory.Places
	kind   uint64
	began  time.Duration
	err    error
}

func (a *applicant) hasPlace() bool {
	if r := a.runner; !r.place.Held() && a.err == nil {
		r.place = a.places.Try(a.kind)
	}
	return a.runner.place.Held()
}

func (a *applicant) Pause() {
	switch {
	case a.hasPlace() || a.err != nil: // Some loops cannot end early.
		a.Worker.Pause()
	case a.runner.workTime()-a.began > timeSlice:
		a.err = errNoPlace
	}
}

func (a *applicant) Wait(cause wait.Cause, done <-chan struct{}) error {
	if !a.hasPlace() {
		a.err = errNoPlace
		return a.err
	}
	return a.Worker.Wait(cause, done)
}

func (a *applicant) Abandoned() error {
	if a.err != nil {
		return a.err
	}
	return a.Worker.Abandoned()
}
