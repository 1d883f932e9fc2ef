package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
)

// OverdueAfter is how long a first result may take before operators hear of it.
const OverdueAfter = 2 * time.Second

// awaited is a subscription that has had no answer yet. The gateway keeps these itself, since the engine can tell
// nothing of a user whose work is queued.
type awaited struct {
	id    uint32
	sql   string
	asked time.Time
	// afterWrite is set if it waits for a position that its client named, which may never come.
	afterWrite bool
	// span and timing are nil unless it is traced.
	span   trace.Span
	timing *delivery.Timing
}

// waiters has the connections with an awaited subscription. Its mu is taken after theirs.
type waiters struct {
	mu  sync.Mutex
	all map[*connection]struct{}
}

func (w *waiters) set(c *connection, waits bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if waits {
		w.all[c] = struct{}{}
	} else {
		delete(w.all, c)
	}
}

// await notes a subscription on its way to the engine.
func (c *connection) await(s delivery.Subscription) delivery.Subscription {
	next := awaited{id: s.ID, sql: s.SQL, asked: time.Now(), afterWrite: s.After != 0}
	if c.gateway.config.Tracer != nil {
		c.traceSubscription(&next)
		s.Timing = next.timing
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		c.endTrace(&next, unanswered)
		return s
	}
	if c.awaited = append(c.awaited, next); len(c.awaited) == 1 {
		c.gateway.waiters.set(c, true)
	}
	return s
}

// The methods from here on, but for Overdue, need mu.

// takeAwaited ends a subscription's wait, if it has one.
func (c *connection) takeAwaited(id uint32, outcome string) (taken awaited, found bool) {
	i, found := slices.BinarySearchFunc(c.awaited, id, func(a awaited, id uint32) int { return cmp.Compare(a.id, id) })
	if !found {
		return taken, false
	}
	taken = c.awaited[i]
	if c.awaited = slices.Delete(c.awaited, i, i+1); len(c.awaited) == 0 {
		c.awaited = nil
		c.gateway.waiters.set(c, false)
	}
	c.endTrace(&taken, outcome)
	return taken, true
}

func (c *connection) dropAllAwaited() {
	for len(c.awaited) > 0 {
		c.takeAwaited(c.awaited[len(c.awaited)-1].id, unanswered)
	}
}

// noteAnswers follows a step that has whole results or errors.
func (c *connection) noteAnswers(step *delivery.Step) {
	for i := range step.Resets {
		first, found := c.takeAwaited(step.Resets[i].ID, answered)
		if !found {
			continue
		}
		took := time.Since(first.asked)
		if !first.afterWrite {
			c.gateway.metrics.firstResults.Observe(took.Seconds())
		}
		if at, live := c.subscriptions.find(first.id); live {
			c.subscriptions.live[at].firstSeconds = float32(took.Seconds())
		}
	}
	for _, end := range step.Ends {
		c.takeAwaited(end.ID, string(end.Err.Code))
		c.audit(auditlog.Line{Event: auditlog.Refusal, Subscription: end.ID, Code: string(end.Err.Code)})
	}
}

// Overdue describes the subscriptions that have waited OverdueAfter for the node, and not for their own client.
type Overdue struct {
	Count   int
	Longest time.Duration
	// Query is the most common among a sample of them, without its literals.
	Query string
}

// Overdue looks at each subscription that waits.
func (g *Gateway) Overdue() (overdue Overdue) {
	const sampleSize = 64
	g.waiters.mu.Lock()
	waiting := slices.Collect(maps.Keys(g.waiters.all))
	g.waiters.mu.Unlock()
	var sample []string
	now := time.Now()
	for _, c := range waiting {
		if c.Backlog() > 0 {
			continue
		}
		c.mu.Lock()
		for i := range c.awaited {
			if waited := now.Sub(c.awaited[i].asked); waited >= OverdueAfter && !c.awaited[i].afterWrite {
				overdue.Count, overdue.Longest = overdue.Count+1, max(overdue.Longest, waited)
				sample = append(sample[:min(len(sample), sampleSize-1)], c.awaited[i].sql)
			}
		}
		c.mu.Unlock()
	}
	counts := map[string]int{}
	for _, sql := range sample {
		name := g.names.Of(sql)
		if counts[name]++; counts[name] > counts[overdue.Query] {
			overdue.Query = name
		}
	}
	return overdue
}
