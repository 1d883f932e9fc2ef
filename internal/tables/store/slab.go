package store

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/large"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	offsetBits = 18
	// A table's slabs grow with it, from minSlabBytes to maxSlabBytes.
	minSlabBytes = 1 << 10
	maxSlabBytes = 1 << offsetBits
	// A row of more than loneBytes has a slab to itself, so that no slab ends in much unused room.
	loneBytes   = maxSlabBytes / 16
	headerBytes = 4 + 2
)

// header comes before each row, and only the writer looks at it. It has the number of the row's
// version, which is none once the row is no longer current there, and the size of its place.
type header [headerBytes]byte

func (h *header) version() uint32 { return binary.LittleEndian.Uint32(h[:]) }
func (h *header) size() int       { return int(binary.LittleEndian.Uint16(h[4:])) }

func (h *header) set(version uint32, size int) {
	binary.LittleEndian.PutUint32(h[:], version)
	binary.LittleEndian.PutUint16(h[4:], uint16(size))
}

// disown keeps a superseded row from being moved. It is apart from slabs.supersede because it misses
// the cache, and different rows may be disowned at once.
func (h *header) disown() { binary.LittleEndian.PutUint32(h[:], none) }

// place is where a row lies: the number of its slab, its offset and its size. A lone row has size 0.
type place uint64

func placeAt(slab uint32, offset, size int) place {
	return place(slab)<<(2*offsetBits) | place(offset)<<offsetBits | place(size)
}

func (p place) slab() uint32 { return uint32(p >> (2 * offsetBits)) }
func (p place) offset() int  { return int(p >> offsetBits % maxSlabBytes) }
func (p place) size() int    { return int(p % maxSlabBytes) }

// slabs holds a table's rows, in blocks without pointers. With an allocation for each row, the
// collector misses the cache ten million times in every cycle.
//
// A slab is only appended to, and it is ordinary memory, so a row that was read from it stays good
// for ever, and keeps the whole slab alive. Room is won back by moving a slab's current rows out and
// retiring it. Once the horizon has passed that moment, no reader has one of its places in hand and
// its other rows are out of reach, so its number is used again.
type slabs struct {
	// blocks is all that readers use.
	blocks pool[block]

	usage []slabUsage // by number
	// byBoundary lists the slabs of the full size, for Store.Slab.
	byBoundary map[uintptr]string
	// open is the slab that is being filled, if room is not 0.
	open uint32
	room int
	// currentBytes and usedBytes add up usage.
	currentBytes, usedBytes int
	retired                 queue[retiredSlab]
}

// block is a slab's memory. That of a lone row has only its header, since the row may later be held in
// less memory, while readers look at it.
type block struct {
	bytes []byte
	lone  atomic.Pointer[value.SharedRow]
}

// slabUsage counts the bytes of a slab's rows, with their headers. It is zero for a retired slab.
type slabUsage struct{ current, used int }

type retiredSlab struct {
	at     lsn.Position
	number uint32
}

func (s *slabs) row(p place) value.Row {
	b := s.blocks.at(p.slab())
	if p.size() == 0 {
		return b.lone.Load().Row()
	}
	return value.Row(tree.Borrow(b.bytes[p.offset()+headerBytes:][:p.size()]))
}

// span is the memory of a row and its header. That of a lone row is only the header.
func (s *slabs) span(p place) prefetch.Span {
	return prefetch.Bytes(s.header(p), uintptr(headerBytes+p.size()))
}

// share makes a superseded lone row use the large values of the one before it, and gives the bytes that this saves.
func (s *slabs) share(p, before place) (bytes int) {
	if p.size() > 0 || before.size() > 0 {
		return 0
	}
	row, bytes := s.blocks.at(before.slab()).lone.Load().Next(s.row(p))
	s.blocks.at(p.slab()).lone.Store(row)
	return bytes
}

func (s *slabs) header(p place) *header { return (*header)(s.blocks.at(p.slab()).bytes[p.offset():]) }

// reserve makes room for a row, which put must then fill.
func (s *slabs) reserve(rowBytes int) place {
	var number uint32
	bytes := headerBytes + rowBytes
	if rowBytes > loneBytes {
		number, rowBytes = s.add(make([]byte, headerBytes)), 0
	} else {
		if s.room < bytes {
			s.room = max(s.nextBytes(), bytes)
			s.open = s.add(make([]byte, s.room))
		}
		number, s.room = s.open, s.room-bytes
	}
	u := &s.usage[number]
	p := placeAt(number, u.used, rowBytes)
	u.current, u.used = u.current+bytes, u.used+bytes
	s.currentBytes, s.usedBytes = s.currentBytes+bytes, s.usedBytes+bytes
	return p
}

// nextBytes is the size of the next slab.
func (s *slabs) nextBytes() int { return min(max(s.currentBytes/4, minSlabBytes), maxSlabBytes) }

func (s *slabs) add(bytes []byte) (number uint32) {
	number = s.blocks.take()
	s.blocks.at(number).bytes = bytes
	if int(number) == len(s.usage) {
		s.usage = append(s.usage, slabUsage{})
	}
	s.list(s.blocks.at(number).bytes)
	return number
}

// put copies a version's row to its place, unless it is there, and gives the copy. Different places may be put at once.
func (s *slabs) put(p place, version uint32, row value.Row) value.Row {
	b := s.blocks.at(p.slab())
	record := b.bytes[p.offset():]
	(*header)(record).set(version, p.size())
	if p.size() == 0 {
		b.lone.Store(value.Unshared(value.Row(tree.Borrow(append(large.Grow(nil, len(row)), row...)))))
	} else if address(tree.Borrow(record[headerBytes:])) != address(string(row)) {
		copy(record[headerBytes:], row)
	}
	return s.row(p)
}

// supersede notes that a row is no longer current. It stays readable. A slab that is left with
// nothing current is retired.
func (s *slabs) supersede(p place, at lsn.Position) {
	u, bytes := &s.usage[p.slab()], headerBytes+p.size()
	if p.size() == 0 {
		bytes += len(s.row(p))
	}
	u.current, s.currentBytes = u.current-bytes, s.currentBytes-bytes
	if u.current > 0 {
		return
	}
	if p.slab() == s.open {
		s.room = 0
	}
	s.usedBytes, *u = s.usedBytes-u.used, slabUsage{}
	s.retired.push(retiredSlab{at, p.slab()})
}

// emptiest finds the slab with the least share of current bytes, leaving out the one being filled.
func (s *slabs) emptiest() (number uint32, share float64) {
	share = 1
	for i, u := range s.usage {
		if float64(u.current) < share*float64(u.used) && (uint32(i) != s.open || s.room == 0) {
			number, share = uint32(i), float64(u.current)/float64(u.used)
		}
	}
	return number, share
}

// evacuate moves the current rows out of a slab that has other rows too, which retires it.
func (s *slabs) evacuate(number uint32, at lsn.Position, moved func(version uint32, to place)) {
	for offset := 0; s.usage[number].current > 0; {
		h := s.header(placeAt(number, offset, 0))
		if h.version() != none {
			from, to := placeAt(number, offset, h.size()), s.reserve(h.size())
			s.put(to, h.version(), s.row(from))
			moved(h.version(), to)
			h.disown()
			s.supersede(from, at)
		}
		offset += headerBytes + h.size()
	}
}

// release lets go of the slabs that were retired before the horizon.
func (s *slabs) release(horizon lsn.Position) {
	for {
		r, found := s.retired.popIf(func(r retiredSlab) bool { return r.at < horizon })
		if !found {
			return
		}
		b := s.blocks.at(r.number)
		s.unlist(b.bytes)
		b.bytes = nil
		b.lone.Store(nil)
		s.blocks.give(r.number)
	}
}
