package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

func visitor() delivery.Identity {
	who := identity(`{}`)
	who.Visitor = true
	return who
}

func (c *client) scope() *scope {
	s := c.session.(*session)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.scope
}

func TestAVisitorsCostlyQueryRunsApartFromStrangers(t *testing.T) {
	for name, sql := range map[string]string{
		"in time":   `SELECT count(*) FROM numbers WHERE md5(repeat(n::text, 100000)) = ''`,
		"in memory": `SELECT n, repeat('x', 4000) FROM numbers`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour, `INSERT INTO numbers SELECT generate_series(1, 1000)`)
			stranger, first, second := h.connect(visitor()), h.connect(visitor()), h.connect(visitor())
			for _, c := range []*client{stranger, first, second} {
				c.subscribe(myNotes)
			}
			for _, c := range []*client{first, second} {
				if events := c.eventsOf(c.subscribe(sql)); events[0].kind != "initial" {
					t.Fatalf("got %s", events[0].kind)
				}
			}
			if first.scope() == stranger.scope() || first.scope() != second.scope() {
				t.Error("exactly those who want the query should share a scope")
			}
			second.disconnect()
			second.resume()
			h.eventually("a resume leads to the same group", func() bool { return first.scope() == second.scope() })
			h.commit(`INSERT INTO notes VALUES (2, NULL)`)
			for _, c := range []*client{stranger, first, second} {
				c.want(1, "initial 1", "update 1 2")
			}
		})
	}
}

func TestAVisitorWithManyCostlyQueriesStopsMoving(t *testing.T) {
	h := newNotes(t, time.Hour, `INSERT INTO numbers SELECT generate_series(1, 600)`)
	c := h.connect(visitor())
	var scopes []*scope
	for i := range maxMoves + 2 {
		c.subscribe(fmt.Sprintf(`SELECT n, repeat('x', %d) FROM numbers`, 4000+i))
		scopes = append(scopes, c.scope())
	}
	if distinct := len(slices.Compact(scopes)); distinct != maxMoves {
		t.Errorf("it has been in %d scopes", distinct)
	}
	h.connect(visitor()).subscribe(myNotes)
	if in, err := h.engine.Inspect(t.Context(), visitor(), c.queries[1]); err != nil || !in.Live {
		t.Errorf("an inspection does not find its window: %v", err)
	}
}

func TestVisitorsPartAfterACostlyCommit(t *testing.T) {
	h := newNotes(t, time.Hour)
	stranger, costly := h.connect(visitor()), h.connect(visitor())
	stranger.subscribe(myNotes)
	costly.subscribe(`SELECT count(*) FROM numbers WHERE md5(repeat(n::text, 100000)) <> ''`)
	h.commit(`INSERT INTO numbers SELECT generate_series(1000, 2000)`)
	h.eventually("they have parted", func() bool { return stranger.scope() != costly.scope() })
	h.commit(`INSERT INTO notes VALUES (2, NULL)`)
	stranger.want(1, "initial 1", "update 1 2")
	costly.want(1, "initial 0", "update 1001")
}
