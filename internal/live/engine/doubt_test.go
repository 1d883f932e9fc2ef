package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func (h *harness) applyCatalog(cat *catalog.Catalog) entry.Commit {
	h.t.Helper()
	commit, err := h.db.Store.Apply(&entry.Entry{
		Position: h.db.Store.Head() + 1, CommitMicros: h.db.Store.NowMicros(), Ops: []entry.Op{{Kind: entry.SetCatalog, Catalog: cat}},
	})
	testkit.Check(h.t, err)
	return commit
}

func (h *harness) setCatalog(cat *catalog.Catalog) {
	h.t.Helper()
	h.engine.Advance([]entry.Commit{h.applyCatalog(cat)})
}

func (h *harness) setDoubt(doubt *catalog.Doubt) {
	h.t.Helper()
	h.setCatalog(h.db.Catalog().Doubting(doubt))
}

func aboutNames(names ...string) *catalog.Doubt {
	return &catalog.Doubt{Reason: catalog.ReasonSchema, Names: names}
}

func aboutRoles(roles ...string) *catalog.Doubt {
	return &catalog.Doubt{Reason: catalog.ReasonRoles, Roles: roles}
}

func TestADoubtHoldsBackOnlyTheSubscriptionsThatItTouches(t *testing.T) {
	steps := []func(*harness){
		func(h *harness) { h.commit(`INSERT INTO notes VALUES (2, 1)`) },
		func(h *harness) { h.setDoubt(aboutNames("notes")) },
		func(h *harness) { h.commit(`INSERT INTO notes VALUES (3, 1)`, `INSERT INTO numbers VALUES (1)`) },
		func(h *harness) { h.setDoubt(aboutNames("notes", "other")) },
		func(h *harness) { h.commit(`UPDATE notes SET id = 4 WHERE id = 3`, `INSERT INTO numbers VALUES (2)`) },
		func(h *harness) { h.setDoubt(aboutNames("other")) },
		func(h *harness) { h.commit(`INSERT INTO notes VALUES (5, 1)`) },
	}
	wantWheneverAway(t, steps,
		[]string{"initial 1", "update 1 2", "stale 1 2", "schema 1 2 4", "update 1 2 4 5"},
		[]string{"initial 0", "update 1", "update 2"})
}

func TestAResumeOnANewHistoryWaitsForADoubtToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		c := h.connect(user(1))
		notes := c.subscribe(myNotes)
		c.disconnect()
		c.history++
		h.setDoubt(aboutNames("notes"))
		c.resume()
		time.Sleep(maxResumeWait / 2)
		h.commit(`INSERT INTO notes VALUES (2, 1)`)
		h.setDoubt(nil)
		c.want(notes, "initial 1", "history 1 2")
	})
}

func TestWhatADoubtTouches(t *testing.T) {
	queries := []string{myNotes, allNumbers, `SELECT n FROM listed`, `SELECT counted()`}
	for name, test := range map[string]struct {
		doubt   *catalog.Doubt
		reasons [4]string
	}{
		"a policy's function": {aboutNames("jwt"), [4]string{0: "schema"}},
		"a table underneath":  {aboutNames("numbers"), [4]string{1: "schema", 2: "schema", 3: "schema"}},
		"a view's owner":      {aboutRoles("viewer"), [4]string{2: "roles"}},
		"a definer's group":   {aboutRoles("counters"), [4]string{3: "roles"}},
		"the user's group":    {aboutRoles("staff"), [4]string{"roles", "roles", "roles", "roles"}},
		"another role":        {aboutRoles("anon"), [4]string{}},
		"everyone":            {&catalog.Doubt{Reason: catalog.ReasonSettings, Everyone: true}, [4]string{"settings", "settings", "settings", "settings"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour, `CREATE ROLE staff`, `CREATE ROLE viewer`, `CREATE ROLE counter`, `CREATE ROLE counters`,
				`GRANT staff TO authenticated`, `GRANT counters TO counter`, `GRANT SELECT ON numbers TO viewer, counters`,
				`CREATE VIEW listed AS SELECT n FROM numbers`, `GRANT SELECT ON listed TO authenticated`, `ALTER VIEW listed OWNER TO viewer`,
				`CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT count(*) FROM numbers'`,
				`ALTER FUNCTION counted() OWNER TO counter`)
			c := h.connect(user(1))
			for _, sql := range queries {
				c.subscribe(sql)
			}
			h.setDoubt(test.doubt)
			c.sync()
			h.setDoubt(nil)
			for i, rows := range []string{" 1", " 0", "", " 0"} {
				want := []string{"initial" + rows}
				if reason := test.reasons[i]; reason != "" {
					want = append(want, "stale"+rows, reason+rows)
				}
				c.want(uint32(i+1), want...)
			}
		})
	}
}

func TestNoConnectionGetsARowWhileItsRoleIsInDoubt(t *testing.T) {
	for _, merge := range []bool{false, true} {
		h := newNotes(t, time.Hour)
		live, away, newcomer := h.newClient(user(1)), h.connect(user(1)), h.connect(user(1))
		live.merge = merge
		live.open(nil)
		id := live.subscribe(myNotes)
		away.subscribe(myNotes)
		away.sync()
		away.disconnect()

		h.setDoubt(aboutRoles("authenticated"))
		h.commit(`INSERT INTO notes VALUES (3, 1)`)
		away.resume()
		newcomer.request(delivery.Subscription{SQL: myNotes})
		for _, c := range []*client{live, away} {
			c.want(id, "initial 1", "stale 1")
		}
		newcomer.want(id)

		h.commit(`UPDATE notes SET id = 4 WHERE id = 3`)
		h.setDoubt(nil)
		newcomer.want(id, "initial 1 4")
		for _, c := range []*client{live, away} {
			c.want(id, "initial 1", "stale 1", "roles 1 4")
		}
	}
}

func TestAShortDoubtMarksNothingStale(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	notes := c.subscribe(myNotes)
	span := []entry.Commit{h.applyCatalog(h.db.Catalog().Doubting(aboutNames("notes")))}
	span = append(span, h.db.Exec(`INSERT INTO notes VALUES (2, 1)`)...)
	h.engine.Advance(append(span, h.applyCatalog(h.db.Catalog().Doubting(nil))))
	c.want(notes, "initial 1", "schema 1 2")
}

func TestNoErrorComesFromADoubtedSpan(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	ratio := c.subscribe(`SELECT 10 / (10 - id) FROM notes`)
	revoked := c.subscribe(allNumbers)
	h.setDoubt(aboutNames("notes", "numbers", "later", "never"))
	later, absent := c.request(delivery.Subscription{SQL: `SELECT n FROM later`}), c.request(delivery.Subscription{SQL: `SELECT n FROM never`})
	h.commit(`INSERT INTO notes VALUES (10, 1)`)
	c.want(c.subscribe(`SELECT n FROM undoubted`), "42P01")
	h.commit(`DELETE FROM notes WHERE id = 10`)
	c.want(later)
	c.want(absent)

	span := h.db.Exec(`CREATE TABLE later AS SELECT 5 AS n`, `GRANT SELECT ON later TO authenticated`, `REVOKE SELECT ON numbers FROM authenticated`)
	h.engine.Advance(append(span, h.applyCatalog(h.db.Catalog().Doubting(nil))))
	c.want(ratio, "initial 1", "stale 1", "schema 1")
	c.want(revoked, "initial 0", "stale 0", "42501")
	c.want(later, "initial 5")
	c.want(absent, "42P01")
}

func TestAMergingConnectionGetsNothingFromADoubtedSpan(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.newClient(user(1))
	c.merge = true
	c.open(nil)
	notes := c.subscribe(myNotes)
	h.setDoubt(aboutNames("notes"))
	h.commit(`INSERT INTO notes VALUES (2, 1)`)
	c.sync()
	h.commit(`UPDATE notes SET id = 3 WHERE id = 2`)
	h.setDoubt(nil)
	c.want(notes, "initial 1", "stale 1", "schema 1 3")
}

func TestAResumeOnANodeWhoseReaderDoubtedOtherCommits(t *testing.T) {
	here, there := newNotes(t, time.Hour), newNotes(t, time.Hour)
	c := here.connect(user(1))
	notes, numbers := c.subscribe(myNotes), c.subscribe(allNumbers)
	here.setDoubt(aboutNames("notes"))
	there.setDoubt(aboutNames("numbers"))
	c.sync()
	c.disconnect()
	c.h, c.commitMicros = there, 0
	there.commit(`INSERT INTO notes VALUES (2, 1)`, `INSERT INTO numbers VALUES (1)`)
	there.setDoubt(nil)
	c.resume()
	c.want(notes, "initial 1", "stale 1", "schema 1 2")
	c.want(numbers, "initial 0", "schema 1")
}

// The queries' bindings have one mark of a claim, and none.
func TestAStaleResultIsResetForItsOwnReasonByANodeThatHadNoDoubt(t *testing.T) {
	for _, reason := range []string{catalog.ReasonSchema, catalog.ReasonRoles, catalog.ReasonSettings} {
		here, there := newNotes(t, time.Hour), newNotes(t, time.Hour)
		c := here.connect(user(1))
		notes, numbers := c.subscribe(myNotes), c.subscribe(allNumbers)
		here.setDoubt(&catalog.Doubt{Reason: reason, Everyone: true})
		there.setDoubt(nil)
		c.sync()
		c.disconnect()
		c.h, c.commitMicros = there, 0
		c.resume()
		c.want(notes, "initial 1", "stale 1", reason+" 1")
		c.want(numbers, "initial 0", "stale 0", reason+" 0")
	}
}

func TestAReasonChangesNothingElseThatABindingSays(t *testing.T) {
	const digest = "rrrrrrrr"
	for _, binding := range []delivery.Binding{digest, digest + marksFollow, digest + marksFollow + "rrrr", digest + marksFollow + "rrrrssss"} {
		for _, reason := range []delivery.Reason{delivery.ReasonSchema, delivery.ReasonRoles, delivery.ReasonSettings, delivery.ReasonCopy, delivery.ReasonExpired} {
			stale := withReason(binding, reason)
			if rest, got := cutReason(stale); rest != binding || got != reason {
				t.Errorf("%q for %s reads as %q for %s", binding, reason, rest, got)
			}
			for _, claims := range []claimMarks{nil, {}, {"rrrr": true}, {"ssss": true}} {
				if !sameDigest(stale, binding) || mayRead(stale, claims) != mayRead(binding, claims) {
					t.Errorf("a node that knows no reasons misreads %q", stale)
				}
			}
		}
	}
}

func TestAMigrationCostsNothingForThoseThatItDoesNotTouch(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	notes := c.subscribe(myNotes)
	h.eventually("the user is on its shard", h.allSeated(1))
	sc := c.session.(*session).scope
	h.eventually("its runner has gone", func() bool {
		sc.mu.Lock()
		defer sc.mu.Unlock()
		return sc.runner == noRunner
	})
	sc.mu.Lock()
	sc.runner = runnerDone // No runner can start from here on.
	sc.mu.Unlock()
	plans := h.engine.plans.len()
	h.commit(`ALTER TABLE numbers ADD square int`, `CREATE ROLE other`, `INSERT INTO notes VALUES (2, 1)`)
	h.commit(`TRUNCATE numbers`)
	h.setDoubt(aboutNames("numbers"))
	h.commit(`INSERT INTO notes VALUES (3, 1)`)
	h.eventually("the shard delivers both steps", func() bool { return len(c.eventsOf(notes)) == 3 })
	if now := h.engine.plans.len(); now != plans {
		t.Errorf("%d queries were planned", now-plans)
	}
}
