package engine

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// goCold has the engine serve tables that are nearly all on the disk.
func (h *harness) goCold() { h.engine.Install(1, h.db.GoCold(1)) }

func TestAFailedDiskHasClientsResumeAndEndsNoQuery(t *testing.T) {
	const total = `SELECT sum(name) FROM tags`
	for name, test := range map[string]struct {
		cause func(*client)
		want  []string
	}{
		"a commit":       {func(c *client) { c.h.commit("UPDATE items SET tag = 200") }, []string{"initial 1", "update 200"}},
		"a migration":    {func(c *client) { c.h.commit("TRUNCATE items", "INSERT INTO items VALUES (1, 200)") }, []string{"initial 1", "update 200"}},
		"a subscription": {func(c *client) { c.request(delivery.Subscription{SQL: tagName(200)}) }, []string{"initial 1"}},
		"a summary":      {func(c *client) { c.request(delivery.Subscription{SQL: total}) }, []string{"initial 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newItems(t, usualPace, time.Hour)
			h.goCold()
			c, bystander := h.connect(user(1)), h.connect(user(2))
			item, tag := c.subscribe(firstItem), c.subscribe("SELECT tag FROM items")
			bystander.subscribe("SELECT tag FROM items")

			h.db.BeforeDiskRead(func() error { return errors.New("the disk has failed") })
			test.cause(c)
			h.eventually("the client hears of it", func() bool { return c.refused() || len(c.eventsOf(item))+len(c.eventsOf(tag+1)) > 1 })
			if !c.refused() || len(c.eventsOf(item))+len(c.eventsOf(tag))+len(c.eventsOf(tag+1)) != 2 {
				t.Fatalf("the client got %v, %v and %v", c.eventsOf(item), c.eventsOf(tag), c.eventsOf(tag+1))
			}
			bystander.want(1, test.want...)

			h.db.BeforeDiskRead(func() error { return nil })
			c.resume()
			c.want(item, test.want...)
			c.want(tag, test.want...)
			c.want(c.subscribe(total), "initial 45150")
		})
	}
}

// The user waits amid a commit, so a hot row fills its inbox before a bulk update, a timer and a migration.
func TestASlowDiskHoldsUpOnlyItsReaderWhoLosesNoStep(t *testing.T) {
	h := newItems(t, usualPace, time.Hour)
	h.goCold()
	slow, bystander := h.connect(user(1)), h.connect(user(2))
	item, hot, passes := slow.subscribe(firstItem), slow.subscribe(tagName(2)), slow.subscribe(validPasses)
	bystander.subscribe(tagName(2))
	h.eventually("both are on the shard", h.allSeated(2))

	reading, read := make(chan struct{}), make(chan struct{})
	begin, finish := sync.OnceFunc(func() { close(reading) }), sync.OnceFunc(func() { close(read) })
	defer finish()
	h.db.BeforeDiskRead(func() error { begin(); <-read; return nil })
	h.commit("UPDATE items SET tag = 200")
	<-reading
	want := []string{"initial 2"}
	for n := range 100 {
		h.commit(bumpTag(2))
		want = append(want, fmt.Sprint("update ", 3+n))
	}
	h.commit("UPDATE tags SET name = -id")
	late := h.db.Exec(bumpTag(200))
	late[0].NowMicros += (20 * time.Minute).Microseconds()
	late = append(late, h.db.Exec("ALTER TABLE tags ENABLE ROW LEVEL SECURITY")...)
	late[1].NowMicros = late[0].NowMicros
	h.engine.Advance(late)
	want = append(want, "update -2", "update")
	bystander.want(1, want...)

	finish()
	slow.want(hot, want...)
	slow.want(item, "initial 1", "update 200", "update -200", "update -199", "update")
	slow.want(passes, "initial 1", "update")
	if got, want := slow.eventsOf(passes)[1].position, late[0].Position; got != want {
		t.Errorf("the pass ended at %v, and not at %v", got, want)
	}
}

func TestAStartThatNeedsAnIndexOnDiskHoldsUpNoOtherOfItsUser(t *testing.T) {
	h := newItems(t, usualPace, time.Hour)
	h.commit("INSERT INTO items SELECT n, n FROM generate_series(2, 12000) n")
	h.goCold()
	c := h.connect(user(1))
	hot := c.subscribe(tagName(2))
	late := c.request(delivery.Subscription{SQL: "SELECT id FROM items WHERE tag = 11999"})
	c.subscribe(tagName(3))
	h.commit(bumpTag(2))
	c.want(hot, "initial 2", "update 3")
	if events := c.eventsOf(late); len(events) > 0 {
		t.Fatalf("it got %v without its index", events)
	}
	h.db.TendCold()
	c.awaitEvents(late, 1)
	c.want(late, "initial 11999")
}
