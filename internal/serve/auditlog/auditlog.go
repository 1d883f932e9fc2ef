// Package auditlog writes a JSON line for each sign-in, subscription, refusal and revocation. Nobody waits for
// its disk: lines that find no room in memory are counted, and the log says how many once it can.
package auditlog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/linequeue"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

const (
	// StandardOutput is the path that stands for it.
	StandardOutput = "-"
	// maxWaitingBytes holds the lines of about 50,000 subscriptions. As many again may be being written.
	maxWaitingBytes = 16 << 20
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
type Log struct{ queue *linequeue.Queue }

// Open appends to a file, and to a new one at its path once that has been moved away.
func Open(path string) (*Log, error) {
	if path == StandardOutput {
		return start(linequeue.Unclosed(os.Stdout)), nil
	}
	f := &rotated{path: path}
	if err := f.open(); err != nil {
		return nil, fmt.Errorf("opening --audit-log: %w", err)
	}
	return start(f), nil
}

func start(sink io.WriteCloser) *Log {
	return &Log{linequeue.Start(sink, linequeue.Config{
		MaxBytes: maxWaitingBytes,
		Lost:     func(lines int64) []byte { return encode(&Line{Event: Lost, Lines: lines}) },
		Changed: func(failure error) {
			if failure != nil {
				slog.Error("the audit log cannot be written, so lines wait in memory and may be lost", "error", failure)
			} else {
				slog.Info("the audit log can be written again")
			}
		},
	})}
}

// Write dates a line and queues it.
func (l *Log) Write(line *Line) {
	if l != nil {
		l.queue.Add(encode(line))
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

// Trouble is nil while lines are being written.
func (l *Log) Trouble() error {
	if l == nil {
		return nil
	}
	return l.queue.Trouble()
}

// LostLines counts those that found no room.
func (l *Log) LostLines() int64 {
	if l == nil {
		return 0
	}
	return l.queue.LostLines()
}

// Close writes what waits, if that is quick.
func (l *Log) Close() {
	if l != nil {
		l.queue.Close()
	}
}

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
