package contest

import (
	"cmp"
	"sync/atomic"
)

// Standing is how a query's plans have fared on a node. It only saves time in finding the best. Any number
// of goroutines may use it, and the zero Standing knows nothing.
type Standing struct {
	// last is the verdict of the last contest, and byParams the same by a hash of the parameters.
	last     atomic.Pointer[verdict]
	byParams [64]atomic.Pointer[verdict]
	// proven has a bit for each plan that was ever chosen.
	proven   atomic.Uint64
	contests atomic.Uint64
	// turn says which plans are the next to be given a chance, and debt is what such chances
	// have cost beyond their share of all work.
	turn atomic.Uint32
	debt atomic.Int64
}

// verdict is the plan that won a contest, its cost, and how many it had won in a row before that.
type verdict struct{ plan, cost, streak int }

// Chances may cost spareDebt, and one part in debtShare of what the favourites do.
const spareDebt, debtShare = 40_000, 16

// Favourite is the plan to start with. It calls params, for a hash of the query's parameters, only if it needs that.
func (s *Standing) Favourite(params func() uint64) int { return s.recall(params).plan }

func (s *Standing) recall(params func() uint64) verdict {
	last := s.last.Load()
	if last == nil {
		return verdict{}
	}
	return *cmp.Or(s.slot(params()).Load(), last)
}

func (s *Standing) slot(params uint64) *atomic.Pointer[verdict] {
	return &s.byParams[params%uint64(len(s.byParams))]
}

func (s *Standing) note(params uint64, v verdict) {
	s.last.Store(&v)
	s.slot(params).Store(&v)
	s.proven.Or(1 << v.plan)
}
