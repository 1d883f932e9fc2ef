package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/tables/image"
)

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
			return true, s.step(in, v, progress)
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
	earlier := record.Cleared
	inUse := record.numbers() // A Save that failed may have left the record as it was. The next one clears those numbers.
	record.Cleared = slices.DeleteFunc(slices.Clone(numbers), func(n tableNumber) bool { return slices.Contains(inUse, n) })
	record.follow(earlier, in)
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
