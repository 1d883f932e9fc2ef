package store

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// page is one read of an index from the image.
type page struct {
	view     *view
	index    *index
	at       lsn.Position
	backward bool
	// bytes is what it has taken from the image. It ends with the entry that passes maxBytes.
	maxRows, maxBytes, bytes int
	// byKey is set if it has no interval. Its entries then start as the primary keys of rows that exist.
	byKey bool
	// keep has its rows installed, if there is room, and cover has its interval covered too.
	keep, cover bool
	// byWriter is set if the writer's lock is held. What the writer keeps needs no room, since it is about to change it.
	byWriter bool
	// unwanted, if set, is closed when its reader has given up.
	unwanted chan struct{}

	// The interval is cut short if it has more than the page may.
	low, high string
	// entries are in the order of the walk. With what the index has in memory, they are all rows of the interval.
	entries []pageEntry
}

// pageEntry is an entry of the image. Its row is the one that has the key at the page's position, and is none if the cursor will find it.
type pageEntry struct {
	// successor is the key in the index, and a zero.
	successor string
	savedRow
	// known is set if the row is from memory.
	known bool
}

func (e *pageEntry) indexKey() string { return e.successor[:len(e.successor)-1] }

var errEnough = errors.New("the scan has found enough")

// readPage holds its pin throughout. So a row that changes meanwhile stays known, and a row that is
// not known after it was read was the same all the time.
func (s *Store) readPage(p *page) error {
	pin := s.pinImage()
	defer pin.Release()
	floor := p.view.partial.Load().floor(pin.Position())
	if hire(s.disk.pageReads, 1) == 0 {
		select {
		case s.disk.pageReads <- struct{}{}:
		case <-p.unwanted:
			return nil
		}
	}
	err := s.disk.read(func(from image.Image) error {
		if !p.byKey {
			if err := p.scan(from); err != nil || p.index == p.view.primary {
				return err
			}
		}
		return p.fetch(from, floor, s.disk.pageHelpers)
	})
	<-s.disk.pageReads
	if err != nil {
		return err
	}
	p.preferMemory(floor)
	if p.keep && p.byWriter {
		s.keepPage(p)
	} else if p.keep && s.residence.spareBytes.Load() > 0 {
		s.writer.Lock()
		defer s.writer.Unlock()
		s.keepPage(p)
	}
	return nil
}

func (p *page) scan(from image.Image) error {
	isPrimary, number, scan := p.index == p.view.primary, p.index.disk.number, from.Scan
	if isPrimary {
		number = p.view.partial.Load().number
	}
	if p.backward {
		scan = from.ScanBackward
	}
	prefix := string(number.rowPrefix())
	err := scan(image.Span{From: prefix + p.low, To: prefix + p.high}, func(key, stored []byte) error {
		e := pageEntry{successor: string(key[len(prefix):]) + "\x00"}
		switch {
		case len(p.entries) == p.maxRows || p.bytes >= p.maxBytes:
			p.endBefore(&e)
			return errEnough
		case isPrimary:
			e.savedRow = savedRow{e.indexKey(), value.Row(stored)}
		default:
			e.key = string(stored)
		}
		p.entries, p.bytes = append(p.entries, e), p.bytes+len(key)+len(stored)
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func (p *page) endBefore(e *pageEntry) {
	switch {
	case p.byKey:
	case p.backward:
		p.low = e.successor
	default:
		p.high = e.indexKey()
	}
}

// fetch gets the rows that the entries name, unless memory has them.
func (p *page) fetch(from image.Image, floor lsn.Position, helpers chan struct{}) error {
	absent := make([]savedRow, 0, len(p.entries))
	for i := range p.entries {
		e := &p.entries[i]
		e.known, _ = p.view.knows(e.key, floor)
		if !e.known {
			absent = append(absent, e.savedRow)
		}
	}
	absent, err := getRows(from, p.view.partial.Load().number, absent, p.maxBytes, helpers)
	for i := range p.entries {
		switch e := &p.entries[i]; {
		case e.known:
		case len(absent) == 0:
			p.endBefore(e)
			p.entries = p.entries[:i]
			return err
		default:
			e.row, absent = absent[0].row, absent[1:]
			p.bytes += len(e.row)
		}
	}
	return err
}

// preferMemory leaves the primary index's known rows to the cursor. Any other may lack them, as bare rows or because it was dropped,
// so they are taken from the primary one. The image's entries may be behind those rows, so each key is checked.
func (p *page) preferMemory(floor lsn.Position) {
	v := p.view
	for i := range p.entries {
		if e := &p.entries[i]; !e.known {
			e.known, _ = v.knows(e.key, floor)
		}
	}
	var scratch batch
	for i := range p.entries {
		e := &p.entries[i]
		if e.known && (p.index != v.primary || p.byKey) {
			e.row = v.storedAt(e.key, p.at)
		} else if e.known {
			e.row = ""
		}
		scratch.text = scratch.text[:0]
		if e.row != "" && p.index != v.primary && p.index.keyOf(&scratch, e.row) != e.indexKey() {
			e.row = ""
		}
	}
}

// keepPage needs the writer's lock.
func (s *Store) keepPage(p *page) {
	v, whole := p.view, true
	if !s.isCurrent(v) || !slices.Contains(v.indexList(), p.index) {
		return
	}
	rows := make([]savedRow, 0, len(p.entries))
	for i := range p.entries {
		if e := &p.entries[i]; !e.known {
			rows = append(rows, e.savedRow)
		} else if still, _ := v.knows(e.key, s.horizon); !still {
			whole = false // It was evicted during the read.
		}
	}
	before := v.memory()
	defer func() { s.residence.readBytes += v.memory() - before }()
	s.install(v.table, rows)
	if whole && (p.cover || len(rows) == 0) {
		s.takeInPage(p)
		p.index.disk.covers.add(p.low, p.high, v.partial.Load().lap.Load())
	}
}
