package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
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

// hold subscribes a visitor where it is. On a busy machine, an ordinary subscribe could move it.
func (c *client) hold(id uint32, sql string) {
	c.onRunner(func(r *runner, s *session) {
		sub := &subscription{session: s, Subscription: delivery.Subscription{ID: id, SQL: sql}}
		r.scope.answer(sub, r.acquire(sub, r.jobAt(r.scope.at, window.Start)))
		r.send(s)
	})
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

func TestANewVisitorDoesNotWaitForTheBacklogOfOneWhoIsAlone(t *testing.T) {
	h := newNotes(t, time.Hour)
	costly := h.connect(visitor())
	costly.hold(1, `SELECT count(*) FROM numbers WHERE md5(repeat(n::text, 500000)) <> ''`)
	shared, newcomer := costly.scope(), h.newClient(visitor())
	ran := make(chan struct{})
	costly.onRunner(func(*runner, *session) {
		defer close(ran)
		for n := 1000; n < 1200; n++ {
			h.commit(fmt.Sprintf(`INSERT INTO numbers VALUES (%d)`, n))
		}
		newcomer.open(nil)
	})
	<-ran
	newcomer.subscribe(myNotes)
	if costly.scope() == shared {
		t.Error("the newcomer had its result only after all the other's commits")
	}
}

func TestAVisitorsFirstCostlyCommitHoldsUpNoStranger(t *testing.T) {
	const (
		costly  = `SELECT count(*) + (SELECT count(*) FROM notes) FROM numbers WHERE md5(repeat(n::text, 1000000)) <> ''`
		numbers = `INSERT INTO numbers SELECT generate_series(1000, 1199) ON CONFLICT DO NOTHING`
	)
	for _, name := range []string{"on a shard", "on a runner", "in a rebuild"} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour, `CREATE TABLE beats (id serial PRIMARY KEY)`)
			stranger, merging, hog := h.connect(visitor()), h.newClient(visitor()), h.connect(visitor())
			merging.merge = true
			merging.open(nil)
			if name == "in a rebuild" { // The commit is cheap, but fails a query, and so all are computed afresh.
				h.commit(numbers)
				hog.hold(2, `SELECT 1 / (id - 3) FROM notes`)
			}
			stranger.hold(1, myNotes)
			merging.hold(1, myNotes)
			hog.hold(1, costly)
			h.commit(`INSERT INTO notes VALUES (2, NULL)`)
			stranger.sync()
			commit := func() lsn.Position { return h.commit(`INSERT INTO notes VALUES (3, NULL)`, numbers) }
			var position lsn.Position
			ran := make(chan struct{})
			if name == "on a runner" { // The commit comes while the stranger's next command is due.
				stranger.onRunner(func(_ *runner, s *session) {
					position = commit()
					s.enqueue(priorityLive, func(*runner) { close(ran) })
				})
				<-ran
			} else {
				position = commit()
			}
			stranger.want(1, "initial 1", "update 1 2", "update 1 2 3")
			hog.sync()
			h.eventually("the merged step comes", func() bool {
				h.commit(`INSERT INTO beats DEFAULT VALUES`) // A shard flushes only as the log moves.
				merging.mu.Lock()
				defer merging.mu.Unlock()
				return merging.position >= position
			})
			for c, want := range map[*client]string{stranger: "3", merging: "3", hog: "203"} {
				events := c.eventsOf(1)
				last := events[len(events)-1]
				if last.kind != "update" || !strings.HasSuffix(last.rows[len(last.rows)-1], want) {
					t.Errorf("a visitor ends with %+v, want %s", last, want)
				}
				c.mu.Lock()
				if c.keptAt == 0 || c.keptAt >= position {
					t.Errorf("a visitor moved at %v, and so waited for the commit at %v", c.keptAt, position)
				}
				c.mu.Unlock()
			}
		})
	}
}

func TestAVisitorsCostlyMigrationHoldsUpNoStranger(t *testing.T) {
	const costly = `SELECT count(*) FROM numbers WHERE md5(repeat(n::text, 1000000)) <> ''`
	for name, test := range map[string]struct {
		migration string
		merge     bool
	}{
		"its window is replaced":          {`ALTER TABLE numbers ADD c int`, false},
		"its window is replaced, merging": {`ALTER TABLE numbers ADD c int`, true},
		"its window stays":                {`ALTER TABLE notes ADD c int`, false},
		"its window stays, merging":       {`ALTER TABLE notes ADD c int`, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour, `CREATE TABLE beats (id serial PRIMARY KEY)`)
			hog, stranger := h.newClient(visitor()), h.connect(visitor())
			hog.merge = test.merge
			hog.open(nil)
			stranger.hold(1, myNotes)
			hog.hold(1, myNotes)
			hog.hold(2, `SELECT 1 / (id - 3) FROM notes`)
			hog.hold(3, costly)
			h.commit(`INSERT INTO notes VALUES (2, NULL)`)
			position := h.commit(test.migration, `INSERT INTO numbers SELECT generate_series(1000, 1199)`, `INSERT INTO notes VALUES (3, NULL)`)
			stranger.want(1, "initial 1", "update 1 2", "update 1 2 3")
			h.eventually("the step comes", func() bool {
				h.commit(`INSERT INTO beats DEFAULT VALUES`) // A shard flushes only as the log moves.
				return len(hog.eventsOf(3)) > 1
			})
			hog.want(3, "initial 0", "update 200")
			notes, failing := hog.eventsOf(1), hog.eventsOf(2)
			if last := notes[len(notes)-1]; !slices.Equal(last.rows, []string{"1", "2", "3"}) || failing[len(failing)-1].kind != "22012" {
				t.Errorf("the costly visitor got %+v and %+v", notes, failing)
			}
			if hog.scope() == stranger.scope() {
				t.Error("they still share a scope")
			}
			hog.mu.Lock()
			defer hog.mu.Unlock()
			if hog.keptAt == 0 || hog.keptAt >= position {
				t.Errorf("the costly visitor moved at %v, so the stranger waited for its migration at %v", hog.keptAt, position)
			}
		})
	}
}

func TestAVisitorsManyQueriesShareOneAllowanceAtAMigration(t *testing.T) {
	const queries = 30
	h := newNotes(t, time.Hour)
	hog, stranger := h.connect(visitor()), h.connect(visitor())
	stranger.hold(1, allNumbers)
	for id := range uint32(queries) {
		hog.hold(id+1, fmt.Sprintf(`SELECT count(*) FROM numbers WHERE md5(repeat(n::text, %d)) <> ''`, 50000+id))
	}
	position := h.commit(`ALTER TABLE numbers ADD c int`, `INSERT INTO numbers SELECT generate_series(1000, 1099)`)
	stranger.want(1, "initial 0", "update 100")
	for id := range uint32(queries) {
		hog.want(id+1, "initial 0", "update 100")
	}
	hog.mu.Lock()
	defer hog.mu.Unlock()
	if hog.keptAt == 0 || hog.keptAt >= position {
		t.Errorf("the costly visitor moved at %v, so the stranger waited for its migration at %v", hog.keptAt, position)
	}
}

func TestACostlyVisitorThatIsAmidACommandAtAMigrationIsToldToResume(t *testing.T) {
	h := newNotes(t, time.Hour)
	hog, stranger := h.connect(visitor()), h.connect(visitor())
	stranger.hold(1, myNotes)
	hog.hold(1, `SELECT count(*) FROM numbers WHERE md5(repeat(n::text, 1000000)) <> ''`)
	hog.onRunner(func(r *runner, _ *session) {
		h.commit(`ALTER TABLE numbers ADD c int`, `INSERT INTO numbers SELECT generate_series(1000, 1999)`, `INSERT INTO notes VALUES (2, NULL)`)
		r.catchUp(never)
	})
	stranger.want(1, "initial 1", "update 1 2")
	if events := hog.eventsOf(1); !hog.refused() || len(events) != 1 {
		t.Errorf("the costly visitor stayed, and got %+v", events)
	}
}
