package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	dto "github.com/prometheus/client_model/go"

	"github.com/fanlight/fanlight/internal/follow/stages"
)

// StageFigures says how long after their commits transactions passed a point inside the nodes.
type StageFigures struct {
	Stage   string  `json:"stage"`
	P50MS   float64 `json:"p50_ms"`
	P99MS   float64 `json:"p99_ms"`
	LargeMS float64 `json:"large_ms"`
}

// stageTotals adds up the nodes' metrics for each stage.
type stageTotals [len(stages.Names)]stageTotal

type stageTotal struct {
	// within counts the commits that took at most each of some seconds.
	within                   map[float64]float64
	largeCount, largeSeconds float64
}

func (s *stageTotals) add(families map[string]*dto.MetricFamily) {
	for i, name := range stages.Names {
		total := &s[i]
		if total.within == nil {
			total.within = map[float64]float64{}
		}
		all := labelled(families[stages.Metric], name).GetHistogram()
		total.within[math.Inf(1)] += float64(all.GetSampleCount())
		for _, bucket := range all.GetBucket() {
			if !math.IsInf(bucket.GetUpperBound(), 1) {
				total.within[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
			}
		}
		large := labelled(families[stages.LargeMetric], name).GetSummary()
		total.largeCount += float64(large.GetSampleCount())
		total.largeSeconds += large.GetSampleSum()
	}
}

func labelled(family *dto.MetricFamily, value string) *dto.Metric {
	for _, metric := range family.GetMetric() {
		if slices.ContainsFunc(metric.GetLabel(), func(l *dto.LabelPair) bool { return l.GetValue() == value }) {
			return metric
		}
	}
	return nil
}

// since describes the commits after an earlier reading. It leaves out a stage whose counts have not grown, as after a restart.
func (s *stageTotals) since(earlier *stageTotals) (figures []StageFigures) {
	for i, total := range s {
		within := map[float64]float64{}
		for bound, count := range total.within {
			within[bound] = count - earlier[i].within[bound]
		}
		if within[math.Inf(1)] <= 0 {
			continue
		}
		f := StageFigures{Stage: stages.Names[i], P50MS: quantileMS(within, 0.5), P99MS: quantileMS(within, 0.99)}
		if count := total.largeCount - earlier[i].largeCount; count > 0 {
			f.LargeMS = round(1000 * (total.largeSeconds - earlier[i].largeSeconds) / count)
		}
		figures = append(figures, f)
	}
	return figures
}

// quantileMS interpolates inside a bucket, and gives the highest bound for what is beyond that.
func quantileMS(within map[float64]float64, share float64) float64 {
	rank, lower, below := share*within[math.Inf(1)], 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(within))[:len(within)-1] {
		if count := within[bound]; count >= rank {
			return round(1000 * (lower + (bound-lower)*(rank-below)/(count-below)))
		}
		lower, below = bound, within[bound]
	}
	return round(1000 * lower)
}

func printStages(w io.Writer, figures []StageFigures) {
	for _, f := range figures {
		fmt.Fprintf(w, "  %s\tp50 %.1f ms, p99 %.1f ms", f.Stage, f.P50MS, f.P99MS)
		if f.LargeMS != 0 {
			fmt.Fprintf(w, ", large commits %.1f ms", f.LargeMS)
		}
		fmt.Fprintln(w)
	}
}
