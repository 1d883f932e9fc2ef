package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

type metrics struct {
	delivered      prometheus.Counter
	sentBytes      prometheus.Counter
	writes         prometheus.Counter
	throttled      prometheus.Counter
	rejected       prometheus.Counter
	overQuota      prometheus.Counter
	notAllowed     prometheus.Counter
	resumed        prometheus.Counter
	resets         *prometheus.CounterVec
	closed         *prometheus.CounterVec
	advised        prometheus.Counter
	clientLags     prometheus.Histogram
	handshakeWaits prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, g *Gateway) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	counters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanlight_connections", Help: "Open client connections."}, func() float64 {
		return float64(g.Connections())
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanlight_spare_connections", Help: "Spare links that other nodes' clients keep here."}, func() float64 {
		return float64(g.SpareCount())
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanlight_waiting_handshakes", Help: "Handshakes that wait for a core."}, func() float64 {
		return float64(g.Handshakes())
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanlight_backlog_bytes", Help: "Output that clients' sockets have not yet taken."}, func() float64 {
		return float64(g.outputMemory.used())
	})
	m := &metrics{
		delivered:  counter("fanlight_steps_delivered_total", "Deliveries: one for each result that a step updates or resets."),
		sentBytes:  counter("fanlight_sent_bytes_total", "Bytes written to clients, with WebSocket and TLS framing."),
		writes:     counter("fanlight_socket_writes_total", "Writes to clients' sockets."),
		throttled:  counter("fanlight_input_throttled_seconds_total", "Time for which clients past the rate limit were not read."),
		rejected:   counter("fanlight_subscriptions_over_limit_total", "Subscriptions that were past a limit on input or their user's quota."),
		overQuota:  counter("fanlight_connections_over_quota_total", "Connections that were past their user's quota."),
		notAllowed: counter("fanlight_queries_not_allowed_total", "Subscriptions whose query was not on the list of allowed ones."),
		resumed:    counter("fanlight_resumes_total", "Connections that opened with a position to continue from."),
		resets:     counters("fanlight_resets_total", "reason", "Whole results sent."),
		closed:     counters("fanlight_connections_closed_total", "cause", "Client connections that ended."),
		advised:    counter("fanlight_moves_advised_total", "Clients that were asked to move to a node with more room."),
		handshakeWaits: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fanlight_handshake_wait_seconds", Help: "How long handshakes waited for a core before they began.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}),
		clientLags: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "fanlight_acknowledged_lag_bytes",
			Help:    "How far, in bytes of the primary's log, clients' acknowledgements were behind what they had been sent.",
			Buckets: prometheus.ExponentialBuckets(1<<10, 8, 8),
		}),
	}
	// An alert cannot see the first rise of a series that did not exist before it.
	for _, reason := range []delivery.Reason{delivery.ReasonExpired, delivery.ReasonHistory, delivery.ReasonMismatch, delivery.ReasonClaims} {
		m.resets.WithLabelValues(string(reason))
	}
	for _, cause := range []string{causeSlow, causeFull, causeInternal} {
		m.closed.WithLabelValues(cause)
	}
	return m
}
