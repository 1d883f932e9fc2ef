package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/engine"
)

// silenceLimit is how long a client stays with a node that sends nothing.
const silenceLimit = 3 * second

// client holds every query, and resumes on a random node whenever it has none.
type client struct {
	w     *world
	name  string
	user  int
	merge bool

	connection *connection
	heardAt    time.Duration
	awayUntil  time.Duration
	// settling stops the client from leaving a node that works.
	settling bool

	history lsn.History
	// at is the commit that the client was last moved to.
	at           *commit
	commitMicros int64
	// results has the rows of each query that has had a first result, by its place in queries.
	results map[uint32][]pair
	stale   map[uint32]bool
	// damaged is set from when the client spoils a result until it is reset.
	damaged bool
}

// withClients runs a story in a synctest bubble, after which the clients must recover.
func (w *world) withClients(t *testing.T, story func()) {
	synctest.Test(t, func(*testing.T) {
		w.shared.Lock()
		w.addClients()
		story()
		w.settleClients()
		for _, m := range w.machines {
			m.kill()
		}
	})
}

// addClients adds a client for each user, and two more. Those share a user with another, and so can
// share windows.
func (w *world) addClients() {
	for i := range users + 2 {
		c := &client{w: w, name: fmt.Sprint("client ", i), user: i % users, merge: i == users+1, results: map[uint32][]pair{}, stale: map[uint32]bool{}}
		w.clients = append(w.clients, c)
		w.every(func() time.Duration { return w.between(50*ms, 250*ms) }, nil, c.tick)
	}
}

func (c *client) tick() {
	w := c.w
	switch current := c.connection; {
	case current == nil:
		if w.now >= c.awayUntil {
			c.connect(w.machines[w.rng.IntN(len(w.machines))].node)
		}
	case current.node.dead && !current.node.machine.dark, w.now-c.heardAt > silenceLimit:
		c.leave()
	case !c.settling && w.rng.IntN(15) == 0:
		c.leave()
		c.awayUntil = w.now + w.between(0, 3*retain>>w.rng.IntN(10))
		if rows, held := c.results[0]; held && w.now/ms%16 == 0 {
			c.results[0], c.damaged = append(rows, pair{}), true
		}
	default:
		w.runTimers()
		current.deliverSoon()
	}
}

func (c *client) connect(n *node) {
	if n.dead {
		return
	}
	made := &connection{client: c, node: n, openedAt: c.w.now}
	c.connection, c.heardAt = made, c.w.now
	options, missing := c.hello()
	who := delivery.Identity{Context: delivery.Context{Role: userRole, Claims: claims(c.user)}, AllClaims: claims(c.user)}
	c.w.after(c.w.delay(), n.process, func() {
		if c.connection != made {
			return
		}
		if h := n.served; h != nil && h.arrivedAt == nil && n.fresh() {
			h.arrivedAt = map[*commit]time.Duration{}
		}
		n.useEngine(func(e *engine.Engine) {
			var err error
			made.held = n.served
			if made.session, err = e.Open(who, options, made); err != nil {
				made.Refuse(nil)
			}
		})
		for _, request := range missing {
			if made.session != nil {
				n.useEngine(func(*engine.Engine) { made.session.Subscribe(request) })
			}
		}
	})
}

// hello resumes the results that the client holds, and lists the queries that it has yet to start.
func (c *client) hello() (options delivery.Options, missing []delivery.Subscription) {
	options.Merge = c.merge
	if c.at != nil {
		options.Resume = &delivery.Resume{History: c.history, Position: c.at.Position, CommitMicros: c.commitMicros}
	}
	for id, sql := range queries {
		request := delivery.Subscription{ID: uint32(id), SQL: sql}
		rows, held := c.results[request.ID]
		if !held {
			missing = append(missing, request)
			continue
		}
		rows = slices.Clone(rows)
		holds := func(result *delivery.Result) bool { return slices.Equal(rows, pairsOf(result)) }
		options.Resume.Subscriptions = append(options.Resume.Subscriptions, delivery.Resumed{Subscription: request, Stale: c.stale[request.ID], Holds: holds})
	}
	return options, missing
}

func (c *client) leave() {
	old := c.connection
	c.connection = nil
	if old.session != nil {
		c.w.after(c.w.delay(), old.node.process, func() { old.node.useEngine(func(*engine.Engine) { old.session.Close() }) })
	}
}

func (c *client) receive(f *frame) {
	c.heardAt = c.w.now
	if f.refused {
		c.leave()
		return
	}
	step := &f.Step
	to := c.connection.held.applied.at(step.Position)
	if !c.checkMove(step, to) {
		return
	}
	c.apply(step)
	c.history, c.at, c.commitMicros = step.History, to, step.CommitMicros
	if c.checkDoubt(step, to); !to.doubted {
		c.checkResults(to, "has the wrong rows")
	}
	c.w.tally.add(c, step)
	if len(step.Ends) > 0 {
		c.leave()
	}
}

func (c *client) apply(step *delivery.Step) {
	for _, update := range step.Updates {
		rows := c.results[update.ID]
		for _, edit := range update.Edits {
			if edit.Old != "" {
				if edit.From >= len(rows) || rows[edit.From] != pairOf(edit.Old, update.Output) {
					c.violate("was told at %s to remove a row that it does not hold", step.Position)
					return
				}
				rows = slices.Delete(rows, edit.From, edit.From+1)
			}
			if edit.New != "" {
				rows = slices.Insert(rows, min(edit.To, len(rows)), pairOf(edit.New, update.Output))
			}
		}
		c.results[update.ID] = rows
	}
	for _, reset := range step.Resets {
		c.results[reset.ID], c.stale[reset.ID], c.damaged = pairsOf(&reset.Result), false, false
	}
	for _, id := range step.Stale {
		c.stale[id] = true
	}
	for _, end := range step.Ends {
		delete(c.results, end.ID)
		delete(c.stale, end.ID)
		c.damaged = false
	}
}

// settleClients demands that every client comes back, with all its queries, to the primary's head.
func (w *world) settleClients() {
	for _, c := range w.clients {
		c.settling, c.awayUntil = true, 0
	}
	head := w.primary.head()
	for _, c := range w.clients {
		caughtUp := func() bool {
			return len(c.results) == len(queries) && !c.at.doubted && c.at.at(head.Position) == head && c.connection != nil && c.connection.answered &&
				c.history == c.connection.held.History()
		}
		if !w.runUntil(2*silenceLimit, caughtUp) {
			c.violate("has not caught up with %s", head.Position)
		}
	}
}
