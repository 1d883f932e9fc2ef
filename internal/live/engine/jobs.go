package engine

import (
	"context"
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
)

// maxQueueWait is how long a costly start waits for room before it is told to try again. The user's
// other subscriptions wait with it.
const maxQueueWait = 15 * time.Second

// jobAt makes a job that is good until the runner's next. Outside the pool, a read that needs a new index waits for it.
func (r *runner) jobAt(at match.Mark, kind window.Kind) window.Job {
	r.snapshot = r.pin.At(at.Position)
	job := window.Job{Kind: kind, Tables: &r.snapshot, NowMicros: at.NowMicros, Worker: r, WaitForIndex: !r.inPool, Strangers: r.strangers, Line: r.applying}
	if kind.IsNew() {
		job.Worker = starter{r}
	}
	return job
}

// Pause implements window.Worker.
func (r *runner) Pause() {
	r.takeOwnTurn()
	r.pause()
}

// takeOwnTurn keeps long work out of the pool.
func (r *runner) takeOwnTurn() {
	if r.inPool {
		r.idle(func() {})
	}
}

// Wait implements window.Worker.
func (r *runner) Wait(_ wait.Cause, done <-chan struct{}) error {
	return r.wait(r.scope.epoch.ctx, done)
}

// Abandoned implements window.Worker.
func (*runner) Abandoned() error { return nil }

// committer is a runner that gives a commit up once all of the scope's clients have gone.
type committer struct{ *runner }

func (c committer) Abandoned() error {
	if c.scope.isDeserted() {
		return context.Canceled
	}
	return nil
}

// starter is a runner that waits for memory only for maxQueueWait.
type starter struct{ *runner }

func (s starter) Wait(cause wait.Cause, done <-chan struct{}) error {
	if cause != wait.ForMemory {
		return s.runner.Wait(cause, done)
	}
	ctx, cancel := context.WithTimeout(s.scope.epoch.ctx, maxQueueWait)
	defer cancel()
	return s.wait(ctx, done)
}

// quitter is a worker that gives up long work once abandoned fails.
type quitter struct {
	window.Worker
	abandoned func() error
}

func (q quitter) Abandoned() error { return q.abandoned() }

// Wait looks up from a wait for an index, which can take minutes.
func (q quitter) Wait(cause wait.Cause, done <-chan struct{}) error {
	const lookEvery = 100 * time.Millisecond
	if !cause.IsIndex() {
		return q.Worker.Wait(cause, done)
	}
	for q.abandoned() == nil {
		if over, err := waitAtMost(q.Worker, lookEvery, cause, done); over {
			return err
		}
	}
	return q.abandoned()
}

// waitAtMost reports whether a wait was over within some time.
func waitAtMost(w window.Worker, limit time.Duration, cause wait.Cause, done <-chan struct{}) (over bool, err error) {
	either, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-done:
		case <-either.Done():
		}
	}()
	err = w.Wait(cause, either.Done())
	select {
	case <-done:
		return true, err
	default:
		return err != nil, err
	}
}

// unless gives a job that ends once abandoned fails.
func unless(job window.Job, abandoned func() error) window.Job {
	job.Worker = quitter{job.Worker, abandoned}
	return job
}

var errAwaitsIndex = errors.New("the query waits for an index on the disk")

// postponer is a worker that gives up in place of waiting for an index on the disk. For minutes, that would hold up its user's
// other results, and keep all rows that commits replace, until the log was slowed for everyone.
type postponer struct {
	window.Worker
	built <-chan struct{}
}

func (p *postponer) Wait(cause wait.Cause, done <-chan struct{}) error {
	if cause != wait.ForIndexOnDisk {
		return p.Worker.Wait(cause, done)
	}
	p.built = done
	return errAwaitsIndex
}

// Abandoned keeps the query's other plans from being tried, each of which might ask for an index of its own.
func (p *postponer) Abandoned() error {
	if p.built != nil {
		return errAwaitsIndex
	}
	return p.Worker.Abandoned()
}
