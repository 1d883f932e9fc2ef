package engine

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// gated is a connection that can hold up whoever gives it its next step.
type gated struct {
	*sink
	mu            sync.Mutex
	reached, open chan struct{}
}

func (h *harness) connectGated(who delivery.Identity) (*client, *gated) {
	c := h.newClient(who)
	c.sink = &sink{c}
	g := &gated{sink: c.sink}
	var err error
	if c.session, err = h.engine.Open(who, delivery.Options{}, g); err != nil {
		h.t.Fatal(err)
	}
	return c, g
}

// holdDuring calls start, and calls meanwhile while the step that this causes is held up.
func (g *gated) holdDuring(start, meanwhile func()) {
	reached, open := make(chan struct{}), make(chan struct{})
	g.mu.Lock()
	g.reached, g.open = reached, open
	g.mu.Unlock()
	defer close(open)
	start()
	<-reached
	meanwhile()
}

func (g *gated) Step(step *delivery.Step) {
	g.mu.Lock()
	reached, open := g.reached, g.open
	g.reached = nil
	g.mu.Unlock()
	if reached != nil {
		close(reached)
		<-open
	}
	g.sink.Step(step)
}

const (
	firstItem   = `SELECT name FROM items JOIN tags t ON t.id = tag WHERE items.id = 1`
	validPasses = `SELECT id FROM passes WHERE expires > now()`
)

func newItems(t *testing.T, p pace) *harness {
	h := newHarness(t, time.Hour,
		"CREATE TABLE tags (id int PRIMARY KEY, name int)",
		"CREATE TABLE items (id int PRIMARY KEY, tag int)",
		"CREATE TABLE passes (id int PRIMARY KEY, expires timestamptz)",
		"GRANT SELECT ON items, tags, passes TO authenticated",
		"INSERT INTO tags SELECT n, n FROM generate_series(1, 300) n",
		"INSERT INTO items VALUES (1, 1)",
		"INSERT INTO passes VALUES (1, now() + interval '10 minutes')")
	h.engine.pace = p
	h.engine.replace(newEpoch(h.engine, 1, h.db.Store, 1))
	return h
}

// commitLater commits by a clock that is past the pass's end.
func (h *harness) commitLater(statement string) {
	commits := h.db.Exec(statement)
	commits[0].NowMicros += (20 * time.Minute).Microseconds()
	h.engine.Advance(commits)
}

func TestLaterCommitsOvertakeTheCrewAndReachItsUsersAfterwards(t *testing.T) {
	h := newItems(t, pace{soloTime: -1})
	slow, gate := h.connectGated(user(1))
	item, passes := slow.subscribe(firstItem), slow.subscribe(validPasses)
	bystander := h.connect(user(2))
	tag, theirPasses := bystander.subscribe("SELECT name FROM tags WHERE id = 2"), bystander.subscribe(validPasses)
	h.eventually("both are on the shard", h.allAttached(2))

	gate.holdDuring(func() { h.commit("UPDATE items SET tag = 2") }, func() {
		h.commit("UPDATE tags SET name = 20 WHERE id = 2") // Only the held commit has made the slow user watch it.
		h.commitLater("UPDATE tags SET name = 21 WHERE id = 2")
		h.eventually("the bystander has both commits", func() bool { return len(bystander.eventsOf(tag)) == 3 })
	})
	slow.want(item, "initial 1", "update 2", "update 20", "update 21")
	slow.want(passes, "initial 1", "update")
	bystander.want(tag, "initial 2", "update 20", "update 21")
	bystander.want(theirPasses, "initial 1", "update")
	if got, want := slow.eventsOf(passes)[1].position, bystander.eventsOf(theirPasses)[1].position; got != want {
		t.Errorf("the pass ended at %v for one user, and at %v for the other", got, want)
	}
}

func TestAUserWhoIsSubscribingMissesNothingOnTheRoutesThatItLeft(t *testing.T) {
	for _, rows := range []int{2, 300} { // So many changes are not looked up one by one.
		t.Run(fmt.Sprint(rows, " rows"), func(t *testing.T) {
			h := newItems(t, usualPace)
			c, gate := h.connectGated(user(1))
			item, passes := c.subscribe(firstItem), c.subscribe(validPasses)
			untouched := c.subscribe("SELECT id FROM items WHERE id = 2")
			h.eventually("the user is on the shard", h.allAttached(1))

			var tag uint32
			gate.holdDuring(func() { tag = c.request(delivery.Subscription{SQL: "SELECT name FROM tags WHERE id = 2"}) }, func() {
				h.commit(fmt.Sprint("UPDATE tags SET name = name * 10 WHERE id <= ", rows))
				h.commit("UPDATE items SET tag = 2")
				h.commitLater("UPDATE tags SET name = 21 WHERE id = 2")
			})
			c.want(item, "initial 1", "update 10", "update 20", "update 21")
			c.want(passes, "initial 1", "update")
			h.eventually("the user is back", h.allAttached(1))
			h.commitLater("INSERT INTO items VALUES (2, 2)")
			h.commitLater("UPDATE tags SET name = 22 WHERE id = 2")
			c.want(untouched, "initial", "update 2")
			c.want(tag, "initial 2", "update 20", "update 21", "update 22")
		})
	}
}

// Commits often share a time, as their timestamps are out of order. Here a keyring that has grown wants the
// next commit at or after that time, and its user joins a shard that has yet to apply two earlier ones.
func TestAUserWhoIsAheadOfItsShardIsNotTakenBackByAClock(t *testing.T) {
	h := newItems(t, usualPace)
	slow, shardGate := h.connectGated(user(1))
	slow.subscribe(firstItem)
	h.commit("UPDATE tags SET name = 0 WHERE id = 300") // A shard seems far behind until its first commit.
	slow.sync()
	h.eventually("the first user is on the shard", h.allAttached(1))
	names := func(from, to int) string {
		return fmt.Sprintf("SELECT sum((SELECT name FROM tags WHERE id = n)) FROM generate_series(%d, %d) n", from, to)
	}
	var c *client
	var many uint32
	shardGate.holdDuring(func() { h.commit("UPDATE items SET tag = 2") }, func() {
		commits := slices.Concat(h.db.Exec("INSERT INTO items VALUES (2, 2)"), h.db.Exec("UPDATE tags SET name = 0 WHERE id = 100"))
		commits[0].NowMicros = commits[1].NowMicros
		h.engine.Advance(commits)
		turns := h.engine.turns
		for range turns.all { // One runner then does all that the user asks, before it joins the shard.
			turns.acquire(priorityLive)
		}
		c = h.connect(user(2))
		c.request(delivery.Subscription{SQL: names(1, 8)})
		many = c.request(delivery.Subscription{SQL: names(1, 100)})
		for range turns.all {
			turns.release()
		}
		shard := h.engine.current.Load().shards[0]
		h.eventually("the second user waits for the shard", func() bool {
			shard.arrivals.mu.Lock()
			defer shard.arrivals.mu.Unlock()
			return len(shard.arrivals.members) == 1
		})
	})
	h.commit("UPDATE tags SET name = 0 WHERE id = 50")
	c.want(many, "initial 4950", "update 4900")
}
