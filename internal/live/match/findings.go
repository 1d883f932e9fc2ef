package match

import "math/bits"

const (
	// maxUnsought is how many keys may come before an Index forgets its findings. It may have stopped reading the log.
	maxUnsought = 512
	// A key with denseChanges on a shelf is looked up only once there, however often its route moves.
	denseChanges = 32
)

// findings is what an Index has found on the last shelf that it searched. A late reader comes back to that shelf after
// each letter and each visit, and its routes move at most commits. So it looks up only the keys that have come since.
// See journal/late-readers.md.
type findings struct {
	shelf *shelf
	// changes has a bit for each, from the number first on, that has had a route other than those of the unsought keys.
	changes  []uint64
	first    uint32
	unsought []routeKey
	dense    map[routeKey]bool
	// lookups counts the keys that were ever looked up.
	lookups int
}

// routeKey names a bucket.
type routeKey struct {
	shape
	hash uint64
}

func (f *findings) forget() {
	*f = findings{changes: f.changes[:0], lookups: f.lookups}
}

// note is called for each new bucket.
func (f *findings) note(key routeKey) {
	switch {
	case f.shelf == nil, f.dense[key]:
	case len(f.unsought) == maxUnsought:
		f.forget()
	default:
		f.unsought = append(f.unsought, key)
	}
}

// covers reports whether the findings are of a shelf, from some number on.
func (f *findings) covers(s *shelf, first uint32) bool { return f.shelf == s && f.first <= first }

// search has the findings cover all of x's routes, on a shelf from some number on. It takes one of that shelf's
// segments, and fails if an index cannot be had.
func (x *Index) search(s *shelf, member *segment, first uint32) (ok bool) {
	f := &x.found
	if f.covers(s, first) {
		f.first = first
		ok = f.seekUnsought(member)
	} else {
		f.forget()
		f.shelf, f.first = s, first
		ok = x.seekAll(member)
	}
	if !ok {
		f.forget()
	}
	return ok
}

func (f *findings) seekUnsought(member *segment) bool {
	for _, key := range f.unsought {
		index, ok := f.shelf.index(member, key.shape)
		if !ok {
			return false
		}
		f.seek(index, &key.shape, key.hash)
	}
	f.unsought = f.unsought[:0]
	return true
}

func (x *Index) seekAll(member *segment) bool {
	for _, shapes := range x.tables {
		for _, routes := range shapes {
			index, ok := x.found.shelf.index(member, routes.shape)
			if !ok {
				return false
			}
			for hash := range routes.buckets {
				x.found.seek(index, &routes.shape, hash)
			}
		}
	}
	return true
}

func (f *findings) seek(index []uint64, s *shape, hash uint64) {
	f.lookups++
	from := searchHashes(index, hash&hashBits|uint64(f.first))
	to := from
	for ; to < len(index) && index[to]&hashBits == hash&hashBits; to++ {
		number := uint32(index[to])
		if lacking := int(number/64) + 1 - len(f.changes); lacking > 0 {
			f.changes = append(f.changes, make([]uint64, lacking)...)
		}
		f.changes[number/64] |= 1 << (number % 64)
	}
	if to-from >= denseChanges {
		if f.dense == nil {
			f.dense = map[routeKey]bool{}
		}
		f.dense[routeKey{*s, hash}] = true
	}
}

// next gives the first number that was found between two.
func (f *findings) next(from, to uint32) (_ uint32, ok bool) {
	for ; from < to && int(from/64) < len(f.changes); from = from/64*64 + 64 {
		if rest := f.changes[from/64] >> (from % 64); rest != 0 {
			from += uint32(bits.TrailingZeros64(rest))
			return from, from < to
		}
	}
	return 0, false
}

// keys counts the lookups that searching a shelf takes.
func (x *Index) keys() (n int) {
	for _, shapes := range x.tables {
		for _, routes := range shapes {
			n += len(routes.buckets)
		}
	}
	return n
}
