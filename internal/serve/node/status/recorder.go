package status

import (
	"context"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const (
	// Period is the time between a recorder's samples.
	Period = 2 * time.Second
	// keptSamples makes a timeline of ten minutes, and recentSamples rates over ten seconds.
	keptSamples   = 300
	recentSamples = 5
)

// Recorder samples a node's metrics, so the dashboard shows what Prometheus would and the hot path
// has nothing more to count.
type Recorder struct {
	metrics, process prometheus.Gatherer
	started          time.Time

	mu       sync.Mutex
	recent   []sample // oldest first
	timeline []Point
}

// sample is the node's metrics at one time.
type sample struct {
	at         time.Time
	cpuSeconds float64
	values     map[string]float64
	delay      *dto.Histogram
}

// NewRecorder takes Fanlight's own metrics, and apart from them the process's, which cost more to read.
func NewRecorder(metrics, process prometheus.Gatherer) *Recorder {
	r := &Recorder{metrics: metrics, process: process, started: time.Now()}
	r.recent = []sample{take(metrics)}
	return r
}

// Run samples until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	ticker := time.NewTicker(Period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			r.add(take(r.metrics))
		case <-ctx.Done():
			return
		}
	}
}

func (r *Recorder) add(s sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.recent[len(r.recent)-1]
	point := Point{DeliveriesPerS: s.rate(last, "fanlight_steps_delivered_total")}
	if last.serving() {
		point.Delay = s.delaySince(last)
	} else if s.serving() {
		r.recent = nil
	}
	if s.serving() {
		point.LagMS = s.lagMS()
	}
	// A process that was paused has missed samples, and its timeline must still line up with others.
	for range min(max(s.at.Sub(last.at).Round(Period)/Period, 1), keptSamples) {
		r.timeline = append(r.timeline, point)
	}
	r.timeline = r.timeline[max(len(r.timeline)-keptSamples, 0):]
	r.recent = append(r.recent[max(len(r.recent)-recentSamples, 0):], s)
}

// Report fills in a node's figures, and keeps its costliest queries.
func (r *Recorder) Report(n Node, queries []Query) Report {
	now := take(r.metrics)
	r.mu.Lock()
	before, timeline := r.recent[0], slices.Clone(r.timeline)
	r.mu.Unlock()
	count := func(name string) int { return int(now.values[name]) }
	n.UptimeS, n.LagMS, n.LogBytes = now.at.Sub(r.started).Seconds(), now.lagMS(), int64(count("fanlight_log_bytes"))
	if before.serving() {
		n.Delay, n.CommitsPerS = now.delaySince(before), now.rate(before, "fanlight_writes_applied_total")
	}
	n.DiskReadsPerS = max(0, now.rate(before, "fanlight_disk_reads_total")) // New tables count from zero.
	if n.DiskReadsPerS > 0 {
		n.DiskReadMS = 1000 * max(0, now.rate(before, "fanlight_disk_read_seconds_total")) / n.DiskReadsPerS
	}
	n.WaitingRunners, n.TablesCopying = count("fanlight_waiting_runners"), count("fanlight_tables_copying")
	n.WindowsFull = 4*now.values["fanlight_window_bytes"] > 3*now.values["fanlight_window_limit_bytes"]
	n.Load = Load{
		Connections: count("fanlight_connections"), Subscriptions: count("fanlight_subscriptions"),
		Windows: count("fanlight_windows"), ChildWindows: count("fanlight_child_windows"),
		DBConnections: count("fanlight_db_connections"), UnconfirmedBytes: int64(count("fanlight_slot_unconfirmed_bytes")),
		DeliveriesPerS: now.rate(before, "fanlight_steps_delivered_total"),
		Cores:          (now.cpuSeconds - before.cpuSeconds) / now.secondsSince(before),
		MemoryBytes:    int64(take(r.process).values["process_resident_memory_bytes"]),
	}
	return Report{Node: n, Queries: costliest(queries, reportedQueries), Timeline: timeline}
}

func take(metrics prometheus.Gatherer) sample {
	s := sample{at: time.Now(), values: map[string]float64{}}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	s.cpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	families, _ := metrics.Gather() // It gives all that it could read, and /metrics reports the rest.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			s.values[family.GetName()] += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			if family.GetName() == "fanlight_commit_delay_seconds" && metric.GetLabel()[0].GetValue() == "delivered" {
				s.delay = metric.GetHistogram()
			}
		}
	}
	return s
}

// serving is false for a node that catches up with nobody on it. Its lag and delay say nothing about any
// result, and the commits that it replays nothing about the database's rate.
func (s sample) serving() bool {
	return s.values["fanlight_ready"] == 1 || s.values["fanlight_subscriptions"] > 0
}

func (s sample) secondsSince(before sample) float64 { return max(s.at.Sub(before.at).Seconds(), 0.1) }

func (s sample) rate(before sample, name string) float64 {
	return (s.values[name] - before.values[name]) / s.secondsSince(before)
}

func (s sample) lagMS() float64 {
	return tenths(1000 * (s.values["fanlight_staleness_seconds"] + s.values["fanlight_shard_lag_seconds"]))
}

func (s sample) delaySince(before sample) Delay {
	return Delay{tenths(1000 * quantile(0.5, before.delay, s.delay)), tenths(1000 * quantile(0.99, before.delay, s.delay))}
}

func tenths(x float64) float64 { return math.Round(10*x) / 10 }

// quantile is that of the observations between two readings, interpolated within its bucket as
// Prometheus does. It is zero if there are none, and at most the last bound.
func quantile(q float64, before, after *dto.Histogram) float64 {
	rank := q * float64(after.GetSampleCount()-before.GetSampleCount())
	var low, below float64
	for i, bucket := range after.GetBucket() {
		count := float64(bucket.GetCumulativeCount())
		if i < len(before.GetBucket()) {
			count -= float64(before.GetBucket()[i].GetCumulativeCount())
		}
		if rank == 0 {
			return 0
		} else if count >= rank {
			return low + (bucket.GetUpperBound()-low)*(rank-below)/(count-below)
		}
		low, below = bucket.GetUpperBound(), count
	}
	return low
}
