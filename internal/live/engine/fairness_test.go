package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// turnsUntilDone has each claimant need some turns of the last priority, and gives the turn with which the last one ends.
func turnsUntilDone(t *testing.T, all []claimant, needs []int) int {
	t.Helper()
	f := fairness{hasTenants: all[0].tenant != 0}
	var queue []request
	for i, c := range all {
		c.user, c.began = uint64(i), time.Duration(i)
		queue = append(queue, request{claimant: c})
	}
	for turn := 1; ; turn++ {
		i := f.next(queue, true)
		r := queue[i]
		queue, r.worked = slices.Delete(queue, i, i+1), r.worked+1
		if int(r.worked) < needs[r.user] {
			queue = append(queue, r)
		} else if int(r.user) == len(all)-1 {
			return turn
		}
	}
}

func TestASmallQueryPassesACrowdOfCostlyOnes(t *testing.T) {
	const crowd, costly, small = 100, 300, 20
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		other func() claimant
		own   claimant
	}{
		"of another query":                       {func() claimant { return claimant{query: 1} }, claimant{query: 2}},
		"of many queries of another tenant":      {func() claimant { return claimant{tenant: 1, query: 3 + random.Uint64N(500)} }, claimant{tenant: 2, query: 2}},
		"of the same query of another tenant":    {func() claimant { return claimant{tenant: 1, query: 1} }, claimant{tenant: 2, query: 1}},
		"of the same query, which have had more": {func() claimant { return claimant{query: 1, worked: small} }, claimant{query: 1}},
	} {
		var all []claimant
		for range crowd {
			all = append(all, c.other())
		}
		if turns := turnsUntilDone(t, append(all, c.own), append(slices.Repeat([]int{costly}, crowd), small)); turns > 3*small {
			t.Errorf("beside a crowd %s, it took %d turns for its %d", name, turns, small)
		}
	}
}

func TestBegunWorkHasMostTurnsOnceItPilesUp(t *testing.T) {
	const each, rounds = 100, 80
	turns := newTurns(1)
	turns.acquire(priorityLive, claimant{})
	for _, p := range []priority{priorityLive, priorityNew, priorityLong} {
		for range each {
			turns.waiting[p] = append(turns.waiting[p], request{granted: make(chan struct{})})
		}
	}
	for range rounds {
		turns.release(0, 0)
	}
	if long, fresh := each-turns.queuedAt(priorityLong), each-turns.queuedAt(priorityNew); long <= rounds/2 || fresh == 0 {
		t.Errorf("of %d turns, begun work had %d and new subscriptions %d", rounds, long, fresh)
	}
}
