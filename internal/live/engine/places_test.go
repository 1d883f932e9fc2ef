package engine

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

func (p *places) taken() int {
	return p.live.Taken() + p.starts.Taken() + p.visitorsLive.Taken() + p.visitorsStarts.Taken()
}

// crowdedPlaces have room for one piece of work of each class.
func crowdedPlaces() places {
	const spareKind = 1 << 62
	p := newPlaces(1)
	p.live.Take(spareKind)
	p.starts.Take(spareKind)
	p.visitorsLive.Take(spareKind)
	p.visitorsStarts.Take(spareKind)
	return p
}

// Each user needs a row from a disk that stands still. Few of them begin, a bystander goes on, and in the end none has lost a step.
func TestACrowdWaitsForTheDiskBeforeItBegins(t *testing.T) {
	const users, usual = 60, 8
	all := func(crowd []*client, do func(*client)) {
		for _, c := range crowd {
			do(c)
		}
	}
	for name, test := range map[string]struct {
		before, cause func(*harness, []*client)
		want          []string
	}{
		"a commit": {
			cause: func(h *harness, _ []*client) { h.commit("UPDATE items SET tag = 200") },
			want:  []string{"initial 1", "update 200"},
		},
		"a migration": {
			cause: func(h *harness, _ []*client) { h.commit("TRUNCATE items", "INSERT INTO items VALUES (1, 200)") },
			want:  []string{"initial 1", "update 200"},
		},
		"resumes": {
			before: func(h *harness, crowd []*client) {
				all(crowd, (*client).disconnect)
				h.eventually("they have left", func() bool { return h.windows() == 0 })
				h.goCold()
			},
			cause: func(_ *harness, crowd []*client) { all(crowd, (*client).resume) },
			want:  []string{"initial 1"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newItems(t, usualPace, time.Hour)
			h.engine.places = newPlaces(usual)
			h.goCold()
			var crowd []*client
			for n := range users {
				crowd = append(crowd, h.connect(user(1+n)))
				crowd[n].subscribe(firstItem)
			}
			if test.before != nil {
				test.before(h, crowd)
			}
			bystander := h.connect(user(0))
			tag := bystander.subscribe(tagName(2))

			read := make(chan struct{})
			finish := sync.OnceFunc(func() { close(read) })
			defer finish()
			h.db.BeforeDiskRead(func() error { <-read; return nil })
			test.cause(h, crowd)
			h.eventually("all have begun or wait to", func() bool {
				return h.engine.places.taken()+int(testutil.ToFloat64(h.engine.metrics.deferred)) >= users
			})
			if begun := h.engine.places.taken(); begun > usual+h.engine.turns.cores {
				t.Errorf("%d have begun", begun)
			}
			h.commit(bumpTag(2))
			bystander.want(tag, "initial 2", "update 3")

			finish()
			all(crowd, func(c *client) { c.want(1, test.want...) })
			h.eventually("all places are free", func() bool { return h.engine.places.taken() == 0 })
		})
	}
}

func TestALargeEditPassesAnotherCommitsCrowdInTheLineForMemory(t *testing.T) {
	h := newHarness(t, time.Hour, "CREATE TABLE documents (id int PRIMARY KEY, body text)", "GRANT SELECT ON documents TO authenticated")
	h.engine.windows.NodeBytes = 128 << 20
	who := user(0)
	who.Subject = "ann"
	c := h.connect(who)
	document := c.subscribe("SELECT body FROM documents")
	for n := range memory.Payer(200) {
		work := h.engine.config.Memory.Begin(memory.Queue{RoomBytes: 16 << 20, Kind: 1}, 1+n)
		_ = work.Grow(1<<20, func(wait.Cause, <-chan struct{}) error { return errNoPlace }) // It keeps its place in the line.
		defer work.End()
	}
	h.commit("INSERT INTO documents VALUES (1, repeat('x', 100000))")
	c.awaitEvents(document, 2)
}

func TestAStartWhoseIndexIsNeverFinishedIsAnswered(t *testing.T) {
	h := newItems(t, usualPace, time.Hour)
	h.commit("INSERT INTO items SELECT n, n FROM generate_series(2, 12000) n")
	h.db.ColdPastBytes = 256 << 10 // So an update of 1,500 rows is a patch, which drops an unfinished index.
	h.goCold()
	c := h.connect(user(1))
	late := c.request(delivery.Subscription{SQL: "SELECT id FROM items WHERE tag = 11999"})
	answered := func() bool { return len(c.eventsOf(late)) > 0 }
	for round := 0; ; round++ {
		h.eventually("it asks for an index, or does without", func() bool { return answered() || h.engine.current.Load().tables.FilesIndex() })
		if answered() {
			break
		}
		if round > 5 {
			t.Fatalf("it still waits after %d builds", round)
		}
		h.commit("UPDATE items SET tag = tag + 1 WHERE id <= 1500")
	}
	if first := c.eventsOf(late)[0]; first.kind != "initial" || fmt.Sprint(first.rows) != "[11999]" {
		t.Errorf("it got %v", first)
	}
}
