package store

import (
	"errors"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// page is one read of an index from the image.
type page struct {
	view     *view
	index    *index
	at       lsn.Position
	backward bool
	maxRows  int
	// keep has its rows installed, if there is room, and cover has its interval covered too.
	keep, cover bool

	// The interval is cut short if it has more than maxRows.
	low, high, askedLow, askedHigh string
	// entries are in the order of the walk. With what the index has in memory, they are all rows of the interval.
	entries []pageEntry
}

// pageEntry is an entry of the image. Its row is the one that has the key at the page's position, and is none if the cursor will find it.
type pageEntry struct {
	// successor is the key in the index, and a zero.
	successor string
	savedRow
	// known is set if the row is from memory, and fetched if it took a read of its own.
	known, fetched bool
}

func (e *pageEntry) indexKey() string { return e.successor[:len(e.successor)-1] }

var errEnough = errors.New("the scan has found enough")

// readPage holds its pin throughout. So a row that changes meanwhile stays known, and a row that is
// not known after it was read was the same all the time.
func (s *Store) readPage(p *page) error {
	pin := s.pinImage()
	floor := p.view.partial.Load().floor(pin.Position())
	s.disk.pageReads <- struct{}{}
	edition := s.disk.packing.edition.Load()
	err := s.disk.read(func(from image.Image) error {
		if err := p.scan(from); err != nil || p.index == p.view.primary {
			return err
		}
		return p.fetch(&s.disk, from, floor, edition)
	})
	<-s.disk.pageReads
	if err != nil {
		pin.Release()
		return err
	}
	s.offerToPack(p, edition)
	p.preferMemory(floor)
	s.offerPage(p, pin)
	return nil
}

// expectedRows takes a page to be full if the one before it was.
func (p *page) expectedRows() int {
	if p.maxRows > firstPageRows {
		return p.maxRows
	}
	return 0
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
	var texts batch
	p.entries = make([]pageEntry, 0, p.expectedRows())
	err := scan(image.Span{From: prefix + p.low, To: prefix + p.high}, func(key, stored []byte) error {
		e := pageEntry{successor: texts.join(tree.Borrow(key[len(prefix):]), "\x00")}
		switch {
		case len(p.entries) == p.maxRows && p.backward:
			p.low = e.successor
			return errEnough
		case len(p.entries) == p.maxRows:
			p.high = e.indexKey()
			return errEnough
		case isPrimary:
			e.savedRow = savedRow{e.indexKey(), value.Row(stored)}
		case strings.HasPrefix(tree.Borrow(stored), packedMark):
			e.row = value.Row(stored[len(packedMark):])
			texts.renew(longKeyBytes)
			e.key = p.view.primary.keyOf(&texts, e.row)
		default:
			e.key = texts.join(tree.Borrow(stored), "")
		}
		p.entries = append(p.entries, e)
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// fetch gets the rows that the entries of a secondary index name, unless memory has them.
func (p *page) fetch(d *disk, from image.Image, floor lsn.Position, edition uint64) error {
	var absent []savedRow
	number, lately := p.view.partial.Load().number, d.fetched()
	dropped := !slices.Contains(p.view.indexList(), p.index) // Then its packed rows may be old ones.
	for i := range p.entries {
		e := &p.entries[i]
		e.known, _ = p.view.knows(e.key, floor)
		if e.known || e.row != "" && !dropped {
			continue
		}
		e.row = lately.find(number, edition, e.key)
		if e.row == "" {
			absent, e.fetched = append(absent, e.savedRow), true
		}
	}
	err := getRows(from, number, absent, d.pageHelpers)
	lately.add(number, edition, absent)
	for i := range p.entries {
		if e := &p.entries[i]; e.fetched {
			e.row, absent = absent[0].row, absent[1:]
		}
	}
	return err
}

// preferMemory leaves known rows to the cursor. But an index that was dropped lacks the rows that were installed since, so
// they are taken from the primary one. Its entries in the image are no longer kept current either, so each key is checked.
func (p *page) preferMemory(floor lsn.Position) {
	v := p.view
	for i := range p.entries {
		if e := &p.entries[i]; !e.known {
			e.known, _ = v.knows(e.key, floor)
		}
	}
	dropped := !slices.Contains(v.indexList(), p.index)
	var scratch batch
	for i := range p.entries {
		e := &p.entries[i]
		if e.known && dropped {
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

func (s *Store) keepPage(p *page) {
	s.writer.Lock()
	defer s.writer.Unlock()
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
		p.index.disk.covers.add(p.low, p.high, v.partial.Load().lap.Load())
	}
}
