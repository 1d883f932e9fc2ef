package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// inlineRows is the size of table up to which Apply builds a catalog's new index itself.
	inlineRows = 4096
	// A build catches up beside the writer until it has missed at most lastEdits.
	lastEdits = 512
	// An automatic index is not begun if the keys of its first sampleRows show that it will not fit.
	sampleRows = 256
)

// build is an index in the making. It is filled as of one position, while the writer collects the
// edits of later commits.
type build struct {
	index *index
	done  chan struct{}
	// These are guarded by the writer's lock.
	missed      []tree.Entry
	interrupted bool
	// installed has the slots of the rows that came from the disk meanwhile. They are among the missed edits.
	installed []uint32
	// room is what the budget had left when the build began.
	room int64
}

// followCatalog drops and builds indexes for a schema that is about to be committed at a position.
func (s *Store) followCatalog(before, after *schema, at lsn.Position) {
	for id, v := range after.views {
		old := before.views[id]
		v.dropIndexes(func(ix *index) bool {
			return !v.canKeep(ix) || old != nil && old.declares(ix.columns) && !v.declares(ix.columns)
		})
		if v.building != nil && !v.canKeep(v.building.index) {
			v.building = nil
		}
		for _, columns := range v.declared {
			switch {
			case v.hasIndex(columns):
			case v.rows.Load() <= inlineRows:
				ix := newIndex(v, columns)
				ix.fill(v, v.lives(s.horizon, at), s.horizon, at, math.MaxInt64)
				v.addIndex(ix)
			default:
				v.advising.Lock()
				s.startBuild(v, columns, nil)
				v.advising.Unlock()
			}
		}
	}
}

// indexOn gives nil if there is none with those columns.
func (t *table) indexOn(columns []value.Order) *index {
	for _, ix := range t.indexList() {
		if slices.Equal(ix.columns, columns) {
			return ix
		}
	}
	return nil
}

func (t *table) hasIndex(columns []value.Order) bool { return t.indexOn(columns) != nil }

func (t *table) addIndex(ix *index) {
	if t.gone {
		ix.disk.settle()
	}
	if !t.hasIndex(ix.columns) {
		indexes := append(slices.Clone(t.indexList()), ix)
		t.indexes.Store(&indexes)
	}
}

// startBuild has an index built in the background, unless that is under way. v.advising is held.
func (s *Store) startBuild(v *view, columns []value.Order, derived *access.Derived) (done <-chan struct{}) {
	for _, b := range v.builds {
		if slices.Equal(b.index.columns, columns) {
			return b.done
		}
	}
	b := &build{index: newIndex(v, columns), done: make(chan struct{})}
	b.index.derive(derived)
	v.builds = append(v.builds, b)
	go func() {
		for s.run(b, v); s.startsAgain(b); {
			s.run(b, v)
		}
		v.advising.Lock()
		defer v.advising.Unlock()
		v.builds = slices.DeleteFunc(v.builds, func(other *build) bool { return other == b })
		close(b.done)
	}()
	return b.done
}

// interruptBuild has a build start again, because it would have to collect too many edits.
func (t *table) interruptBuild() {
	if b := t.building; b != nil {
		t.building, b.missed, b.interrupted = nil, nil, true
	}
}

// startsAgain empties a build that was interrupted.
func (s *Store) startsAgain(b *build) bool {
	s.writer.Lock()
	defer s.writer.Unlock()
	if !b.interrupted {
		return false
	}
	b.index.tree, b.index.weight, b.interrupted = tree.New(), weight{}, false
	return true
}

func (s *Store) run(b *build, v *view) {
	s.builder.Lock()
	defer s.builder.Unlock()
	v, pin, at := s.admit(b, v)
	if pin == nil {
		return
	}
	defer pin.Release()
	lives := s.withoutInstalled(b, v.lives(pin.Position(), at))
	if !b.index.fill(v, lives, pin.Position(), at, b.room) {
		s.abandon(b, v)
		return
	}
	for missed := s.finish(b, v, pin); missed != nil; missed = s.finish(b, v, pin) {
		tree.Sort(missed)
		b.index.tree.Apply(missed, pin.Position())
	}
}

func (s *Store) withoutInstalled(b *build, lives []life) []life {
	s.writer.Lock()
	installed := b.installed
	b.installed = nil
	s.writer.Unlock()
	slices.Sort(installed)
	return slices.DeleteFunc(lives, func(l life) bool {
		_, found := slices.BinarySearch(installed, l.slot)
		return found
	})
}

func (s *Store) abandon(b *build, v *view) {
	s.writer.Lock()
	defer s.writer.Unlock()
	if v.building == b {
		v.building, b.missed = nil, nil
	}
	s.dropCrowding(v) // The next attempt may then fit.
}

// admit starts collecting edits for a build. It gives the table's current view, a pin on the
// horizon and the head. The pin is nil if the index is no longer possible or has no room.
func (s *Store) admit(b *build, asked *view) (*view, *Pin, lsn.Position) {
	s.writer.Lock()
	defer s.writer.Unlock()
	v := s.schema.Load().views[asked.definition.ID]
	if v == nil || v.table != asked.table || !v.canKeep(b.index) || v.hasIndex(b.index.columns) {
		return nil, nil, 0
	}
	if b.index.budgeted, b.room = !v.declares(b.index.columns), math.MaxInt64; b.index.budgeted {
		if b.index.measure(v, s.Head()); !s.hasRoom(v, b.index) {
			if s.dropCrowding(v); !s.hasRoom(v, b.index) {
				return nil, nil, 0
			}
		}
		b.room, b.index.longKeyRoom = s.room(), 2*s.indexBytes
	}
	v.building, b.installed = b, nil
	return v, s.pinHorizon(), s.Head()
}

// finish publishes the index, unless it has missed many edits. Then it gives those.
func (s *Store) finish(b *build, v *view, pin *Pin) (missed []tree.Entry) {
	s.writer.Lock()
	defer s.writer.Unlock()
	if v.building != b {
		return nil
	}
	missed, b.missed = b.missed, nil
	if b.index.weight.count(missed, s.Head(), s.horizon); len(missed) > lastEdits {
		return missed
	}
	tree.Sort(missed)
	b.index.tree.Apply(missed, pin.Position())
	b.index.usedAt.Store(s.seconds.Load())
	v.building = nil
	if !b.index.isSketch() || v.partial.Load() == nil {
		v.addIndex(b.index)
	}
	return nil
}

func (ix *index) measure(v *view, at lsn.Position) {
	var keys []byte
	rows := 0
	for slot := range v.primary.slots(at) {
		keys, rows = ix.appendColumns(keys, v, v.stored(v.version(slot, at))), rows+1
		if rows == sampleRows {
			break
		}
	}
	ix.rowBytes = int64(entryBytes + len(keys)/max(rows, 1))
}

// lives lists the rows that memory has at any position from horizon to at.
func (t *table) lives(horizon, at lsn.Position) []life {
	var lives []life
	if t.partial.Load() == nil {
		lives = make([]life, 0, t.rows.Load())
	}
	t.primary.tree.Entries(horizon, func(e tree.Entry) {
		if e.End > at {
			e.End = tree.Live
		}
		if e.Begin <= at {
			lives = append(lives, life{e.Slot, e.Begin, e.End})
		}
	})
	return lives
}

// fill gives an empty index the entries for every position from horizon to at, unless they weigh more than room.
func (ix *index) fill(v *view, lives []life, horizon, at lsn.Position, room int64) (fits bool) {
	left := newAllowance(min(room, cmp.Or(ix.longKeyRoom, room)))
	entries := gather(len(lives), lives, &batch{}, func(lives []life, b *batch, i int) {
		if first := len(b.entries); !left.spent() {
			ix.addHistory(b, v, lives[i], horizon, at)
			left.spend(b.entries[first:])
		}
	})
	if ix.weight.count(entries, at, horizon); left.spent() || ix.weight.bytes > room {
		return false
	}
	tree.Sort(entries)
	ix.tree.Apply(entries, horizon)
	return true
}

// life is a row's slot, and the interval for which memory has the row.
type life struct {
	slot       uint32
	begin, end lsn.Position
}

// addHistory adds an entry for each run of a row's versions that have one key.
func (ix *index) addHistory(b *batch, v *view, l life, horizon, at lsn.Position) {
	first := len(b.entries)
	for version, end := v.version(l.slot, at), l.end; ; version, end = v.versions.at(version.older), version.begin() {
		key := ix.key(b, v, v.stored(version), l.slot)
		if last := len(b.entries) - 1; version.begin() == end { // A later slice of its own commit replaced it.
			b.text = b.text[:len(b.text)-len(key)]
		} else if last >= first && b.entries[last].Key == key {
			b.entries[last].Begin, b.text = max(version.begin(), l.begin), b.text[:len(b.text)-len(key)]
		} else {
			b.entries = append(b.entries, tree.Entry{Key: key, Slot: l.slot, Begin: max(version.begin(), l.begin), End: end})
		}
		if version.begin() <= horizon || version.older == none {
			return
		}
	}
}
