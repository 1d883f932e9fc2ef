package simulation

import (
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// followFromOutside gives a commit the catalog that a reader of PostgreSQL would: inside a span the policy
// changes unseen, and the log has only a doubt. Some spans are about a name that no query uses.
func (p *primary) followFromOutside(c *commit) {
	rng, logged := p.w.rng, c.catalog
	switch doubt := logged.Doubt; {
	case doubt == nil && rng.IntN(60) == 0:
		name := []string{"items", "members", "unused"}[rng.IntN(3)]
		c.catalog, c.doubted = logged.Doubting(&catalog.Doubt{Reason: catalog.ReasonSchema, Names: []string{name}}), name != "unused"
	case doubt != nil && rng.IntN(10) == 0:
		c.catalog, c.doubted = logged.Doubting(nil), false
		if c.inverted != strings.HasPrefix(logged.Tables[0].Policies[0].Using, "NOT ") {
			c.migrate("since " + c.Position.String())
		}
	case c.doubted && rng.IntN(3) == 0:
		c.inverted = !c.inverted
	}
	if c.catalog != logged {
		c.Ops = append(c.Ops, entry.Op{Kind: entry.SetCatalog, Catalog: c.catalog})
	}
}

// checkDoubt judges a step that has been applied: nothing comes from a doubted commit, and a result is
// stale exactly while the client is at one.
func (c *client) checkDoubt(step *delivery.Step, to *commit) {
	if to.doubted && len(step.Updates)+len(step.Resets) > 0 {
		c.violate("got rows from the doubted commit at %s", to.Position)
	}
	for id := range c.results {
		if c.stale[id] != to.doubted {
			c.violate("is at %s, where a doubt is %v, and query %d's mark is %v", to.Position, to.doubted, id, c.stale[id])
		}
	}
}

// endsDoubt reports whether a step is the reset that is due at the first commit after a doubt.
func endsDoubt(step *delivery.Step, to *commit) bool {
	return len(step.Resets) > 0 && step.Resets[0].Reason == delivery.ReasonSchema && to.parent.doubted && !to.doubted
}

func TestSeedsWithDoubts(t *testing.T) {
	var mu sync.Mutex
	var total tally
	eachSeed(t, *seeds, func(seed uint64) {
		w := simulate(t, seed, func(w *world) { w.doubts = true })
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
		mu.Lock()
		defer mu.Unlock()
		total.sum(w.tally)
	})
	if t.Logf("clients got %+v", total); total.stale == 0 {
		t.Error("no result was marked stale")
	}
}
