// Package sorted holds the rows that windows keep, in order and by rank, and says how far along an order they are known.
package sorted

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// MaxChunk bounds the rows that one insertion moves.
	MaxChunk = 128
	// Up to shortList digests are counted and not bisected, so that their cache misses overlap.
	shortList = 24
)

// Rows is a multiset of rows in the total order of its keys. Without keys it is a bag, in the order of a hash.
// A node has a few of them for each window, so it is kept small.
type Rows struct {
	Len int
	// Head is the first chunk, and nearly always the only one. No chunk but a lone head is empty.
	Head []Item
	tail *[][]Item
	// Keys is nil for a bag.
	Keys *[]value.Order
}

// Item is a row with a digest of its first sort key. The rows themselves are scattered and seldom
// in a cache, so a search reads one only where the digests tie.
type Item struct {
	Digest uint64
	Row    value.Row
}

// NewItem digests a row for an order.
func NewItem(order []value.Order, row value.Row) Item {
	if len(order) == 0 {
		return Item{Row: row}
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
	return Item{Digest: digest, Row: row}
}

// CompareKeys orders two items by keys alone, so different rows may tie.
func CompareKeys(order []value.Order, a, b Item) int {
	if a.Digest != b.Digest {
		return cmp.Compare(a.Digest, b.Digest)
	}
	if a.Row == b.Row {
		return 0
	}
	return value.CompareRows(order, a.Row, b.Row)
}

// Order is nil for a bag.
func (s *Rows) Order() []value.Order {
	if s.Keys == nil {
		return nil
	}
	return *s.Keys
}

// Item digests a row for the list's order.
func (s *Rows) Item(row value.Row) Item {
	if s.Keys == nil {
		return Item{Digest: xxhash.Sum64String(string(row)), Row: row}
	}
	return NewItem(*s.Keys, row)
}

// Compare is the list's total order.
func (s *Rows) Compare(a, b Item) int {
	if a.Digest != b.Digest {
		return cmp.Compare(a.Digest, b.Digest)
	}
	return value.CompareTotal(s.Order(), a.Row, b.Row)
}

func (s *Rows) precedes(a, b Item) bool { return s.Compare(a, b) < 0 }

func (s *Rows) chunks() int {
	if s.tail == nil {
		return 1
	}
	return 1 + len(*s.tail)
}

func (s *Rows) chunk(c int) *[]Item {
	if c == 0 {
		return &s.Head
	}
	return &(*s.tail)[c-1]
}

func (s *Rows) lastOf(c int) Item {
	chunk := *s.chunk(c)
	return chunk[len(chunk)-1]
}

// Reserve makes room in an empty list for the rows that are about to come.
func (s *Rows) Reserve(rows int) {
	if s.Len == 0 {
		s.Head = slices.Grow(s.Head, min(rows, MaxChunk))
	}
}

// Place is where a row is, or would go. Past the end it is one beyond the last chunk's last row.
type Place struct{ chunk, offset int }

// search finds the first item that has a greater digest, or has that digest and is reached. Among
// those with the digest, reached must be true for all that follow one for which it is.
func (s *Rows) search(digest uint64, reached func(value.Row) bool) (p Place) {
	if s.tail != nil {
		p.chunk = sort.Search(len(*s.tail), func(c int) bool {
			last := s.lastOf(c)
			return last.Digest > digest || last.Digest == digest && reached(last.Row)
		})
	}
	chunk := *s.chunk(p.chunk)
	p.offset = countBelow(chunk, digest)
	// Most digests are unique, so the first try is the place itself.
	if ties := chunk[p.offset:]; len(ties) > 0 && ties[0].Digest == digest && !reached(ties[0].Row) {
		p.offset += 1 + sort.Search(len(ties)-1, func(i int) bool { return ties[i+1].Digest != digest || reached(ties[i+1].Row) })
	}
	return p
}

func countBelow(items []Item, digest uint64) (n int) {
	for len(items) > shortList {
		if half := len(items) / 2; items[half].Digest < digest {
			n, items = n+half, items[half:]
		} else {
			items = items[:half]
		}
	}
	for i := range items {
		if items[i].Digest < digest {
			n++
		}
	}
	return n
}

// Locate finds where an item is, or would go.
func (s *Rows) Locate(it Item) Place {
	return s.search(it.Digest, func(other value.Row) bool { return value.CompareTotal(s.Order(), other, it.Row) >= 0 })
}

// ItemAt is the item at a place, which has no row at the end.
func (s *Rows) ItemAt(p Place) Item {
	if chunk := *s.chunk(p.chunk); p.offset < len(chunk) {
		return chunk[p.offset]
	}
	return Item{}
}

// Get is the row at a place, or no row at the end.
func (s *Rows) Get(p Place) value.Row { return s.ItemAt(p).Row }

// MustFind locates a row that an operator's input has taken back, and so gave earlier.
func (s *Rows) MustFind(row value.Row) Place {
	p := s.Locate(s.Item(row))
	if s.Get(p) != row {
		panic("window: a row was taken back that was never given")
	}
	return p
}

// FindByKeys locates the row that ties with another on every key, where the keys are unique.
func (s *Rows) FindByKeys(row value.Row) (p Place, found bool) {
	it := s.Item(row)
	p = s.search(it.Digest, func(other value.Row) bool {
		outcome := CompareKeys(s.Order(), Item{Digest: it.Digest, Row: other}, it)
		found = found || outcome == 0
		return outcome >= 0
	})
	return p, found
}

// Rank counts the rows before a place.
func (s *Rows) Rank(p Place) int {
	for c := range p.chunk {
		p.offset += len(*s.chunk(c))
	}
	return p.offset
}

// PlaceOf is the inverse of Rank.
func (s *Rows) PlaceOf(rank int) Place {
	c := 0
	for last := s.chunks() - 1; c < last && rank >= len(*s.chunk(c)); c++ {
		rank -= len(*s.chunk(c))
	}
	return Place{c, rank}
}

// At is the row with a rank, or no row past the end.
func (s *Rows) At(rank int) value.Row { return s.Get(s.PlaceOf(rank)) }

// Insert adds a row, and returns its place.
func (s *Rows) Insert(row value.Row) Place { return s.InsertItem(s.Item(row)) }

// InsertItem is Insert for a row that has its digest.
func (s *Rows) InsertItem(it Item) Place {
	// Rows are often read in order, and then belong at the end.
	last := s.chunks() - 1
	p := Place{last, len(*s.chunk(last))}
	if s.Len > 0 && s.precedes(it, s.lastOf(last)) {
		p = s.Locate(it)
	}
	s.Len++
	if chunk := *s.chunk(p.chunk); len(chunk) == MaxChunk {
		if s.tail == nil {
			s.tail = new([][]Item)
		}
		// A row that goes last starts a chunk, so that reading in order leaves them all full.
		keep := max(MaxChunk/2, p.offset/MaxChunk*MaxChunk)
		*s.tail = slices.Insert(*s.tail, p.chunk, append(make([]Item, 0, MaxChunk), chunk[keep:]...))
		*s.chunk(p.chunk) = slices.Delete(chunk, keep, MaxChunk)
		if p.offset >= keep {
			p = Place{p.chunk + 1, p.offset - keep}
		}
	}
	chunk := s.chunk(p.chunk)
	*chunk = slices.Insert(*chunk, p.offset, it)
	return p
}

// RemoveAt takes out the row at a place.
func (s *Rows) RemoveAt(p Place) {
	s.Len--
	chunk := s.chunk(p.chunk)
	if *chunk = slices.Delete(*chunk, p.offset, p.offset+1); len(*chunk) > 0 || s.tail == nil {
		return
	}
	if p.chunk == 0 {
		s.Head, p.chunk = (*s.tail)[0], 1
	}
	s.dropChunks(p.chunk, p.chunk+1)
}

// dropChunks takes out some chunks after the head.
func (s *Rows) dropChunks(from, to int) {
	if *s.tail = slices.Delete(*s.tail, from-1, to-1); len(*s.tail) == 0 {
		s.tail = nil
	}
}

// Swap puts a row in the place of one with the same unique keys, and returns that.
func (s *Rows) Swap(p Place, row value.Row) (old Item) {
	it := &(*s.chunk(p.chunk))[p.offset]
	old, it.Row = *it, row
	return old
}

// Overwrite puts an item at p, if it sorts there as well as the one that it replaces.
func (s *Rows) Overwrite(p Place, it Item) bool {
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

// Apply makes a change, and returns the ranks that its old row had and its new row has.
func (s *Rows) Apply(c entry.Change) (from, to int) {
	if c.Old == "" {
		return 0, s.Rank(s.Insert(c.New))
	}
	p := s.MustFind(c.Old)
	if from = s.Rank(p); c.New == "" {
		s.RemoveAt(p)
		return from, 0
	}
	return from, s.Rank(s.Replace(p, s.Item(c.New)))
}

// Replace takes out the row at p, and puts in another. It returns its place.
func (s *Rows) Replace(p Place, it Item) Place {
	if s.Overwrite(p, it) {
		return p
	}
	s.RemoveAt(p)
	return s.InsertItem(it)
}

// Truncate drops the rows from p on.
func (s *Rows) Truncate(p Place) {
	s.Len = s.Rank(p)
	chunk := s.chunk(p.chunk)
	if *chunk = slices.Delete(*chunk, p.offset, len(*chunk)); s.tail != nil {
		s.dropChunks(max(1, p.chunk+min(p.offset, 1)), s.chunks())
	}
}

// From yields the items from a place on.
func (s *Rows) From(p Place) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for offset, c := p.offset, p.chunk; c < s.chunks(); offset, c = 0, c+1 {
			for _, it := range (*s.chunk(c))[offset:] {
				if !yield(it) {
					return
				}
			}
		}
	}
}

// All yields the rows in order.
func (s *Rows) All() iter.Seq[value.Row] {
	return func(yield func(value.Row) bool) {
		for it := range s.From(Place{}) {
			if !yield(it.Row) {
				return
			}
		}
	}
}

// Slice copies the list.
func (s *Rows) Slice() []value.Row {
	return slices.AppendSeq(make([]value.Row, 0, s.Len), s.All())
}

// Update is apply for a caller that needs no ranks. Each of those counts through all the chunks before it.
func (s *Rows) Update(c entry.Change) {
	switch {
	case c.Old == "":
		s.Insert(c.New)
	case c.New == "":
		s.RemoveAt(s.MustFind(c.Old))
	default:
		s.Replace(s.MustFind(c.Old), s.Item(c.New))
	}
}
