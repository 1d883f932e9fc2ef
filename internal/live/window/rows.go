package window

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// maxChunk bounds the rows that one insertion moves.
	maxChunk = 128
	// Up to shortList digests are counted and not bisected, so that their cache misses overlap.
	shortList = 24
)

// sortedRows is a multiset of rows in the total order of its keys. Without keys it is a plain bag.
// A node has a few of them for each window, so it is kept small.
type sortedRows struct {
	len int
	// head is the first chunk, and nearly always the only one. No chunk but a lone head is empty.
	head []item
	tail *[][]item
	// keys is nil for a bag.
	keys *[]value.Order
}

// item is a row with a digest of its first sort key. The rows themselves are scattered and seldom
// in a cache, so a search reads one only where the digests tie.
type item struct {
	digest uint64
	row    value.Row
}

func newItem(order []value.Order, row value.Row) item {
	if len(order) == 0 {
		return item{row: row}
	}
	key := order[0]
	v := row.Value(key.Column)
	digest, reverse := ^uint64(0), key.NullsFirst
	if !v.IsNull() {
		digest, reverse = value.Rank(v), key.Descending
	}
	if reverse {
		digest = ^digest
	}
	return item{digest, row}
}

// compareKeys orders two items by keys alone, so different rows may tie.
func compareKeys(order []value.Order, a, b item) int {
	if a.digest != b.digest {
		return cmp.Compare(a.digest, b.digest)
	}
	if a.row == b.row {
		return 0
	}
	return value.CompareRows(order, a.row, b.row)
}

func (s *sortedRows) order() []value.Order {
	if s.keys == nil {
		return nil
	}
	return *s.keys
}

func (s *sortedRows) item(row value.Row) item { return newItem(s.order(), row) }

func (s *sortedRows) compare(a, b item) int {
	if a.digest != b.digest {
		return cmp.Compare(a.digest, b.digest)
	}
	return value.CompareTotal(s.order(), a.row, b.row)
}

func (s *sortedRows) precedes(a, b item) bool { return s.compare(a, b) < 0 }

func (s *sortedRows) chunks() int {
	if s.tail == nil {
		return 1
	}
	return 1 + len(*s.tail)
}

func (s *sortedRows) chunk(c int) *[]item {
	if c == 0 {
		return &s.head
	}
	return &(*s.tail)[c-1]
}

func (s *sortedRows) lastOf(c int) item {
	chunk := *s.chunk(c)
	return chunk[len(chunk)-1]
}

// reserve makes room in an empty list for the rows that are about to come.
func (s *sortedRows) reserve(rows int) {
	if s.len == 0 {
		s.head = slices.Grow(s.head, min(rows, maxChunk))
	}
}

// place is where a row is, or would go. Past the end it is one beyond the last chunk's last row.
type place struct{ chunk, offset int }

// search finds the first item that has a greater digest, or has that digest and is reached. Among
// those with the digest, reached must be true for all that follow one for which it is.
func (s *sortedRows) search(digest uint64, reached func(value.Row) bool) (p place) {
	if s.tail != nil {
		p.chunk = sort.Search(len(*s.tail), func(c int) bool {
			last := s.lastOf(c)
			return last.digest > digest || last.digest == digest && reached(last.row)
		})
	}
	chunk := *s.chunk(p.chunk)
	p.offset = countBelow(chunk, digest)
	// Most digests are unique, so the first try is the place itself.
	if ties := chunk[p.offset:]; len(ties) > 0 && ties[0].digest == digest && !reached(ties[0].row) {
		p.offset += 1 + sort.Search(len(ties)-1, func(i int) bool { return ties[i+1].digest != digest || reached(ties[i+1].row) })
	}
	return p
}

func countBelow(items []item, digest uint64) (n int) {
	for len(items) > shortList {
		if half := len(items) / 2; items[half].digest < digest {
			n, items = n+half, items[half:]
		} else {
			items = items[:half]
		}
	}
	for i := range items {
		if items[i].digest < digest {
			n++
		}
	}
	return n
}

func (s *sortedRows) locate(it item) place {
	return s.search(it.digest, func(other value.Row) bool { return value.CompareTotal(s.order(), other, it.row) >= 0 })
}

// itemAt is the item at a place, which has no row at the end.
func (s *sortedRows) itemAt(p place) item {
	if chunk := *s.chunk(p.chunk); p.offset < len(chunk) {
		return chunk[p.offset]
	}
	return item{}
}

// get is the row at a place, or no row at the end.
func (s *sortedRows) get(p place) value.Row { return s.itemAt(p).row }

// mustFind locates a row that an operator's input has taken back, and so gave earlier.
func (s *sortedRows) mustFind(row value.Row) place {
	p := s.locate(s.item(row))
	if s.get(p) != row {
		panic("window: a row was taken back that was never given")
	}
	return p
}

// findByKeys locates the row that ties with another on every key, where the keys are unique.
func (s *sortedRows) findByKeys(row value.Row) (p place, found bool) {
	it := s.item(row)
	p = s.search(it.digest, func(other value.Row) bool {
		outcome := compareKeys(s.order(), item{it.digest, other}, it)
		found = found || outcome == 0
		return outcome >= 0
	})
	return p, found
}

func (s *sortedRows) rank(p place) int {
	for c := range p.chunk {
		p.offset += len(*s.chunk(c))
	}
	return p.offset
}

func (s *sortedRows) placeOf(rank int) place {
	c := 0
	for last := s.chunks() - 1; c < last && rank >= len(*s.chunk(c)); c++ {
		rank -= len(*s.chunk(c))
	}
	return place{c, rank}
}

// at is the row with a rank, or no row past the end.
func (s *sortedRows) at(rank int) value.Row { return s.get(s.placeOf(rank)) }

func (s *sortedRows) insert(row value.Row) place { return s.insertItem(s.item(row)) }

func (s *sortedRows) insertItem(it item) place {
	// Rows are often read in order, and then belong at the end.
	last := s.chunks() - 1
	p := place{last, len(*s.chunk(last))}
	if s.len > 0 && s.precedes(it, s.lastOf(last)) {
		p = s.locate(it)
	}
	s.len++
	if chunk := *s.chunk(p.chunk); len(chunk) == maxChunk {
		if s.tail == nil {
			s.tail = new([][]item)
		}
		// A row that goes last starts a chunk, so that reading in order leaves them all full.
		keep := max(maxChunk/2, p.offset/maxChunk*maxChunk)
		*s.tail = slices.Insert(*s.tail, p.chunk, append(make([]item, 0, maxChunk), chunk[keep:]...))
		*s.chunk(p.chunk) = slices.Delete(chunk, keep, maxChunk)
		if p.offset >= keep {
			p = place{p.chunk + 1, p.offset - keep}
		}
	}
	chunk := s.chunk(p.chunk)
	*chunk = slices.Insert(*chunk, p.offset, it)
	return p
}

func (s *sortedRows) removeAt(p place) {
	s.len--
	chunk := s.chunk(p.chunk)
	if *chunk = slices.Delete(*chunk, p.offset, p.offset+1); len(*chunk) > 0 || s.tail == nil {
		return
	}
	if p.chunk == 0 {
		s.head, p.chunk = (*s.tail)[0], 1
	}
	s.dropChunks(p.chunk, p.chunk+1)
}

// dropChunks takes out some chunks after the head.
func (s *sortedRows) dropChunks(from, to int) {
	if *s.tail = slices.Delete(*s.tail, from-1, to-1); len(*s.tail) == 0 {
		s.tail = nil
	}
}

// swap puts a row in the place of one with the same unique keys, and returns that.
func (s *sortedRows) swap(p place, row value.Row) (old item) {
	it := &(*s.chunk(p.chunk))[p.offset]
	old, it.row = *it, row
	return old
}

// overwrite puts an item at p, if it sorts there as well as the one that it replaces.
func (s *sortedRows) overwrite(p place, it item) bool {
	chunk := *s.chunk(p.chunk)
	switch {
	case p.offset > 0 && s.precedes(it, chunk[p.offset-1]),
		p.offset == 0 && p.chunk > 0 && s.precedes(it, s.lastOf(p.chunk-1)),
		p.offset+1 < len(chunk) && s.precedes(chunk[p.offset+1], it),
		p.offset+1 == len(chunk) && p.chunk+1 < s.chunks() && s.precedes((*s.chunk(p.chunk + 1))[0], it):
		return false
	}
	chunk[p.offset] = it
	return true
}

// apply makes a change, and returns the ranks that its old row had and its new row has.
func (s *sortedRows) apply(c change) (from, to int) {
	if c.Old == "" {
		return 0, s.rank(s.insert(c.New))
	}
	p := s.mustFind(c.Old)
	from = s.rank(p)
	if c.New == "" {
		s.removeAt(p)
		return from, 0
	}
	return from, s.rank(s.replace(p, s.item(c.New)))
}

// replace takes out the row at p, and puts in another. It returns its place.
func (s *sortedRows) replace(p place, it item) place {
	if s.overwrite(p, it) {
		return p
	}
	s.removeAt(p)
	return s.insertItem(it)
}

// truncate drops the rows from p on.
func (s *sortedRows) truncate(p place) {
	s.len = s.rank(p)
	chunk := s.chunk(p.chunk)
	*chunk = slices.Delete(*chunk, p.offset, len(*chunk))
	if s.tail != nil {
		s.dropChunks(max(1, p.chunk+min(p.offset, 1)), s.chunks())
	}
}

func (s *sortedRows) from(p place) iter.Seq[item] {
	return func(yield func(item) bool) {
		for offset, c := p.offset, p.chunk; c < s.chunks(); offset, c = 0, c+1 {
			for _, it := range (*s.chunk(c))[offset:] {
				if !yield(it) {
					return
				}
			}
		}
	}
}

func (s *sortedRows) all() iter.Seq[value.Row] {
	return func(yield func(value.Row) bool) {
		for it := range s.from(place{}) {
			if !yield(it.row) {
				return
			}
		}
	}
}

func (s *sortedRows) slice() []value.Row {
	return slices.AppendSeq(make([]value.Row, 0, s.len), s.all())
}

// update is apply for a caller that needs no ranks. Each of those counts through all the chunks before it.
func (s *sortedRows) update(c change) {
	switch {
	case c.Old == "":
		s.insert(c.New)
	case c.New == "":
		s.removeAt(s.mustFind(c.Old))
	default:
		s.replace(s.mustFind(c.Old), s.item(c.New))
	}
}
