package store

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// A stream's pages double from firstPageRows to maxPageRows, as long as they have about pageBytes at most.
	firstPageRows, maxPageRows, pageBytes = 64, 1024, 1 << 20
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
	if r.beginWalk(s) {
		r.startStretch(s)
	}
}

// beginWalk reports whether the stream needs a stretch. If not, its cursor is started.
func (r *reading) beginWalk(s *stream) bool {
	s.cold = coldWalk{low: tree.Borrow(s.bounds.low), high: tree.Borrow(s.bounds.high), pageRows: r.snapshot.store.firstPageRows}
	s.cold.edge = s.cold.end(s.path.backward)
	if s.cold.low >= s.cold.high {
		r.seek(s)
		return false
	}
	if r.isPoint(s) { // A row that is there needs no cover.
		r.seek(s)
		peek := s.cursor
		if slot, found := peek.Next(); found {
			r.partial.touch(slot)
			return false
		}
	}
	return true
}

// coverAhead gives the cover that the stream's walk goes on in, or nil.
func (s *stream) coverAhead() *cover {
	if s.path.backward {
		return s.path.index.disk.covers.before(s.cold.high)
	}
	return s.path.index.disk.covers.at(s.cold.low)
}

func (r *reading) isPoint(s *stream) bool {
	return s.path.index == r.view.primary && !s.path.index.keyless && s.path.pinned == len(s.path.index.columns)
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
	w, c := &s.cold, s.coverAhead()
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
	p := r.takeEarlyPage(s)
	if p == nil {
		p = r.nextPage(s)
		later := r.laterPages(s)
		r.err = r.snapshot.store.readPages(append(later, p), r.request.Wait)
		r.earlyPages = append(r.earlyPages, later...)
	}
	if r.err != nil {
		r.earlyPages = nil
		return nil
	}
	s.cold.pageRows = min(2*s.cold.pageRows, maxPageRows)
	r.mayKeep -= max(len(p.entries), 1)
	return p
}

func (r *reading) nextPage(s *stream) *page {
	w, fitting := &s.cold, pageBytes*r.view.rows.Load()/max(r.view.rowBytes.Load(), 1)
	p := &page{
		view: r.view, index: s.path.index, at: r.snapshot.position, backward: s.path.backward,
		maxRows: max(1, min(w.pageRows, int(fitting))), keep: r.mayKeep > 0, cover: !r.isPoint(s),
		low: strings.Clone(w.low), high: strings.Clone(w.high),
	}
	p.askedLow, p.askedHigh = p.low, p.high
	return p
}

// laterPages gives the first pages that the ranges after a stream's will need, so that their waits overlap.
func (r *reading) laterPages(current *stream) (pages []*page) {
	if current.number < r.lookedAhead || current.number == len(r.plan.Ranges)-1 {
		return nil
	}
	r.earlyPages, r.lookedAhead = nil, min(current.number+maxPageReads, len(r.plan.Ranges))
	var s stream
	defer s.cursor.Close()
	for i := current.number + 1; i < r.lookedAhead; i++ {
		r.aim(&s, i)
		if r.beginWalk(&s) && s.coverAhead() == nil {
			pages = append(pages, r.nextPage(&s))
		}
	}
	return pages
}

// takeEarlyPage gives nil unless what is left of a stream has had its first page read.
func (r *reading) takeEarlyPage(s *stream) *page {
	for i, p := range r.earlyPages {
		if p.index == s.path.index && p.backward == s.path.backward && p.askedLow == s.cold.low && p.askedHigh == s.cold.high {
			r.earlyPages = slices.Delete(r.earlyPages, i, i+1)
			return p
		}
	}
	return nil
}

// readPages has its own pin, since the caller may give up and release the one that covers the position.
func (s *Store) readPages(pages []*page, await wait.Func) error {
	read := func() error {
		var others errgroup.Group
		for _, p := range pages[1:] {
			others.Go(func() error { return s.readPage(p) })
		}
		return cmp.Or(s.readPage(pages[0]), others.Wait())
	}
	if await == nil {
		return read()
	}
	pin, done := s.pinImage(), make(chan struct{})
	var failure error
	go func() {
		defer close(done)
		defer pin.Release()
		failure = read()
	}()
	if err := await(wait.ForDisk, done); err != nil {
		return err
	}
	return failure
}
