package client

import (
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// Subscription is one live result. Its methods may be called from any goroutine.
type Subscription struct {
	client *Client
	query  Query

	// The client's mu guards these.
	id      uint32
	cursor  string // empty unless a result is held
	columns []Column
	rows    []Row
	// history is that of the last result, and zero before the first. A refusal keeps it.
	history History
	// staleAt is where the rows were left by a stale item, and otherwise zero.
	staleAt Position
	err     error
	changed chan struct{} // made on demand
	retry   *time.Timer   // set while a refusal is waited out
	// recalled is set in a Relay, whose node sends the rows.
	recalled *protocol.Claim
	// lastStep is the number of the last step that named the subscription.
	lastStep uint64
}

// Subscribe starts a subscription. Its first result, or its error, arrives later.
func (c *Client) Subscribe(query Query) *Subscription {
	query.Params = slices.Clone(query.Params)
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &Subscription{client: c, query: query, err: c.err}
	if s.err != nil {
		return s
	}
	s.subscribe()
	if query.After > c.position {
		c.ahead = append(c.ahead, askedAhead{s, time.Now()})
	}
	return s
}

// Query is what the subscription was started with.
func (s *Subscription) Query() Query { return s.query }

// Result copies the current result.
func (s *Subscription) Result() Result { return s.client.Results(s)[0] }

// Changed returns a channel that is closed at the next change of the rows or the state. Call it
// before Result, so that no change falls between the two.
func (s *Subscription) Changed() <-chan struct{} {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	s.client.watchExpiry()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Wait returns the result as soon as it is not loading, with its error if it has failed.
func (s *Subscription) Wait(ctx context.Context) (Result, error) {
	for {
		changed := s.Changed()
		result := s.Result()
		if result.State != Loading {
			return result, result.Err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
}

// Close ends the subscription and drops its rows.
func (s *Subscription) Close() {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.err == nil {
		s.end(ErrClosed)
		s.client.send(&protocol.Request{Kind: protocol.RequestUnsubscribe, ID: s.id})
		s.client.releaseWaiters()
	}
}

// The methods from here on need the client's mu.

func (s *Subscription) held() bool { return s.cursor != "" }

func (s *Subscription) result() Result {
	if s.err != nil {
		return Result{State: Failed, Err: s.err}
	}
	if !s.held() || !s.client.mayShow() {
		return Result{State: Loading}
	}
	if s.staleAt != 0 {
		return Result{State: Stale, Position: s.staleAt, Columns: s.columns, Rows: slices.Clone(s.rows)}
	}
	result := Result{State: Live, Position: s.client.position, Columns: s.columns, Rows: slices.Clone(s.rows)}
	// The clock is asked too, because the client's goroutine may be held up.
	if s.client.stale || s.client.freshness.left(time.Now()) <= 0 {
		result.State = Stale
	}
	return result
}

// subscribe asks for a first result. It takes a new id each time, since a connection's ids must rise.
func (s *Subscription) subscribe() {
	c := s.client
	delete(c.subscriptions, s.id)
	c.lastID++
	s.id, c.subscriptions[c.lastID] = c.lastID, s
	request := &protocol.Request{Kind: protocol.RequestSubscribe, ID: s.id, SQL: s.query.SQL, Params: s.query.Params}
	if s.history == 0 && !c.leftHistory {
		request.Position = s.query.After
	}
	c.send(request)
}

func (s *Subscription) resume() {
	request := &protocol.Request{Kind: protocol.RequestResume, ID: s.id, SQL: s.query.SQL, Params: s.query.Params}
	if !s.client.wantReset {
		request.Cursor, request.Hash = s.cursor, protocol.Hash(s.columns, s.rows)
		if s.recalled != nil {
			request.Hash = s.recalled.Hash
		}
	}
	s.client.send(request)
}

func (s *Subscription) notify() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (s *Subscription) dropResult() {
	s.cursor, s.columns, s.rows, s.staleAt = "", nil, nil, 0
	if s.retry != nil {
		s.retry.Stop()
		s.retry = nil
	}
	s.notify()
}

func (s *Subscription) end(err error) {
	s.err = err
	s.dropResult()
	delete(s.client.subscriptions, s.id)
}

func (s *Subscription) retryAfter(delay time.Duration) {
	s.dropResult()
	s.retry = time.AfterFunc(delay, func() {
		s.client.mu.Lock()
		defer s.client.mu.Unlock()
		if s.retry != nil {
			s.retry = nil
			s.subscribe()
		}
	})
}
