package bench

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// The metrics that the benchmark reads from each node.
const (
	metricCPU           = "process_cpu_seconds_total"
	metricMemory        = "process_resident_memory_bytes"
	metricDBConnections = "fanlight_db_connections"
	metricTablesCopying = "fanlight_tables_copying"
	metricWindows       = "fanlight_windows"
	metricChildWindows  = "fanlight_child_windows"
	metricConnections   = "fanlight_connections"
	metricReader        = "fanlight_reader"
)

const (
	scrapePeriod = 500 * time.Millisecond
	// scrapeTimeout is short, because a paused node holds up every reading for that long.
	scrapeTimeout = 2 * time.Second
)

// monitor reads the nodes' metrics twice a second, and keeps what a single reading cannot show.
type monitor struct {
	admins []string

	// readings holds the latest of each node. One that failed is nil.
	readings atomic.Pointer[[]map[string]float64]

	mutex sync.Mutex
	// lastCPU is each node's last reading, which starts again from zero if the node restarts.
	lastCPU []float64
	usage   usage
	// cores has each node's use of CPU in each second of Unix time, and lastRead when lastCPU was read.
	cores    map[int64][]float64
	lastRead time.Time
}

// usage is what the nodes have used.
type usage struct {
	cpuSeconds    float64
	peakMemory    float64 // of any one node, in bytes
	dbConnections float64 // the most at once
	// These are of the latest reading.
	windows, childWindows float64
	stages                stageTotals
	unreachable           error
}

func startMonitor(ctx context.Context, admins []string) *monitor {
	m := &monitor{admins: admins, lastCPU: make([]float64, len(admins)), cores: map[int64][]float64{}, lastRead: time.Now()}
	go func() {
		for wait.Sleep(ctx, scrapePeriod) == nil {
			m.read(ctx)
		}
	}()
	return m
}

// read takes a reading of all nodes at once.
func (m *monitor) read(ctx context.Context) usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	readings, errs := make([]map[string]float64, len(m.admins)), make([]error, len(m.admins))
	families := make([]map[string]*dto.MetricFamily, len(m.admins))
	var group sync.WaitGroup
	for i, admin := range m.admins {
		group.Go(func() { families[i], errs[i] = scrape(ctx, admin) })
	}
	group.Wait()
	m.usage.stages = stageTotals{}
	for i, scraped := range families {
		if errs[i] == nil {
			readings[i] = sumOverLabels(scraped)
			m.usage.stages.add(scraped)
		}
	}
	m.readings.Store(&readings)
	since := m.lastRead
	m.lastRead = time.Now()
	u, connections := &m.usage, 0.0
	u.windows, u.childWindows, u.unreachable = 0, 0, nil
	for i, reading := range readings {
		if errs[i] != nil {
			u.unreachable = errs[i]
			continue
		}
		if reading[metricCPU] < m.lastCPU[i] {
			m.lastCPU[i] = 0
		}
		u.cpuSeconds += reading[metricCPU] - m.lastCPU[i]
		m.spread(i, reading[metricCPU]-m.lastCPU[i], since, m.lastRead)
		m.lastCPU[i] = reading[metricCPU]
		u.peakMemory = max(u.peakMemory, reading[metricMemory])
		u.windows += reading[metricWindows]
		u.childWindows += reading[metricChildWindows]
		connections += reading[metricDBConnections]
	}
	u.dbConnections = max(u.dbConnections, connections)
	return *u
}

// latest gives a node's metrics without waiting for a reading in progress. There must have been one.
func (m *monitor) latest(node int) map[string]float64 { return (*m.readings.Load())[node] }

// spread shares out what a node used between two readings among the seconds between them.
func (m *monitor) spread(node int, cpuSeconds float64, from, to time.Time) {
	for second := from.Unix(); second <= to.Unix(); second++ {
		if m.cores[second] == nil {
			m.cores[second] = make([]float64, len(m.admins))
		}
		overlap := min(to.UnixNano(), (second+1)*1e9) - max(from.UnixNano(), second*1e9)
		m.cores[second][node] += cpuSeconds * float64(overlap) / float64(max(to.Sub(from), 1))
	}
}

// coresIn gives each node's use of CPU in a second of Unix time.
func (m *monitor) coresIn(second int64) (cores []float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, used := range m.cores[second] {
		cores = append(cores, math.Round(used*100)/100)
	}
	return cores
}

// forgetPeakMemory leaves what came before out of the peak.
func (m *monitor) forgetPeakMemory() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usage.peakMemory = 0
}

func scrape(ctx context.Context, admin string) (map[string]*dto.MetricFamily, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, admin+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	// Compressing would cost the node more than the bytes do.
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", request.URL.Redacted(), response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// awaitCopies returns once no node lacks a table. Nodes are ready before the large ones have been copied.
func awaitCopies(ctx context.Context, admins []string, log *slog.Logger) error {
	const poll = 250 * time.Millisecond
	copying := func(admin string) bool {
		families, _ := scrape(ctx, admin) // The monitor reports a node that does not answer.
		return sumOverLabels(families)[metricTablesCopying] > 0
	}
	report := rate.Sometimes{Interval: time.Minute}
	for slices.ContainsFunc(admins, copying) {
		report.Do(func() { log.Info("waiting for the nodes to copy large tables") })
		if err := wait.Sleep(ctx, poll); err != nil {
			return err
		}
	}
	return nil
}

// sumOverLabels gives a node's counters and gauges.
func sumOverLabels(families map[string]*dto.MetricFamily) map[string]float64 {
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums
}
