package store

import (
	"math/rand/v2"
	"testing"
)

func TestAQueueAgainstARangeOfNumbers(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		var q queue[int]
		first, end := 1, 1
		for range 200 {
			for range r.IntN(1 << r.IntN(14)) {
				q.push(end)
				end++
			}
			for due := first + r.IntN(1<<r.IntN(15)); ; first++ {
				n, found := q.popIf(func(n int) bool { return n < due })
				if found != (first < min(due, end)) || found && n != first {
					t.Fatalf("seed %d: popped %d, %v from %d to %d", seed, n, found, first, end)
				}
				if !found {
					break
				}
			}
			bound := first - 2 + r.IntN(end-first+4)
			want := min(bound, end-1)
			if n, found := q.last(func(n int) bool { return n <= bound }); found != (want >= first) || found && n != want {
				t.Fatalf("seed %d: the last up to %d is %d, %v from %d to %d", seed, bound, n, found, first, end)
			}
			if len(q.spares) > 1+(end-first)/chunkItems/8 {
				t.Fatalf("seed %d: %d spare chunks for %d items", seed, len(q.spares), end-first)
			}
		}
	}
}

func TestASteadyQueueUsesItsChunksAgain(t *testing.T) {
	var q queue[int]
	const rounds, roundItems = 20, 4 * chunkItems
	for range 100 * chunkItems {
		q.push(0)
	}
	allocations := testing.AllocsPerRun(1, func() {
		for range rounds {
			for range roundItems {
				q.popIf(func(int) bool { return true })
			}
			for range roundItems {
				q.push(0)
			}
		}
	})
	if allocations > rounds/4 {
		t.Errorf("%v allocations for %d chunks", allocations, rounds*roundItems/chunkItems)
	}
}
