// Command waits does what can wait for marking, in gentle cycles that get no more turns. If such a wait does not hurry
// its cycle, Go finds the program deadlocked.
package main

import (
	"runtime"
	"sync"
	"time"
	"weak"
)

// A list leaves a marker no work to share. So an assist often finds none, and the cycle often tries to end.
type link struct{ next *link }

var (
	list   *link
	litter [8]*[256]byte
)

func lengthen(links int) {
	for range links {
		list = &link{list}
	}
}

func waitAsAssists() {
	runtime.GC()
	runtime.StartGentleCycle()
	var allocating sync.WaitGroup
	for i := range litter {
		allocating.Go(func() {
			for runtime.GrantMarkTurns(0) {
				litter[i] = new([256]byte)
			}
		})
	}
	allocating.Wait()
}

// waitForWeakPointer relies on Go blocking those from a cycle's first attempt to end.
func waitForWeakPointer() {
	pointer := weak.Make(list)
	runtime.GC()
	runtime.StartGentleCycle()
	for range 10 {
		runtime.GrantMarkTurns(1)
		time.Sleep(time.Millisecond)
	}
	runtime.GrantMarkTurns(0)
	if pointer.Value() != list {
		panic("a weak pointer has lost a live object")
	}
}

func main() {
	lengthen(1 << 16)
	for range 100 {
		waitAsAssists()
	}
	lengthen(1 << 21)
	waitForWeakPointer()
}
