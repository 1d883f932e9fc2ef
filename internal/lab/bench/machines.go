package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// NodeFigures describes the deliveries through one node.
type NodeFigures struct {
	URL     string  `json:"url"`
	Samples int64   `json:"samples"`
	P50MS   float64 `json:"p50_ms"`
	P99MS   float64 `json:"p99_ms"`
	// TimedLastMS has its last delivery of each run of each timed transaction, in the Report's order.
	TimedLastMS []float64 `json:"timed_last_ms,omitempty"`
}

// WorkerFigures describes one worker's clients.
type WorkerFigures struct {
	Address  string  `json:"address"`
	SignInS  float64 `json:"sign_in_s"`
	P50MS    float64 `json:"p50_ms"`
	P99MS    float64 `json:"p99_ms"`
	LagP99MS float64 `json:"lag_p99_ms"`
}

// NodeDelays is what one worker measured of one node.
type NodeDelays struct {
	Steps *hdrhistogram.Snapshot
	// Bulks has the longest delay of each of the request's.
	Bulks []time.Duration
}

func nodeDelays(users []*user, nodes int, request *DelayRequest) []NodeDelays {
	delays, steps, bulks := make([]NodeDelays, nodes), make([]durations, nodes), map[int64]int{}
	for node := range nodes {
		steps[node], delays[node].Bulks = newDurations(), make([]time.Duration, len(request.Bulks))
	}
	for i, bulk := range request.Bulks {
		bulks[bulk.From] = i
	}
	for _, u := range users {
		request.each(u, func(s sample, delay time.Duration) {
			if s.node < 0 { // It was sent to a node that the run does not list.
				return
			}
			steps[s.node].add(delay, int64(s.updates))
			if i, ok := bulks[s.commitMicros]; ok {
				delays[s.node].Bulks[i] = max(delays[s.node].Bulks[i], delay)
			}
		})
	}
	for node := range nodes {
		delays[node].Steps = steps[node].Export()
	}
	return delays
}

// setMachines shows which nodes and workers were last.
func (r *Report) setMachines(urls []string, workers []Delays) {
	for node, url := range urls {
		steps, lasts := newDurations(), make([]float64, len(workers[0].Nodes[node].Bulks))
		for _, d := range workers {
			steps.merge(d.Nodes[node].Steps)
			for i, delay := range d.Nodes[node].Bulks {
				lasts[i] = max(lasts[i], milliseconds(delay))
			}
		}
		r.ByNode = append(r.ByNode, NodeFigures{URL: url, Samples: steps.TotalCount(), P50MS: steps.ms(50), P99MS: steps.ms(99), TimedLastMS: lasts})
	}
	for i, d := range workers {
		steps, lags, figures := newDurations(), newDurations(), &r.ByWorker[i]
		steps.merge(d.Steps)
		lags.merge(d.Lags)
		figures.P50MS, figures.P99MS, figures.LagP99MS = steps.ms(50), steps.ms(99), lags.ms(99)
	}
}
