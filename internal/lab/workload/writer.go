package workload

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	// connectionTime is how long a transaction may take on average before the writes fall behind.
	connectionTime = 20 * time.Millisecond
	minConnections = 8
	maxConnections = 512
	// spareConnections is what the writer leaves of max_connections for the engine and the audit.
	spareConnections = 24
)

// WriterConfig says where and how quickly to write.
type WriterConfig struct {
	DB string
	// TPS is the rate of the weighted transactions.
	TPS  float64
	Seed uint64
	Log  *slog.Logger
}

// Writer runs a workload's transactions in an open loop: each is due at a fixed time, whatever
// became of those before it. One that is due while every connection is busy waits its turn.
type Writer struct {
	workload *Workload
	config   WriterConfig
	due      chan struct{}
	// stopping ends the schedules. running ends the transactions in flight too.
	stopping, running context.Context
	stop              context.CancelFunc
	group             sync.WaitGroup

	committed, retried, failed atomic.Int64

	// timed has an element for each of the workload's, which only its own goroutine writes.
	timed []Timed

	mutex    sync.Mutex
	seconds  map[int64]Second
	reported map[string]bool
}

// Counts are a Writer's totals of weighted and timed transactions.
type Counts struct {
	Committed int64
	// Retried counts serialization failures and deadlocks, after which the same values run again.
	Retried int64
	// Failed counts transactions that were given up, or whose connection broke.
	Failed int64
}

// Second describes the transactions that were confirmed within one second.
type Second struct {
	Committed int64
	// Longest is the most that a weighted one took, from being sent.
	Longest time.Duration
}

// Span is when one run of a timed transaction was sent, and when it was confirmed.
type Span struct {
	Start, End time.Time
}

// StartWriter connects and starts the weighted transactions. They run until Stop, or until ctx ends.
func (w *Workload) StartWriter(ctx context.Context, config WriterConfig) (*Writer, error) {
	writer := &Writer{workload: w, config: config, due: make(chan struct{}), running: ctx, seconds: map[int64]Second{}, reported: map[string]bool{}}
	sessions, err := writer.connect()
	if err != nil {
		return nil, err
	}
	writer.stopping, writer.stop = context.WithCancel(ctx)
	for i, s := range sessions {
		writer.group.Go(func() { writer.serve(writer.newWorker(s, w.weighted, uint64(i))) })
	}
	writer.group.Go(writer.pace)
	return writer, nil
}

// connect opens enough sessions for the rate, within the database's limit.
func (w *Writer) connect() ([]*session, error) {
	conn, err := dburl.ConnectRaw(w.running, w.config.DB)
	if err != nil {
		return nil, err
	}
	defer conn.Close(w.running)
	result := conn.ExecParams(w.running, "SHOW max_connections", nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	limit, err := strconv.Atoi(string(result.Rows[0][0]))
	if err != nil {
		return nil, err
	}
	wanted := min(max(int(w.config.TPS*connectionTime.Seconds()), minConnections), maxConnections)
	sessions := make([]*session, max(min(wanted, limit-spareConnections-len(w.workload.timed)), 1))
	var group errgroup.Group
	group.SetLimit(minConnections)
	for i := range sessions {
		transactions := w.workload.weighted
		if i == 0 {
			// A mistake in a timed script shows now, and not when its time comes.
			transactions = slices.Concat(transactions, w.workload.timed)
		}
		group.Go(func() (err error) {
			sessions[i], err = openSession(w.running, w.config.DB, transactions)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		for _, s := range slices.DeleteFunc(sessions, func(s *session) bool { return s == nil }) {
			s.close()
		}
		return nil, err
	}
	return sessions, nil
}

// pace hands out the transactions at even intervals. After a delay it hands out all that are overdue.
func (w *Writer) pace() {
	defer close(w.due)
	start := time.Now()
	for n := 0; len(w.workload.weighted) > 0; n++ {
		time.Sleep(time.Until(start.Add(time.Duration(float64(n) / w.config.TPS * float64(time.Second)))))
		select {
		case w.due <- struct{}{}:
		case <-w.stopping.Done():
			return
		}
	}
}

func (w *Writer) serve(worker *worker) {
	defer worker.disconnect()
	for range w.due {
		worker.run(worker.pick())
	}
}

// confirm counts a transaction that committed.
func (w *Writer) confirm(t *transaction, sent time.Time) {
	w.committed.Add(1)
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	second := w.seconds[now.Unix()]
	second.Committed++
	if t.Weight > 0 {
		second.Longest = max(second.Longest, now.Sub(sent))
	}
	w.seconds[now.Unix()] = second
}

// Second describes a second of this machine's Unix time.
func (w *Writer) Second(unix int64) Second {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.seconds[unix]
}

// StartTimers starts the timed transactions, whose times count from now.
func (w *Writer) StartTimers() {
	start := time.Now()
	w.timed = make([]Timed, len(w.workload.timed))
	for i, t := range w.workload.timed {
		w.timed[i] = Timed{Name: strings.TrimSuffix(path.Base(t.File), path.Ext(t.File)), Added: t.added}
		w.group.Go(func() {
			worker := w.newWorker(nil, []*transaction{t}, uint64(maxConnections+i))
			defer worker.disconnect()
			due, period := start.Add(seconds(cmp.Or(t.AtS, t.EveryS))), seconds(t.EveryS)
			for worker.connect() && wait.Sleep(w.stopping, time.Until(due)) == nil {
				if sent := time.Now(); worker.run(t) {
					w.timed[i].Runs = append(w.timed[i].Runs, Span{Start: sent, End: time.Now()})
				}
				if period == 0 {
					return
				}
				// Of the runs that fell due meanwhile, only the last is made up for.
				due = due.Add(max(time.Since(due).Truncate(period), period))
			}
		})
	}
}

// Counts gives the totals so far.
func (w *Writer) Counts() Counts {
	return Counts{Committed: w.committed.Load(), Retried: w.retried.Load(), Failed: w.failed.Load()}
}

// Stop waits for the transactions in flight, and gives the runs of the timed ones.
func (w *Writer) Stop() []Timed {
	w.stop()
	w.group.Wait()
	return w.timed
}

// fail counts a transaction that did not commit, and logs the first failure of each kind.
func (w *Writer) fail(t *transaction, err error) {
	if w.running.Err() != nil {
		return
	}
	w.failed.Add(1)
	kind := fmt.Sprint(t.File, codeOf(err))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.reported[kind] {
		w.reported[kind] = true
		w.config.Log.Warn("a transaction failed, and more of its kind are only counted", "script", t.File, "error", err)
	}
}
