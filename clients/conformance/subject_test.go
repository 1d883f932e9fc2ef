// Package conformance holds the protocol tests that every client library must pass. Each runs a real
// gateway, plays the engine behind it by hand, and watches the library through a driver.
//
// To add a library, write a program that takes commands and prints reports as lines of JSON, as
// clients/js/test/driver.ts does, and list it in drivers.
package conformance

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// command is a call of the library. A subscription's SQL is also its name.
type command struct {
	// Do is start, subscribe, close, show, waitFor, waitForWrite, receiptSql, setToken, giveToken, disconnect or reconnect.
	// device_test.go has more.
	Do   string   `json:"do"`
	URLs []string `json:"urls,omitempty"`
	// Token is empty in start if the library must ask for tokens, and in giveToken if asking fails.
	Token    string    `json:"token,omitempty"`
	Merge    bool      `json:"merge,omitempty"`
	SQL      string    `json:"sql,omitempty"`
	Params   []*string `json:"params,omitempty"`
	Position string    `json:"position,omitempty"`
	Receipt  string    `json:"receipt,omitempty"`
	// Store is the folder of a client that saves rows and writes, and Name the name of its database.
	Store string `json:"store,omitempty"`
	Name  string `json:"name,omitempty"`
	// Text is a write's arguments, the outcome of its attempt, or a claim that counts for its writer.
	Text string `json:"text,omitempty"`
}

// report is something that the library did. Results show only their first column.
type report struct {
	On   topic  `json:"on"`
	Text string `json:"text"`
}

type topic string

const (
	steps   topic = "steps"   // "0/14 replayed q:update[b a]", or "failed 28000"
	marks   topic = "marks"   // "stale" or "live"
	drops   topic = "drops"   // "violation", a SQLSTATE or "other"
	shown   topic = "shown"   // the answer to show: "live 0/14 [b a]", or "error 42501", or to receiptSql
	reached topic = "reached" // the position of a waitFor that has returned, or "done", "lost" or "unknown" for a write
	asks    topic = "asks"    // the library waits for giveToken
)

// driver starts a library, and returns how to command it. The library stops when the test ends.
type driver func(t *testing.T, emit func(report)) func(command)

var drivers = map[string]driver{
	"go":     driveGo,
	"kotlin": driveKotlin,
	"typescript": func(t *testing.T, emit func(report)) func(command) {
		return driveProgram(t, emit, "node", filepath.Join(jstest.Build(t), "dist", "test", "driver.js"))
	},
}

func driveProgram(t *testing.T, emit func(report), program ...string) func(command) {
	cmd := exec.CommandContext(t.Context(), program[0], program[1:]...)
	cmd.Stderr = os.Stderr
	stdin, err := cmd.StdinPipe()
	gt.Check(t, err)
	stdout, err := cmd.StdoutPipe()
	gt.Check(t, err)
	gt.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	go func() {
		for lines := json.NewDecoder(bufio.NewReader(stdout)); ; {
			var r report
			if lines.Decode(&r) != nil {
				return
			}
			emit(r)
		}
	}()
	return func(c command) { gt.Check(t, json.NewEncoder(stdin).Encode(c)) }
}

// subject is the library under test.
type subject struct {
	t       *testing.T
	do      func(command)
	reports map[topic]chan string
}

// each runs a test for each library.
func each(t *testing.T, test func(*testing.T, *subject)) {
	t.Parallel()
	for name, drive := range drivers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newSubject(t, drive))
		})
	}
}

func newSubject(t *testing.T, drive driver) *subject {
	s := &subject{t: t, reports: map[topic]chan string{}}
	for _, on := range []topic{steps, marks, drops, shown, reached, asks} {
		s.reports[on] = make(chan string, 4096)
	}
	s.do = drive(t, func(r report) { s.reports[r.On] <- r.Text })
	return s
}

func (s *subject) start(urls ...string) {
	s.do(command{Do: "start", URLs: urls, Token: gt.Token(s.t, "ann")})
}

func (s *subject) subscribe(names ...string) {
	for _, name := range names {
		s.do(command{Do: "subscribe", SQL: name})
	}
}

// hold gives the library a result for q at position 0/10, and returns the engine's session and q's id.
func (s *subject) hold(n *gt.Node, urls ...string) (*gt.Session, uint32) {
	s.t.Helper()
	s.start(urls...)
	s.subscribe("q")
	session := n.Session()
	id := session.Answer(0x10, "a")
	s.expect(steps, "0/10 q:reset[a]")
	return session, id
}

func (s *subject) expect(on topic, texts ...string) {
	s.t.Helper()
	for _, want := range texts {
		if got := gt.Receive(s.t, s.reports[on]); got != want {
			s.t.Fatalf("%s: got %q, want %q", on, got, want)
		}
	}
}

func (s *subject) expectNone(on topic) {
	s.t.Helper()
	if len(s.reports[on]) > 0 {
		s.t.Fatalf("%s: got %q, want nothing", on, <-s.reports[on])
	}
}

func (s *subject) show(name string) string {
	s.t.Helper()
	s.do(command{Do: "show", SQL: name})
	return gt.Receive(s.t, s.reports[shown])
}

func (s *subject) shows(name, want string) {
	s.t.Helper()
	if got := s.show(name); got != want {
		s.t.Fatalf("%s is %q, want %q", name, got, want)
	}
}

func resetStep(position lsn.Position, id uint32, reason delivery.Reason, titles ...string) delivery.Step {
	return delivery.Step{Position: position, Resets: []delivery.Reset{{ID: id, Reason: reason, Result: *gt.Result(titles...)}}}
}
