package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

const myNotes = `SELECT id FROM notes ORDER BY id`

func newNotes(t testing.TB, retain time.Duration, more ...string) *harness {
	return newHarness(t, retain, append([]string{
		`CREATE TABLE notes (id int PRIMARY KEY, author int, tier int NOT NULL DEFAULT 0)`,
		`CREATE TABLE numbers (n int PRIMARY KEY)`,
		`GRANT SELECT ON notes, numbers TO authenticated`,
		`ALTER TABLE notes ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY own ON notes USING ((author IS NULL OR author = (auth.jwt() ->> 'sub')::int) AND tier <= coalesce((auth.jwt() ->> 'tier')::int, 0))`,
		`INSERT INTO notes VALUES (1, NULL)`,
	}, more...)...)
}

func TestWindowsAreSharedOnlyWithinASecurityContext(t *testing.T) {
	h := newNotes(t, time.Hour)
	first, secondTab := h.connect(user(1)), h.connect(user(1))
	otherUser, otherClaims := h.connect(user(2)), h.connect(identity(`{"sub": "1", "tier": 1}`))
	for i, c := range []*client{first, secondTab, otherUser, otherClaims} {
		c.subscribe(myNotes) // All four results are equal.
		if want := max(i, 1); h.windows() != want {
			t.Fatalf("after connection %d there are %d windows, want %d", i, h.windows(), want)
		}
	}
	if children := h.engine.windows.Counts.ChildWindows.Load(); children != 0 {
		t.Errorf("%d windows inherit from another context's", children)
	}
	h.commit(`INSERT INTO notes VALUES (2, 1, 0), (3, 2, 0), (4, 1, 1)`)
	first.want(1, "initial 1", "update 1 2")
	secondTab.want(1, "initial 1", "update 1 2")
	otherUser.want(1, "initial 1", "update 1 3")
	otherClaims.want(1, "initial 1", "update 1 2 4")
}

func TestAResumeReplaysEveryStepAndThenSharesAgain(t *testing.T) {
	h := newNotes(t, time.Hour)
	c, otherTab := h.connect(user(1)), h.connect(user(1))
	c.subscribe(myNotes)
	otherTab.subscribe(myNotes)
	c.disconnect()
	h.commit(`INSERT INTO notes VALUES (2, 1)`)
	h.commit(`DELETE FROM notes WHERE id = 2`)
	c.resume()
	c.sync()
	h.commit(`INSERT INTO notes VALUES (3, 1)`)
	c.want(1, "initial 1", "update 1 2", "update 1", "update 1 3")
	h.eventually("the two connections share a window", func() bool { return h.windows() == 1 })
}

func TestAResumeThatCannotBeReplayedResetsWithAReason(t *testing.T) {
	for reason, spoil := range map[string]func(*harness, *client){
		"mismatch": func(_ *harness, c *client) { c.results[1] = []string{"7"} },
		"history":  func(_ *harness, c *client) { c.history++ },
		"expired": func(h *harness, _ *client) {
			for i := range 3 {
				h.commit(fmt.Sprintf(`INSERT INTO numbers SELECT generate_series(%d, %d)`, i*5000, i*5000+4999))
			}
		},
	} {
		t.Run(reason, func(t *testing.T) {
			h := newNotes(t, 0)
			c := h.connect(user(1))
			c.subscribe(myNotes)
			c.subscribe(`SELECT count(*) FROM notes`)
			c.disconnect()
			spoil(h, c)
			h.commit(`INSERT INTO notes VALUES (2, 1)`)
			c.resume()
			c.want(1, "initial 1", reason+" 1 2")
			c.want(2, "initial 1", reason+" 2")
		})
	}
}

func TestANodeBehindTheClientNeverAnswersFromThePast(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	c.subscribe(myNotes)
	c.disconnect()
	c.position += 1000
	h.provenFrom.Store(uint64(never))
	c.resume()
	h.eventually("the client is sent elsewhere", c.refused)
	if events := c.eventsOf(1); len(events) != 1 {
		t.Errorf("got %v", events)
	}
}

func TestASubscriptionWaitsForItsPositionAndForTheNode(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	c.request(delivery.Subscription{SQL: `SELECT n FROM later`, After: h.db.Store.Head() + 1})
	c.sync()
	h.commit(`CREATE TABLE later AS SELECT 5 AS n`, `GRANT SELECT ON later TO authenticated`)
	c.want(1, "initial 5")

	h.behind.Store(true)
	if _, err := h.engine.Open(user(2), delivery.Options{}, &sink{}); err == nil {
		t.Error("a node that is behind took a connection")
	}
	c.request(delivery.Subscription{SQL: myNotes})
	h.commit(`DELETE FROM notes`)
	c.want(2)
	h.behind.Store(false)
	beats := 0
	h.eventually("the subscription starts", func() bool {
		beats++
		h.commit(fmt.Sprintf(`INSERT INTO numbers VALUES (%d)`, beats))
		return len(c.eventsOf(2)) > 0
	})
	c.want(2, "initial")
}

func TestATokenRefreshResetsOnlyWhatItsClaimsChange(t *testing.T) {
	h := newNotes(t, time.Hour)
	h.commit(`INSERT INTO notes VALUES (2, 2)`)
	who := user(1)
	who.AllClaims = `{"exp": 100, "sub": "1"}`
	c := h.connect(who)
	c.subscribe(myNotes)
	c.subscribe(`SELECT auth.jwt() ->> 'exp'`)
	who.AllClaims = `{"exp": 200, "sub": "1"}`
	c.session.Reidentify(who)
	c.want(2, "initial 100", "claims 200")
	c.want(1, "initial 1")
	c.session.Reidentify(user(2))
	c.want(1, "initial 1", "claims 1 2")
	h.commit(`INSERT INTO notes VALUES (3, 1), (4, 2)`)
	c.want(1, "initial 1", "claims 1 2", "update 1 2 4")
}

func TestAResumeUnderANewTokenIsResetOnlyIfAQueryReadsItsTimes(t *testing.T) {
	for sql, events := range map[string][]string{
		myNotes: {"initial 1", "update 1 2"},
		`SELECT id FROM notes WHERE auth.jwt() ->> 'exp' IS NULL ORDER BY id`: {"initial 1", "claims 1 2"},
	} {
		h := newNotes(t, time.Hour)
		c := h.connect(user(1))
		c.subscribe(sql)
		c.disconnect()
		h.commit(`INSERT INTO notes VALUES (2, 1)`)
		c.newToken = true
		c.resume()
		c.want(1, events...)
	}
}

func TestMigrationsActAtTheirPosition(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	c.subscribe(myNotes)
	c.subscribe(`SELECT * FROM numbers`)
	h.commit(`INSERT INTO notes VALUES (2, 1), (3, 2)`, `ALTER POLICY own ON notes USING (author = 2)`)
	h.commit(`INSERT INTO numbers VALUES (1)`, `ALTER TABLE numbers ADD square int DEFAULT 1`)
	h.commit(`TRUNCATE numbers`, `INSERT INTO notes VALUES (4, 2)`)
	h.commit(`INSERT INTO notes VALUES (5, 2)`, `REVOKE SELECT ON notes FROM authenticated`)
	c.want(1, "initial 1", "update 3", "update 3 4", "42501")
	c.want(2, "initial", "schema 1|1", "update")
}

func TestMergedStepsNameTheirSpan(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.newClient(user(1))
	c.merge = true
	c.open(nil)
	c.subscribe(myNotes)
	c.disconnect()
	first := h.commit(`INSERT INTO notes VALUES (2, 1)`)
	last := h.commit(`INSERT INTO notes VALUES (3, 1)`)
	c.resume()
	c.want(1, "initial 1", "update 1 2 3")
	if e := c.eventsOf(1)[1]; e.first != first || e.position != last {
		t.Errorf("the step spans %v to %v, want %v to %v", e.first, e.position, first, last)
	}
}

func TestMergedStepsOfOneCommitAndOfSeveralFollowEachOther(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.newClient(user(1))
	c.merge = true
	c.open(nil)
	c.subscribe(myNotes)
	for _, commits := range [][]string{
		{`INSERT INTO notes VALUES (2, 1)`},
		{`INSERT INTO notes VALUES (3, 1)`, `DELETE FROM notes WHERE id = 1`},
		{`DELETE FROM notes WHERE id = 2`},
	} {
		c.disconnect()
		for _, sql := range commits {
			h.commit(sql)
		}
		c.resume()
		c.sync()
	}
	c.want(1, "initial 1", "update 1 2", "update 2 3", "update 3")
}

func TestAnExpensiveCommitLeavesThePoolAndLosesNoStep(t *testing.T) {
	h := newNotes(t, time.Hour)
	var clients []*client
	for sub := range 8 {
		c := h.connect(user(sub))
		c.subscribe(myNotes)
		clients = append(clients, c)
		if sub%3 == 0 {
			c.subscribe(`SELECT count(*) FROM numbers a, numbers b`)
		}
		c.sync()
	}
	h.eventually("the users rest", h.allSeated(len(clients)))
	h.commit(`INSERT INTO numbers SELECT generate_series(1, 100)`, `INSERT INTO notes VALUES (2, NULL)`)
	h.commit(`DELETE FROM numbers WHERE n > 10`, `DELETE FROM notes WHERE id = 1`)
	for sub, c := range clients {
		if c.want(1, "initial 1", "update 1 2", "update 2"); sub%3 == 0 {
			c.want(2, "initial 0", "update 10000", "update 100")
		}
	}
	if testutil.ToFloat64(h.engine.metrics.handOvers) == 0 {
		t.Error("the expensive work stayed in the pool")
	}
}

// allSeated reports whether so many scopes rest, with all their routes in their shards.
func (h *harness) allSeated(scopes int) func() bool {
	return func() bool {
		return h.countScopes(func(sc *scope) bool { return sc.runner == noRunner && sc.state == stateIdle && sc.set.Inbox.Seated() }) == scopes
	}
}

func (h *harness) countScopes(picks func(*scope) bool) (n int) {
	for _, s := range h.engine.current.Load().shards {
		for _, sc := range s.roster.all {
			sc.mu.Lock()
			if picks(sc) {
				n++
			}
			sc.mu.Unlock()
		}
	}
	return n
}

func (h *harness) runners() int {
	return h.countScopes(func(sc *scope) bool { return sc.runner != noRunner })
}

func TestANewStoreSendsConnectionsAway(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	c.subscribe(myNotes)
	h.engine.Install(2, h.db.Store)
	h.eventually("the connection is refused", c.refused)
	c.resume()
	c.want(1, "initial 1", "history 1")
	c.disconnect()
	h.eventually("no window is left", func() bool { return h.windows() == 0 })
}

func TestACommitThatReachesEveryoneIsOneStepForEach(t *testing.T) {
	h := newNotes(t, time.Hour)
	var clients []*client
	for sub := range usualPace.wide {
		c := h.connect(user(sub))
		c.request(delivery.Subscription{SQL: `SELECT count(*) FROM notes`})
		clients = append(clients, c)
		if sub%50 == 0 {
			c.request(delivery.Subscription{SQL: `SELECT count(*) FROM notes a, notes b`})
		}
	}
	for _, c := range clients {
		c.want(1, "initial 1")
	}
	h.eventually("the users rest", h.allSeated(len(clients)))
	h.commit(`INSERT INTO notes SELECT generate_series(2, 200)`)
	h.commit(`DELETE FROM notes WHERE id > 100`)
	for sub, c := range clients {
		if c.want(1, "initial 1", "update 200", "update 100"); sub%50 == 0 {
			c.want(2, "initial 1", "update 40000", "update 10000")
		}
	}
}

func TestTheLogIsTrimmedAfterThePrimarysClockIsSetBack(t *testing.T) {
	h := newNotes(t, time.Second)
	setBack, micros := h.commit(`INSERT INTO notes VALUES (2, NULL)`), h.db.Store.NowMicros()-time.Hour.Microseconds()
	for range 5000 {
		micros += 1000
		commit, err := h.db.Store.Apply(&entry.Entry{Position: h.db.Store.Head() + 1, CommitMicros: micros})
		if err != nil {
			t.Fatal(err)
		}
		h.engine.Advance([]entry.Commit{commit})
	}
	log := h.engine.current.Load().log
	if _, kept := log.At(setBack); kept {
		t.Error("the log still has a commit of five seconds ago")
	}
	if _, kept := log.At(h.db.Store.Head() - 1000); !kept {
		t.Error("the log has lost a commit of a second ago")
	}
}
