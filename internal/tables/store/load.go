package store

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// loadAdders check and add rows beside the scan of an image, which could not feed more.
const loadAdders = 3

// Load makes a store from an image, which Snapshot.Save can then keep current. An error from progress ends it.
func Load(from image.Image, options Options, progress func(bytes int) error) (*Store, error) {
	record, err := ReadRecord(from)
	if err != nil {
		return nil, err
	}
	if err := record.reclaim(from); err != nil { // A crash may have come first.
		return nil, err
	}
	c, err := catalog.Decode(record.Catalog)
	if err != nil {
		return nil, err
	}
	l := NewLoader(c, record.Position, options)
	l.nowMicros, l.pauses = record.NowMicros, record.Pauses
	if l.err != nil {
		return nil, damaged(l.err)
	}
	large, err := l.addFitting(from, record, progress)
	if err != nil {
		return nil, err
	}
	s, err := l.Finish()
	if err != nil {
		return nil, damaged(err)
	}
	for _, v := range l.schema.views {
		v.filing.otherKeys = v.filing.otherKeys || v.exact || v.primary.keyless // Those keys have slots, which are new.
	}
	strays, err := record.strays(from)
	if err != nil {
		return nil, err
	}
	s.hasImage, s.disk.numbers.last = true, slices.Max(append(strays, record.LastNumber))
	s.UseImage(from)
	for _, v := range large {
		if err := s.openPartial(from, v, record.Tables[v.definition.ID]); err != nil {
			return nil, err
		}
	}
	if err := s.fileFirstIndexes(from, large, progress); err != nil {
		return nil, err
	}
	for _, number := range slices.Concat(record.Spare, strays) { // Their readers and builds ended with the last run, and no Save may be due for long.
		s.disk.lingering[number] = 0
		s.disk.inUse.Store(true)
	}
	if len(from.Layers()) > 0 { // Tend may have one to fold.
		s.disk.inUse.Store(true)
	}
	s.weigh(l.schema, 0)
	return s, nil
}

var errNoRoom = errors.New("the table does not fit in memory")

// addFitting adds the rows of the tables that can be whole, and gives the others. The record knows nothing of a table's
// keys, and may be wrong about its rows. So a table also stays on the disk once what was read of it is too much.
func (l *Loader) addFitting(from image.Image, record Record, progress func(bytes int) error) (large []*view, err error) {
	recorded := func(v *view) int64 {
		table := record.Tables[v.definition.ID]
		return v.memoryFor(int(table.Rows), int(table.RowBytes))
	}
	mayStay := func(v *view) bool {
		return l.options.MaxBytes > 0 && v.divisible() && record.Tables[v.definition.ID].Divisible
	}
	share := wholeShare{maxBytes: l.options.MaxBytes}
	for _, v := range inOrderOfClaim(l.schema.ordered(), mayStay, recorded) {
		table := record.Tables[v.definition.ID]
		if err := v.follow(table); err != nil {
			return nil, err
		}
		check := func(bytes int64) error {
			if mayStay(v) && bytes > share.left() {
				return errNoRoom
			}
			return nil
		}
		err := check(recorded(v))
		if err == nil {
			err = l.addSaved(from, v, table, &pace{progress: func(bytes int) error { return cmp.Or(progress(bytes), check(l.memoryOf(v))) }})
		}
		switch err = cmp.Or(err, check(v.memory())); {
		case err == nil:
			share.take(v.memory(), mayStay(v))
		case errors.Is(err, errNoRoom):
			v.exact = table.Exact
			v.withoutRows().filing.number = table.Number
			large = append(large, v)
		default:
			return nil, err
		}
	}
	return large, nil
}

func (l *Loader) memoryOf(v *view) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return v.memory()
}

// fileFirstIndexes is for partial tables that were saved as whole ones.
func (s *Store) fileFirstIndexes(in image.Image, views []*view, progress func(bytes int) error) error {
	lacksIndexes := func(v *view) bool { return !v.primary.disk.complete.Load() }
	for slices.ContainsFunc(views, lacksIndexes) {
		if _, err := s.Tend(in, progress); err != nil {
			return err
		}
	}
	return nil
}

// follow makes a new view that of a table in an image.
func (v *view) follow(table tableRecord) error {
	missing := value.Row(table.Missing)
	if table.Number == 0 || value.CheckRow(missing) != nil || missing.Len() != len(v.missing) {
		return damaged(errors.New("its record does not fit its catalog"))
	}
	v.missing, v.filing.number = missing.AppendValues(nil), table.Number
	return nil
}

// openPartial leaves all rows of a table on the disk.
func (s *Store) openPartial(from image.Image, v *view, table tableRecord) error {
	v.numbered, v.primary.hashed, v.lastSerial, v.filing.otherKeys = v.primary.keyless, table.Hashed, table.LastSerial, false
	v.rows.Store(table.Rows)
	v.rowBytes.Store(table.RowBytes)
	v.tally = tally{table.Unreadable, table.Clashes}
	v.faults = v.tally.faults(v)
	s.divide(v, s.Head(), 0)
	v.partial.Load().planScrub(v, table, s.Head())
	for _, saved := range table.Indexes {
		if slices.ContainsFunc(saved.Columns, v.lacksKey) {
			continue // Its column comes later in the log.
		}
		automatic := newIndex(v, saved.Columns)
		automatic.budgeted = true
		v.addIndex(automatic)
		ix := v.indexOn(saved.Columns)
		ix.disk.begin(saved.Number)
		if err := ix.disk.loadSample(from); err != nil {
			return err
		}
		s.completeIndex(ix)
	}
	return nil
}

func (l *Loader) addSaved(from image.Image, v *view, table tableRecord, pace *pace) error {
	var otherKeys atomic.Bool
	add := func(rows []savedRow) error {
		other, err := l.addSavedRows(v, table, rows)
		otherKeys.CompareAndSwap(false, other)
		return err
	}
	var adders errgroup.Group // The scan takes only a third of the time.
	adders.SetLimit(loadAdders)
	var rows []savedRow
	var text []byte
	prefixBytes := len(v.filing.number.rowPrefix())
	err := from.Scan(v.filing.number.span(), func(key, row []byte) error {
		key = key[min(prefixBytes, len(key)):]
		bytes := len(key) + len(row)
		if err := pace.add(bytes); err != nil {
			return err
		}
		if bytes > progressBytes { // It is not worth copying.
			return add([]savedRow{{tree.Borrow(key), value.Row(tree.Borrow(row))}})
		}
		if len(text)+bytes > progressBytes {
			full := rows
			adders.Go(func() error { return add(full) })
			rows, text = make([]savedRow, 0, len(full)+1), make([]byte, 0, progressBytes)
		}
		text = append(append(text, key...), row...)
		copied := tree.Borrow(text[len(text)-bytes:])
		rows = append(rows, savedRow{copied[:len(key)], value.Row(copied[len(key):])})
		return nil
	})
	err = cmp.Or(err, adders.Wait(), add(rows))
	v.filing.otherKeys = otherKeys.Load()
	return err
}

type savedRow struct {
	key string
	row value.Row
}

// addSavedRows reports whether any has another key in the image than it gets in memory.
func (l *Loader) addSavedRows(v *view, table tableRecord, saved []savedRow) (otherKeys bool, err error) {
	var scratch batch
	rows := make([]value.Row, len(saved))
	for i, s := range saved {
		if err := value.CheckRow(s.row); err != nil {
			return false, damaged(err)
		}
		if table.Hashed != nil {
			s.row = s.row.Prefix(max(s.row.Len()-1, 0))
		}
		scratch.text = scratch.text[:0]
		rows[i], otherKeys = s.row, otherKeys || v.primary.key(&scratch, v, s.row, 0) != s.key
	}
	l.Add(v.definition.ID, rows...)
	return otherKeys, nil
}
