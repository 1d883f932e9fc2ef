package status

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestCatchingUpCountsInNoFigure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metrics := prometheus.NewRegistry()
		factory := promauto.With(metrics)
		ready := factory.NewGauge(prometheus.GaugeOpts{Name: "fanlight_ready"})
		commits := factory.NewCounter(prometheus.CounterOpts{Name: "fanlight_writes_applied_total"})
		delay := factory.NewHistogramVec(prometheus.HistogramOpts{Name: "fanlight_commit_delay_seconds"}, []string{"stage"}).WithLabelValues("delivered")
		r := NewRecorder(metrics, prometheus.NewRegistry())
		commits.Add(50_000)
		delay.Observe(8)
		ready.Set(1)
		var report Report
		for range 3 {
			if report = r.Report(Node{}, nil); report.Node.CommitsPerS > 10 || report.Node.P99MS > 10 {
				t.Fatalf("just after a replay: %+v", report.Node)
			}
			time.Sleep(Period)
			commits.Add(10 * Period.Seconds())
			delay.Observe(0.001)
			r.add(take(metrics))
		}
		if report.Node.CommitsPerS != 10 || report.Node.P99MS == 0 || report.Timeline[0].P99MS > 10 {
			t.Errorf("got %+v", report)
		}
	})
}
