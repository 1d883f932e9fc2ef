package store

import (
	"math"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
)

// A guessed update is linked: its version is written, and leads its slot, while its transaction is open. The version begins
// at uncommitted, so every reader passes it by. The commit only stamps its position there, which the head then publishes.
//
// Whoever changes the row first overwrites the slot, and disowns the header, which fails the guess. A linked row counts as
// current in its slab, and is moved like any other. So is the row that it replaces, until retireReplaced has come to that.
const uncommitted lsn.Position = math.MaxUint64

// link writes a guess's version, if it is an update of a narrow row that has no such version yet.
func (t *table) link(c *change) {
	slot := t.slots.at(c.slot)
	if c.new == "" || len(c.new) > loneBytes || c.oldPlace.size() == 0 || slot.Load() != c.oldVersion {
		return
	}
	c.linked, c.newVersion, c.newPlace = true, t.versions.take(), t.slabs.reserve(len(c.new))
	c.new = t.slabs.put(c.newPlace, c.newVersion, c.new)
	v := t.versions.at(c.newVersion)
	v.older, v.far = c.oldVersion, none // What far named could be freed and used again before the commit.
	v.place.Store(uint64(c.newPlace))
	v.since.Store(uint64(uncommitted))
	slot.Store(c.newVersion)
}

// unlink takes back the versions of guesses that were not used. A slot that has been freed meanwhile may be
// written too, which does no harm: nobody reads one.
func (t *table) unlink(changes []change, head lsn.Position) (bytes int) {
	for i := range changes {
		if c := &changes[i]; c.linked {
			t.slots.at(c.slot).CompareAndSwap(c.newVersion, c.oldVersion)
			t.retire(c.newVersion, head)
			bytes += len(c.new) + pastOpBytes
		}
	}
	return bytes
}

// retire gives up a version that only the readers of positions up to the head can reach.
func (t *table) retire(number uint32, head lsn.Position) {
	p := place(t.versions.at(number).place.Load())
	t.slabs.header(p).disown()
	t.slabs.supersede(p, head)
	t.retired.push(retirement{head + 1, number, none})
}

// retireReplaced does what is left of earlier commits, for about so many rows. No guess can rely on those rows' headers
// meanwhile, since their commit had claimed them.
func (s *Store) retireReplaced(rows int) {
	for rows > 0 {
		g, found := s.committed.popIf(func(*guesses) bool { return true })
		if !found {
			return
		}
		g.retireReplaced(s.Head())
		rows -= len(g.changes)
	}
}

func (g *guesses) retireReplaced(head lsn.Position) {
	for i := range g.changes {
		if i+lookAhead < len(g.changes) && g.changes[i+lookAhead].linked {
			prefetch.Of(g.view.versions.at(g.changes[i+lookAhead].oldVersion)).Fetch()
			prefetch.Of(g.headers[i+lookAhead]).Fetch()
		}
		if c := &g.changes[i]; c.linked {
			g.view.retire(c.oldVersion, head)
		}
	}
}
