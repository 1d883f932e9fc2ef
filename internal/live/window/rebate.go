package window

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Hidden rows can decide which plan a window runs, and plans differ in what they hold. So before a query fails
// for its user's memory, each of the user's other windows is weighed by all its plans, and charged for the
// lightest. It keeps the plan that it runs, since the lightest may be the one that reads all hidden rows.

// Weighing takes at most a weighShare of the limit on time, so that an error stays quick.
const weighShare = 5

// weight is what a window held when it was weighed, and what its lightest plan did.
type weight struct{ heldBytes, leastBytes int }

// rebate is how much of heldBytes does not count.
func (set *Set) rebate() (bytes int) {
	for w, weighed := range set.weights {
		bytes += max(min(w.heldBytes, weighed.heldBytes)-weighed.leastBytes, 0)
	}
	return bytes
}

func (set *Set) holdsTooMuch() bool {
	over := set.heldBytes - set.config.HeldBytes
	return over > 0 && over > set.rebate()
}

// weighAll weighs the windows that have changed since they last were, the largest first.
func (set *Set) weighAll(p *Pass) (madeRoom bool) {
	began, before := time.Now(), set.rebate()
	inTime := func() bool {
		return p.abandoned() == nil && (set.config.Time == 0 || time.Since(began) < set.config.Time/weighShare)
	}
	for _, w := range slices.Backward(set.smallestFirst()) {
		q := w.choice.query
		if w.heldBytes > 0 && w.heldBytes != set.weights[w].heldBytes && q.Alternatives != nil && len(q.Policies) > 0 && inTime() {
			if set.weights == nil {
				set.weights = map[*Window]weight{}
			}
			p.env.Meter.Wait(func() { set.weights[w] = w.weigh(p, inTime) })
		}
	}
	return set.rebate() > before
}

func (set *Set) smallestFirst() []*Window {
	return slices.SortedFunc(maps.Values(set.windows), func(a, b *Window) int {
		return cmp.Or(cmp.Compare(a.heldBytes, b.heldBytes), cmp.Compare(a.key, b.key))
	})
}

func (w *Window) weigh(p *Pass, inTime func() bool) weight {
	found := weight{w.heldBytes, w.heldBytes}
	for _, q := range w.plans() {
		twin, pass := w.twin(), Pass{job: p.job, irrevocable: p.irrevocable, ticket: p.ticket}
		pass.job.WaitForIndex = false
		twin.use(q)
		err := twin.open(&pass, starting, func(cost int) int {
			if !inTime() {
				return 0
			}
			return cost + rowsPerPause
		})
		if err == nil {
			found.leastBytes = min(found.leastBytes, twin.heldBytes)
			twin.close()
		}
		twin.set.publish()
	}
	return found
}
