// Package auditlog writes a JSON line for each sign-in, subscription, refusal and revocation. Nobody waits for
// its disk: lines that find no room in memory are counted, and the log says how many once it can.
package auditlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

const (
	// StandardOutput is the path that stands for it.
	StandardOutput = "-"
	// maxWaitingBytes holds the lines of about 50,000 subscriptions. As many again may be being written.
	maxWaitingBytes = 16 << 20
	writeEvery      = 50 * time.Millisecond
	// stalledAfter is how long a write may take before that is trouble, and lastWait how long Close waits for one.
	stalledAfter, lastWait = 5 * time.Second, time.Second
)

// Event is what a line is about.
type Event string

// The events.
const (
	SignIn     Event = "sign_in"
	Refresh    Event = "refresh"
	Subscribe  Event = "subscribe"
	Refusal    Event = "refusal"
	Disconnect Event = "disconnect"
	Revocation Event = "revocation"
	Lost       Event = "lost"
)

// Party is a client's connection, and the user of its last token that had a good signature.
type Party struct {
	Connection string `json:"connection,omitempty"`
	Remote     string `json:"remote,omitempty"`
	Iss        string `json:"iss,omitempty"`
	Sub        string `json:"sub,omitempty"`
	Role       string `json:"role,omitempty"`
}

// Line has no field for a token, a parameter or a row.
type Line struct {
	Time  time.Time `json:"time"`
	Event Event     `json:"event"`
	Party
	Subscription uint32 `json:"subscription,omitempty"`
	// Query has ? for each literal.
	Query   string `json:"query,omitempty"`
	Resumed bool   `json:"resumed,omitempty"`
	Code    string `json:"code,omitempty"`
	// Reason is never a query's error, which may quote a value.
	Reason     string            `json:"reason,omitempty"`
	Revocation *revocation.Entry `json:"revocation,omitempty"`
	Lines      int64             `json:"lines,omitempty"`
}

// Log may be used from any goroutine. A nil one writes nothing.
type Log struct {
	stop context.CancelFunc
	done chan struct{}

	mu      sync.Mutex
	waiting []byte
	// lost counts the lines that found no room, and told those of them that a line has reported.
	lost, told int64
	failure    error
	// writingSince is zero between writes.
	writingSince time.Time
}

// Open appends to a file, and to a new one at its path once that has been moved away.
func Open(path string) (*Log, error) {
	if path == StandardOutput {
		return start(nopCloser{os.Stdout}), nil
	}
	f := &rotated{path: path}
	if err := f.open(); err != nil {
		return nil, fmt.Errorf("opening --audit-log: %w", err)
	}
	return start(f), nil
}

func start(sink io.WriteCloser) *Log {
	ctx, stop := context.WithCancel(context.Background())
	l := &Log{stop: stop, done: make(chan struct{})}
	go func() {
		defer close(l.done)
		defer sink.Close()
		var unwritten []byte
		for running := true; running; {
			running = wait.Sleep(ctx, writeEvery) == nil
			// What a full disk has left goes first, so that no line stays torn.
			if unwritten = l.write(sink, unwritten); len(unwritten) == 0 {
				unwritten = l.write(sink, l.take())
			}
		}
	}()
	return l
}

// Write dates a line and queues it.
func (l *Log) Write(line *Line) {
	if l == nil {
		return
	}
	text := encode(line)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting)+len(text) > maxWaitingBytes {
		l.lost++
	} else {
		l.waiting = append(l.waiting, text...)
	}
}

func encode(line *Line) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	line.Time = time.Now().UTC()
	_ = encoder.Encode(line) // It holds only strings, numbers and times.
	return text.Bytes()
}

func (l *Log) take() (lines []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines, l.waiting = l.waiting, nil
	if l.lost > l.told {
		lines, l.told = append(lines, encode(&Line{Event: Lost, Lines: l.lost - l.told})...), l.lost
	}
	return lines
}

// write gives what the sink did not take.
func (l *Log) write(sink io.Writer, lines []byte) []byte {
	if len(lines) == 0 {
		return nil
	}
	l.mu.Lock()
	l.writingSince = time.Now()
	l.mu.Unlock()
	n, err := sink.Write(lines)
	l.mu.Lock()
	failed := l.failure != nil
	l.failure, l.writingSince = err, time.Time{}
	l.mu.Unlock()
	if err != nil && !failed {
		slog.Error("the audit log cannot be written, so lines wait in memory and may be lost", "error", err)
	} else if err == nil && failed {
		slog.Info("the audit log can be written again")
	}
	return lines[n:]
}

var errStalled = errors.New("its disk or reader does not answer")

// Trouble is nil while lines are being written.
func (l *Log) Trouble() error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.writingSince.IsZero() && time.Since(l.writingSince) > stalledAfter {
		return errStalled
	}
	return l.failure
}

// LostLines counts those that found no room.
func (l *Log) LostLines() int64 {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost
}

// Close writes what waits, if that is quick.
func (l *Log) Close() {
	if l == nil {
		return
	}
	l.stop()
	select {
	case <-l.done:
	case <-time.After(lastWait):
	}
}

type nopCloser struct{ io.Writer }

func (nopCloser) Close() error { return nil }

// rotated writes to whichever file is at a path.
type rotated struct {
	path string
	file *os.File
}

func (r *rotated) open() error {
	// A pipe that nobody reads fails, and does not hang.
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NONBLOCK, 0o600)
	if err == nil {
		r.file.Close() // A nil one only gives an error.
		r.file = file
	}
	return err
}

func (r *rotated) Write(lines []byte) (int, error) {
	own, _ := r.file.Stat()
	if now, _ := os.Stat(r.path); !os.SameFile(own, now) {
		if err := r.open(); err != nil {
			return 0, err
		}
	}
	return r.file.Write(lines)
}

func (r *rotated) Close() error { return r.file.Close() }
