package engine

import (
	"fmt"
	"runtime/debug"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// The cache holds many small plans and a few large ones, which take up to some megabytes each.
const (
	maxSmallPlans    = 4096
	maxLargePlans    = 64
	maxSmallSQLBytes = 16 << 10
	maxSmallSteps    = 20_000
)

// planCache plans each text once for a role and a catalog. A plan holds nothing of a user.
type planCache struct {
	small, large *lru.Cache[planKey, func() *planned]
}

// planned is the outcome of planning: a query or an error, and what that depends on.
type planned struct {
	query *plan.Query
	// err is an *unknown if the catalog has a doubt about one of the reads.
	err   error
	reads *catalog.Reads
}

func (p *planned) readsTokenTimes() bool { return p.query != nil && p.query.ReadsTokenTimes }

type planKey struct {
	catalog   *catalog.Catalog
	role, sql string
	// faults is the text of those that the plan is made for.
	faults string
}

func newPlanCache() *planCache {
	// These fail only for a size below 1.
	small, _ := lru.New[planKey, func() *planned](maxSmallPlans)
	large, _ := lru.New[planKey, func() *planned](maxLargePlans)
	return &planCache{small: small, large: large}
}

func (c *planCache) get(cat *catalog.Catalog, role, sql string) *planned {
	return c.around(cat, role, sql, nil)
}

// around is get for tables that have faults.
func (c *planCache) around(cat *catalog.Catalog, role, sql string, faults map[catalog.TableID]access.Fault) *planned {
	key := planKey{catalog: cat, role: role, sql: sql}
	if faults != nil {
		key.faults = fmt.Sprint(faults)
	}
	if outcome, ok := c.small.Get(key); ok {
		return outcome()
	}
	if outcome, ok := c.large.Get(key); ok {
		return outcome()
	}
	outcome := sync.OnceValue(func() *planned { return key.plan(faults) })
	if earlier, ok, _ := c.small.PeekOrAdd(key, outcome); ok {
		return earlier()
	}
	p := outcome()
	if len(sql) > maxSmallSQLBytes || p.query != nil && p.query.Steps > maxSmallSteps {
		c.large.Add(key, outcome)
		c.small.Remove(key)
	}
	return p
}

func (k planKey) plan(faults map[catalog.TableID]access.Fault) *planned {
	view, reads := k.catalog.Recording()
	p := &planned{reads: reads}
	p.query, p.err = k.planUnder(view, faults)
	if doubt := k.catalog.Doubt; doubt.Touches(reads) {
		p.err = doubted(doubt.ReasonFor(reads))
	}
	return p
}

func (k planKey) planUnder(view *catalog.Catalog, faults map[catalog.TableID]access.Fault) (query *plan.Query, err error) {
	defer catchPanic(&err)
	return planner.LiveAround(view, k.role, k.sql, faults)
}

// catchPanic, when deferred, turns a panic into an error. No text from a client may stop the node.
func catchPanic(err *error) {
	if v := recover(); v != nil {
		logPanic(v, debug.Stack())
		*err = fmt.Errorf("internal error: %v", v)
	}
}
