package simulation

import (
	"context"
	"slices"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/engine"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// retain is how long a client can be away and still resume.
const retain = 5 * second

// origin is the bubble's time when a run begins. The engine's clock counts from the start of the
// process, so it must be later than that.
var origin = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

func (n *node) newEngine() *engine.Engine {
	return engine.New(engine.Config{
		Retain: retain, Inherit: true, Ready: n.ready, FreshAsOf: n.freshAsOf, WantProof: n.wantProof,
		Limits: window.Limits{ResultRows: 100, ResultBytes: 1 << 20, ExaminedRows: 10_000, HeldBytes: 1 << 20},
	})
}

func (n *node) ready() bool {
	n.w.shared.Lock()
	defer n.w.shared.Unlock()
	return n.fresh()
}

func (n *node) freshAsOf(history lsn.History, position lsn.Position) time.Time {
	n.w.shared.Lock()
	defer n.w.shared.Unlock()
	for _, proof := range slices.Backward(n.proofs) {
		if proof.History == history && proof.Position <= position {
			return origin.Add(n.bornAt + proof.At)
		}
	}
	return time.Time{}
}

// useEngine makes one call to a node's engine, if the world has clients. Engines have goroutines, so
// the world stands still until all of them are blocked, and only then looks at what they sent.
func (n *node) useEngine(call func(*engine.Engine)) {
	if n.engine == nil {
		return
	}
	n.w.runTimers()
	n.w.standStill(func() { call(n.engine) })
	for _, c := range n.w.clients {
		if c.connection != nil {
			c.connection.deliverSoon()
		}
	}
}

// runTimers brings the bubble's clock up to the world's.
func (w *world) runTimers() {
	w.standStill(func() { time.Sleep(time.Until(origin.Add(w.now))) })
}

func (w *world) standStill(wake func()) {
	w.shared.Unlock()
	defer w.passOnWants()
	defer w.shared.Lock()
	wake()
	synctest.Wait()
}

// frame is a step, a mark of progress (a step with no items) or a refusal, on its way to a client.
type frame struct {
	delivery.Step
	refused bool
}

// connection is the simulated delivery.Sink. Its frames wait for a paused node, and die with it.
type connection struct {
	client   *client
	node     *node
	openedAt time.Duration
	// held is the replica that the engine served when it took the connection.
	held    *holding
	session delivery.Session
	frames  []frame
	sending bool
	// answered is set once a frame has arrived.
	answered bool
}

func (c *connection) Step(step *delivery.Step) {
	kept := *step
	kept.Updates, kept.Resets, kept.Ends = slices.Clone(step.Updates), slices.Clone(step.Resets), slices.Clone(step.Ends)
	kept.Stale = slices.Clone(step.Stale)
	for i := range kept.Updates {
		kept.Updates[i].Edits = slices.Clone(kept.Updates[i].Edits)
	}
	for i := range kept.Resets {
		kept.Resets[i].Rows = slices.Clone(kept.Resets[i].Rows)
	}
	c.queue(frame{Step: kept})
}

func (c *connection) queue(f frame) {
	c.node.w.shared.Lock()
	defer c.node.w.shared.Unlock()
	c.frames = append(c.frames, f)
}

func (c *connection) Flush(history lsn.History, position lsn.Position, commitMicros int64) {
	c.Step(&delivery.Step{History: history, Position: position, CommitMicros: commitMicros})
}

func (c *connection) Refuse(*delivery.Refusal)  { c.queue(frame{refused: true}) }
func (*connection) Backlog() int                { return 0 }
func (*connection) Drain(context.Context) error { return nil }

// deliverSoon hands over a few frames at a time, so a connection can break in the middle of a replay.
func (c *connection) deliverSoon() {
	if c.sending || len(c.frames) == 0 {
		return
	}
	c.sending = true
	w := c.node.w
	w.after(w.between(0, 20*ms), c.node.process, func() {
		for left := 1 + w.rng.IntN(20); left > 0 && len(c.frames) > 0 && c.client.connection == c; left-- {
			c.client.receive(&c.frames[0])
			c.frames, c.answered = c.frames[1:], true
		}
		c.sending = false
		if c.client.connection == c {
			c.deliverSoon()
		}
	})
}

func pairOf(row value.Row, output []int) pair {
	return pair{row.Value(output[0]).Int(), row.Value(output[1]).Int()}
}

func pairsOf(result *delivery.Result) (pairs []pair) {
	for _, row := range result.Rows {
		pairs = append(pairs, pairOf(row, result.Output))
	}
	return pairs
}
