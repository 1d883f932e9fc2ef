package engine

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func (h *harness) setDoubt(doubt *catalog.Doubt) lsn.Position {
	h.t.Helper()
	cat := *h.db.Catalog()
	cat.Doubt = doubt
	commit, err := h.db.Store.Apply(&entry.Entry{
		Position: h.db.Store.Head() + 1, CommitMicros: h.db.Store.NowMicros(), Ops: []entry.Op{{Kind: entry.SetCatalog, Catalog: &cat}},
	})
	testkit.Check(h.t, err)
	h.engine.Advance([]entry.Commit{commit})
	return commit.Position
}

func TestAConnectionIsSentNothingWhileItsRoleIsInDoubt(t *testing.T) {
	for _, merge := range []bool{false, true} {
		h := newNotes(t, time.Hour)
		live, away, newcomer := h.newClient(user(1)), h.connect(user(1)), h.connect(user(1))
		live.merge = merge
		live.open(nil)
		id := live.subscribe(myNotes)
		away.subscribe(myNotes)
		away.sync()
		away.disconnect()

		h.setDoubt(&catalog.Doubt{Roles: []string{"anon"}})
		time.Sleep(2 * mergeInterval)
		h.commit(`INSERT INTO notes VALUES (2, 1)`)
		live.want(id, "initial 1", "update 1 2")
		from := h.setDoubt(&catalog.Doubt{Roles: []string{"anon", "authenticated"}})
		h.commit(`INSERT INTO notes VALUES (3, 1)`)
		h.setDoubt(&catalog.Doubt{Everyone: true})
		live.session.Await(h.commit(`UPDATE notes SET id = 4 WHERE id = 3`))
		away.resume()
		newcomer.request(delivery.Subscription{SQL: myNotes})
		time.Sleep(100 * time.Millisecond)
		for _, c := range []*client{live, away, newcomer} {
			c.mu.Lock()
			if c.position >= from {
				t.Errorf("a client was moved to %s, and the doubt starts at %s", c.position, from)
			}
			c.mu.Unlock()
		}

		h.setDoubt(nil)
		newcomer.want(id, "initial 1 2 4")
		live.sync()
		time.Sleep(2 * mergeInterval)
		h.commit(`INSERT INTO notes VALUES (5, 1)`)
		for _, c := range []*client{live, away} {
			c.want(id, "initial 1", "update 1 2", "roles 1 2 4", "update 1 2 4 5")
		}
	}
}
