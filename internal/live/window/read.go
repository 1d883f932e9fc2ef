package window

import (
	"errors"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/live/ledger"
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// allRows is a count of rows that no read reaches.
const allRows = math.MaxInt32

// wanted says which of a scanner's rows to read: those after one extent, up to another. The read
// stops early once it has enough, though never amid ties.
type wanted struct {
	order       []value.Order
	after, upTo sorted.Extent
	enough      int
	// most, if set, ends a read without an order, and leaves its extent unknown.
	most int
	// each, if set, takes the rows as they come.
	each rowTaker
}

type rowTaker interface {
	takeRow(p *Pass, s *scanner, row value.Row) error
}

var everything = wanted{upTo: sorted.Whole, enough: allRows}

// reading is one read of the store. A Pass reuses them, and has several since reads nest.
type reading struct {
	wanted
	pass            *Pass
	scanner         *scanner
	request         access.Request
	yield           func(value.Row) bool
	examine, expect func(int) error
	// excused says whether the work around the read is.
	excused bool

	rows    []sorted.Item
	bytes   int
	reached sorted.Extent
	err     error
}

// read gives the wanted rows in their order, and how far they go. The rows are still the store's,
// their list is lent by p.items, and their digests are of w.order.
func (s *scanner) read(p *Pass, w wanted) (rows []sorted.Item, reached sorted.Extent, err error) {
	if s.ranges.Len() == 0 {
		s.lookedAt = 0
		return nil, sorted.Whole, nil
	}
	looked := p.lookedAt
	if rows, reached, err = s.readRanges(p, s.ranges.List(), w); err == nil {
		s.traceRest()
	}
	s.noteRead(w.after.Empty(), p.lookedAt-looked)
	return rows, reached, err
}

// readRanges is read for some ranges within the scanner's.
func (s *scanner) readRanges(p *Pass, ranges []access.Range, w wanted) (rows []sorted.Item, reached sorted.Extent, err error) {
	r := p.newReading()
	r.wanted, r.scanner, r.rows, r.reached = w, s, p.items.take(), sorted.Whole
	r.request = access.Request{Table: s.scan.Table.ID, Ranges: ranges, Derived: s.scan.Derived, Order: w.order, Examined: r.examine}
	if !w.after.Empty() {
		r.request.After = appendKeys(make([]value.Value, 0, len(w.order)), w.after.Last.Row, w.order)
	}
	if p.allowance > 0 {
		r.request.Expected = r.expect
	}
	r.excused = s.excuse(p)
	err = p.Reader.Read(&r.request, r.yield)
	if p.resume(r.excused); r.err != nil {
		err = r.err
	}
	rows, reached = r.rows, r.reached
	*r = reading{pass: p, yield: r.yield, examine: r.examine, expect: r.expect}
	p.readings = append(p.readings, r)
	return rows, reached, err
}

var errCounted = errors.New("window: an index has counted the rows")

// hasRows reports whether the ranges have about so many rows, or more. It reads only what no index can count.
func (s *scanner) hasRows(p *Pass, rows int) (bool, error) {
	for _, r := range s.ranges.List() {
		request := access.Request{Table: s.scan.Table.ID, Ranges: []access.Range{r}, Derived: s.scan.Derived, Examined: p.look}
		request.Expected = func(counted int) error {
			rows -= counted
			return errCounted
		}
		err := p.Reader.Read(&request, func(value.Row) bool {
			rows--
			return rows > 0
		})
		if errors.Is(err, errCounted) {
			err = p.look(1)
		}
		if err != nil || rows <= 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// noteRead records what reading everything costs. A limit may take several reads to do that.
func (s *scanner) noteRead(fromStart bool, lookedAt int) {
	if fromStart {
		s.starting, s.lookedAt = true, int32(s.ranges.Len())
	}
	if s.starting {
		s.lookedAt = int32(min(int(s.lookedAt)+lookedAt, math.MaxInt32))
		// Reading again costs as much as this did, so it is spread over as many new cells.
		s.maxLinks = int32(min(2*s.links()+32+int(s.lookedAt)/16, math.MaxInt32))
	}
}

func (p *Pass) newReading() *reading {
	if last := len(p.readings) - 1; last >= 0 {
		r := p.readings[last]
		p.readings = slices.Delete(p.readings, last, last+1)
		return r
	}
	r := &reading{pass: p, examine: p.examine, expect: p.expect}
	r.yield = r.take
	return r
}

func (r *reading) take(row value.Row) bool {
	p, it := r.pass, sorted.NewItem(r.order, row)
	if !r.upTo.Covers(r.order, it) {
		r.reached = r.upTo
		return false
	}
	if len(r.rows) >= r.enough && sorted.CompareKeys(r.order, it, r.rows[len(r.rows)-1]) != 0 {
		r.reached = sorted.Extent{Last: r.rows[len(r.rows)-1]}
		r.reached.Last.Row = p.keep(r.reached.Last.Row)
		return false
	}
	keep, err := r.scanner.admits(p, row, r.excused)
	switch {
	case !keep:
	case r.each != nil:
		inside := p.resume(r.excused)
		err = r.each.takeRow(p, r.scanner, row)
		p.resume(inside)
	default:
		r.rows, r.bytes = append(r.rows, it), r.bytes+rowBytes(row)
		// Whoever takes the rows will be charged for them. This only stops a read that is too large.
		if p.madeBytes += rowBytes(row); !r.excused {
			err = p.afford(r.bytes)
		} else if r.bytes > p.set.config.HeldBytes {
			err = ledger.ErrFull
		}
	}
	r.err = err
	return err == nil && (r.most == 0 || len(r.rows) < r.most)
}
