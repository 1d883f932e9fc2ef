package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// This is the part of a Save that is for tables which are partial, or become so.

// indexSave is what one Save does about one index.
type indexSave struct {
	index   *index
	number  tableNumber
	edits   iter.Seq[indexEdit]
	sampled []indexEdit
}

// rowChange is the difference between the image and a snapshot at one key. The rows are as they are stored. A reader
// with an earlier catalog could not use one that was fitted to the snapshot's.
type rowChange struct {
	key      string
	old, new value.Row
}

// planFlush is for a partial table. Memory has each changed row as the image has it too.
func (s Snapshot) planFlush(save *tableSave, p *partial, pace *pace) error {
	v, savedAt := save.view, lsn.Position(p.savedAt.Load())
	save.changes = make([]rowChange, 0, len(save.keys))
	for _, key := range save.keys {
		c := rowChange{key, v.storedAt(key, savedAt), v.storedAt(key, s.position)}
		if c.old == "" && c.new == "" {
			save.passingKeys = append(save.passingKeys, key)
		}
		if c.old != c.new {
			save.changes = append(save.changes, c)
			save.record.Rows += int64(min(len(c.new), 1) - min(len(c.old), 1))
			save.record.RowBytes += int64(len(c.new) - len(c.old))
		}
		if err := pace.add(len(key) + len(c.new)); err != nil {
			return err
		}
	}
	room := new([]indexEdit)
	for _, ix := range save.headIndexes {
		if ix.disk.number != 0 {
			save.indexes = append(save.indexes, &indexSave{index: ix, number: ix.disk.number, edits: ix.editsFor(save.changes, room)})
		}
	}
	return nil
}

// ErrKeyTaken says that the log has inserted a row where the image had one, so the two do not belong together.
var ErrKeyTaken = errors.New("a row was inserted with the key of one on disk")

// checkNewKeys makes sure that the keys which Apply took to be free are so in the image.
func (save *tableSave) checkNewKeys(in image.Image, pace *pace) error {
	var keys []savedRow
	helpers := make(chan struct{}, maxPageReads) // Each random key takes a read.
	probe := func() error {
		if empty, err := hasNoneAmid(in, save.record.Number, keys); empty || err != nil { // So it is with rising keys.
			keys = keys[:0]
			return cmp.Or(err, pace.report())
		}
		found, err := getRows(in, save.record.Number, keys, math.MaxInt, helpers)
		keys = keys[:0]
		if slices.ContainsFunc(found, func(saved savedRow) bool { return saved.row != "" }) {
			return fmt.Errorf("table %s: %w", save.view.definition.Name, ErrKeyTaken)
		}
		return cmp.Or(err, pace.report())
	}
	for key := range save.newKeys {
		if keys = append(keys, savedRow{key: key}); len(keys) < maxPageRows {
			continue
		}
		if err := probe(); err != nil {
			return err
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return probe()
}

// hasNoneAmid reports whether a table has no row from the least of some keys to the greatest.
func hasNoneAmid(in image.Image, number tableNumber, keys []savedRow) (bool, error) {
	byKey := func(a, b savedRow) int { return cmp.Compare(a.key, b.key) }
	amid := keyRange{slices.MinFunc(keys, byKey).key, slices.MaxFunc(keys, byKey).key + "\x00"}
	err := in.Scan(amid.under(number.rowPrefix()), func(_, _ []byte) error { return errEnough })
	if errors.Is(err, errEnough) {
		return false, nil
	}
	return err == nil, err
}

func (save *tableSave) newKeys(yield func(string) bool) {
	for _, c := range save.changes {
		if c.old == "" && !yield(c.key) {
			return
		}
	}
	slices.Values(save.passingKeys)(yield)
}

// editsFor sorts in a room that it shares with the other indexes, which are written one after another.
func (ix *index) editsFor(changes []rowChange, room *[]indexEdit) iter.Seq[indexEdit] {
	return func(yield func(indexEdit) bool) {
		var keys batch
		edits := slices.Grow((*room)[:0], len(changes))
		defer func() { clear(edits); *room = edits }()
		for _, c := range changes {
			var before, after string
			if c.old != "" {
				before = ix.keyOf(&keys, c.old)
			}
			if c.new != "" {
				after = ix.keyOf(&keys, c.new)
			}
			if before == after {
				keys.text = keys.text[:len(keys.text)-2*len(before)]
				continue
			}
			if before != "" {
				edits = append(edits, indexEdit{key: before})
			}
			if after != "" {
				edits = append(edits, indexEdit{after, c.key})
			}
			keys.keepRoom()
		}
		slices.SortFunc(edits, func(a, b indexEdit) int { return cmp.Compare(a.key, b.key) })
		slices.Values(slices.Compact(edits))(yield) // A patch has several changes to one row.
	}
}

// planDivision has all indexes of a whole table written from memory.
func (s Snapshot) planDivision(save *tableSave, record *Record) {
	v := save.view
	var rows int64
	for range v.primary.slots(s.position) {
		rows++
	}
	save.record.Rows, save.record.RowBytes = rows, rows*(save.record.RowBytes/max(save.record.Rows, 1))
	for _, ix := range save.headIndexes {
		if !ix.isSketch() {
			ix.disk.bytes.Store(0) // An earlier division may have come to nothing.
			save.indexes = append(save.indexes, &indexSave{index: ix, number: record.nextNumber(&s.store.disk.numbers), edits: v.entriesOf(ix, s.position)})
		}
	}
}

func (ix *index) slots(at lsn.Position) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var cursor tree.Cursor
		defer cursor.Close()
		cursor.Seek(ix.tree, "", string([]byte{pastAll}), at, false)
		for slot, found := cursor.Next(); found && yield(slot); {
			slot, found = cursor.Next()
		}
	}
}

func (t *table) entriesOf(ix *index, at lsn.Position) iter.Seq[indexEdit] {
	return func(yield func(indexEdit) bool) {
		var keys batch
		for slot := range ix.slots(at) {
			row := t.stored(t.version(slot, at))
			keys.text = keys.text[:0]
			if !yield(indexEdit{ix.keyOf(&keys, row), t.primary.keyOf(&keys, row)}) {
				return
			}
		}
	}
}

// noteFlushed follows a Save that has succeeded. The writer's lock is held.
func (s *Store) noteFlushed(save *tableSave, at lsn.Position) {
	v := save.view
	switch p := v.partial.Load(); {
	case p != nil:
		p.savedAt.Store(uint64(at))
		p.planScrub(v, save.record, at)
	case save.divides && v.unlistedAt <= at && s.isCurrent(v): // Otherwise the next Save clears these indexes.
		for _, saved := range save.indexes {
			s.completeIndex(saved.index)
		}
		s.divide(v, at, s.Head()+1)
	}
}

// retire sorts out the numbers of an earlier record, and of rewritten tables, that a new one has no use for.
func (s *Store) retire(before Record, record *Record) {
	for _, r := range s.disk.unrecorded {
		before.Spare = append(slices.Clip(before.Spare), r.numbers...)
		if r.at > record.Position {
			record.Spare = append(record.Spare, r.table.numbers()...)
		}
	}
	inUse := map[tableNumber]bool{}
	for _, number := range record.numbers() {
		inUse[number] = true
	}
	gone := s.numbersOfGoneTables(before, inUse)
	for _, number := range before.numbers() {
		record.LastNumber = max(record.LastNumber, number)
		if inUse[number] {
			continue
		}
		if s.disk.readable[number] {
			delete(s.disk.readable, number)
			s.disk.lingering[number] = s.Head()
			if gone[number] {
				s.disk.lingering[number] = record.Position
			}
		}
		if _, lingers := s.disk.lingering[number]; lingers {
			record.Spare = append(record.Spare, number)
		} else {
			record.Cleared = append(record.Cleared, number)
		}
	}
}

// numbersOfGoneTables gives those that no reader from a new record's position on can need. An index that was dropped
// by itself may have readers up to the head.
func (s *Store) numbersOfGoneTables(before Record, inUse map[tableNumber]bool) map[tableNumber]bool {
	gone := map[tableNumber]bool{}
	for _, table := range before.Tables {
		gone[table.Number] = !inUse[table.Number]
		for _, ix := range table.Indexes {
			gone[ix.Number] = !inUse[table.Number]
		}
	}
	for _, r := range s.disk.unrecorded {
		for _, number := range r.table.numbers() {
			gone[number] = !inUse[r.table.filing.number]
		}
	}
	return gone
}
