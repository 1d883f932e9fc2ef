package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

func (c *planCache) len() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.Len()
}

// longQuery has a plan of about 200 kB.
func longQuery(name int) string {
	return fmt.Sprintf(`SELECT id AS c%d FROM notes WHERE id + 0 IN (1%s)`, name, strings.Repeat(",1", 4000))
}

func TestThePlansOfLiveSubscriptionsAreBounded(t *testing.T) {
	h := newNotes(t, time.Hour)
	h.engine.config.Limits.NodeBytes = largePlansShare * 150 << 10
	c := h.connect(user(1))
	first := c.subscribe(longQuery(1))
	c.want(first, "initial 1")
	c.want(c.subscribe(longQuery(2)), "53000")
	again := c.subscribe(longQuery(1))
	c.want(again, "initial 1")
	c.session.Unsubscribe(first)
	c.session.Unsubscribe(again)
	c.want(c.subscribe(longQuery(2)), "initial 1")
	c.disconnect()
	h.eventually("no plan counts", func() bool {
		account := h.engine.config.Memory
		return account.Used(memory.Plans) == 0 && account.UsedBy(memory.Plans, memory.PayerOf(payer{subject: user(1).Subject})) == 0
	})
}

func TestOneUsersLongQueriesLeaveRoomForAnothers(t *testing.T) {
	bob := user(2)
	bob.Subject = "2"
	for name, test := range map[string]struct {
		greedy, other delivery.Identity
		connections   int
		sql           func(name int) string
	}{
		"a user with many connections": {ann(`"a": 1`), bob, 8, longQuery},
		"a visitor":                    {visitor(), visitor(), 1, longQuery},
		"plans that are not large": {ann(`"a": 1`), bob, 1, func(name int) string {
			return strings.Replace(longQuery(name), ",1", "", 2500)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour)
			h.engine.config.Limits.NodeBytes = largePlansShare * 1 << 20
			var greedy *client
			var last uint32
			for name := range 16 {
				if name < test.connections {
					greedy = h.connect(test.greedy)
				}
				last = greedy.subscribe(test.sql(name))
			}
			other := h.connect(test.other)
			other.want(other.subscribe(longQuery(16)), "initial 1")
			greedy.want(last, "53000")
			greedy.want(greedy.subscribe(longQuery(16)), "initial 1") // That adds no plan.
		})
	}
}

func TestAResumeGetsTheRoomForPlansThatAnIdleNodeGave(t *testing.T) {
	h := newNotes(t, time.Hour)
	h.engine.config.Limits.NodeBytes = 8 << 20
	c := h.connect(ann(`"a": 1`))
	var held []uint32
	for name := 0; ; name++ {
		id := c.subscribe(longQuery(name))
		if c.eventsOf(id)[0].kind != "initial" {
			break
		}
		held = append(held, id)
	}
	c.disconnect()
	h.eventually("its plans go", func() bool {
		account := h.engine.config.Memory
		return account.Used(memory.Plans) == 0
	})
	for name, full := 100, false; !full; name++ {
		other := h.connect(visitor())
		full = other.eventsOf(other.subscribe(longQuery(name)))[0].kind != "initial"
	}
	h.commit(`DELETE FROM notes`)
	c.resume()
	h.eventually("the resume is answered", func() bool { return c.refused() || len(c.eventsOf(held[0])) > 1 })
	if c.refused() {
		t.Fatal("the resume was refused")
	}
	for _, id := range held {
		c.want(id, "initial 1", "update")
	}
}

func TestTheCacheOfPlansIsBoundedInBytes(t *testing.T) {
	h := newNotes(t, time.Hour)
	h.engine.plans.bytes = maxCachedBytes - 1<<20
	for name := range 12 {
		h.engine.plans.get(h.db.Catalog(), "authenticated", longQuery(name))
	}
	if kept := h.engine.plans.len(); kept < 1 || kept > 5 {
		t.Errorf("%d plans of 200 kB are kept in 1 MiB", kept)
	}
}

func TestTheCacheOfPlansLetsOldCatalogsGo(t *testing.T) {
	h := newNotes(t, time.Hour)
	for i := range 3 * maxCachedCatalogs {
		h.commit(fmt.Sprintf(`ALTER TABLE notes ADD c%d int`, i))
		h.engine.plans.get(h.db.Catalog(), "authenticated", myNotes)
	}
	h.pass(time.Minute, 2000)
	if kept := h.engine.plans.len(); kept != maxCachedCatalogs {
		t.Errorf("the plans of %d catalogs are kept", kept)
	}
}
