package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// patience bounds waits for things that must happen. It is long, for loaded machines.
const patience = time.Minute

type harness struct {
	t                            testing.TB
	db                           *sqltest.DB
	engine                       *Engine
	behind, congested, makesRoom atomic.Bool
	// provenFrom is the first position that is known to be fresh.
	provenFrom atomic.Uint64
	// provenAt, if set, is when the last heartbeat began.
	provenAt atomic.Pointer[time.Time]
}

func newHarness(t testing.TB, retain time.Duration, schema ...string) *harness {
	h := &harness{t: t, db: sqltest.Open(t, schema...)}
	h.engine = New(Config{
		Retain: retain, Inherit: true, Ready: func() bool { return !h.behind.Load() },
		FreshAsOf: h.freshAsOf,
		Summaries: summary.Limits{MinRows: 2, MaxBytes: 64 << 20},
		Limits:    window.Limits{ResultRows: 10_000, ResultBytes: 16 << 20, ExaminedRows: 20_000_000, HeldBytes: 256 << 20},
	})
	h.engine.windows.OnPanic = func(v any, stack []byte) { t.Errorf("panic: %v\n%s", v, stack) }
	h.engine.pace = withoutCohorts(h.engine.pace)
	h.engine.Install(1, h.db.Store)
	t.Cleanup(h.engine.Close)
	return h
}

func (h *harness) freshAsOf(_ lsn.History, position lsn.Position) time.Time {
	if uint64(position) < h.provenFrom.Load() {
		return time.Time{}
	}
	if at := h.provenAt.Load(); at != nil {
		return *at
	}
	return time.Now()
}

func (h *harness) commit(statements ...string) lsn.Position {
	h.t.Helper()
	h.engine.Advance(h.db.Exec(statements...))
	return h.db.Store.Head()
}

func (h *harness) eventually(what string, holds func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (h *harness) windows() int { return int(h.engine.windows.Counts.Windows.Load()) }

func identity(claims string) delivery.Identity {
	return delivery.Identity{Context: delivery.Context{Role: "authenticated", Claims: claims}, AllClaims: claims}
}

func user(sub int) delivery.Identity { return identity(fmt.Sprintf(`{"sub": "%d"}`, sub)) }

// client applies steps as a real one does, and records them.
type client struct {
	h        *harness
	who      delivery.Identity
	merge    bool
	newToken bool
	session  delivery.Session

	mu           sync.Mutex
	sink         *sink // the one of the current connection
	history      lsn.History
	position     lsn.Position
	commitMicros int64
	queries      map[uint32]delivery.Subscription
	results      map[uint32][]string
	stale        map[uint32]bool
	bindings     map[uint32]delivery.Binding
	// keptAt is where a step first kept a result in another scope or under another binding.
	keptAt  lsn.Position
	events  []event
	refusal *delivery.Refusal
}

// event is what a step did to one subscription.
type event struct {
	id              uint32
	position, first lsn.Position
	kind            string // "update", "stale", a reset's reason, or an error's code
	rows            []string
}

type sink struct{ *client }

func (h *harness) newClient(who delivery.Identity) *client {
	return &client{
		h: h, who: who, queries: map[uint32]delivery.Subscription{}, results: map[uint32][]string{}, stale: map[uint32]bool{},
		bindings: map[uint32]delivery.Binding{},
	}
}

func (h *harness) connect(who delivery.Identity) *client {
	c := h.newClient(who)
	c.open(nil)
	return c
}

func (c *client) open(resume *delivery.Resume) {
	c.h.t.Helper()
	c.mu.Lock()
	c.sink, c.refusal = &sink{c}, nil
	s := c.sink
	c.mu.Unlock()
	var err error
	if c.session, err = c.h.engine.Open(c.who, delivery.Options{
		Merge: c.merge, Resume: resume, Congested: func() (int, bool) { return 0, c.h.congested.Load() },
		MakeRoom: func(int) bool { return c.h.makesRoom.Load() },
	}, s); err != nil {
		c.h.t.Fatal(err)
	}
}

func (c *client) disconnect() {
	c.mu.Lock()
	c.sink = nil
	c.mu.Unlock()
	c.session.Close()
}

func (c *client) resume() {
	c.mu.Lock()
	resume := &delivery.Resume{History: c.history, Position: c.position, CommitMicros: c.commitMicros}
	for _, id := range slices.Sorted(maps.Keys(c.results)) {
		held := slices.Clone(c.results[id])
		resume.Subscriptions = append(resume.Subscriptions, delivery.Resumed{
			Subscription: c.queries[id],
			NewToken:     c.newToken,
			Stale:        c.stale[id],
			Binding:      c.bindings[id],
			Holds:        func(r *delivery.Result) bool { return slices.Equal(held, resultText(r)) },
		})
	}
	c.mu.Unlock()
	c.open(resume)
}

func (c *client) request(s delivery.Subscription) uint32 {
	c.mu.Lock()
	s.ID = uint32(len(c.queries) + 1)
	c.queries[s.ID] = s
	c.mu.Unlock()
	c.session.Subscribe(s)
	return s.ID
}

// subscribe waits for the first result or error.
func (c *client) subscribe(sql string, params ...*string) uint32 {
	c.h.t.Helper()
	id := c.request(delivery.Subscription{SQL: sql, Params: params})
	c.h.eventually("a first result comes", func() bool { return len(c.eventsOf(id)) > 0 })
	return id
}

// sync waits until the client is at the database's head.
func (c *client) sync() {
	c.h.t.Helper()
	head := c.h.db.Store.Head()
	c.session.Await(head)
	c.h.eventually("the client reaches the head", func() bool {
		// A merged step that follows a flush too closely waits for the shard's next look. On a node a heartbeat
		// brings that about. Here there are none, and an await does it without moving the log.
		if c.merge {
			c.session.Await(head)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.position >= head
	})
}

func (c *client) refused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.refusal != nil
}

func (c *client) eventsOf(id uint32) []event {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.events), func(e event) bool { return e.id != id })
}

// want checks a subscription's events, each written as its kind and its rows.
func (c *client) want(id uint32, want ...string) {
	c.h.t.Helper()
	c.sync()
	c.h.eventually("the events come", func() bool { return len(c.eventsOf(id)) >= len(want) })
	var got []string
	for _, e := range c.eventsOf(id) {
		got = append(got, strings.Join(append([]string{e.kind}, e.rows...), " "))
	}
	if !slices.Equal(got, want) {
		c.h.t.Errorf("subscription %d\n got %q\nwant %q", id, got, want)
	}
}

func (s *sink) Step(step *delivery.Step) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sink != s {
		return
	}
	if len(step.Updates) > 0 && step.Position <= s.position {
		s.h.t.Errorf("an update at %v came to a client at %v", step.Position, s.position)
	}
	s.moveTo(step.History, step.Position, step.CommitMicros)
	record := func(id uint32, kind string) {
		if kind == "update" && s.stale[id] {
			s.h.t.Errorf("subscription %d is stale, and got an update at %v", id, step.Position)
		}
		s.stale[id] = kind == "stale"
		s.events = append(s.events, event{id, step.Position, step.First, kind, slices.Clone(s.results[id])})
	}
	for _, u := range step.Updates {
		for _, e := range u.Edits {
			if e.Old != "" {
				s.results[u.ID] = slices.Delete(s.results[u.ID], e.From, e.From+1)
			}
			if e.New != "" {
				s.results[u.ID] = slices.Insert(s.results[u.ID], e.To, rowText(e.New, u.Output))
			}
		}
		record(u.ID, "update")
	}
	for _, reset := range step.Resets {
		s.results[reset.ID] = resultText(&reset.Result)
		s.bindings[reset.ID] = reset.Binding
		record(reset.ID, string(reset.Reason))
	}
	for _, id := range step.Kept {
		s.keptAt = cmp.Or(s.keptAt, step.Position)
		s.bindings[id] = step.Bindings[id]
	}
	for _, id := range step.Stale {
		s.bindings[id] = step.Bindings[id]
		record(id, "stale")
	}
	for _, end := range step.Ends {
		delete(s.results, end.ID)
		record(end.ID, string(end.Err.Code))
	}
}

func (s *sink) moveTo(history lsn.History, position lsn.Position, commitMicros int64) {
	if history == s.history && position < s.position {
		s.h.t.Errorf("the position went back from %v to %v", s.position, position)
	}
	s.history, s.position, s.commitMicros = history, position, commitMicros
}

func (s *sink) Flush(history lsn.History, position lsn.Position, commitMicros int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sink == s {
		s.moveTo(history, position, commitMicros)
	}
}

func (*sink) Backlog() int                { return 0 }
func (*sink) Drain(context.Context) error { return nil }

func (s *sink) Refuse(r *delivery.Refusal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sink == s {
		s.refusal = r
	}
}

func resultText(r *delivery.Result) []string {
	rows := make([]string, len(r.Rows))
	for i, row := range r.Rows {
		rows[i] = rowText(row, r.Output)
	}
	return rows
}

func rowText(row value.Row, output []int) string {
	cells := make([]string, len(output))
	for i, column := range output {
		cells[i] = "NULL"
		if !row.Value(column).IsNull() {
			cells[i] = row.Value(column).String()
		}
	}
	return strings.Join(cells, "|")
}
