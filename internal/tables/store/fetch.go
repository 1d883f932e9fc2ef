package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// installRows is how many fetched rows are installed before the writer gets its turn.
const installRows = 256

// fetching is the rows of one partial table that ops need, and memory lacks.
type fetching struct {
	view  *view
	floor lsn.Position
	rows  []savedRow
	keys  batch
	// cut is set if read has left some rows out.
	cut bool
}

func newFetching(v *view, horizon lsn.Position) *fetching {
	return &fetching{view: v, floor: v.partial.Load().floor(horizon)}
}

// add trusts the database that a new key is free, unless keys of its kind can clash.
func (f *fetching) add(op *entry.Op) {
	if op.Kind == entry.Update || op.Kind == entry.Delete || op.Kind == entry.Discard {
		f.need(cmp.Or(op.Old, op.New))
	}
	if (op.Kind == entry.Insert || op.Kind == entry.Update && op.Old != "") && f.view.mayClash(op.New) {
		f.need(op.New)
	}
}

func (f *fetching) need(row value.Row) {
	if row == "" {
		return
	}
	key := f.view.primary.keyOf(&f.keys, row)
	if known, _ := f.view.knows(key, f.floor); known {
		f.keys.text = f.keys.text[:len(f.keys.text)-len(key)]
	} else {
		f.rows = append(f.rows, savedRow{key: key})
	}
}

func (f *fetching) read(d *disk, maxBytes int) error {
	if len(f.rows) == 0 {
		return nil
	}
	slices.SortFunc(f.rows, func(a, b savedRow) int { return cmp.Compare(a.key, b.key) })
	f.rows = slices.Compact(f.rows)
	return d.read(func(from image.Image) (err error) {
		wanted := len(f.rows)
		f.rows, err = getRows(from, f.view.partial.Load().number, f.rows, maxBytes, d.logHelpers)
		f.cut = len(f.rows) < wanted
		return err
	})
}

// ReadAhead reads from the disk the rows that entries will change, as far as there is room. It takes no lock, so any goroutine may
// call it while earlier entries are applied. install must be called. It brings the rows into memory, and counts them.
//
// Apply does not depend on it: that reads what is still missing by itself, and reports a failure.
func (s *Store) ReadAhead(entries []*entry.Entry) (install func() (rows int)) {
	return s.readAhead(len(entries), func(i int) []entry.Op { return entries[i].Ops }, MaxReadsAhead)
}

// MaxReadsAhead is how many calls of ReadAhead share the room for fetched rows.
const MaxReadsAhead = 3

// FetchParts brings in the rows that the parts of a transaction will change.
func (s *Store) FetchParts(parts []*entry.Part) {
	if s.disk.inUse.Load() {
		s.readAhead(len(parts), func(i int) []entry.Op {
			ops, _ := parts[i].Ops() // Joining the parts finds the error again.
			return ops
		}, 1)()
	}
}

// FetchAhead is FetchParts in the background, for a transaction that is still open. If the disk is behind, it does nothing.
func (s *Store) FetchAhead(parts []*entry.Part) {
	if !s.disk.inUse.Load() {
		return
	}
	select {
	case s.disk.fetchesAhead <- struct{}{}:
		own := slices.Clone(parts)
		go func() {
			s.disk.fetchingAhead.Lock()
			defer s.disk.fetchingAhead.Unlock()
			s.FetchParts(own)
			<-s.disk.fetchesAhead
		}()
	default:
	}
}

// readAhead takes one part in share of the room.
func (s *Store) readAhead(runs int, run func(i int) []entry.Op, share int) (install func() int) {
	pin := s.pinImage()
	current := s.schema.Load()
	var tables []*fetching
	for i := range runs {
		ops := run(i)
		for j := range ops {
			v := current.views[ops[j].Table]
			if v == nil || v.partial.Load() == nil || v.numbered {
				continue
			}
			at := slices.IndexFunc(tables, func(f *fetching) bool { return f.view == v })
			if at < 0 {
				at, tables = len(tables), append(tables, newFetching(v, pin.Position()))
			}
			tables[at].add(&ops[j])
		}
	}
	room := int(s.residence.fetchableBytes.Load()) / share
	for _, f := range tables {
		f.rows = f.rows[:min(len(f.rows), max(room, 0)/(1+f.view.meanRowBytes()))]
		if f.read(&s.disk, room) != nil {
			f.rows = nil
		}
		room -= f.bytes()
	}
	return func() (count int) {
		defer pin.Release()
		for _, f := range tables {
			for rows := range slices.Chunk(f.rows, installRows) {
				s.writer.Lock()
				count += len(rows)
				if s.isCurrent(f.view) {
					s.installFetched(f.view.table, rows)
				}
				s.writer.Unlock()
			}
		}
		return count
	}
}

func (f *fetching) bytes() (bytes int) {
	for _, saved := range f.rows {
		bytes += len(saved.row)
	}
	return bytes
}

// fetchNow gives memory every row of a partial table that ops name, or fails with errOverflow and gives it none.
// The writer's lock is held.
func (s *Store) fetchNow(v *view, ops []*entry.Op, mayRewrite bool) error {
	f := &s.tx.fetching
	*f = fetching{view: v, floor: s.horizon, keys: batch{text: recycle(f.keys.text)}}
	defer func() { f.view, f.rows = nil, nil }()
	for _, op := range ops {
		f.add(op)
	}
	room := math.MaxInt
	if mayRewrite && len(f.rows) > 0 {
		room = s.roomToFetch(ops)
	}
	if err := f.read(&s.disk, room); err != nil {
		return err
	}
	if f.cut {
		return errOverflow
	}
	s.tx.fetchedBytes += f.bytes()
	s.installFetched(v.table, f.rows)
	return nil
}
