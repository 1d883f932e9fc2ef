package engine

import (
	"fmt"
	"runtime/debug"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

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
	small, large *lru.Cache[planKey, func() (*plan.Query, error)]
}

type planKey struct {
	catalog   *catalog.Catalog
	role, sql string
}

func newPlanCache() *planCache {
	// These fail only for a size below 1.
	small, _ := lru.New[planKey, func() (*plan.Query, error)](maxSmallPlans)
	large, _ := lru.New[planKey, func() (*plan.Query, error)](maxLargePlans)
	return &planCache{small: small, large: large}
}

func (c *planCache) get(cat *catalog.Catalog, role, sql string) (*plan.Query, error) {
	key := planKey{cat, role, sql}
	if planned, ok := c.small.Get(key); ok {
		return planned()
	}
	if planned, ok := c.large.Get(key); ok {
		return planned()
	}
	planned := sync.OnceValues(key.plan)
	if earlier, ok, _ := c.small.PeekOrAdd(key, planned); ok {
		return earlier()
	}
	query, err := planned()
	if len(sql) > maxSmallSQLBytes || err == nil && query.Steps > maxSmallSteps {
		c.large.Add(key, planned)
		c.small.Remove(key)
	}
	return query, err
}

func (k planKey) plan() (query *plan.Query, err error) {
	defer catchPanic(&err)
	return planner.Live(k.catalog, k.role, k.sql)
}

// catchPanic, when deferred, turns a panic into an error. No text from a client may stop the node.
func catchPanic(err *error) {
	if v := recover(); v != nil {
		logPanic(v, debug.Stack())
		*err = fmt.Errorf("internal error: %v", v)
	}
}
