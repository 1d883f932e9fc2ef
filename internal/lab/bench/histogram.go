package bench

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const longestDelay = time.Hour

// durations is a histogram with three significant digits. It is sent as a snapshot.
type durations struct{ *hdrhistogram.Histogram }

func newDurations() durations {
	return durations{hdrhistogram.New(1, longestDelay.Microseconds(), 3)}
}

func (d durations) add(duration time.Duration, count int64) {
	_ = d.RecordValues(min(max(duration, 0), longestDelay).Microseconds(), count) // It fails only out of range.
}

func (d durations) merge(other *hdrhistogram.Snapshot) { d.Merge(hdrhistogram.Import(other)) }

// ms is a percentile in milliseconds, or zero without samples.
func (d durations) ms(percentile float64) float64 {
	return float64(d.ValueAtPercentile(percentile)) / 1000
}

// namedDurations has a histogram for each name.
type namedDurations map[string]durations

func (n namedDurations) of(name string) durations {
	if _, found := n[name]; !found {
		n[name] = newDurations()
	}
	return n[name]
}

func (n namedDurations) export() map[string]*hdrhistogram.Snapshot {
	snapshots := map[string]*hdrhistogram.Snapshot{}
	for name, d := range n {
		snapshots[name] = d.Export()
	}
	return snapshots
}

func milliseconds(d time.Duration) float64 { return round(float64(d) / float64(time.Millisecond)) }

func round(f float64) float64 { return math.Round(f*1000) / 1000 }
