// Command churn moves pointers about during gentle cycles. It is run with GODEBUG=gccheckmark=1, by which Go marks
// the heap again after each cycle, and ends the process if anything was missed.
package main

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

type node struct {
	links [3]*node
	bytes []byte
	wide  []*node
}

func newNode(r *rand.Rand) *node {
	n := &node{bytes: make([]byte, 1<<r.IntN(8))}
	if r.IntN(200) == 0 {
		n.bytes, n.wide = make([]byte, 40<<10), make([]*node, 1<<r.IntN(14))
	}
	return n
}

// place gives a random slot of the graph.
func place(r *rand.Rand, roots []*node) **node {
	slot := &roots[r.IntN(len(roots))]
	for depth := r.IntN(4); depth > 0 && *slot != nil; depth-- {
		if n := *slot; n.wide != nil {
			slot = &n.wide[r.IntN(len(n.wide))]
		} else {
			slot = &n.links[r.IntN(len(n.links))]
		}
	}
	return slot
}

var moves atomic.Int64

// shuffle swaps nodes, so that one which is not marked yet often comes to hang from one that is.
func shuffle(r *rand.Rand, roots []*node) {
	for {
		for range 200 {
			a, b := place(r, roots), place(r, roots)
			*a, *b = *b, *a
		}
		*place(r, roots) = newNode(r)
		moves.Add(1)
		time.Sleep(100 * time.Microsecond)
	}
}

func cycles() uint64 {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// leaveWaiting starts a cycle, and grants it no turn for a while. The heap must be too large for an assist to mark.
func leaveWaiting() {
	runtime.GrantMarkTurns(0)
	runtime.StartGentleCycle()
	time.Sleep(20 * time.Millisecond)
	if !runtime.GrantMarkTurns(0) {
		panic("a gentle cycle ended without a turn")
	}
}

func main() {
	debug.SetGCPercent(-1)
	var graphs [3][]*node
	for i := range graphs {
		r, roots := rand.New(rand.NewPCG(uint64(i), 0)), make([]*node, 1<<(4+5*i))
		for range 4 * len(roots) {
			*place(r, roots) = newNode(r)
		}
		graphs[i] = roots
	}

	leaveWaiting()
	runtime.GC() // It would wait for ever, if waiting did not hurry the cycle.

	leaveWaiting()
	before := cycles()
	for runtime.HurryCycle(); cycles() == before; {
		time.Sleep(time.Millisecond)
	}

	for i, roots := range graphs {
		go shuffle(rand.New(rand.NewPCG(uint64(i), 1)), roots)
	}
	for range 12 {
		runtime.GC()
		runtime.GrantMarkTurns(0)
		runtime.StartGentleCycle()
		for until := moves.Load() + 30; moves.Load() < until; {
			time.Sleep(time.Millisecond)
		}
		for runtime.GrantMarkTurns(2) {
			time.Sleep(time.Millisecond)
		}
	}
}
