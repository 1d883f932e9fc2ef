package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
)

const (
	// renewalWorthTelling is the least gain in freshness for which a stream sends progress.
	renewalWorthTelling = 400 * time.Millisecond
	// idleIDEvery keeps the last ID of a quiet stream well within the nodes' history.
	idleIDEvery = 900 * time.Millisecond
)

// editStream sends the steps of several queries as server-sent events. Only its client's goroutine uses it while that runs.
type editStream struct {
	*call
	relay client.Relay
	seal  *gateway.Seal
	out   eventWriter
	stop  context.CancelCauseFunc

	marks   []resultMark
	results []streamedResult
	// served is set once the node has sent a position, and whole while the caller has a result of every query.
	served, whole, ended bool
	toldFresh, toldID    time.Time
	// idAt is the position of the last ID. A resume from it could go back before any later one that the caller was told.
	idAt client.Position
}

type streamedResult struct {
	bytes int
	// reason is that of a reset which the caller has yet to get.
	reason string
}

func streamEdits(ctx context.Context, w http.ResponseWriter, call *call, seal *gateway.Seal) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	count := len(call.queries)
	s := &editStream{call: call, seal: seal, out: eventWriter{response: w}, stop: stop, marks: make([]resultMark, count), results: make([]streamedResult, count)}
	call.config.OnEvent, call.config.OnFresh = s.handle, s.renew
	from, claims := s.claims()
	if err := s.relay.Start(call.config, call.queries, from, claims); err != nil {
		s.out.fail(err)
		return
	}
	<-ctx.Done()
	s.relay.Close()
	s.out.fail(context.Cause(ctx))
}

// claims gives what the caller's last ID says that it holds. One of other queries still keeps positions from going back.
func (s *editStream) claims() (from protocol.Standpoint, claims []protocol.Claim) {
	if s.from == nil {
		return from, nil
	}
	if s.whole = len(s.from.results) == len(s.queries); s.whole {
		s.marks = s.from.results
		for i, mark := range s.marks {
			claims = append(claims, protocol.Claim{Cursor: s.seal.Cursor(i, s.from.seal, s.from.Standpoint, mark.stale), Hash: mark.hash})
		}
	}
	return s.from.Standpoint, claims
}

func (s *editStream) end(err error) {
	if err != nil && !s.ended {
		s.ended = true
		s.stop(err)
	}
}

func (s *editStream) handle(event *client.Event) {
	switch {
	case s.ended:
	case event.Kind == client.EventFailed:
		s.end(event.Err)
	case event.Kind == client.EventConnected:
		s.served = true
		for i, result := range s.relay.Results(s.relay.Subscriptions...) {
			s.results[i].bytes = resultBytes(result.Rows)
		}
		s.end(s.keepResults())
	case event.Kind == client.EventStep:
		s.end(s.step(event))
	}
}

func (s *editStream) keepResults() error {
	bytes := 0
	for _, result := range s.results {
		bytes += result.bytes
	}
	if !s.memory.keep(bytes) {
		return errNoStreamMemory
	}
	return nil
}

func (s *editStream) step(event *client.Event) error {
	for i := range event.Changes {
		change := &event.Changes[i]
		query := queryOf(change)
		if change.Err != nil { // Even a refusal for now takes the rows away.
			return &queryError{query, change.Err}
		}
		if change.Kind == client.ChangeReset {
			s.results[query].reason = change.Reason
		}
		s.marks[query].stale = change.Kind == client.ChangeStale
		if !s.marks[query].stale {
			s.marks[query].hash, s.results[query].bytes = protocol.Hash(change.Columns, change.Rows), resultBytes(change.Rows)
		}
	}
	if err := s.keepResults(); err != nil {
		return err
	}
	changes := event.Changes
	if !s.whole {
		// A result that has turned stale meanwhile may hold rows that are forbidden at this position.
		if slices.ContainsFunc(s.results, func(r streamedResult) bool { return r.reason == "" }) ||
			slices.ContainsFunc(s.marks, func(mark resultMark) bool { return mark.stale }) {
			return nil
		}
		s.whole, changes = true, s.firstResults()
	}
	if s.expired() { // The client may hold steps from before.
		return errStreamExpired
	}
	defer s.memory.settle()
	return s.out.step(event, changes, s.id())
}

// firstResults gives every result as a reset.
func (s *editStream) firstResults() (changes []client.Change) {
	for i, result := range s.relay.Results(s.relay.Subscriptions...) {
		subscription := s.relay.Subscriptions[i]
		changes = append(changes, client.Change{Subscription: subscription, Kind: client.ChangeReset, Reason: s.results[i].reason, Columns: result.Columns, Rows: result.Rows})
	}
	return changes
}

// renew follows each batch, since a step comes before the proof of its freshness.
func (s *editStream) renew(until time.Time) {
	if s.ended || !s.served {
		return
	}
	if s.expired() {
		s.end(errStreamExpired)
	} else if s.whole {
		s.memory.settle()
		s.end(s.progress(until))
	}
}

func (s *editStream) progress(until time.Time) error {
	if until.Sub(s.toldFresh) >= renewalWorthTelling {
		s.toldFresh = until
		var id *eventID
		if time.Since(s.toldID) >= idleIDEvery || s.relay.Position() != s.idAt {
			id = s.id()
		}
		if err := s.out.progress(s.relay.Position(), until, id); err != nil {
			return err
		}
	}
	return s.out.flush()
}

func (s *editStream) id() *eventID {
	s.toldID = time.Now()
	at := s.relay.Standpoint()
	s.idAt = at.Position
	return &eventID{Standpoint: at, results: s.marks, seal: s.seal.Sign(at.History, at.Position)}
}

func asClientError(err error) *client.Error {
	if reported, ok := errors.AsType[*client.Error](err); ok {
		return reported
	}
	return errConnectionEnded
}
