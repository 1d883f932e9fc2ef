package engine

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/base/memory"
)

type metrics struct {
	subscriptions prometheus.Gauge
	refusals      prometheus.Counter
	// applied and delivered are the delays from a commit until the store, and then the pool, is past it.
	applied, delivered               prometheus.Observer
	handOvers, wideCommits, foreseen prometheus.Counter
	deferred                         prometheus.Counter
}

func newMetrics(e *Engine) *metrics {
	factory := promauto.With(e.config.Registerer)
	gauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	counts := &e.windows.Counts
	gauge("fanlight_windows", "Live windows.", func() float64 { return float64(counts.Windows.Load()) })
	gauge("fanlight_child_windows", "Live windows that inherit from a wider one.", func() float64 { return float64(counts.ChildWindows.Load()) })
	gauge("fanlight_window_bytes", "About what windows and summaries hold, with long work in progress.", func() float64 {
		_, shared := e.summaries()
		return float64(e.config.Memory.Used(memory.Windows) + e.config.Memory.Used(memory.Working) + int64(shared))
	})
	gauge("fanlight_summaries", "Ranges whose totals are kept once for all users.", func() float64 {
		count, _ := e.summaries()
		return float64(count)
	})
	gauge("fanlight_window_limit_bytes", "The bytes at which the node refuses new windows.", func() float64 { return float64(e.config.Limits.NodeBytes) })
	gauge("fanlight_waiting_runners", "Users whose subscribe, resume or catch-up waits for a core.", func() float64 { return float64(e.turns.queued()) })
	gauge("fanlight_shard_lag_seconds", "How far routing, or the longest wait for a worker, is behind this node's log.", func() float64 { return e.shardLag().Seconds() })
	gauge("fanlight_tables_copying", "Tables that are being copied again after a migration.", func() float64 { return float64(e.tablesCopying()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "fanlight_window_rebuilds_total", Help: "Commits after which a user's windows were computed afresh because of an error.",
	}, func() float64 { return float64(counts.Rebuilds.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "fanlight_plan_changes_total", Help: "Live windows that outgrew their plan and moved to another.",
	}, func() float64 { return float64(counts.PlanChanges.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "fanlight_rows_looked_at_total", Help: "Rows that windows and their policies have looked at, once for each operator.",
	}, func() float64 { return float64(counts.LookedAt.Load()) })
	delay := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "fanlight_commit_delay_seconds", Help: "Time from the oldest commit of a batch until a stage is done with it. It includes the difference between the primary's clock and the node's.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"stage"})
	return &metrics{
		applied:       delay.WithLabelValues("applied"),
		delivered:     delay.WithLabelValues("delivered"),
		subscriptions: factory.NewGauge(prometheus.GaugeOpts{Name: "fanlight_subscriptions", Help: "Live subscriptions."}),
		refusals:      factory.NewCounter(prometheus.CounterOpts{Name: "fanlight_engine_refusals_total", Help: "Connections and subscriptions told to try again."}),
		wideCommits:   factory.NewCounter(prometheus.CounterOpts{Name: "fanlight_wide_commits_total", Help: "Times that a shard found a commit to reach so many users that others go ahead of them."}),
		foreseen:      factory.NewCounter(prometheus.CounterOpts{Name: "fanlight_foreseen_commits_total", Help: "Large commits whose changes were grouped for routing while they were open."}),
		deferred:      factory.NewCounter(prometheus.CounterOpts{Name: "fanlight_deferred_work_total", Help: "Times that a user's work waited to begin, because too much of others' was under way."}),
		handOvers:     factory.NewCounter(prometheus.CounterOpts{Name: "fanlight_hand_overs_total", Help: "Times that a user's share of a commit took so long, or had to wait, that it left the pool of workers."}),
	}
}

func (e *Engine) summaries() (count, bytes int) {
	if ep := e.current.Load(); ep != nil {
		return ep.summaries.Size()
	}
	return 0, 0
}

func (e *Engine) tablesCopying() int {
	if ep := e.current.Load(); ep != nil {
		return len(ep.log.Head().Catalog.Copying())
	}
	return 0
}

func observeSince(delay prometheus.Observer, commitMicros int64) {
	delay.Observe(time.Since(time.UnixMicro(commitMicros)).Seconds())
}
