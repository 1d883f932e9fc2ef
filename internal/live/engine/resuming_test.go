package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// withoutACore takes the engine's only core until the result is called.
func (h *harness) withoutACore() (release func()) {
	h.engine.turns.acquire(priorityLive, claimant{})
	return func() { h.engine.turns.release(0, 0) }
}

// elapse lets time pass on the node's clock and on the primary's.
func (h *harness) elapse(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		h.pass(time.Second/50, 50)
	}
}

func TestTheNodesOwnQueuesCostAResumeNoStep(t *testing.T) {
	replayed, expired := []string{"initial 1", "update 1 2"}, []string{"initial 1", "expired 1 2"}
	for name, test := range map[string]struct {
		away, atTheGate, forACore int
		want                      []string
	}{
		"it waits for a core":       {away: 55, forACore: 100, want: replayed},
		"it waits at the gate":      {away: 55, atTheGate: 50, want: replayed},
		"it came too late":          {away: 65, forACore: 1, want: expired},
		"the gate's queue persists": {away: 55, atTheGate: 70, want: expired},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newNotes(t, time.Minute)
				h.engine.turns = newTurns(1)
				c := h.offline(user(1))
				h.commit(`INSERT INTO notes VALUES (2, 1)`)
				h.elapse(test.away)
				h.engine.StopHistory(true)
				h.elapse(test.atTheGate)
				release := h.withoutACore()
				c.resume()
				h.engine.StopHistory(false)
				h.elapse(test.forACore)
				release()
				c.wantAll(test.want...)
			})
		})
	}
}

func TestManyUsersLateResumesAreLagUntilTheyAreCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		users int
		leave bool
		want  time.Duration
	}{
		"many users":          {users: 2 * minLate, want: 5 * time.Second},
		"one with many tabs":  {users: 1},
		"many that have left": {users: 2 * minLate, leave: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newNotes(t, time.Hour)
				h.engine.turns = newTurns(1)
				var clients []*client
				for i := range 2 * minLate {
					who := user(i % test.users)
					who.Subject = who.AllClaims
					clients = append(clients, h.offline(who))
				}
				release := h.withoutACore()
				for _, c := range clients {
					if c.resume(); test.leave {
						c.disconnect()
					}
				}
				time.Sleep(5 * time.Second)
				if lag := h.engine.TailLag(0); lag != test.want {
					t.Errorf("the lag is %s, want %s", lag, test.want)
				}
				if wait := h.engine.ResumeWait(); wait != test.want {
					t.Errorf("resumes wait for %s, want %s", wait, test.want)
				}
				release()
				h.eventually("there is no lag", func() bool { return h.engine.TailLag(0)+h.engine.ResumeWait() == 0 })
			})
		})
	}
}

// slowReader always has a backlog.
type slowReader struct {
	*sink
	onDrain func()
}

func (slowReader) Backlog() int { return 2 * maxBacklogBytes }

func (s slowReader) Drain(context.Context) error {
	s.onDrain()
	return nil
}

func TestAReplayHoldsNoPinWhileItsClientReads(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.offline(user(1))
	h.commit(`INSERT INTO notes VALUES (2, 1)`)
	h.fillSegments()
	h.commit(`INSERT INTO notes VALUES (3, 1)`)
	var watched *runner
	pinned := make(chan bool, 1)
	c.sink = &sink{c}
	resumed := delivery.Resumed{Subscription: c.queries[1], Holds: func(*delivery.Result) bool { return true }}
	options := delivery.Options{Resume: &delivery.Resume{History: c.history, Position: c.position, Subscriptions: []delivery.Resumed{resumed}}}
	var err error
	c.session, err = h.engine.Open(c.who, options, slowReader{c.sink, func() {
		if watched != nil {
			pinned <- watched.pin != nil
		}
	}})
	testkit.Check(t, err)
	c.wantAll("initial 1", "update 1 2", "update 1 2 3")
	s := c.session.(*session)
	s.enqueue(priorityLive, func(r *runner) {
		watched = r
		r.pace(s)
	})
	if <-pinned {
		t.Error("the runner kept its pin")
	}
	h.commit(`INSERT INTO notes VALUES (4, 1)`)
	c.wantAll("initial 1", "update 1 2", "update 1 2 3", "update 1 2 3 4")
}

func TestNothingIsComputedForClientsThatHaveGone(t *testing.T) {
	const costly = `SELECT count(*) FROM numbers a, generate_series(1, 2000) b WHERE md5((a.n + b)::text) = ''`
	for _, amid := range []bool{false, true} {
		h := newNotes(t, time.Hour)
		c := h.connect(user(1))
		c.subscribe(costly)
		release := h.holdUp(c, func() { h.commit(`INSERT INTO numbers SELECT generate_series(1, 5000)`) })
		examined := &h.engine.windows.Counts.LookedAt
		before := examined.Load()
		if !amid {
			c.disconnect()
		}
		if release(); amid {
			time.Sleep(20 * time.Millisecond) // The commit takes seconds.
			c.disconnect()
		}
		h.eventually("the window goes", func() bool { return h.windows() == 0 })
		if rows := examined.Load() - before; rows > 5_000_000 || !amid && rows > 0 {
			t.Errorf("amid the commit: %v; %d rows were examined", amid, rows)
		}
	}
}
