package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
)

func TestVisitorsAreNotEndedForWhatStrangersHold(t *testing.T) {
	const grow = `INSERT INTO numbers SELECT generate_series(1, 100)`
	for name, statements := range map[string][]string{"a commit": {grow}, "a migration": {`TRUNCATE numbers`, grow}} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour)
			h.engine.windows.HeldBytes = 1 << 20
			visitors := make([]*client, 8)
			for i := range visitors {
				visitors[i] = h.connect(visitor())
				visitors[i].hold(1, fmt.Sprintf(`SELECT n, repeat(n::text, %d) FROM numbers`, 1000+i))
			}
			h.commit(statements...)
			for i, c := range visitors {
				c.sync()
				if events := c.eventsOf(1); len(events) != 2 || events[1].kind != "update" || len(events[1].rows) != 100 {
					t.Errorf("visitor %d ends with %s", i, events[len(events)-1].kind)
				}
			}
			h.commit(`INSERT INTO numbers SELECT generate_series(101, 1000)`)
			visitors[0].sync()
			if events := visitors[0].eventsOf(1); !strings.Contains(events[len(events)-1].kind, "54000") {
				t.Errorf("a visitor that passes the limit by itself ends with %s", events[len(events)-1].kind)
			}
		})
	}
}

func TestAVisitorThatWaitsForTheDiskHoldsUpNoStranger(t *testing.T) {
	for name, cause := range map[string]func(*client){
		"a commit":       func(c *client) { c.h.commit("UPDATE items SET tag = 200") },
		"a migration":    func(c *client) { c.h.commit("TRUNCATE items", "INSERT INTO items VALUES (1, 200)") },
		"a subscription": func(c *client) { c.request(delivery.Subscription{SQL: tagName(200)}) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newItems(t, usualPace, time.Hour)
			h.goCold()
			slow, stranger := h.connect(visitor()), h.connect(visitor())
			slow.hold(9, firstItem)
			stranger.hold(1, tagName(2))
			reading, read := make(chan struct{}), make(chan struct{})
			begin := sync.OnceFunc(func() { close(reading) })
			defer close(read)
			h.db.BeforeDiskRead(func() error { begin(); <-read; return nil })
			cause(slow)
			<-reading
			h.commit(bumpTag(2))
			stranger.want(1, "initial 2", "update 3")
		})
	}
}

func TestVisitorsPartWhenManyQuickCommitsAddUp(t *testing.T) {
	const commits = 40
	h := newItems(t, usualPace, time.Hour)
	h.goCold()
	slow, stranger := h.connect(visitor()), h.connect(visitor())
	slow.hold(1, firstItem)
	stranger.hold(1, tagName(2))
	h.db.BeforeDiskRead(func() error { time.Sleep(maxSharedCommit / 10); return nil })
	var last lsn.Position
	for n := range commits {
		last = h.commit(fmt.Sprint("UPDATE items SET tag = ", 100+n))
	}
	h.commit(bumpTag(2))
	stranger.want(1, "initial 2", "update 3")
	if slow.sync(); len(slow.eventsOf(1)) != 1+commits {
		t.Errorf("the slow visitor got %d steps", len(slow.eventsOf(1)))
	}
	stranger.mu.Lock()
	defer stranger.mu.Unlock()
	if stranger.keptAt == 0 || stranger.keptAt >= last {
		t.Errorf("the stranger moved at %v, and so waited for all commits up to %v", stranger.keptAt, last)
	}
}

// sleeper is a worker that only waits.
type sleeper struct{ window.Worker }

func (sleeper) Wait(_ wait.Cause, done <-chan struct{}) error { <-done; return nil }

func TestNeitherAGuestNorAbandonedWorkWaitsForAnIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, g := time.Now(), &guest{worker: sleeper{}, patience: time.Hour}
		if err := g.Wait(wait.ForIndex, nil); !errors.Is(err, errCrowding) || time.Since(began) > 0 {
			t.Errorf("a guest got %v after %v", err, time.Since(began))
		}
		connected, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := unless(window.Job{Worker: sleeper{}}, connected.Err).Worker.Wait(wait.ForIndex, nil); err == nil || connected.Err() == nil {
			t.Errorf("the wait ended with %v", err)
		}
	})
}
