package balance

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestTmp(t *testing.T) {
	var wg sync.WaitGroup
	for _, c := range []struct{ tight, rob bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		wg.Go(func() {
			var mv, late float64
			var lags []string
			for s := range uint64(4) {
				seed := 2 * s
				f := newPeak(seed, 20)
				for _, n := range f.nodes {
					n.machine.cost = batchedCost
				}
				if c.tight {
					f = newTightPeak(s)
				}
				every := 900
				if !c.rob {
					every = 1 << 40
				}
				f.onSharedHosts(seed, 10*time.Minute, every)
				mv += float64(f.moves+f.inVain) / 600 / 4
				late += f.lateSeconds / f.allSeconds / 4
				var cuts []float64
				most := 0
				for _, n := range f.nodes {
					cuts = append(cuts, n.weight.cut)
					most = max(most, n.connections)
				}
				slices.Sort(cuts)
				lag, _ := f.longest()
				lags = append(lags, fmt.Sprintf("%.1f/w%.2f/%d", lag.Seconds(), 1-cuts[10], most))
			}
			fmt.Printf("%+v moves %.0f 1s %.3f%% %v\n", c, mv, 100*late, lags)
		})
	}
	wg.Wait()
}
