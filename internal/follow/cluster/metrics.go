package cluster

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/stages"
	"github.com/fanlight/fanlight/internal/format/entry"
)

type metrics struct {
	delays                                  *stages.Delays
	commits, writes, checkpoints, sentBytes prometheus.Counter
	feeds                                   map[member.FeedKind]prometheus.Counter
}

func newMetrics(c *Cluster) *metrics {
	factory := promauto.With(c.config.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	held := func(value func(*holding) float64) func() float64 {
		return func() float64 {
			if h := c.holding.Load(); h != nil {
				return value(h)
			}
			return 0
		}
	}
	gauge("fanlight_reader", "1 if this node reads the primary's log.", func() float64 { return one(c.Status().Role == member.RoleReader) })
	gauge("fanlight_standby", "1 if this node is next in line to read it.", func() float64 { return one(c.Status().Role == member.RoleStandby) })
	gauge("fanlight_login_refused", "1 while the database refuses this node's login.", func() float64 { return one(c.Status().Refused) })
	gauge("fanlight_live_peers", "Peers that this node is in touch with both ways.", func() (live float64) {
		for _, p := range c.Status().Peers {
			live += one(p.Live)
		}
		return live
	})
	gauge("fanlight_staleness_seconds", "How far behind the primary the tables may be.", func() float64 {
		staleness := time.Since(c.started)
		if h := c.holding.Load(); h != nil {
			staleness = min(staleness, c.staleness(h))
		}
		return staleness.Seconds()
	})
	gauge("fanlight_ready", "1 while the node has caught up and is fresh.", func() float64 { return one(c.Ready()) })
	gauge("fanlight_slot_unconfirmed_bytes", "On the reader, the database's log that it has read and not yet let the slot release.", func() float64 {
		if status := c.Status(); status.Confirmed != 0 && status.Confirmed < status.Head {
			return float64(status.Head - status.Confirmed)
		}
		return 0
	})
	gauge("fanlight_slot_cap_used_ratio", "On the reader, the share of max_slot_wal_keep_size that the slot keeps.", func() float64 { return c.database.CapUsed() })
	gauge("fanlight_slot_uncapped", "1 on the reader while max_slot_wal_keep_size is unlimited.", func() float64 { return one(c.SlotUncapped()) })
	gauge("fanlight_receipts", "Receipts of writes that the node remembers.", held((*holding).countReceipts))
	gauge("fanlight_log_bytes", "Size of the node's log on disk.", held(func(h *holding) float64 { return float64(h.LogBytes()) }))
	gauge("fanlight_log_backlogged", "1 while the node takes no more log, because its disk or its tables are behind.",
		held(func(h *holding) float64 { return one(h.Backlogged()) }))
	if c.config.Registerer != nil {
		c.config.Registerer.MustRegister(tableMetrics{c})
	}
	return &metrics{
		delays:      stages.New(c.config.Registerer),
		commits:     counter("fanlight_commits_applied_total", "Commits applied to the tables, heartbeats included."),
		writes:      counter("fanlight_writes_applied_total", "Those of the applied commits that changed a published table."),
		checkpoints: counter("fanlight_checkpoints_written_total", "Periodic checkpoints written."),
		sentBytes:   counter("fanlight_relay_sent_bytes_total", "Bytes of log and checkpoints sent to peers."),
		feeds: map[member.FeedKind]prometheus.Counter{
			member.Follow: counter("fanlight_upstream_changes_total", "Times that the node began to follow a peer."),
			member.Fetch:  counter("fanlight_checkpoint_fetches_total", "Times that the node began to take a peer's checkpoint."),
			member.Stream: counter("fanlight_slot_opens_total", "Times that the node began to read the primary's log."),
			member.Copy:   counter("fanlight_primary_copies_total", "Times that the node began to copy the tables from the primary."),
		},
	}
}

// SlotUncapped reports whether this node is the reader, and its slot may keep any amount of log.
func (c *Cluster) SlotUncapped() bool {
	return c.Status().Role == member.RoleReader && c.database.Uncapped()
}

// Waits says what holds up results on the database's side, with the remedy. Only the reader knows.
func (c *Cluster) Waits() []string { return c.database.Waits() }

// Notes says what a failover of the database would cost, and how to avoid that. Only the reader knows.
func (c *Cluster) Notes() []string { return c.database.Notes() }

func one(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (m *metrics) countCommits(commits []entry.Commit) {
	var writes float64
	for i := range commits {
		if len(commits[i].Changes) > 0 || len(commits[i].Reshaped) > 0 {
			writes++
		}
	}
	m.commits.Add(float64(len(commits)))
	m.writes.Add(writes)
}

func (m *metrics) countFeed(kind member.FeedKind) {
	if counter := m.feeds[kind]; counter != nil {
		counter.Inc()
	}
}

const reportEvery = 2 * time.Second

// meter logs the progress of a job that turns out to be long. It is for one goroutine.
type meter struct {
	logger     *slog.Logger
	job        string
	bytes      int
	reportedAt time.Time
}

func (c *Cluster) newMeter(job string) *meter { return &meter{logger: c.config.Logger, job: job} }

func (m *meter) reset() { m.bytes = 0 }

func (m *meter) add(bytes int) {
	if m.bytes == 0 {
		m.reportedAt = time.Now()
	}
	m.bytes += bytes
	if time.Since(m.reportedAt) >= reportEvery {
		m.reportedAt = time.Now()
		m.logger.Info(m.job, "mib", m.bytes>>20)
	}
}

// progress also ends the job when ctx ends.
func (m *meter) progress(ctx context.Context) replica.Progress {
	return func(bytes int) error {
		m.add(bytes)
		return ctx.Err()
	}
}
