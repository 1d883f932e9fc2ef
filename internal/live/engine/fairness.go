package engine

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// claimant says whose work waits for a turn, and what kind it is.
type claimant struct {
	// These are hashes, or zero for none. query is set while it opens a window.
	user, tenant, query uint64
	// began is when that opening did, and worked how long it has had a turn.
	began, worked time.Duration
	// reached is set for work that catches up.
	reached lsn.Position
}

// recentTurns is how many turns back it matters who had one.
const recentTurns = 256

const slots = 1 << 10

// fairness picks among the runners of one priority. Tenants take turns, and at the last priority so do each tenant's queries.
// So a hundred costly reports count as one beside anybody else's small query. See journal/fair-shares.md.
type fairness struct {
	turn, longTurn int
	hasTenants     bool
	// These go by a hash. tenants has the last turn of each.
	tenants [slots]int
	queries [slots]struct {
		last       int
		oldestNext bool
	}
}

// next gives the index of the request that gets the turn.
func (f *fairness) next(queue []request, long bool) int {
	index := f.nextTenant(queue)
	if long {
		f.longTurn++
		if nearest := nearestIn(queue); f.longTurn%2 == 0 && queue[nearest].reached != 0 {
			return nearest
		}
		index = f.nextQuery(queue, index)
	}
	f.turn++
	f.tenants[queue[index].tenant%slots] = f.turn
	return index
}

// nextTenant finds the first request of the tenant that has gone longest without a turn.
func (f *fairness) nextTenant(queue []request) (index int) {
	if !f.hasTenants {
		return 0
	}
	least := f.turn + 1
	for i := 0; i < len(queue) && least > max(f.turn-recentTurns, 0); i++ {
		if last := f.tenants[queue[i].tenant%slots]; last < least {
			index, least = i, last
		}
	}
	return index
}

// nearestIn finds the request that is nearest to the present, which gets every other turn of the last priority.
//
// A commit costs more for a late user, who shares less work with others. Given equal parts of the cores, many
// such users each get too little to gain on the log, and stay late for good. Once one has caught up, it
// leaves most of its part to the next.
func nearestIn(queue []request) (index int) {
	for i := range queue {
		if queue[i].reached > queue[index].reached {
			index = i
		}
	}
	return index
}

// nextQuery picks among the requests of one's tenant. Of a query's openings, the oldest and the one that has had least go by turns.
// The first ends them one by one, where equal parts would end all late. The second lets a small user's pass a large one's.
func (f *fairness) nextQuery(queue []request, first int) int {
	tenant, query := queue[first].tenant, queue[first].query
	for i := range queue {
		if r := &queue[i]; r.tenant == tenant && f.queries[r.query%slots].last < f.queries[query%slots].last {
			query = r.query
		}
	}
	record := &f.queries[query%slots]
	record.last, record.oldestNext = f.longTurn, !record.oldestNext
	index := -1
	for i := range queue {
		if r := &queue[i]; r.tenant == tenant && r.query == query && (index < 0 || r.precedes(&queue[index].claimant, record.oldestNext)) {
			index = i
		}
	}
	return index
}

func (c *claimant) precedes(other *claimant, byAge bool) bool {
	if byAge {
		return c.began < other.began
	}
	return c.worked < other.worked
}
