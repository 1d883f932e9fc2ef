package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

const (
	// progressBytes is how much of an image is written or read between two reports.
	progressBytes = 64 << 10
	// A table is written whole if it has more changes than rows, and more than manyChanges. That bounds
	// the memory for sorting their keys.
	manyChanges = 1 << 20
	// maxStaleSaves is how many saves a replaced or deleted row may outlast on disk. No merge need ever reach it,
	// so its table is then written whole.
	maxStaleSaves = 64
)

// filing is a table's place in the image. It belongs to Save.
type filing struct {
	// number is 0 if the table is not there.
	number tableNumber
	// otherKeys is set if its keys there may not be those in memory, so that no single row can be replaced.
	otherKeys bool
}

// tableSave is what one Save does about one table.
type tableSave struct {
	view *view
	// These are as the writer had them when the Save began. divides is set if the table is to become partial.
	unsaved     unsaved
	headIndexes []*index
	divides     bool

	record tableRecord
	// whole is set if all rows are written, under a new number. Otherwise those with keys are, or a partial table's changes.
	whole   bool
	keys    []string
	changes []rowChange
	// passingKeys are those at which a row of a partial table has come and gone.
	passingKeys []string
	indexes     []*indexSave
	saved       unsavedPlace
}

// Save brings an image to the snapshot's position, beside the store's writer, and keeps a note in its record.
// It writes the rows that have changed. An error from progress ends it, and leaves the image as it was.
//
// A store has one image: the one that it was loaded from, or an empty one that it was saved to at its head.
// Calls must not overlap, and their positions must not go back.
func (s Snapshot) Save(to image.Image, note json.RawMessage, progress func(bytes int) error) error {
	s.store.disk.saving.Store(true)
	defer s.store.disk.saving.Store(false)
	before, found, err := findRecord(to)
	if err != nil {
		return err
	}
	if !found {
		before = s.store.disk.spilled
	}
	s.store.disk.takeOver()
	saves, follows := s.followChanges(found)
	if !follows || s.position < before.Position {
		return errors.New("the image is not of these tables, or is ahead of them")
	}
	record := Record{
		Position: s.position, NowMicros: s.store.nowAt(s.position), Pauses: s.store.pauses.before(s.position), Note: note,
		Tables: map[catalog.TableID]tableRecord{}, LastNumber: before.LastNumber,
	}
	if record.Catalog, err = s.Catalog().Encode(); err != nil {
		return err
	}
	pace := &pace{progress: progress}
	for _, save := range saves {
		if err := s.planSave(save, before.Tables[save.view.definition.ID], &record, pace); err != nil {
			return err
		}
		if err := save.checkNewKeys(to, pace); err != nil {
			return err
		}
	}
	s.store.retire(before, &record)
	record.follow(before.Cleared, to)
	err = to.Write(func(w image.Writer) error {
		return s.writeImage(&rowWriter{Writer: w, pace: pace}, to.Layers(), record, saves)
	})
	if err != nil {
		return err
	}
	s.store.UseImage(to)
	s.store.disk.noteRecorded(s.position)
	s.store.noteSaved(saves, s.position)
	return record.reclaim(to)
}

// followChanges has the store list changes from now on, and starts a save for each table. It reports whether the lists
// reach back to the image's position.
func (s Snapshot) followChanges(savedBefore bool) (saves []*tableSave, follows bool) {
	s.store.writer.Lock()
	defer s.store.writer.Unlock()
	if !savedBefore && s.position == s.store.Head() {
		s.store.hasImage = true
	}
	outgrown := s.store.outgrown(s.schema)
	for _, v := range s.schema.ordered() {
		tally := v.tallyAt(s.position)
		saves = append(saves, &tableSave{
			view: v, unsaved: unsaved{slices.Clone(v.unsaved.chunks)}, headIndexes: v.indexList(), divides: slices.Contains(outgrown, v.definition.ID),
			record: tableRecord{
				Missing: []byte(value.NewRow(v.missing...)), Dropped: len(v.dropped), Divisible: v.divisible() && v.numbered == v.primary.keyless,
				Rows: v.rows.Load(), RowBytes: v.rowBytes.Load(), LastSerial: v.lastSerial,
				Exact: v.exact, Clashes: tally.clashes, Unreadable: tally.unreadable,
			},
		})
	}
	return saves, s.store.hasImage
}

// planSave also adds the table to the record.
func (s Snapshot) planSave(save *tableSave, before tableRecord, record *Record, pace *pace) error {
	if p := save.view.partial.Load(); p != nil && p.number != before.Number {
		before = p.first
	}
	if err := save.chooseRows(before, s.position, pace); err != nil {
		return err
	}
	save.record.Number = before.Number
	if save.whole {
		save.record.Number = record.nextNumber(&s.store.disk.numbers)
	} else if before.StaleSaves > 0 || len(save.keys) > 0 {
		save.record.StaleSaves = before.StaleSaves + 1
	}
	if p := save.view.partial.Load(); p != nil {
		save.record.Rows, save.record.RowBytes, save.record.Dropped = before.Rows, before.RowBytes, before.Dropped
		save.record.Hashed = save.view.primary.hashed
		if err := s.planFlush(save, p, pace); err != nil {
			return err
		}
	} else if save.divides {
		s.planDivision(save, record)
	}
	for _, saved := range save.indexes {
		if save.divides || saved.index.disk.complete.Load() {
			record.addIndex(&save.record, saved.index, saved.number)
		} else {
			record.Spare = append(record.Spare, saved.index.disk.numbers()...)
		}
	}
	save.record.Divisible = save.record.Divisible && (save.whole || !save.view.filing.otherKeys)
	record.Tables[save.view.definition.ID] = save.record
	return nil
}

func (save *tableSave) chooseRows(before tableRecord, at lsn.Position, pace *pace) error {
	v := save.view
	keys, count, saved := save.unsaved.through(at)
	save.saved = saved
	switch {
	case v.partial.Load() != nil:
	case before.Number == 0 || v.filing.number != before.Number, // It is new, or was emptied, or has another key.
		len(v.dropped) != before.Dropped, // A dropped column's values must leave the disk.
		before.Hashed != nil,             // Its rows there have serials.
		before.StaleSaves >= maxStaleSaves,
		v.filing.otherKeys && (count > 0 || save.divides),
		count > max(manyChanges, int(v.rows.Load())):
		save.whole = true
		return nil
	}
	save.keys = slices.AppendSeq(make([]string, 0, count), keys)
	err := pace.sort(save.keys)
	save.keys = slices.Compact(save.keys)
	save.whole = count > 0 && save.keys[0] == anyKey
	return err
}

func (s Snapshot) writeImage(w *rowWriter, layers image.Layers, record Record, saves []*tableSave) error {
	writes := map[tableNumber]func() error{0: func() error { return record.write(w) }}
	for _, number := range record.Cleared {
		writes[number] = func() error { return w.Clear(number.span()) }
	}
	for _, save := range saves {
		writes[save.record.Number] = func() error { return s.writeRows(w, save) }
		for _, saved := range save.indexes {
			writes[saved.number] = func() (err error) {
				saved.sampled, err = w.putIndex(saved.index, saved.number, saved.index == save.view.primary, saved.edits)
				return err
			}
		}
	}
	byPlace := func(a, b tableNumber) int { return cmp.Compare(layers.Place(a.section()), layers.Place(b.section())) }
	for _, number := range slices.SortedFunc(maps.Keys(writes), byPlace) {
		if err := writes[number](); err != nil {
			return err
		}
	}
	return w.pace.report()
}

func (s Snapshot) writeRows(w *rowWriter, save *tableSave) (err error) {
	v := save.view
	w.prefix = save.record.Number.rowPrefix()
	switch {
	case save.whole:
		return s.writeAllRows(w, v)
	case v.partial.Load() != nil:
		for i := 0; i < len(save.changes) && err == nil; i++ {
			err = w.put(save.changes[i].key, save.changes[i].new)
		}
	default:
		for i := 0; i < len(save.keys) && err == nil; i++ {
			row := v.storedAt(save.keys[i], s.position)
			if row != "" {
				row = v.scrubbed(row)
			}
			err = w.put(save.keys[i], row)
		}
	}
	return err
}

func (s Snapshot) writeAllRows(w *rowWriter, v *view) error {
	var scratch batch
	for slot := range v.primary.slots(s.position) {
		row := v.scrubbed(v.stored(v.version(slot, s.position)))
		scratch.text = scratch.text[:0]
		if err := w.put(v.primary.key(&scratch, v, row, slot), row); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) noteSaved(saves []*tableSave, at lsn.Position) {
	for _, save := range saves {
		for _, saved := range save.indexes {
			if save.divides {
				saved.index.disk.begin(saved.number)
			}
			saved.index.disk.resample(saved.sampled)
		}
	}
	s.writer.Lock()
	defer s.writer.Unlock()
	for _, save := range saves {
		v := save.view
		v.unsaved.dropBefore(save.saved)
		if save.whole {
			v.filing = filing{number: save.record.Number}
		}
		for len(v.pastTallies) > 0 && v.pastTallies[0].until <= at {
			v.pastTallies = v.pastTallies[1:]
		}
		s.noteFlushed(save, at)
	}
}

// rowWriter writes the rows of the table that has the prefix.
type rowWriter struct {
	image.Writer
	prefix, key []byte
	pace        *pace
}

// put deletes the key if the row is empty.
func (w *rowWriter) put(key string, row value.Row) (err error) {
	w.key = append(append(w.key[:0], w.prefix...), key...)
	if row == "" {
		err = w.Delete(w.key)
	} else {
		err = w.Set(w.key, unsafe.Slice(unsafe.StringData(string(row)), len(row))) // A row may be too large to copy.
	}
	if err != nil {
		return err
	}
	return w.pace.add(len(w.key) + len(row))
}

// pace reports progress in pieces.
type pace struct {
	progress func(bytes int) error
	bytes    int
}

func unpaced() *pace { return &pace{progress: func(int) error { return nil }} }

func (p *pace) add(bytes int) error {
	if p.bytes += bytes; p.bytes < progressBytes {
		return nil
	}
	return p.report()
}

// sort reports as it goes, since a million keys take a second. It sorts them all, and gives the first error.
func (p *pace) sort(keys []string) (err error) {
	const reportEvery = 16 << 10
	compared := 0
	slices.SortFunc(keys, func(a, b string) int {
		if compared++; compared%reportEvery == 0 && err == nil {
			err = p.report()
		}
		return strings.Compare(a, b)
	})
	return err
}

func (p *pace) report() error {
	bytes := p.bytes
	p.bytes = 0
	return p.progress(bytes)
}
