package gateway

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestOnOneCoreHandshakesLetOtherWorkIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const handshakes = 200
	var load atomic.Pointer[Load]
	load.Store(&Load{})
	g := newGate(&load)
	var done atomic.Int64
	for range handshakes {
		go func() {
			g.enter(&handshake{begun: true})
			done.Add(1)
			g.leave(yieldEvery)
		}()
	}
	for before := int64(0); before < handshakes; {
		before = done.Load()
		runtime.Gosched()
		if ahead := done.Load() - before; ahead > 20 {
			t.Fatalf("%d handshakes ran while other work waited", ahead)
		}
	}
}

func TestOnTwoCoresAPlaceIsPassedOnAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var load atomic.Pointer[Load]
	load.Store(&Load{})
	g := newGate(&load)
	g.enter(&handshake{begun: true})
	g.leave(yieldEvery)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.free == 0 {
		t.Error("the place waits behind other work")
	}
}
