package bench

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const lagProbePeriod = 5 * time.Millisecond

// tally counts what one worker's users see.
type tally struct {
	deliveries, bytes, moves, resets, refused, failed, disconnects, stale atomic.Int64

	mutex sync.Mutex
	// firstResults are by the subscription's name.
	firstResults namedDurations
	resumes      durations
	// lags are how late the worker's own timers fire, which is how long it keeps ready work waiting.
	lags durations
	// longestLags has the most of each second of the worker's Unix time.
	longestLags map[int64]time.Duration
	// failures has the first error of each subscription's name, and lastDisconnect the latest reason.
	failures       map[string]string
	lastDisconnect error
}

// Counts are the totals of one or more workers since they started.
type Counts struct {
	// Deliveries counts updates of one subscription by one commit, and Bytes all that the sockets read.
	Deliveries, Bytes int64
	// Moves counts the times that a user went to another place.
	Moves int64
	// Refused counts refusals for now. Failed counts subscriptions and connections that ended for good.
	Resets, Refused, Failed, Disconnects, Stale int64
	CPU                                         time.Duration
}

// plus gives c + sign * other.
func (c Counts) plus(sign int64, other Counts) Counts {
	return Counts{
		Deliveries: c.Deliveries + sign*other.Deliveries, Bytes: c.Bytes + sign*other.Bytes, Moves: c.Moves + sign*other.Moves,
		Resets: c.Resets + sign*other.Resets, Refused: c.Refused + sign*other.Refused, Failed: c.Failed + sign*other.Failed,
		Disconnects: c.Disconnects + sign*other.Disconnects, Stale: c.Stale + sign*other.Stale,
		CPU: c.CPU + time.Duration(sign)*other.CPU,
	}
}

func (t *tally) counts() (Counts, error) {
	var used syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return Counts{
		Deliveries: t.deliveries.Load(), Bytes: t.bytes.Load(), Moves: t.moves.Load(), Resets: t.resets.Load(), Refused: t.refused.Load(),
		Failed: t.failed.Load(), Disconnects: t.disconnects.Load(), Stale: t.stale.Load(),
		CPU: time.Duration(used.Utime.Nano() + used.Stime.Nano()),
	}, err
}

func (t *tally) answered(name string, d time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firstResults.of(name).add(d, 1)
}

func (t *tally) resumed(d time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.resumes.add(d, 1)
}

func (t *tally) fail(what string, err error) {
	t.failed.Add(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.failures[what] == "" {
		t.failures[what] = err.Error()
	}
}

func (t *tally) noteDisconnect(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastDisconnect = err
}

// problems describes the failures so far, and the latest lost connection.
func (t *tally) problems() (problems []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for what, message := range t.failures {
		problems = append(problems, what+" failed: "+message)
	}
	if t.lastDisconnect != nil {
		problems = append(problems, fmt.Sprint("the latest connection that was lost or not made: ", t.lastDisconnect))
	}
	return problems
}

// probeLag records timer lag while measuring is set.
func (t *tally) probeLag(measuring *atomic.Bool) {
	for measuring.Load() {
		start := time.Now()
		time.Sleep(lagProbePeriod)
		lag := time.Since(start) - lagProbePeriod
		t.mutex.Lock()
		t.lags.add(lag, 1)
		t.longestLags[start.Unix()] = max(t.longestLags[start.Unix()], lag)
		t.mutex.Unlock()
	}
}

// dial opens a connection whose bytes are counted, below any TLS.
func (t *tally) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return countedConn{Conn: conn, bytes: &t.bytes}, nil
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}
