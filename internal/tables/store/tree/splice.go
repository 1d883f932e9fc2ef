package tree

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// splice makes a leaf that is another with one edit, by copying its bytes around the change. Nearly
// all of a busy node's edits are such, and unpacking and packing every key took several times as long.
//
// It gives nil where more has to be done: if the leaf must split, if its prefix changes, or if it has
// entries to forget, since only packing drops those.
func (p pass) splice(old leaf, edit *Entry) (l leaf, expiry lsn.Position) {
	k, n, stamped := old.keys(), old.count(), old.stamped()
	if n == 0 || !strings.HasPrefix(edit.Key, k.prefix) {
		return nil, 0
	}
	ends := make([]lsn.Position, 0, leafEntries+1)
	stamps := old.stamps()[:stampBytes*bits.OnesCount32(stamped)]
	for rest := stamps; len(rest) > 0; rest = rest[stampBytes:] {
		if _, end := readStamp(rest); end <= p.horizon {
			return nil, 0
		} else if end != Live {
			ends = append(ends, end)
		}
	}
	at := k.rank(edit.Key, true)
	switch {
	case edit.Begin == edit.End && at > 0 && k.equal(at-1, edit.Key) && old.live()&(1<<(at-1)) != 0:
		return p.withEnd(old, at-1, edit.End), expiryOf(append(ends, edit.End), n)
	case edit.End == Live && n < leafEntries && old.keyBytes()+len(edit.Key) <= leafKeyBytes:
		return p.withEntry(old, at, edit), expiryOf(ends, n+1)
	default:
		return nil, 0
	}
}

// expiryOf is the position by which one in sweepShare of a leaf's entries has ended.
func expiryOf(ends []lsn.Position, entries int) lsn.Position {
	if len(ends) <= entries/sweepShare {
		return Live
	}
	slices.Sort(ends)
	return ends[entries/sweepShare]
}

// stampAt is the offset at which entry i has its interval, or would have it.
func (l leaf) stampAt(i int) int {
	return len(l) - len(l.stamps()) + stampBytes*bits.OnesCount32(l.stamped()&below(i))
}

// successor allocates a leaf that is larger than old by some bytes. Its first headerBytes are old's,
// but for its size and its newest position, and the caller appends the rest.
func (p pass) successor(old leaf, more int, at lsn.Position) leaf {
	l := p.arena.allocate(len(old) + more)
	copy(l, old[:classAt])
	le.PutUint32(l[sizeAt:], uint32(len(l)))
	le.PutUint64(l[newestAt:], max(le.Uint64(old[newestAt:]), uint64(at)))
	return l[:headerBytes:len(l)]
}

func appendStamp(l leaf, begin, end lsn.Position) leaf {
	return le.AppendUint64(le.AppendUint64(l, uint64(begin)), uint64(end))
}

func (p pass) withEnd(old leaf, i int, end lsn.Position) leaf {
	stampAt, begin := old.stampAt(i), lsn.Position(0)
	rest := old[stampAt:]
	if old.stamped()&(1<<i) != 0 {
		begin, _ = readStamp(rest)
		rest = rest[stampBytes:]
	}
	l := p.successor(old, stampAt+stampBytes+len(rest)-len(old), end)
	le.PutUint32(l[liveAt:], old.live()&^(1<<i))
	le.PutUint32(l[stampedAt:], old.stamped()|1<<i)
	return append(appendStamp(append(l, old[headerBytes:stampAt]...), begin, end), rest...)
}

func (p pass) withEntry(old leaf, i int, e *Entry) leaf {
	k, n := old.keys(), old.count()
	suffix := e.Key[len(k.prefix):]
	l := p.successor(old, slotBytes+offsetBytes+stampBytes+len(suffix), e.Begin)
	insertBit := func(mask uint32) uint32 { return mask&below(i) | 1<<i | mask&^below(i)<<1 }
	le.PutUint32(l[liveAt:], insertBit(old.live()))
	le.PutUint32(l[stampedAt:], insertBit(old.stamped()))
	l[countAt]++

	slots := old[headerBytes : headerBytes+slotBytes*n]
	l = append(le.AppendUint32(append(l, slots[:slotBytes*i]...), e.Slot), slots[slotBytes*i:]...)
	cut := len(k.suffixes)
	if i < n {
		cut = int(le.Uint16(k.offsets[offsetBytes*i:]))
	}
	l = le.AppendUint16(append(l, k.offsets[:offsetBytes*i]...), uint16(cut))
	for later := k.offsets[offsetBytes*i:]; len(later) > 0; later = later[offsetBytes:] {
		l = le.AppendUint16(l, le.Uint16(later)+uint16(len(suffix)))
	}
	stampAt, suffixAt := old.stampAt(i), len(old)-len(k.suffixes)+cut
	l = appendStamp(append(l, old[old.stampAt(0):stampAt]...), e.Begin, Live)
	return append(append(append(l, old[stampAt:suffixAt]...), suffix...), old[suffixAt:]...)
}
