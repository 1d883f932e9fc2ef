package collector

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"
)

const liveBytes = 64 << 20

var garbage []byte

// withHeap runs a test on a fake clock, with some live bytes and 60% of the headroom gone.
func withHeap(t *testing.T, test func(t *testing.T, before uint64)) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	AllowPostponing(math.MaxInt64)
	live := make([]byte, liveBytes)
	defer runtime.KeepAlive(live)
	synctest.Test(t, func(t *testing.T) {
		for range 5 { // Go learns that marking is quick, and so starts a cycle as late as it can.
			runtime.GC()
		}
		waste(60)
		test(t, countCycles())
		runtime.GC()
		time.Sleep(2 * postponeFor)
		if percent := readHeap().percent; percent != 100 {
			t.Errorf("the headroom stays at %d%%", percent)
		}
	})
}

func countCycles() uint64 {
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(s)
	return s[0].Value.Uint64()
}

func waste(percent int) {
	for range percent {
		garbage = make([]byte, liveBytes/100)
	}
}

// Go does not tell whether it is marking, so a cycle that was asked for might follow right on its own.
func TestAPostponedCollectionIsLeftToGoWithALittleHeadroom(t *testing.T) {
	withHeap(t, func(t *testing.T, before uint64) {
		for range 5 {
			Postpone()
			time.Sleep(postponeFor / 2)
			waste(9)
		}
		if cycles := countCycles() - before; cycles != 0 {
			t.Errorf("%d cycles ran meanwhile", cycles)
		}
		time.Sleep(2 * postponeFor)
		if cycles := countCycles() - before; cycles != 0 {
			t.Errorf("%d cycles were forced afterwards", cycles)
		}
		if h := readHeap(); h.percent < h.usedPercent()+8 || h.percent > h.usedPercent()+12 {
			t.Errorf("the headroom is %d%%, of which %d are gone", h.percent, h.usedPercent())
		}
	})
}

func TestNoCollectionIsAddedThatWasNotDue(t *testing.T) {
	withHeap(t, func(t *testing.T, before uint64) {
		Postpone()
		time.Sleep(2 * postponeFor)
		if cycles := countCycles() - before; cycles != 0 {
			t.Errorf("%d cycles ran", cycles)
		}
		if percent := readHeap().percent; percent != 100 {
			t.Errorf("the headroom is %d%%", percent)
		}
	})
}

func TestNothingIsPostponedWhileMemoryIsShort(t *testing.T) {
	withHeap(t, func(t *testing.T, _ uint64) {
		AllowPostponing(5 * liveBytes / 2)
		Postpone()
		synctest.Wait()
		if percent := readHeap().percent; percent != 100 {
			t.Errorf("near the limit, the headroom is %d%%", percent)
		}
	})
	withHeap(t, func(t *testing.T, _ uint64) {
		Postpone()
		synctest.Wait()
		defer BeFrugal()()
		if percent := readHeap().percent; percent != FrugalPercent {
			t.Errorf("a frugal collector has a headroom of %d%%", percent)
		}
	})
}
