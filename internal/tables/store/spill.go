package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/tables/image"
)

// maxRunWriters is how many runs a loader sorts and writes at once.
const maxRunWriters = 3

// A loader weighs its tables so many times while they fill the budget.
const weighings = 256

var errLargeClash = errors.New("it has keys that are equal under their type, so it must fit in memory: raise --max-tables-mib")

// spilling is the part of a Loader that sends tables which do not fit in memory straight to the image.
type spilling struct {
	// record has all numbers that were used as spare ones.
	record Record
	tables []*spilled
	byView map[*view]*spilled
	// openBytes adds up the open runs.
	openBytes  int
	writers    errgroup.Group
	finishBulk func() error
	// unweighedBytes have been added to whole tables since those were last looked at.
	unweighedBytes int64
}

type spilled struct {
	view     *view
	open     *run
	mayClash bool
}

// spill takes inserts into a table that has left memory. All tables together have one run's worth open.
func (l *Loader) spill(t *spilled, inserts []change) {
	l.spilling.openBytes -= t.open.bytes
	for i := range inserts {
		t.open.add(t.view.toStore(inserts[i].new))
	}
	l.countOpen(t.open.bytes)
}

// countOpen adds to the open runs, and writes the largest while they are too much.
func (l *Loader) countOpen(bytes int) {
	for l.spilling.openBytes += bytes; l.spilling.openBytes >= l.runBytes; {
		l.writeRun(slices.MaxFunc(l.spilling.tables, func(a, b *spilled) int { return cmp.Compare(a.open.bytes, b.open.bytes) }))
	}
}

// writeRun waits while enough others are being written, which holds the copy back.
func (l *Loader) writeRun(t *spilled) {
	r, v := t.open, t.view
	t.open, l.spilling.openBytes = new(run), l.spilling.openBytes-r.bytes
	t.mayClash = t.mayClash || len(r.rows) > 0 && v.mayClash(r.rows[0].row)
	l.spilling.writers.Go(func() error { return whileLoading(v, r.writeAll(l.options.Image, v.table)) })
}

// makeRoom moves the largest tables to the image, once the whole ones have more than their share of memory.
func (l *Loader) makeRoom(addedBytes int64) {
	l.spilling.unweighedBytes += addedBytes
	if l.options.Image == nil || l.spilling.unweighedBytes < l.options.MaxBytes/weighings {
		return
	}
	l.spilling.unweighedBytes = 0
	whole := slices.DeleteFunc(l.schema.ordered(), func(v *view) bool { return l.spilling.byView[v] != nil })
	for _, v := range oversized(whole, l.options.MaxBytes) {
		l.moveOut(v)
	}
}

func (l *Loader) moveOut(v *view) {
	sp, held := &l.spilling, v.table
	if sp.finishBulk == nil {
		sp.finishBulk, sp.byView = l.options.Image.Bulk(), map[*view]*spilled{}
		sp.writers.SetLimit(maxRunWriters)
	}
	v.table = newTable(v)
	v.beginFiling(func() tableNumber { return sp.record.spareNumber(new(numbering)) })
	t := &spilled{view: v, open: new(run)}
	sp.tables, sp.byView[v] = append(sp.tables, t), t
	for slot := range uint32(held.residentRows) {
		before := t.open.bytes
		t.open.hold(v.toStore(held.stored(held.version(slot, l.schema.since))))
		l.countOpen(t.open.bytes - before)
	}
}

// finishSpilled makes those tables partial ones of the new store.
func (l *Loader) finishSpilled(s *Store) error {
	sp := &l.spilling
	if sp.finishBulk == nil {
		return nil
	}
	kept := slices.DeleteFunc(sp.tables, func(t *spilled) bool { return !s.isCurrent(t.view) })
	for _, t := range kept {
		l.writeRun(t)
	}
	if err := sp.writers.Wait(); err != nil {
		return err
	}
	if err := sp.finishBulk(); err != nil {
		return err
	}
	for _, t := range kept {
		v := t.view
		if err := t.finish(s, l.options.Image); err != nil {
			return whileLoading(v, err)
		}
	}
	s.disk.spilled, s.disk.numbers.last = sp.record, sp.record.LastNumber
	s.UseImage(l.options.Image)
	return nil
}

func (t *spilled) finish(s *Store, from image.Image) error {
	v := t.view
	s.divide(v, s.Head(), 0)
	v.partial.Load().first = v.filedRecord()
	for _, ix := range v.indexList() {
		s.completeIndex(ix)
	}
	return v.finishFiling(from, t.mayClash)
}

func whileLoading(v *view, err error) error {
	if err != nil {
		return fmt.Errorf("loading table %s: %w", v.definition.Name, err)
	}
	return nil
}
