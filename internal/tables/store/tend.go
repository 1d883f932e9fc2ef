package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// pass goes through a partial table's rows in the image, a step at a time, to give indexes their entries or to scrub the rows.
// Saves between the steps edit those indexes as if they were complete. That is right for the rows that the pass has seen, and
// does no harm for the others.
type pass struct {
	indexes []*index
	scrub   *scrub
	// next is the least key that it has not seen.
	next           string
	rows, rowBytes int64
	// seen is one step's rows. Its lists are used again, or they would be most of a node's garbage.
	seen run
}

// scrub takes the values of a view's dropped columns off the disk, once no reader is before since.
type scrub struct {
	view  *view
	since lsn.Position
}

// planScrub takes a table's view and record at the image's position.
func (p *partial) planScrub(v *view, saved tableRecord, at lsn.Position) {
	planned := saved.Dropped
	if p.scrub != nil {
		planned = len(p.scrub.view.dropped)
	}
	if len(v.dropped) > planned {
		p.scrub = &scrub{view: v, since: at}
	}
}

// Tend does one step of the work on the store's image that is no Save, and reports whether there was any. Its calls must not
// overlap with each other or with those of Save.
func (s *Store) Tend(in image.Image, progress func(bytes int) error) (worked bool, err error) {
	if !s.disk.inUse.Load() {
		return false, nil
	}
	s.disk.takeOver()
	s.shedFiled()
	oldest := s.Oldest()
	unread := slices.DeleteFunc(slices.Sorted(maps.Keys(s.disk.lingering)), func(n tableNumber) bool { return s.disk.lingering[n] >= oldest })
	if len(unread) > 0 {
		return true, s.clearUnread(in, unread)
	}
	if worked, err := in.Fold((&pace{progress: progress}).add); worked || err != nil {
		return true, err
	}
	for _, v := range s.schema.Load().ordered() {
		p := v.partial.Load()
		if p == nil {
			continue
		}
		if p.pass == nil {
			p.pass, err = s.startPass(in, v, oldest)
		}
		if err != nil {
			return true, err
		}
		if p.pass != nil {
			return true, s.step(in, v, &pace{progress: progress})
		}
	}
	return false, nil
}

// FilesIndex reports whether an index of a partial table waits for Tend. It never waits for the writer.
func (s *Store) FilesIndex() bool {
	if !s.disk.inUse.Load() {
		return false
	}
	for _, v := range s.schema.Load().views {
		if v.partial.Load() != nil && slices.ContainsFunc(v.indexList(), func(ix *index) bool { return !ix.disk.complete.Load() }) {
			return true
		}
	}
	return false
}

func (s *Store) clearUnread(in image.Image, numbers []tableNumber) error {
	record, err := ReadRecord(in)
	if err != nil {
		return err
	}
	record.Spare = slices.DeleteFunc(record.Spare, func(n tableNumber) bool { return slices.Contains(numbers, n) })
	inUse := record.numbers() // A Save that failed may have left the record as it was. The next one clears those numbers.
	record.Cleared = slices.DeleteFunc(slices.Clone(numbers), func(n tableNumber) bool { return slices.Contains(inUse, n) })
	err = in.Write(func(w image.Writer) error {
		err := record.write(w)
		for _, number := range record.Cleared {
			err = errors.Join(err, w.Clear(number.span()))
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, number := range numbers {
		delete(s.disk.lingering, number)
	}
	return record.reclaim(in)
}

// startPass gives nil if a table needs none.
func (s *Store) startPass(in image.Image, v *view, oldest lsn.Position) (*pass, error) {
	started := &pass{indexes: slices.DeleteFunc(slices.Clone(v.indexList()), func(ix *index) bool { return ix.disk.complete.Load() })}
	// A scrub would not reach the layers below a patch.
	if due := v.partial.Load().scrub; due != nil && due.since <= oldest && len(in.Layers()[v.partial.Load().number.section()]) <= 1 {
		started.scrub = due
	} else if len(started.indexes) == 0 {
		return nil, nil
	}
	record, err := ReadRecord(in)
	if err != nil {
		return nil, err
	}
	var numbers []tableNumber
	for range started.indexes {
		numbers = append(numbers, record.spareNumber(&s.disk.numbers))
	}
	if err := in.Write(record.write); err != nil {
		return nil, err
	}
	for i, ix := range started.indexes {
		ix.disk.begin(numbers[i])
	}
	return started, nil
}

func (s *Store) step(in image.Image, v *view, pace *pace) error {
	p := v.partial.Load()
	current := p.pass
	current.indexes = slices.DeleteFunc(current.indexes, func(ix *index) bool { return !slices.Contains(v.indexList(), ix) })
	if len(current.indexes) == 0 && current.scrub == nil {
		p.pass = nil
		return nil
	}
	defer current.seen.empty()
	seen, next, err := current.scan(in, p.number, s.runBytes, pace)
	if err == nil {
		s.refuseUnfitting(v, current, seen)
		err = current.write(in, v, seen, pace)
	}
	if err != nil {
		return err
	}
	current.next = next
	current.rows += int64(len(seen.rows))
	current.rowBytes += seen.rowBytes()
	if next != "" {
		return nil
	}
	p.pass = nil
	return s.finishPass(in, v, current)
}

// scan gives the next rows, and the key after them. That is empty at the end of the table.
func (p *pass) scan(in image.Image, number tableNumber, maxBytes int, pace *pace) (seen *run, next string, err error) {
	seen, span := &p.seen, number.rowSpan()
	prefixBytes := len(span.From)
	span.From += p.next
	err = in.Scan(span, func(key, stored []byte) error {
		if seen.bytes >= maxBytes {
			next = string(key[prefixBytes:])
			return errEnough
		}
		row := value.Row(tree.Borrow(stored))
		if err := value.CheckRow(row); err != nil {
			return damaged(err)
		}
		seen.add(row)
		return pace.add(len(key) + len(row))
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return seen, next, err
}

func (p *pass) write(in image.Image, v *view, seen *run, pace *pace) error {
	seen.findKeys(v.primary)
	sampled := make([][]indexEdit, len(p.indexes))
	err := in.Write(func(to image.Writer) (err error) {
		w := &rowWriter{Writer: to, pace: pace, prefix: v.partial.Load().number.rowPrefix()}
		for _, saved := range seen.rows {
			if err == nil && p.scrub != nil && p.scrub.view.holdsDropped(saved.row) {
				err = w.put(saved.key, p.scrub.view.scrubbed(saved.row))
			}
		}
		for i := 0; i < len(p.indexes) && err == nil; i++ {
			sampled[i], err = seen.writeIndex(w, v.table, p.indexes[i])
		}
		return err
	})
	for i := 0; i < len(p.indexes) && err == nil; i++ {
		p.indexes[i].disk.resample(sampled[i])
	}
	return err
}

func (s *Store) finishPass(in image.Image, v *view, done *pass) error {
	record, err := ReadRecord(in)
	if err != nil {
		return err
	}
	table := record.Tables[v.definition.ID]
	if table.Number != v.partial.Load().number { // It was rewritten, and the Save that passes that commit lists its indexes.
		for _, ix := range done.indexes {
			s.completeIndex(ix)
		}
		return nil
	}
	for _, ix := range done.indexes {
		record.Spare = slices.DeleteFunc(record.Spare, func(n tableNumber) bool { return n == ix.disk.number })
		record.addIndex(&table, ix, ix.disk.number)
		if ix == v.primary { // That pass comes before any commit, and the record had only a guess.
			table.Rows, table.RowBytes = done.rows, done.rowBytes
			v.rows.Store(done.rows)
			v.rowBytes.Store(done.rowBytes)
		}
	}
	if done.scrub != nil {
		if err := in.Reclaim([]image.Span{table.Number.span()}); err != nil {
			return err
		}
		table.Dropped = len(done.scrub.view.dropped)
		if p := v.partial.Load(); p.scrub == done.scrub {
			p.scrub = nil
		}
	}
	record.Tables[v.definition.ID] = table
	if err := in.Write(record.write); err != nil {
		return err
	}
	for _, ix := range done.indexes {
		s.completeIndex(ix)
	}
	return nil
}
