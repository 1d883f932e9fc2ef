package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/follow/cluster"
)

func showMemory(account *memory.Node, metrics prometheus.Registerer) {
	promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "fanlight_memory_limit_bytes", Help: "The least that is known to bound the process."}).Set(float64(cluster.MemoryLimit()))
	for use := range memory.Uses {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fanlight_memory_bytes", Help: "About what the node holds for each use.", ConstLabels: prometheus.Labels{"use": use.String()},
		}, func() float64 { return float64(account.Used(use)) })
	}
}
