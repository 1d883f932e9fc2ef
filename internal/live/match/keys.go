package match

import (
	"math/bits"
	"math/rand/v2"

	"github.com/fanlight/fanlight/internal/base/prefetch"
)

// keys is a hash table of the routes of one shape. Unlike in a map, a key's place follows from its hash
// alone, so it can be fetched ahead and costs one cache miss. The zero table is empty.
type keys struct {
	slots []slot // linear probing
	len   int
	// A place is the top bits of a hash times scatter. That is random, since users choose the values.
	scatter uint64
	shift   uint8
	known   filter
}

// slot has the routes with one hash: a single one, a bucket, or neither if it is free.
type slot struct {
	hash uint64
	one  *Route
	many *bucket
}

func (s *slot) free() bool { return s.one == nil && s.many == nil }

const minSlots = 4

func (k *keys) place(hash uint64) int { return int(hash * k.scatter >> (k.shift & 63)) }

func (k *keys) fetch(hash uint64) { prefetch.Of(&k.slots[k.place(hash)]).Fetch() }

// find gives the place of a hash, or the free one where it would go.
func (k *keys) find(hash uint64) int {
	i := k.place(hash)
	for k.slots[i].hash != hash && !k.slots[i].free() {
		i = (i + 1) & (len(k.slots) - 1)
	}
	return i
}

func (k *keys) add(r *Route) {
	if 4*k.len >= 3*len(k.slots) {
		k.resize(max(2*len(k.slots), minSlots))
	}
	s := &k.slots[k.find(r.hash)]
	switch {
	case s.free():
		s.hash, s.one, k.len = r.hash, insert(nil, r), k.len+1
		if k.known.add(r.hash); k.known.worn() {
			k.known.reset(k.len)
			for s := range k.all {
				k.known.add(s.hash)
			}
		}
		return
	case s.one != nil:
		s.many = new(bucket)
		s.many.add(s.one)
		s.one = nil
	}
	s.many.add(r)
}

func (k *keys) remove(r *Route) {
	gap, mask := k.find(r.hash), len(k.slots)-1
	if b := k.slots[gap].many; b != nil {
		if b.remove(r); b.len() > 0 {
			return
		}
	}
	// Later keys of the run move up, unless that would put them before their places.
	for i := (gap + 1) & mask; !k.slots[i].free(); i = (i + 1) & mask {
		if (i-k.place(k.slots[i].hash))&mask >= (i-gap)&mask {
			k.slots[gap], gap = k.slots[i], i
		}
	}
	k.slots[gap] = slot{}
	if k.len--; k.len > 0 && 8*k.len < len(k.slots) {
		k.resize(len(k.slots) / 2)
	}
}

func (k *keys) resize(slots int) {
	old := k.slots
	if k.slots, k.shift = make([]slot, slots), uint8(bits.LeadingZeros64(uint64(slots-1))); old == nil {
		k.scatter = rand.Uint64() | 1
	}
	for _, s := range old {
		if !s.free() {
			k.slots[k.find(s.hash)] = s
		}
	}
}

func (k *keys) all(yield func(*slot) bool) {
	for i := range k.slots {
		if s := &k.slots[i]; !s.free() && !yield(s) {
			return
		}
	}
}

func (s *slot) len() int {
	if s.one != nil {
		return 1
	}
	return s.many.len()
}

// each calls f for the slot's routes. It may put them in another index.
func (s *slot) each(f func(*Route)) {
	if s.one != nil {
		f(s.one)
		return
	}
	for _, r := range s.many.plain {
		f(r)
	}
	for _, t := range s.many.trees {
		t.root.each(f)
	}
}
