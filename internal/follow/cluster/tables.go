package cluster

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/tables/store"
)

// Tables describes each table, and is empty until they are loaded.
func (c *Cluster) Tables() []store.TableStats {
	if tables := c.Store(); tables != nil {
		return tables.TableStats()
	}
	return nil
}

// Store is nil until the tables are loaded, and another after they have been copied again.
func (c *Cluster) Store() *store.Store {
	if h := c.holding.Load(); h != nil {
		return h.tables.Load()
	}
	return nil
}

var (
	rowBytesMetric    = prometheus.NewDesc("fanlight_tables_row_bytes", "Size of all rows, in memory or not.", nil, nil)
	memoryBytesMetric = prometheus.NewDesc("fanlight_tables_memory_bytes", "What current rows and their indexes take in memory.", nil, nil)
	partialMetric     = prometheus.NewDesc("fanlight_partial_tables", "Tables that are only partly in memory.", nil, nil)
	diskReadsMetric   = prometheus.NewDesc("fanlight_disk_reads_total", "Times that a query or the log waited for rows from the disk.", nil, nil)
	diskSecondsMetric = prometheus.NewDesc("fanlight_disk_read_seconds_total", "How long those reads took.", nil, nil)
)

type tableMetrics struct{ cluster *Cluster }

func (m tableMetrics) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, to) }

func (m tableMetrics) Collect(to chan<- prometheus.Metric) {
	var stats store.Stats
	if tables := m.cluster.Store(); tables != nil {
		stats = tables.Stats()
	}
	var partial float64
	for _, table := range m.cluster.Tables() {
		partial += one(table.Partial)
	}
	to <- prometheus.MustNewConstMetric(rowBytesMetric, prometheus.GaugeValue, float64(stats.RowBytes))
	to <- prometheus.MustNewConstMetric(memoryBytesMetric, prometheus.GaugeValue, float64(stats.MemoryBytes))
	to <- prometheus.MustNewConstMetric(partialMetric, prometheus.GaugeValue, partial)
	to <- prometheus.MustNewConstMetric(diskReadsMetric, prometheus.CounterValue, float64(stats.DiskReads))
	to <- prometheus.MustNewConstMetric(diskSecondsMetric, prometheus.CounterValue, stats.DiskTime.Seconds())
}
