package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// In this model all calls at work share one core. Together they are 12 seconds of work.
func TestACrowdOfImpatientCallersIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, slices, slice = 600, 4, 5 * time.Millisecond
		c, core := newCallers(func() bool { return true }), make(chan struct{}, 1)
		c.places = 8
		ask := func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			leave, err := c.enter(ctx, "query")
			defer leave()
			for i := 0; i < slices && err == nil; i++ {
				core <- struct{}{}
				err = wait.Sleep(ctx, slice)
				<-core
			}
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		var all sync.WaitGroup
		var answered atomic.Int64
		for range crowd {
			all.Go(func() {
				for ctx.Err() == nil {
					if ask(ctx) == nil {
						answered.Add(1)
						return
					}
				}
			})
		}
		if all.Wait(); answered.Load() != crowd || len(c.lines) > 0 {
			t.Errorf("%d were answered, and %d lines are left", answered.Load(), len(c.lines))
		}
	})
}

func TestACallerWaitsOnlyForItsOwnQueryOnABusyNodeAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		c := newCallers(busy.Load)
		c.places = 1
		for _, call := range []struct {
			query string
			busy  bool
			waits time.Duration
		}{{"a", false, 0}, {"a", false, 0}, {"b", true, 0}, {"a", true, placeTime}} {
			busy.Store(call.busy)
			began := time.Now()
			leave, err := c.enter(t.Context(), call.query)
			defer leave()
			if err != nil || time.Since(began) != call.waits {
				t.Errorf("%+v: got %v after %s", call, err, time.Since(began))
			}
		}
	})
}
