package store

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// A stream's pages double from firstPageRows to maxPageRows.
	firstPageRows, maxPageRows = 64, 1024
	// A page ends at its share of allPageBytes, within these bounds. It always has room for one row.
	allPageBytes, minPageBytes, maxPageBytes = 8 << 20, 2 << 10, 1 << 20
	// keptRows is how many rows one read may bring into memory. A scan would push out what others need.
	keptRows = 256
)

// coldWalk is a stream's place in an index of a partial table. It goes from stretch to stretch, each a cover or a page.
// In a page, the cursor walks what memory has between one of the page's rows and the next.
type coldWalk struct {
	// The keys from low until just before high are left, and the stretch ends at edge.
	low, high, edge string
	rows            []pageEntry
	pageRows        int
}

func (r *reading) startCold(s *stream) {
	s.cold = coldWalk{low: tree.Borrow(s.bounds.low), high: tree.Borrow(s.bounds.high), pageRows: r.snapshot.store.firstPageRows}
	s.cold.edge = s.cold.end(s.path.backward)
	if s.cold.low >= s.cold.high {
		r.seek(s)
		return
	}
	if r.isPoint(s) { // A row that is there needs no cover.
		r.seek(s)
		peek := s.cursor
		if slot, found := peek.Next(); found {
			r.partial.touch(slot)
			return
		}
	}
	r.startStretch(s)
}

func (r *reading) isPoint(s *stream) bool {
	return s.path.index == r.view.primary && s.path.index.isUnique() && s.path.pinned == len(s.path.index.columns)
}

func (w *coldWalk) end(backward bool) string {
	if backward {
		return w.low
	}
	return w.high
}

// nextCold is called when the cursor has ended. It starts the cursor on what follows, and may give a stored row that comes first.
func (r *reading) nextCold(s *stream) (row value.Row, more bool) {
	w := &s.cold
	before, after := w.edge, w.edge
	if len(w.rows) > 0 {
		first := &w.rows[0]
		row, before, after, w.rows = first.row, first.indexKey(), first.successor, w.rows[1:]
	}
	if s.path.backward {
		w.high = before
	} else {
		w.low = after
	}
	switch {
	case row != "":
		r.seek(s)
	case w.low < w.high:
		r.startStretch(s)
	default:
		return "", false
	}
	return row, true
}

func (r *reading) startStretch(s *stream) {
	w, covers := &s.cold, &s.path.index.disk.covers
	var c *cover
	if s.path.backward {
		c = covers.before(w.high)
	} else {
		c = covers.at(w.low)
	}
	stretch := coldWalk{low: w.low, high: w.high}
	if c != nil {
		if lap := r.partial.lap.Load(); c.usedLap.Load() != lap {
			c.usedLap.Store(lap)
		}
		stretch.low, stretch.high = max(w.low, c.low), min(w.high, c.high)
	} else if p := r.awaitPage(s); p != nil {
		stretch.low, stretch.high = p.low, p.high
		w.rows = slices.DeleteFunc(p.entries, func(e pageEntry) bool { return e.row == "" })
	}
	w.edge = stretch.end(s.path.backward)
	r.seek(s)
}

// seek starts the cursor on the keys up to the page's next row, or else to the end of the stretch.
func (r *reading) seek(s *stream) {
	w := &s.cold
	before, after := w.edge, w.edge
	if len(w.rows) > 0 {
		before, after = w.rows[0].indexKey(), w.rows[0].successor
	}
	if s.path.backward {
		s.cursor.Seek(s.path.index.tree, after, w.high, r.snapshot.position, true)
	} else {
		s.cursor.Seek(s.path.index.tree, w.low, before, r.snapshot.position, false)
	}
}

// awaitPage gives nil if the read has failed.
func (r *reading) awaitPage(s *stream) *page {
	s.cursor.Close()
	w := &s.cold
	p := &page{
		index: s.path.index, backward: s.path.backward, maxRows: w.pageRows, keep: r.mayKeep > 0, cover: !r.isPoint(s),
		low: strings.Clone(w.low), high: strings.Clone(w.high),
	}
	if !r.await(s, p) {
		return nil
	}
	w.pageRows = min(2*w.pageRows, maxPageRows)
	r.mayKeep -= max(len(p.entries), 1)
	return p
}

func (r *reading) pageShare() int { return min(max(r.share(allPageBytes), minPageBytes), maxPageBytes) }

// await has a page read for a stream, and reports whether the read goes on.
func (r *reading) await(s *stream, p *page) bool {
	p.view, p.at, p.maxBytes, p.byWriter = r.view, r.snapshot.position, r.pageShare(), r.byWriter
	// Rows that prove not to fit have been looked up in vain, so it asks for no more than are likely to.
	likely := max(1, p.maxBytes/max(r.view.meanRowBytes(), 1))
	p.maxRows, p.entries = min(p.maxRows, likely), p.entries[:min(len(p.entries), likely)]
	if r.request.Wait == nil {
		r.err = r.snapshot.store.readPage(p)
	} else {
		r.err = r.snapshot.store.readPageAside(p, r.request.Wait)
	}
	if r.err == nil {
		r.hold(&s.pageBytes, p.bytes)
	}
	return r.err == nil
}

// readPageAside has its own pin, since the caller may give up and release the one that covers the position.
func (s *Store) readPageAside(p *page, await wait.Func) error {
	pin, done := s.pinImage(), make(chan struct{})
	p.unwanted = make(chan struct{})
	var failure error
	go func() {
		defer close(done)
		defer pin.Release()
		failure = s.readPage(p)
	}()
	if err := await(wait.ForDisk, done); err != nil {
		close(p.unwanted)
		return err
	}
	return failure
}
