package store

import (
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// looseFromBytes is how much of a table's new rows is copied only at the commit. The last loose slab is never filled,
// which must not waste much of a transaction's memory.
const looseFromBytes = 2 * maxSlabBytes

// looseSlab holds new rows of open transactions, none of them current. It joins its table when the first is committed.
type looseSlab struct {
	bytes  []byte
	filled int
	number uint32 // none until then
}

// joined reports whether the slab is its table's. That may retire it, so the rows of later commits are copied out of it.
func (l *looseSlab) joined() bool { return l.number != none }

// looseRows is where the guesses on one table put their new rows.
type looseRows struct {
	bytes int
	last  *looseSlab
}

// put may move a change's new row to a loose slab.
func (l *looseRows) put(c *change) {
	if c.new == "" || len(c.new) > loneBytes {
		return
	}
	bytes := headerBytes + len(c.new)
	l.bytes += bytes
	if l.bytes <= looseFromBytes {
		return
	}
	if l.last == nil || l.last.joined() || l.last.filled+bytes > maxSlabBytes {
		l.last = &looseSlab{bytes: make([]byte, maxSlabBytes), number: none}
	}
	record := l.last.bytes[l.last.filled:][:bytes]
	(*header)(record).set(none, len(c.new))
	copy(record[headerBytes:], c.new)
	c.loose, c.newPlace = l.last, placeAt(0, l.last.filled, len(c.new))
	c.new = value.Row(tree.Borrow(record[headerBytes:]))
	l.last.filled += bytes
}

// placeFor gives the place of a change's new row, which put must then fill.
func (s *slabs) placeFor(c *change) place {
	l := c.loose
	if l == nil {
		return s.reserve(len(c.new))
	}
	if !l.joined() {
		l.number = s.add(l.bytes)
		s.usage[l.number].used = maxSlabBytes
		s.usedBytes += maxSlabBytes
	}
	s.usage[l.number].current += headerBytes + len(c.new)
	s.currentBytes += headerBytes + len(c.new)
	return placeAt(l.number, c.newPlace.offset(), len(c.new))
}
