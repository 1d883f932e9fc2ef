// Package linequeue stands between a log and its disk or pipe, so that nobody waits long for those. Lines that find no
// room in memory are counted, and the log says how many once it can.
package linequeue

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	writeEvery = 50 * time.Millisecond
	// patience is how long Write waits for its line, and for how long a write may have hung before it waits for none.
	patience = 50 * time.Millisecond
	// StalledAfter is how long a write may take before that is trouble, and lastWait how long Close waits for one.
	StalledAfter, lastWait = 5 * time.Second, time.Second
)

// ErrStalled is the trouble of a write that does not end.
var ErrStalled = errors.New("its disk or reader does not answer")

// Config sets up a Queue.
type Config struct {
	// MaxBytes may wait. As many again may be being written.
	MaxBytes int
	// Lost gives the line that tells of lost ones. It must not wait for the queue.
	Lost func(lines int64) []byte
	// Changed, if set, hears when writes begin to fail, and gets nil when they no longer do.
	Changed func(failure error)
}

// Queue may be used from any goroutine.
type Queue struct {
	config Config
	stop   context.CancelFunc
	wake   chan struct{}
	done   chan struct{}

	mu      sync.Mutex
	waiting []byte
	// tried is closed once the sink has been offered what now waits.
	tried chan struct{}
	// lost counts the lines that found no room, and told those of them that a line has reported.
	lost, told int64
	failure    error
	// writingSince is zero between writes.
	writingSince time.Time
}

// Start writes to a sink until Close, and then closes it.
func Start(sink io.WriteCloser, config Config) *Queue {
	ctx, stop := context.WithCancel(context.Background())
	q := &Queue{config: config, stop: stop, wake: make(chan struct{}, 1), done: make(chan struct{}), tried: make(chan struct{})}
	go q.run(ctx, sink)
	return q
}

// Unclosed makes a sink of a stream that outlasts its queue.
func Unclosed(w io.Writer) io.WriteCloser { return unclosed{w} }

type unclosed struct{ io.Writer }

func (unclosed) Close() error { return nil }

func (q *Queue) run(ctx context.Context, sink io.WriteCloser) {
	defer close(q.done)
	defer sink.Close()
	ticker := time.NewTicker(writeEvery)
	defer ticker.Stop()
	var unwritten []byte
	for running := true; running; {
		select {
		case <-ticker.C:
		case <-q.wake:
		case <-ctx.Done():
			running = false
		}
		// What a full disk has left goes first, so that no line stays torn.
		if unwritten = q.write(sink, unwritten); len(unwritten) == 0 {
			lines, tried := q.take()
			unwritten = q.write(sink, lines)
			close(tried)
		}
	}
}

// Add queues a line, which is written with others soon. It never waits.
func (q *Queue) Add(line []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.addLocked(line)
}

func (q *Queue) addLocked(line []byte) {
	if len(q.waiting)+len(line) > q.config.MaxBytes {
		q.lost++
	} else {
		q.waiting = append(q.waiting, line...)
	}
}

// Write is Add for a line that a crash should not lose. While the sink keeps up, it returns once the line is written. It never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	q.addLocked(line)
	tried, hopeless := q.tried, q.failure != nil || q.hangsFor(patience)
	q.mu.Unlock()
	if hopeless {
		return len(line), nil
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
	select {
	case <-tried:
	case <-q.done:
	case <-time.After(patience):
	}
	return len(line), nil
}

func (q *Queue) hangsFor(limit time.Duration) bool {
	return !q.writingSince.IsZero() && time.Since(q.writingSince) >= limit
}

func (q *Queue) take() (lines []byte, tried chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, tried = q.waiting, q.tried
	q.waiting, q.tried = nil, make(chan struct{})
	if q.lost > q.told {
		lines, q.told = append(lines, q.config.Lost(q.lost-q.told)...), q.lost
	}
	return lines, tried
}

// write gives what the sink did not take.
func (q *Queue) write(sink io.Writer, lines []byte) []byte {
	if len(lines) == 0 {
		return nil
	}
	q.mu.Lock()
	q.writingSince = time.Now()
	q.mu.Unlock()
	n, err := sink.Write(lines)
	q.mu.Lock()
	failed := q.failure != nil
	q.failure, q.writingSince = err, time.Time{}
	q.mu.Unlock()
	if failed != (err != nil) && q.config.Changed != nil {
		q.config.Changed(err)
	}
	return lines[n:]
}

// Trouble is nil while lines are being written.
func (q *Queue) Trouble() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.hangsFor(StalledAfter) {
		return ErrStalled
	}
	return q.failure
}

// LostLines counts those that found no room.
func (q *Queue) LostLines() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lost
}

// Close writes what waits, if that is quick.
func (q *Queue) Close() {
	q.stop()
	select {
	case <-q.done:
	case <-time.After(lastWait):
	}
}
