package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 40, "how many seeds to run")
	// narrate tells how a seed came to fail, which is no gain to measure. It is off because it prints every event. Turn it
	// on to replay one seed. See journal/cluster-simulation.md.
	narrate = flag.Bool("narrate", false, "print what happens")
)

// boot starts every node within some time. They all join the first few.
func (w *world) boot(joined int, within time.Duration) {
	for _, m := range w.machines {
		for _, seed := range w.machines[:min(joined, len(w.machines))] {
			m.join = append(m.join, seed.address)
		}
		w.after(w.between(0, within), nil, m.start)
	}
}

// settle also restarts the nodes that have stopped, as a supervisor would.
func (w *world) settle(limit time.Duration) {
	settled := w.runUntil(limit, func() bool {
		for _, m := range w.machines {
			m.start()
		}
		return w.settled()
	})
	if !settled {
		w.violate("the cluster has not recovered in %v: slots %v, control row %s", limit, w.primary.slots, w.primary.row.Document)
	}
}

// simulate runs one seed, with clients.
func simulate(t *testing.T, seed uint64, options ...func(*world)) *world {
	w := newWorld(seed, []int{1, 2, 3, 3, 3, 4, 5, 8}[seed/2%8])
	w.logBytes = 8 << 10 << w.rng.IntN(6)
	w.scatter(seed)
	for _, option := range options {
		option(w)
	}
	w.withClients(t, func() {
		defer func() {
			if problem := recover(); problem != nil {
				panic(fmt.Sprintf("seed %d: %v", seed, problem))
			}
		}()
		w.boot(1+w.rng.IntN(3), second)
		w.every(func() time.Duration { return w.between(5*second, 25*second) }, nil, func() { w.clamour(w.between(0, 1500*ms)) })
		if seed%2 == 1 {
			w.sufferAnything()
		} else {
			w.sufferMildly()
		}
		if w.machines[0].zone != "" {
			w.awaitLayout(15 * second)
			w.loseReaderAndStandby(kill, 400*ms)
		}
	})
	return w
}

func (w *world) sufferAnything() {
	w.torment(slices.Concat(mild, harsh), w.between(10*second, 50*second), 45*second)
	w.run(3 * second)
	w.settle(60 * second)
}

// sufferMildly ends its faults before any node has waited so long for a longer log that it copies the tables again.
func (w *world) sufferMildly() {
	w.run(second)
	w.settle(10 * second)
	copies := w.primary.copies
	w.together = len(w.machines) > 1
	w.torment(mild, 20*second, 12*second)
	w.run(3 * second)
	if w.settle(15 * second); w.primary.copies != copies {
		w.violate("the tables were copied again, though no disk was lost")
	}
}

// eachSeed runs some seeds on all cores, until one fails.
func eachSeed(t *testing.T, count uint64, run func(seed uint64)) {
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+count && !t.Failed(); seed++ {
		runs.Go(func() error { run(seed); return nil })
	}
	_ = runs.Wait()
}

func TestSeeds(t *testing.T) {
	var mu sync.Mutex
	var total tally
	eachSeed(t, *seeds, func(seed uint64) {
		w := simulate(t, seed)
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
		mu.Lock()
		defer mu.Unlock()
		total.sum(w.tally)
	})
	t.Logf("clients got %+v", total)
}

func TestASeedReplaysExactly(t *testing.T) {
	eachSeed(t, max(1, *seeds/10), func(seed uint64) {
		a, b := simulate(t, seed), simulate(t, seed)
		if a.events != b.events || a.now != b.now || a.rng.Uint64() != b.rng.Uint64() || a.tally != b.tally || a.tally.steps == 0 {
			t.Errorf("seed %d: %d events in %v with %+v, and then %d in %v with %+v", seed, a.events, a.now, a.tally, b.events, b.now, b.tally)
		}
	})
}
