package engine

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// slowSink holds its scope's runner in the first update, as a slow query would.
type slowSink struct {
	*sink
	busy, done chan struct{}
	once       sync.Once
}

func (s *slowSink) Step(step *delivery.Step) {
	if len(step.Updates) > 0 {
		s.once.Do(func() {
			close(s.busy)
			<-s.done
		})
	}
	s.sink.Step(step)
}

// A node comes back after a long cut. A busy connection starts on the first of the commits that it missed.
// Before it is through them the node is ready, and has a revocation that the connection has not reached.
func TestNothingStartsInThePastOfABusyConnection(t *testing.T) {
	const secrets = `SELECT body FROM docs`
	withJTI := func(jti string) delivery.Identity {
		return delivery.Identity{Context: user(1).Context, AllClaims: `{"jti": "` + jti + `", "sub": "1"}`}
	}
	for name, test := range map[string]struct {
		sql     string
		request func(*client)
		want    []string
	}{
		"a subscription": {`SELECT 1`, func(c *client) { c.request(delivery.Subscription{SQL: secrets}) }, []string{"initial"}},
		"a new token": {
			secrets + ` WHERE auth.jwt() ->> 'jti' = 'new'`, func(c *client) { c.session.Reidentify(withJTI("new")) }, []string{"initial", "claims"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour, `CREATE TABLE readers AS SELECT 1 AS id`, `CREATE TABLE docs AS SELECT 'secret'::text AS body`,
				`GRANT SELECT ON readers, docs TO authenticated`, `ALTER TABLE docs ENABLE ROW LEVEL SECURITY`,
				`CREATE POLICY listed ON docs USING ((auth.jwt() ->> 'sub')::int IN (SELECT id FROM readers))`)
			c := h.newClient(withJTI("old"))
			c.sink = &sink{c}
			slow := &slowSink{sink: c.sink, busy: make(chan struct{}), done: make(chan struct{})}
			var err error
			if c.session, err = h.engine.Open(c.who, delivery.Options{}, slow); err != nil {
				t.Fatal(err)
			}
			c.subscribe(allNumbers)
			c.subscribe(test.sql)

			// The runner takes the request, and then catches up with the log as far as that reaches.
			c.session.(*session).enqueue(priorityLive, func(*runner) {
				h.commit(`INSERT INTO numbers VALUES (1)`)
				test.request(c)
			})
			<-slow.busy
			h.provenFrom.Store(uint64(h.commit(`DELETE FROM readers`)))
			close(slow.done)
			c.sync()
			c.want(uint32(len(c.queries)), test.want...)
		})
	}
}

func TestAConnectionThatStaysInThePastIsSentAwayInsteadOfReset(t *testing.T) {
	for name, reset := range map[string]func(*client){
		"new claims": func(c *client) { c.session.Reidentify(user(2)) },
		"a failed resume": func(c *client) {
			c.disconnect()
			c.results[1] = nil
			c.resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour)
			c := h.connect(user(1))
			c.subscribe(myNotes)
			h.provenFrom.Store(uint64(never))
			reset(c)
			h.eventually("the client is sent elsewhere", c.refused)
			if events := c.eventsOf(1); len(events) != 1 {
				t.Errorf("got %v", events)
			}
		})
	}
}

// The log is a second late, and a revocation is on its way when the request comes.
func TestAWholeResultWaitsForAHeartbeatThatFollowsItsRequest(t *testing.T) {
	for reason, request := range map[string]func(*client) uint32{
		"initial": func(c *client) uint32 { return c.request(delivery.Subscription{SQL: myNotes}) },
		"claims": func(c *client) uint32 {
			c.session.Reidentify(user(2))
			return 1
		},
		"mismatch": func(c *client) uint32 {
			c.disconnect()
			c.results[1] = nil
			c.resume()
			return 1
		},
	} {
		t.Run(reason, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newNotes(t, time.Hour)
				c := h.connect(user(1))
				c.subscribe(myNotes)
				h.provenAt.Store(new(time.Now()))
				time.Sleep(time.Second)
				id := request(c)
				time.Sleep(time.Second / 2)
				h.commit(`DELETE FROM notes`)
				synctest.Wait() // The first commit on this clock leaps years, so the shard seems late until it has had that.
				h.provenAt.Store(new(time.Now()))
				time.Sleep(time.Second / 2)
				if events := c.eventsOf(id); events[len(events)-1].kind != reason || len(events[len(events)-1].rows) > 0 {
					t.Errorf("got %v", events)
				}
			})
		})
	}
}

func TestASubscriptionThatNoHeartbeatFollowsIsRefusedOrWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		c := h.connect(user(1))
		h.provenAt.Store(new(time.Now().Add(-time.Millisecond)))
		withdrawn, refused := c.request(delivery.Subscription{SQL: myNotes}), c.request(delivery.Subscription{SQL: myNotes})
		c.session.Unsubscribe(withdrawn)
		c.want(refused, "53000")
		c.want(withdrawn)
	})
}

func TestAClaimToBeStaleEarnsNoResultFromThePast(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	notes := c.subscribe(myNotes)
	c.disconnect()
	c.position, c.commitMicros, c.stale[notes] = h.commit(`INSERT INTO notes VALUES (2, 1)`), 0, true
	h.commit(`ALTER TABLE notes ADD other int`)
	h.commit(`UPDATE notes SET author = 2`)
	c.resume()
	c.want(notes, "initial 1", "schema")
}

func TestRequestsAskForAProofAndAreAnsweredAtIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		c := h.newClient(user(1))
		c.sink = &sink{c}
		counting := &flushCounter{sink: c.sink}
		var err error
		if c.session, err = h.engine.Open(c.who, delivery.Options{}, counting); err != nil {
			t.Fatal(err)
		}
		var wanted time.Time
		h.engine.config.WantProof = func(asOf time.Time) { wanted = asOf }
		prove := func(asOf time.Time) {
			h.provenAt.Store(&asOf)
			h.engine.Proved()
			synctest.Wait()
		}
		prove(time.Now())
		time.Sleep(time.Millisecond)

		id := c.request(delivery.Subscription{SQL: myNotes})
		if prove(wanted.Add(-1)); !wanted.Equal(time.Now()) || len(c.eventsOf(id)) > 0 {
			t.Errorf("a subscribe wanted a proof as of %v, and before that got %v", wanted, c.eventsOf(id))
		}
		if prove(wanted); len(c.eventsOf(id)) != 1 {
			t.Errorf("the proof brought %v", c.eventsOf(id))
		}

		c.session.Await(h.db.Store.Head())
		time.Sleep(time.Until(wanted))
		synctest.Wait()
		before := counting.flushes.Load()
		if prove(wanted); counting.flushes.Load() != before+1 {
			t.Error("the proof that an await wanted brought no progress")
		}
		time.Sleep(time.Millisecond)
		if prove(time.Now()); counting.flushes.Load() != before+1 || h.engine.current.Load().proofs.running.Load() {
			t.Error("the await is still being answered")
		}

		time.Sleep(recentWrite)
		if c.session.Await(h.db.Store.Head()); wanted.After(time.Now()) {
			t.Error("a client that is about to turn stale brought a heartbeat forward")
		}
	})
}

type flushCounter struct {
	*sink
	flushes atomic.Int64
}

func (s *flushCounter) Flush(history lsn.History, position lsn.Position, commitMicros int64) {
	s.flushes.Add(1)
	s.sink.Flush(history, position, commitMicros)
}
