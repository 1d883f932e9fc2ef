package store

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// version is what a row held from one commit on. It has no pointers, so the collector passes it by.
//
// Nothing unlinks a version when it is freed. A reader follows older only from a version that began
// after its position, and so after the horizon, and what that one replaced is still there.
type version struct {
	// place changes when the row is moved to another slab. A reader may use either.
	place atomic.Uint64
	since atomic.Uint64
	older uint32 // the version before, or none
	// far is the nearest older version of a higher rank, or none. It lets a reader of the past cross
	// the thousands of versions of a hot row in about log² steps.
	far uint32
}

func (v *version) begin() lsn.Position { return lsn.Position(v.since.Load()) }

// stored is a version's row as it was written, which may not fit the table's present columns.
func (t *table) stored(v *version) value.Row { return t.slabs.row(place(v.place.Load())) }

// rank is a random height for the versions of a commit, as in a skip list.
func rank(begin lsn.Position) uint64 { return value.Hash(0, value.Int(int64(begin))) }

// farAfter gives the version that v.far names if it began after a readable position, or else nil.
// If that version was freed and its number used again, it began after v, which tells them apart.
func (t *table) farAfter(v *version, at lsn.Position) *version {
	if v.far == none {
		return nil
	}
	far := t.versions.at(v.far)
	if begin := far.begin(); at < begin && begin < v.begin() {
		return far
	}
	return nil
}

// version finds what a slot holds at a position at which an index shows it.
func (t *table) version(slot uint32, at lsn.Position) *version {
	v := t.versions.at(t.slots.at(slot).Load())
	for v.begin() > at {
		if far := t.farAfter(v, at); far != nil {
			v = far
		} else {
			v = t.versions.at(v.older)
		}
	}
	return v
}

// outranking finds the far of a version that begins at a position and replaces older.
func (t *table) outranking(older uint32, at, horizon lsn.Position) uint32 {
	if older == none || t.versions.at(older).begin() <= horizon {
		return none
	}
	for own := rank(at); ; {
		v := t.versions.at(older)
		if rank(v.begin()) > own {
			return older
		}
		if t.farAfter(v, horizon) == nil {
			return none
		}
		older = v.far
	}
}

// retirement is a version, and the slot of a deleted row, that no position from at on can reach.
type retirement struct {
	at            lsn.Position
	version, slot uint32
}

// writeVersions is placeVersions for changes to the table itself, and not only to what memory has of it.
func (t *table) writeVersions(changes []change, at, horizon lsn.Position) (sharedBytes int) {
	rows, bytes, sharedBytes := t.placeVersions(changes, at, horizon)
	t.rows.Add(int64(rows))
	t.rowBytes.Add(int64(bytes))
	return sharedBytes
}

// placeVersions puts the new rows in their slots, and leaves the store's copies in changes. Only
// taking numbers and places is sequential, as the rest waits for cache misses. It gives the rows and bytes
// that were added, and the bytes of the old rows that they share with older ones.
func (t *table) placeVersions(changes []change, at, horizon lsn.Position) (rows, bytes, sharedBytes int) {
	before := t.slabs.currentBytes // An old row may be stored shorter than a change has it.
	for i := range changes {
		c := &changes[i]
		switch {
		case c.linked:
			bytes += c.newPlace.size() - c.oldPlace.size()
			continue
		case c.old == "":
			c.slot, c.oldVersion = t.slots.take(), none
			rows++
		case c.new == "":
			t.retired.push(retirement{at, c.oldVersion, c.slot})
			rows--
		default:
			t.retired.push(retirement{at, c.oldVersion, none})
		}
		if c.new != "" {
			c.newVersion, c.newPlace = t.versions.take(), t.slabs.reserve(len(c.new))
		}
		if c.old != "" {
			t.slabs.supersede(c.oldPlace, at)
			sharedBytes += t.share(c, horizon)
		}
	}
	t.residentRows += rows
	if p := t.partial.Load(); p != nil {
		p.addMarks(t)
	}
	inPieces(len(changes), versionWrite{t, changes, at, horizon}, versionWrite.run)
	return rows, bytes + t.slabs.currentBytes - before - rows*headerBytes, sharedBytes
}

// share keeps a large value that updates leave alone from being held once for each of them.
func (t *table) share(c *change, horizon lsn.Position) (bytes int) {
	if c.oldPlace.size() > 0 {
		return 0
	}
	old := t.versions.at(c.oldVersion)
	if old.older == none || old.begin() <= horizon {
		return 0
	}
	return t.slabs.share(c.oldPlace, place(t.versions.at(old.older).place.Load()))
}

type versionWrite struct {
	*table
	changes     []change
	at, horizon lsn.Position
}

// lookAhead is how many changes of a large transaction wait for memory at once.
const lookAhead = 8

// prefetch asks for the memory that a later change names, and for what that of a sooner one leads to.
func (w *versionWrite) prefetch(soon, later *change) {
	if later.linked {
		prefetch.Of(w.versions.at(later.newVersion)).Fetch()
		return
	}
	if later.old != "" {
		prefetch.Of(w.slabs.header(later.oldPlace)).Fetch()
		prefetch.Of(w.versions.at(later.oldVersion)).Fetch()
		prefetch.Of(w.slots.at(later.slot)).Fetch()
	}
	if later.new != "" {
		prefetch.Of(w.versions.at(later.newVersion)).Fetch()
	}
	prefetch.Text(later.new).Fetch()
	if soon.old != "" {
		if skipTo := w.versions.at(soon.oldVersion).far; skipTo != none {
			prefetch.Of(w.versions.at(skipTo)).Fetch()
		}
	}
}

func (w versionWrite) run(start, end int) {
	for i := start; i < end; i++ {
		if i+2*lookAhead < end {
			w.prefetch(&w.changes[i+lookAhead], &w.changes[i+2*lookAhead])
		}
		c := &w.changes[i]
		if c.linked {
			w.versions.at(c.newVersion).since.Store(uint64(w.at))
			continue
		}
		if c.old != "" {
			w.slabs.header(c.oldPlace).disown()
		}
		if c.new != "" {
			c.new = w.slabs.put(c.newPlace, c.newVersion, c.new)
			v := w.versions.at(c.newVersion)
			v.older, v.far = c.oldVersion, w.outranking(c.oldVersion, w.at, w.horizon)
			v.place.Store(uint64(c.newPlace))
			v.since.Store(uint64(w.at))
			w.slots.at(c.slot).Store(c.newVersion)
		}
	}
}
