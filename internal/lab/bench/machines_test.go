package bench

import (
	"fmt"
	"testing"
	"time"
)

func TestFiguresByMachineTellWhichWasLast(t *testing.T) {
	// The second node and the second worker are slow. The bulk commits at 500, and node -1 is not listed.
	request := &DelayRequest{Offset: time.Second, Periods: []Period{{From: 100, To: 900}}, Bulks: []Period{{From: 500, To: 800}}}
	step := func(node int32, commit int64, delay time.Duration, updates int32) sample {
		return sample{node: node, commitMicros: commit, delayMicros: (time.Second + delay).Microseconds(), updates: updates}
	}
	var workers []Delays
	for _, samples := range [][]sample{
		{step(0, 50, 900*ms, 1), step(0, 200, ms, 5), step(0, 500, 20*ms, 1), step(1, 500, 30*ms, 1), step(-1, 500, 2*ms, 1)},
		{step(1, 500, 70*ms, 2), step(1, 600, 90*ms, 1)},
	} {
		users := []*user{{samples: samples}}
		steps, _ := stepDelays(users, request)
		workers = append(workers, Delays{Steps: steps.Export(), Lags: newDurations().Export(), Nodes: nodeDelays(users, 2, request)})
	}
	r := Report{ByWorker: make([]WorkerFigures, 2)}
	r.setMachines([]string{"a", "b"}, workers)
	got := ""
	for _, n := range r.ByNode {
		got += fmt.Sprintf("%s %d %.0f %.0f %v, ", n.URL, n.Samples, n.P50MS, n.P99MS, n.TimedLastMS)
	}
	got += fmt.Sprintf("%.0f %.0f", r.ByWorker[0].P99MS, r.ByWorker[1].P99MS)
	if want := "a 6 1 20 [20], b 4 70 90 [70], 30 90"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
