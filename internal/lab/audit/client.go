package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Client is a real client that keeps a Record of what it is delivered. Subscriptions must be
// started with Watch and closed with Drop. Its methods may be called from any goroutine.
type Client struct {
	*client.Client
	after lsn.Position
	merge bool

	mutex   sync.Mutex
	record  Record
	history lsn.History
	open    map[*client.Subscription]*openTrack
}

// User says whose token a Client has, and how closely to check it.
type User struct {
	Role string
	// Claims is the token's JSON.
	Claims string
	Depth  Depth
}

// openTrack is a Track that may still grow.
type openTrack struct {
	*Track
	// held is the result after the last step, if holds is set.
	held   []client.Row
	holds  bool
	places map[Row]int32
}

// NewClient starts a client whose subscriptions begin at or after the Auditor's Position.
// config.OnEvent sees each event before it is recorded, so recording adds nothing to a delay.
func NewClient(config client.Config, user User, after lsn.Position) (c *Client, err error) {
	c = &Client{after: after, merge: config.Merge, record: Record{User: user}, open: map[*client.Subscription]*openTrack{}}
	onEvent := config.OnEvent
	config.OnEvent = func(e *client.Event) {
		if onEvent != nil {
			onEvent(e)
		}
		c.observe(e)
	}
	if c.Client, err = client.New(config); err != nil {
		return nil, err
	}
	return c, nil
}

// Watch starts a subscription. The name stands for it in a Report.
func (c *Client) Watch(name string, query client.Query) *client.Subscription {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	query.After = max(query.After, c.after)
	s := c.Subscribe(query)
	c.track(s, &Track{Name: name, SQL: query.SQL, Params: query.Params})
	return s
}

func (c *Client) track(s *client.Subscription, t *Track) {
	c.record.Tracks, c.open[s] = append(c.record.Tracks, t), &openTrack{Track: t}
}

// Drop closes a subscription, and records the result that it held.
func (c *Client) Drop(s *client.Subscription) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.end(s, Dropped)
	s.Close()
}

// Finish closes the client and gives its record. Call it when the writes have stopped and the
// client has passed the last one, so that the primary can confirm its results.
func (c *Client) Finish() *Record {
	c.Close()
	return c.seal()
}

func (c *Client) seal() *Record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for s := range c.open {
		c.end(s, Final)
	}
	return &c.record
}

func (c *Client) end(s *client.Subscription, kind Kind) {
	if t := c.open[s]; t != nil && t.holds {
		t.add(Step{Kind: kind, Position: c.record.Position})
	}
	delete(c.open, s)
}

func (c *Client) observe(e *client.Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if broken := c.chain(e); c.record.Broken == "" {
		c.record.Broken = broken
	}
	if c.merge && c.record.Depth == Commits && e.Position > c.record.Position {
		move := Move{First: e.First, Position: e.Position}
		if hasUpdates(e) {
			move.First = cmp.Or(e.First, e.Position)
		}
		c.record.Moves = append(c.record.Moves, move)
	}
	before := c.record.Position
	c.history, c.record.Position = e.History, max(c.record.Position, e.Position)
	for i := range e.Changes {
		change := &e.Changes[i]
		t := c.open[change.Subscription]
		if t == nil {
			continue
		}
		if change.Kind == client.ChangeStale {
			t.add(Step{Kind: Dropped, Position: change.Position})
			t.held, t.holds = t.held[:0], false
			t.add(Step{Kind: Stale, Position: e.Position, Code: unknown})
			continue
		}
		if t.holds && change.Kind != client.ChangeUpdate && c.record.Depth != Finals {
			t.add(Step{Kind: Dropped, Position: before})
		}
		t.held, t.holds = append(t.held[:0], change.Rows...), change.Err == nil
		switch {
		case change.Err != nil:
			if !Refused(change.Err) {
				t.add(Step{Kind: Failure, Position: e.Position, Code: sqlerr.Code(change.Err.Code)})
			}
		case c.record.Depth == Finals:
		case change.Kind == client.ChangeReset:
			t.add(Step{Kind: Reset, Position: e.Position})
		case c.merge:
			t.add(Step{Kind: Update, Position: e.Position, First: e.First, CommitMicros: e.CommitTime.UnixMicro()})
		default:
			t.add(Step{Kind: Update, Position: e.Position, CommitMicros: e.CommitTime.UnixMicro()})
		}
	}
}

// chain describes how an event breaks the chain of positions, if it does. An update is a commit of
// its own, so it must be past every position that the connection has been told of.
func (c *Client) chain(e *client.Event) string {
	switch failure, _ := errors.AsType[*client.Error](e.Err); {
	case failure != nil && sqlerr.Code(failure.Code) == sqlerr.ProtocolViolation:
		return failure.Message
	case c.history != 0 && e.History != c.history:
		return fmt.Sprintf("the history changed at %s", c.record.Position)
	case e.Position < c.record.Position:
		return fmt.Sprintf("the position went back from %s to %s", c.record.Position, e.Position)
	case e.Position == c.record.Position && hasUpdates(e):
		return fmt.Sprintf("an update came at %s, where the connection already was", e.Position)
	case e.First != 0 && (!c.merge || e.First <= c.record.Position || e.First > e.Position):
		return fmt.Sprintf("the step from %s to %s has a span from %s", c.record.Position, e.Position, e.First)
	}
	return ""
}

func hasUpdates(e *client.Event) bool {
	return slices.ContainsFunc(e.Changes, func(change client.Change) bool { return change.Kind == client.ChangeUpdate })
}

// Refused reports whether an error turns a subscription away for want of resources. Any other is
// the query's answer, and is audited as one.
func Refused(err *client.Error) bool {
	code := sqlerr.Code(err.Code)
	return err.RetryAfter > 0 || code == sqlerr.InsufficientResources || code == sqlerr.ProgramLimitExceeded || code == sqlerr.QueryCanceled
}

// add records a step with the result that is held.
func (t *openTrack) add(step Step) {
	if t.places == nil {
		t.places = map[Row]int32{}
	}
	step.Result = make([]int32, len(t.held))
	var scratch [512]byte
	for i, cells := range t.held {
		text := appendRow(scratch[:0], cells)
		place, ok := t.places[Row(text)]
		if !ok {
			place = int32(len(t.Rows))
			t.Rows = append(t.Rows, Row(text))
			t.places[t.Rows[place]] = place
		}
		step.Result[i] = place
	}
	t.Steps = append(t.Steps, step)
}
