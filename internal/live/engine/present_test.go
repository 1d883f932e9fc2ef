package engine

import (
	"sync"
	"testing"
	"time"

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
