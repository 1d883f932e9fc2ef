package bench

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fanlight/fanlight/internal/lab/workload"
)

// Cell names the deliveries through one node of the commits of one second of the primary's Unix time.
type Cell struct {
	Second int64
	Node   int32
}

// Seconds is one worker's part of the timeline.
type Seconds struct {
	Cells map[Cell]*hdrhistogram.Snapshot
	// Lags has the most that its timers were late, by the second of its own Unix time.
	Lags map[int64]time.Duration
}

// coarse keeps a histogram for each key. There are thousands, so each is right only to within 7%.
type coarse[Key comparable] map[Key]durations

func (c coarse[Key]) of(key Key) durations {
	if _, ok := c[key]; !ok {
		c[key] = durations{hdrhistogram.New(100, longestDelay.Microseconds(), 1)}
	}
	return c[key]
}

func cells(users []*user, request *DelayRequest) map[Cell]*hdrhistogram.Snapshot {
	delays := coarse[Cell]{}
	for _, u := range users {
		request.each(u, func(s sample, delay time.Duration) {
			delays.of(Cell{Second: s.commitMicros / 1e6, Node: s.node}).add(delay, int64(s.updates))
		})
	}
	snapshots := map[Cell]*hdrhistogram.Snapshot{}
	for cell, d := range delays {
		snapshots[cell] = d.Export()
	}
	return snapshots
}

// second is a line of the timeline. docs/internals/bench.md leads to each figure's definition.
type second struct {
	Second      int64    `json:"second"`
	Unix        int64    `json:"unix"`
	Samples     int64    `json:"samples"`
	P50MS       float64  `json:"p50_ms"`
	P99MS       float64  `json:"p99_ms"`
	MaxMS       float64  `json:"max_ms"`
	InTail      int64    `json:"in_tail"`
	WorstNode   string   `json:"worst_node"`
	WorstWorker string   `json:"worst_worker"`
	Committed   int64    `json:"committed"`
	TxMaxMS     float64  `json:"tx_max_ms"`
	Timed       []string `json:"timed,omitempty"`

	NodeP99MS   []float64 `json:"node_p99_ms"`
	NodeCores   []float64 `json:"node_cores,omitempty"`
	WorkerP99MS []float64 `json:"worker_p99_ms"`
	WorkerLagMS []float64 `json:"worker_lag_ms"`
}

// timeline sums up the workers' parts.
type timeline struct {
	lines  []second
	byNode coarse[Cell]
}

// newTimeline has a line for each second of the primary's clock that a period touches.
func newTimeline(period Period) *timeline {
	t := &timeline{byNode: coarse[Cell]{}}
	for unix := period.From / 1e6; unix <= period.To/1e6; unix++ {
		t.lines = append(t.lines, second{Second: int64(len(t.lines)), Unix: unix})
	}
	return t
}

// sameSecond gives the second of a clock that is ahead by offset which most overlaps a second of ours.
func sameSecond(unix int64, offset time.Duration) int64 {
	return time.Unix(unix, 5e8).Add(offset).Unix()
}

// addWorker takes the next worker's part. Its clock is ahead of the primary's by offset.
func (t *timeline) addWorker(part *Seconds, offset time.Duration) {
	own := coarse[int64]{}
	for cell, snapshot := range part.Cells {
		delays := hdrhistogram.Import(snapshot)
		own.of(cell.Second).Merge(delays)
		t.byNode.of(cell).Merge(delays)
	}
	for i := range t.lines {
		line := &t.lines[i]
		line.WorkerP99MS = append(line.WorkerP99MS, own.of(line.Unix).ms(99))
		line.WorkerLagMS = append(line.WorkerLagMS, milliseconds(part.Lags[sameSecond(line.Unix, offset)]))
	}
}

// sumUp fills in what depends on all workers.
func (t *timeline) sumUp(nodes, workers []string) {
	whole := coarse[int64]{}.of(0)
	for _, delays := range t.byNode {
		whole.Merge(delays.Histogram)
	}
	p99 := whole.ValueAtQuantile(99)
	for i := range t.lines {
		line := &t.lines[i]
		all := coarse[int64]{}.of(line.Unix)
		for node := range nodes {
			delays := t.byNode.of(Cell{Second: line.Unix, Node: int32(node)})
			line.NodeP99MS = append(line.NodeP99MS, delays.ms(99))
			all.Merge(delays.Histogram)
		}
		for _, bar := range all.Distribution() {
			if bar.To >= p99 {
				line.InTail += bar.Count
			}
		}
		if line.Samples = all.TotalCount(); line.Samples > 0 {
			line.P50MS, line.P99MS, line.MaxMS = all.ms(50), all.ms(99), all.ms(100)
			line.WorstNode, line.WorstWorker = nodes[highest(line.NodeP99MS)], workers[highest(line.WorkerP99MS)]
		}
	}
}

func highest(figures []float64) int { return slices.Index(figures, slices.Max(figures)) }

func (r *run) writeTimeline(ctx context.Context, measured workload.Span, writer *workload.Writer, timed []workload.Timed, clocks clocks) error {
	period := clocks.period(measured)
	t, request := newTimeline(period), clocks.request([]Period{period}, nil)
	var workers []string
	// A part can be tens of megabytes, so only one is held at a time.
	for i, m := range r.fleet.members {
		part := new(Seconds)
		if err := m.call(ctx, "Seconds", request(i), part); err != nil {
			return err
		}
		t.addWorker(part, clocks.workers[i].offset())
		workers = append(workers, m.address)
	}
	t.sumUp(r.target.URLs, workers)
	r.Log.Info("the timeline's lists are in this order", "nodes", r.target.URLs, "workers", workers)
	out := json.NewEncoder(r.Timeline)
	for _, line := range t.lines {
		here := sameSecond(line.Unix, -clocks.primary.offset())
		writes := writer.Second(here)
		line.Committed, line.TxMaxMS, line.NodeCores = writes.Committed, milliseconds(writes.Longest), r.monitor.coresIn(here)
		for _, tx := range timed {
			if slices.ContainsFunc(tx.Runs, func(run workload.Span) bool { return clocks.period(run).To/1e6 == line.Unix }) {
				line.Timed = append(line.Timed, tx.Name)
			}
		}
		if err := out.Encode(line); err != nil {
			return err
		}
	}
	return nil
}
