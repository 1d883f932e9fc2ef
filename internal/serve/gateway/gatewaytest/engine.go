package gatewaytest

import (
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type engine struct {
	t      testing.TB
	opened chan *Session
}

func (e *engine) Open(who delivery.Identity, options delivery.Options, sink delivery.Sink) (delivery.Session, error) {
	noting := newNotingSink(sink, options.Resume)
	s := &Session{Who: who, Options: options, Sink: noting, t: e.t, calls: make(chan any, 256)}
	e.opened <- s
	return recorder{s.calls, s, noting}, nil
}

// Session is the engine's side of a connection.
type Session struct {
	Who     delivery.Identity
	Options delivery.Options
	Sink    delivery.Sink
	// Busy leaves it to the test to take up refreshes.
	Busy atomic.Bool

	t        testing.TB
	calls    chan any
	renewals atomic.Int64
}

// The calls on a session, besides a delivery.Subscription, a delivery.Identity and a Renewal.
type (
	// Unsubscribed holds the id.
	Unsubscribed uint32
	// Awaited holds the position.
	Awaited lsn.Position
	// Closed is the last call.
	Closed struct{}
)

type recorder struct {
	calls   chan any
	session *Session
	sink    *notingSink
}

func (r recorder) Subscribe(s delivery.Subscription) { r.calls <- s }
func (r recorder) Unsubscribe(id uint32)             { r.calls <- Unsubscribed(id) }
func (r recorder) Close()                            { r.calls <- Closed{} }

func (r recorder) Await(p lsn.Position) {
	call := r.sink.awaitCall(p)
	if _, renews := call.(Renewal); renews {
		r.session.renewals.Add(1)
	}
	r.calls <- call
}

func (recorder) Describe(func(map[uint32]delivery.Holding)) {}

func (r recorder) Reidentify(who delivery.Identity) {
	if !r.session.Busy.Load() {
		r.session.Sink.Step(&delivery.Step{Refreshes: 1})
	}
	r.calls <- who
}

// Expect waits for the session's next call, which must be a T. For any other T it passes over renewals,
// since those depend on how busy the machine is.
func Expect[T any](s *Session) T {
	s.t.Helper()
	for {
		call := Receive(s.t, s.calls)
		want, ok := call.(T)
		if ok {
			return want
		}
		if _, renewal := call.(Renewal); !renewal {
			s.t.Fatalf("the engine got %#v, want a %T", call, want)
		}
	}
}

// Renewals counts the session's calls that were a Renewal.
func (s *Session) Renewals() int64 { return s.renewals.Load() }

// Send sends a step and flushes. Its history is History unless it has one.
func (s *Session) Send(step delivery.Step) {
	if step.History == 0 {
		step.History = History
	}
	s.Sink.Step(&step)
	s.Sink.Flush(step.History, step.Position, step.CommitMicros)
}

// AnswerAwaits flushes at a position for each await, as an idle engine does. It takes all further calls.
func (s *Session) AnswerAwaits(position lsn.Position) {
	go func() {
		for call := range s.calls {
			if _, closed := call.(Closed); closed {
				return
			}
			s.Sink.Flush(History, position, 0)
		}
	}()
}

// Answer waits for a subscription, gives it its first result, and returns its id.
func (s *Session) Answer(position lsn.Position, titles ...string) uint32 {
	s.t.Helper()
	id := Expect[delivery.Subscription](s).ID
	s.Send(delivery.Step{Position: position, Resets: []delivery.Reset{{ID: id, Reason: delivery.ReasonInitial, Result: *Result(titles...)}}})
	return id
}

// Hidden is in every row that Row makes, in a column that is not part of the result.
const Hidden = "must not be sent"

// Row makes a row of the results that Result and Prepend describe.
func Row(title string) value.Row { return value.NewRow(value.Text(Hidden), value.Text(title)) }

// Result has one text column, named title.
func Result(titles ...string) *delivery.Result {
	result := &delivery.Result{Columns: []plan.ResultColumn{{Name: "title", Type: value.Type{Base: value.BaseText}}}, Output: []int{1}}
	for _, title := range titles {
		result.Rows = append(result.Rows, Row(title))
	}
	return result
}

// Prepend is a step that puts a row first in each of some results.
func Prepend(position lsn.Position, title string, ids ...uint32) delivery.Step {
	step := delivery.Step{History: History, Position: position}
	for _, id := range ids {
		step.Updates = append(step.Updates, delivery.Update{ID: id, Output: []int{1}, Edits: []delivery.Edit{{New: Row(title)}}})
	}
	return step
}
