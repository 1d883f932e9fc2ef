package engine

import (
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/window"
)

var errCrowding = errors.New("the query is too costly for a scope that strangers share")

// guest is a piece of work in a scope that strangers may share. Such a scope allows no long wait, and gives no verdict
// on memory. The work gives up instead, and its visitors are then judged in their groups. It implements window.Strangers.
type guest struct {
	worker window.Worker
	// patience is how much longer it may wait, in all.
	patience time.Duration
	// alone, if set, reports whether there are no strangers after all.
	alone func() bool
	// err is errCrowding once it has given up.
	err error
}

func (g *guest) giveUp() error {
	if g.alone == nil || !g.alone() {
		g.err = errCrowding
	}
	return g.err
}

func (g *guest) Full() { _ = g.giveUp() }

func (g *guest) Wait(cause wait.Cause, done <-chan struct{}) error {
	if !cause.IsIndex() && g.patience > 0 {
		began := clock()
		over, err := waitAtMost(g.worker, g.patience, cause, done)
		g.patience -= clock() - began
		if over {
			return err
		}
	}
	if err := g.giveUp(); err != nil {
		return err
	}
	return g.worker.Wait(cause, done)
}
