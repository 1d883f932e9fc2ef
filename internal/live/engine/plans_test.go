package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
	h.eventually("no plan counts", func() bool { return h.engine.plans.liveBytes.Load() == 0 })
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
	if kept := h.engine.plans.len(); kept != maxCachedCatalogs {
		t.Errorf("the plans of %d catalogs are kept", kept)
	}
}
