package tree

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// leaf is up to leafEntries sorted entries in one piece of memory without pointers, which does not
// change while a reader can reach it.
//
// After the header come a slot for each entry, the offset of each key's suffix, an interval for
// each stamped entry, the prefix that all keys share, and the suffixes. An entry that every reader
// sees needs no interval, and most are such.
type leaf []byte

const (
	// leafEntries is the width of the masks. It also keeps a leaf cheap to copy for one edit.
	leafEntries = 32
	// leafKeyBytes bounds the keys of a leaf that has several, so that offsets fit 16 bits.
	leafKeyBytes = 4096
	// A leaf is swept only once one in sweepShare of its entries is out of every reader's reach. Most
	// leaves are edited before that, which drops those entries for nothing.
	sweepShare = 3
)

// Offsets of the header's fields.
const (
	sizeAt      = 0  // uint32: bytes in the leaf
	prefixAt    = 4  // uint32: bytes in the prefix
	liveAt      = 8  // uint32: mask of the entries that have not ended
	stampedAt   = 12 // uint32: mask of the entries that have an interval
	newestAt    = 16 // uint64: the last position at which an entry began or ended
	countAt     = 24 // byte: number of entries
	classAt     = 25 // byte: the class of the leaf's memory in the arena, or 0 if it is not from there
	headerBytes = 26

	slotBytes, offsetBytes, stampBytes = 4, 2, 16
)

var le = binary.LittleEndian

// leafAt finds the leaf that starts at first. Nodes hold that one word, which they can swap
// atomically, and reach the entries without a second cache miss.
func leafAt(first *byte) leaf {
	return leafOfSize(first, int(le.Uint32(leafOfSize(first, headerBytes)[sizeAt:])))
}

func leafOfSize(first *byte, bytes int) leaf { return unsafe.Slice(first, bytes) }

// Borrow views bytes as a key. They must not change while the key is in use.
func Borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func (l leaf) count() int        { return int(l[countAt]) }
func (l leaf) live() uint32      { return le.Uint32(l[liveAt:]) }
func (l leaf) stamped() uint32   { return le.Uint32(l[stampedAt:]) }
func (l leaf) slot(i int) uint32 { return le.Uint32(l[headerBytes+slotBytes*i:]) }
func (l leaf) stamps() []byte    { return l[headerBytes+(slotBytes+offsetBytes)*l.count():] }

func readStamp(stamps []byte) (begin, end lsn.Position) {
	return lsn.Position(le.Uint64(stamps)), lsn.Position(le.Uint64(stamps[8:]))
}

// keys is the part of a leaf that holds its keys.
type keys struct {
	offsets          []byte
	prefix, suffixes string
}

func (l leaf) keys() keys {
	n := l.count()
	text := Borrow(l.stamps()[stampBytes*bits.OnesCount32(l.stamped()):])
	shared := le.Uint32(l[prefixAt:])
	return keys{l[headerBytes+slotBytes*n:][:offsetBytes*n], text[:shared], text[shared:]}
}

func (k *keys) suffix(i int) string {
	at := k.offsets[offsetBytes*i:]
	if len(at) == offsetBytes {
		return k.suffixes[le.Uint16(at):]
	}
	return k.suffixes[le.Uint16(at):le.Uint16(at[offsetBytes:])]
}

// rank counts the keys before key, and those equal to it if orEqual is set.
func (k *keys) rank(key string, orEqual bool) int {
	low, high := 0, len(k.offsets)/offsetBytes
	if start := key[:min(len(key), len(k.prefix))]; start != k.prefix {
		if start < k.prefix {
			return low
		}
		return high
	}
	key = key[len(k.prefix):]
	for low < high {
		middle := (low + high) / 2
		if precedes(k.suffix(middle), key, orEqual) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (k *keys) equal(i int, key string) bool {
	return len(key) >= len(k.prefix) && key[len(k.prefix):] == k.suffix(i) && key[:len(k.prefix)] == k.prefix
}

func precedes(a, b string, orEqual bool) bool {
	if orEqual {
		return a <= b
	}
	return a < b
}

// below is the mask of the first n entries.
func below(n int) uint32 { return uint32(uint64(1)<<n - 1) }

// visible is the mask of the entries that exist at a position. For a reader that has seen every
// change to the leaf, it costs the same however many entries have ended.
func (l leaf) visible(at lsn.Position) uint32 {
	if at >= lsn.Position(le.Uint64(l[newestAt:])) {
		return l.live()
	}
	mask, stamps := below(l.count()), l.stamps()
	for rest := l.stamped(); rest != 0; rest, stamps = rest&(rest-1), stamps[stampBytes:] {
		if begin, end := readStamp(stamps); at < begin || at >= end {
			mask &^= rest & -rest
		}
	}
	return mask
}

// unpacker decodes leaves into buffers that it reuses.
type unpacker struct {
	entries []Entry
	text    []byte
}

func (u *unpacker) reset() { u.entries, u.text = u.entries[:0], u.text[:0] }

// add appends the entries of l that a reader at or after horizon can see.
func (u *unpacker) add(l leaf, horizon lsn.Position) {
	k, stamped, stamps := l.keys(), l.stamped(), l.stamps()
	for i := range l.count() {
		begin, end := lsn.Position(0), Live
		if stamped&(1<<i) != 0 {
			begin, end = readStamp(stamps)
			stamps = stamps[stampBytes:]
			if end <= horizon {
				continue
			}
		}
		start := len(u.text)
		u.text = append(append(u.text, k.prefix...), k.suffix(i)...)
		u.entries = append(u.entries, Entry{Key: Borrow(u.text[start:]), Slot: l.slot(i), Begin: begin, End: end})
	}
}

// pack encodes entries, and gives the position from which the leaf is worth sweeping.
func (p pass) pack(entries []Entry) (l leaf, expiry lsn.Position) {
	var live, stamped uint32
	var newest lsn.Position
	n, shared, keyBytes := len(entries), 0, 0
	ends := make([]lsn.Position, 0, leafEntries)
	for i := range entries {
		e := &entries[i]
		keyBytes += len(e.Key)
		if e.End == Live {
			live, newest = live|1<<i, max(newest, e.Begin)
		} else {
			ends, newest = append(ends, e.End), max(newest, e.End)
		}
		if e.End != Live || e.Begin > p.horizon {
			stamped |= 1 << i
		}
	}
	var prefix string
	if n > 0 {
		shared = commonBytes(entries[0].Key, entries[n-1].Key)
		prefix = entries[0].Key[:shared]
	}
	textAt := headerBytes + (slotBytes+offsetBytes)*n + stampBytes*bits.OnesCount32(stamped)
	l = p.arena.allocate(textAt + keyBytes - (n-1)*shared)
	le.PutUint32(l[sizeAt:], uint32(len(l)))
	le.PutUint32(l[prefixAt:], uint32(shared))
	le.PutUint32(l[liveAt:], live)
	le.PutUint32(l[stampedAt:], stamped)
	le.PutUint64(l[newestAt:], uint64(newest))
	l[countAt] = byte(n)
	copy(l[textAt:], prefix)
	offsets, stamps, suffixes, offset := l[headerBytes+slotBytes*n:], l.stamps(), l[textAt+shared:], 0
	for i := range entries {
		e := &entries[i]
		le.PutUint32(l[headerBytes+slotBytes*i:], e.Slot)
		le.PutUint16(offsets[offsetBytes*i:], uint16(offset))
		offset += copy(suffixes[offset:], e.Key[shared:])
		if stamped&(1<<i) != 0 {
			le.PutUint64(stamps, uint64(e.Begin))
			le.PutUint64(stamps[8:], uint64(e.End))
			stamps = stamps[stampBytes:]
		}
	}
	return l, expiryOf(ends, n)
}

func commonBytes(a, b string) int {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
