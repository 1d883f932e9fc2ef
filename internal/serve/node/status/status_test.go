package status

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

func TestMergeAddsLoadsAndTakesTheWorstDelay(t *testing.T) {
	point := func(p99, deliveries float64) Point {
		return Point{Delay: Delay{P99MS: p99}, DeliveriesPerS: deliveries}
	}
	c := Merge([]Report{
		{
			Node:     Node{Address: "n10:1", State: Ready, Delay: Delay{1, 9}, Load: Load{Connections: 2}},
			Queries:  []Query{{SQL: "a", CommitCores: 3, Subscriptions: 1}, {SQL: "b", CommitCores: 2, Subscriptions: 1}},
			Timeline: []Point{point(5, 1)},
		},
		{
			Node:     Node{Address: "n9:1", State: Draining, Role: member.RoleReader, Delay: Delay{2, 4}, Load: Load{Connections: 3}},
			Queries:  []Query{{SQL: "b", OpenCores: 2, Subscriptions: 4}},
			Timeline: []Point{point(7, 10), point(3, 20)},
		},
		{Node: Node{Address: "n11:1", State: Behind, Delay: Delay{900, 900}}}, // It is catching up, and delays nobody.
	})
	if c.Asked != "n10:1" || c.Reader != "n9:1" || c.Nodes[0].Address != "n9:1" || c.Connections != 5 || c.Delay != (Delay{2, 9}) || len(c.Problems) != 1 {
		t.Errorf("got %+v", c)
	}
	if want := []Point{point(7, 10), point(5, 21)}; !slices.Equal(c.Timeline, want) {
		t.Errorf("the timeline is %v, want %v", c.Timeline, want)
	}
	if want := (Query{SQL: "b", OpenCores: 2, CommitCores: 2, Subscriptions: 5}); len(c.Queries) != 2 || c.Queries[0] != want {
		t.Errorf("the queries are %v", c.Queries)
	}
}

func TestAnIdleQueryIsListedIfItHoldsMuchOfTheMemory(t *testing.T) {
	busy, small, large := Query{SQL: "busy", CommitCores: 2, Bytes: 60}, Query{SQL: "small", CommitCores: 1, Bytes: 10}, Query{SQL: "large", Bytes: 30}
	if got := costliest([]Query{large, small, busy}, 1); !slices.Equal(got, []Query{busy, large}) {
		t.Errorf("got %v", got)
	}
}

func TestTheTimelineShowsEachPeriodAlone(t *testing.T) {
	registry := prometheus.NewRegistry()
	delay := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "fanlight_commit_delay_seconds", Buckets: []float64{0.01, 0.02, 0.04},
	}, []string{"stage"}).WithLabelValues("delivered")
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "fanlight_ready"}).Set(1)
	r := NewRecorder(registry, registry)
	at := r.recent[0].at
	period := func(length time.Duration, delays map[float64]int) {
		for seconds, times := range delays {
			for range times {
				delay.Observe(seconds)
			}
		}
		s := take(registry)
		at = at.Add(length)
		s.at = at
		r.add(s)
	}
	period(Period, map[float64]int{0.005: 98, 0.03: 2})
	period(Period, nil)
	period(2*Period, map[float64]int{5: 1})
	want := []Delay{{5.1, 30}, {}, {40, 40}, {40, 40}}
	if !slices.EqualFunc(r.timeline, want, func(p Point, d Delay) bool { return math.Abs(p.P50MS-d.P50MS)+math.Abs(p.P99MS-d.P99MS) < 0.01 }) {
		t.Errorf("got %v, want %v", r.timeline, want)
	}
	if period(time.Hour, nil); len(r.timeline) != keptSamples {
		t.Errorf("the timeline has %d points", len(r.timeline))
	}
}

func TestTroubleIsAProblemThoughAllAreReady(t *testing.T) {
	reader := Node{Address: "a:1", State: Ready, Role: member.RoleReader}
	for _, nodes := range [][2]Node{
		{reader, {Address: "b:1", State: Ready, Role: member.RoleReader}},
		{reader, {Address: "b:1", State: Ready, Refused: true}},
		{reader, {Address: "b:1", State: Ready, Stalled: true}},
		{{Address: "a:1", State: Ready, Role: member.RoleReader, Unbacked: true}, {Address: "b:1", State: Ready}},
	} {
		if c := Merge([]Report{{Node: nodes[0]}, {Node: nodes[1]}}); len(c.Problems) != 1 {
			t.Errorf("%+v has the problems %q", nodes, c.Problems)
		}
	}
}
