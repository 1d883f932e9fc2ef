package store

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// maxRunWriters is how many runs a loader sorts and writes at once.
const maxRunWriters = 3

// A loader weighs its tables so many times while they fill the budget.
const weighings = 256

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
	view *view
	open *run
	// doubtful takes the rows whose keys may clash, until all have come. It is exact, so that none replaces another.
	doubtful *spilled
}

// spill puts a row in a run of a table that has left memory.
func (l *Loader) spill(t *spilled, row value.Row, put func(*run, value.Row)) {
	if t.view.mayClash(row) {
		if t.doubtful == nil {
			rows := *t.view
			rows.declared = nil
			t.doubtful = l.startSpilling(rows.beExact())
		}
		t = t.doubtful
	}
	l.addToRun(t, row, put)
}

// addToRun leaves all tables together one run's worth open.
func (l *Loader) addToRun(t *spilled, row value.Row, put func(*run, value.Row)) {
	before := t.open.bytes
	put(t.open, t.view.toStore(row))
	l.countOpen(t.open.bytes - before)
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
	t := l.startSpilling(v)
	for slot := range uint32(held.residentRows) {
		l.spill(t, held.stored(held.version(slot, l.schema.since)), (*run).hold)
	}
}

// startSpilling is for an empty table.
func (l *Loader) startSpilling(v *view) *spilled {
	sp, t := &l.spilling, &spilled{view: v, open: new(run)}
	v.beginFiling(sp.takeNumber)
	sp.tables, sp.byView[v] = append(sp.tables, t), t
	return t
}

func (sp *spilling) takeNumber() tableNumber { return sp.record.spareNumber(new(numbering)) }

// endRuns writes the open runs, and merges all.
func (l *Loader) endRuns() error {
	for _, t := range l.spilling.tables {
		if len(t.open.rows) > 0 {
			l.writeRun(t)
		}
	}
	if err := l.spilling.writers.Wait(); err != nil {
		return err
	}
	return l.spilling.finishBulk()
}

// addDoubtful gives tables the rows that have waited. One whose keys do clash is filed again, as an exact one.
func (l *Loader) addDoubtful(tables []*spilled) error {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *spilled) bool { return t.doubtful == nil })
	if len(tables) == 0 {
		return nil
	}
	in := l.options.Image
	l.spilling.finishBulk = in.Bulk()
	for _, t := range tables {
		v, doubtful := t.view, t.doubtful.view
		err, sources := doubtful.countFiledClashes(in), []tableNumber{doubtful.filing.number}
		if counts := (tally{v.tally.unreadable, doubtful.tally.clashes}); counts.clashes > 0 {
			sources = append(sources, v.filing.number)
			v.beExact().beginFiling(l.spilling.takeNumber)
			v.tally, v.faults = counts, counts.faults(v)
		}
		for i := 0; i < len(sources) && err == nil; i++ {
			err = in.Scan(sources[i].rowSpan(), func(_, row []byte) error {
				l.addToRun(t, value.Row(tree.Borrow(row)), (*run).add)
				return in.Err()
			})
		}
		if err != nil {
			return cmp.Or(l.spilling.writers.Wait(), whileLoading(v, err))
		}
	}
	return l.endRuns()
}

// finishSpilled makes those tables partial ones of the new store.
func (l *Loader) finishSpilled(s *Store) error {
	sp := &l.spilling
	if sp.finishBulk == nil {
		return nil
	}
	if err := l.endRuns(); err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(sp.tables), func(t *spilled) bool { return !s.isCurrent(t.view) })
	if err := l.addDoubtful(kept); err != nil {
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
	return v.finishFiling(from, false)
}

func whileLoading(v *view, err error) error {
	if err != nil {
		return fmt.Errorf("loading table %s: %w", v.definition.Name, err)
	}
	return nil
}
