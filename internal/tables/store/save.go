package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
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
	view   *view
	number tableNumber
	// whole is set if all rows are written, under a new number. Otherwise those with keys are.
	whole bool
	keys  []string
	saved unsavedPlace
}

// Save brings an image to the snapshot's position, beside the store's writer, and keeps a note in its record.
// It writes the rows that have changed. An error from progress ends it, and leaves the image as it was.
//
// A store has one image: the one that it was loaded from, or an empty one that it was saved to at its head.
// Calls must not overlap, and their positions must not go back.
func (s Snapshot) Save(to image.Image, note json.RawMessage, progress func(bytes int) error) error {
	before, found, err := findRecord(to)
	if err != nil {
		return err
	}
	lists, follows := s.followChanges(found)
	if !follows || s.position < before.Position {
		return errors.New("the image is not of these tables, or is ahead of them")
	}
	record := Record{
		Position: s.position, NowMicros: s.store.nowAt(s.position), Note: note,
		Tables: map[catalog.TableID]tableRecord{}, LastNumber: before.LastNumber,
	}
	if record.Catalog, err = s.Catalog().Encode(); err != nil {
		return err
	}
	saves := s.planSaves(before, &record, lists)
	err = to.Write(func(w image.Writer) error {
		return s.writeImage(&rowWriter{Writer: w, pace: pace{progress: progress}}, record, saves)
	})
	if err != nil {
		return err
	}
	s.store.noteSaved(saves)
	return record.reclaim(to)
}

// followChanges has the store list changes from now on, and clones the lists. It reports whether they
// reach back to the image's position.
func (s Snapshot) followChanges(savedBefore bool) (lists map[catalog.TableID]unsaved, follows bool) {
	s.store.writer.Lock()
	defer s.store.writer.Unlock()
	if !savedBefore && s.position == s.store.Head() {
		s.store.hasImage = true
	}
	lists = map[catalog.TableID]unsaved{}
	for id, v := range s.schema.views {
		lists[id] = unsaved{slices.Clone(v.unsaved.chunks)}
	}
	return lists, s.store.hasImage
}

// planSaves also completes the record.
func (s Snapshot) planSaves(before Record, record *Record, lists map[catalog.TableID]unsaved) map[tableNumber]tableSave {
	saves := map[tableNumber]tableSave{}
	for _, table := range s.Catalog().Tables {
		save := s.planSave(s.schema.views[table.ID], before.Tables[table.ID], lists[table.ID])
		if save.whole {
			record.LastNumber++
			save.number = record.LastNumber
		}
		saves[save.number] = save
		record.Tables[table.ID] = save.record(before.Tables[table.ID])
	}
	for _, table := range before.Tables {
		if saves[table.Number].view == nil {
			record.Cleared = append(record.Cleared, table.Number)
		}
	}
	slices.Sort(record.Cleared)
	return saves
}

func (s Snapshot) planSave(v *view, before tableRecord, list unsaved) tableSave {
	keys, count, saved := list.through(s.position)
	save := tableSave{view: v, number: before.Number, saved: saved}
	switch {
	case before.Number == 0 || v.filing.number != before.Number, // It is new, or was emptied, or has another key.
		len(v.dropped) != before.Dropped, // A dropped column's values must leave the disk.
		before.StaleSaves >= maxStaleSaves,
		v.filing.otherKeys && count > 0,
		count > max(manyChanges, int(v.rows.Load())):
		save.whole = true
	default:
		save.keys = slices.AppendSeq(make([]string, 0, count), keys)
		slices.Sort(save.keys)
		save.keys = slices.Compact(save.keys)
		save.whole = count > 0 && save.keys[0] == anyKey
	}
	return save
}

func (save tableSave) record(before tableRecord) tableRecord {
	after := tableRecord{Number: save.number, Missing: []byte(value.NewRow(save.view.missing...)), Dropped: len(save.view.dropped)}
	if !save.whole && (before.StaleSaves > 0 || len(save.keys) > 0) {
		after.StaleSaves = before.StaleSaves + 1
	}
	return after
}

func (s Snapshot) writeImage(w *rowWriter, record Record, saves map[tableNumber]tableSave) error {
	err := record.write(w)
	numbers := slices.AppendSeq(slices.Clone(record.Cleared), maps.Keys(saves))
	slices.Sort(numbers)
	for i := 0; i < len(numbers) && err == nil; i++ {
		w.prefix = numbers[i].rowPrefix()
		switch save := saves[numbers[i]]; {
		case save.view == nil:
			err = w.Clear(numbers[i].span())
		case save.whole:
			err = s.writeAllRows(w, save.view)
		default:
			err = s.writeRows(w, save.view, save.keys)
		}
	}
	return cmp.Or(err, w.pace.report())
}

func (s Snapshot) writeAllRows(w *rowWriter, v *view) error {
	var cursor tree.Cursor
	defer cursor.Close()
	var scratch batch
	cursor.Seek(v.primary.tree, "", string([]byte{pastAll}), s.position, false)
	for slot, found := cursor.Next(); found; slot, found = cursor.Next() {
		row := v.row(slot, s.position)
		scratch.text = scratch.text[:0]
		if err := w.put(v.primary.key(&scratch, v, row, slot), row); err != nil {
			return err
		}
	}
	return nil
}

func (s Snapshot) writeRows(w *rowWriter, v *view, keys []string) error {
	for _, key := range keys {
		var row value.Row
		if slot, found := v.primary.tree.Find(key, s.position); found {
			row = v.row(slot, s.position)
		}
		if err := w.put(key, row); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) noteSaved(saves map[tableNumber]tableSave) {
	s.writer.Lock()
	defer s.writer.Unlock()
	for _, save := range saves {
		if save.view.unsaved.dropBefore(save.saved); save.whole {
			save.view.filing = filing{number: save.number}
		}
	}
}

// rowWriter writes the rows of the table that has the prefix.
type rowWriter struct {
	image.Writer
	prefix, key []byte
	pace        pace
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

func (p *pace) add(bytes int) error {
	if p.bytes += bytes; p.bytes < progressBytes {
		return nil
	}
	return p.report()
}

func (p *pace) report() error {
	bytes := p.bytes
	p.bytes = 0
	return p.progress(bytes)
}
