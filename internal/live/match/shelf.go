package match

import (
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// Any user can ask for further shapes, and an index stays as long as its shelf. So a shelf keeps at
	// most maxIndexes, and no more once they have entriesPerChange. Other readers go through its commits.
	maxIndexes, entriesPerChange = 128, 16
	// shelfSegments packed segments share a shelf, so a late reader looks each route up once for all of them.
	shelfSegments = 16
)

// shelf indexes the changes of one or more consecutive segments, and numbers them throughout. Readers
// make each index on demand, so the log's writer never pays for them.
type shelf struct {
	// segments is nil on the shelf of a single one, which outlasts its packing.
	segments []*segment

	mu sync.Mutex
	// indexes holds, sorted, the top half of each row's hash above the number of its change.
	indexes map[shape][]uint64
	// entries is the length of those together.
	entries int
}

// place is where a segment's changes are indexed. The first has the number offset there.
type place struct {
	shelf  *shelf
	offset uint32
}

// shelve puts segments on one shelf. It needs the log's lock.
func shelve(segments []*segment) {
	at := place{shelf: &shelf{segments: slices.Clone(segments)}}
	for _, s := range segments {
		s.place = at
		at.offset += s.start(len(s.ends))
	}
}

// scatter gives each segment a shelf of its own again, so that none keeps another alive. It needs the log's lock.
func (s *shelf) scatter() {
	for _, member := range s.segments {
		member.place = place{shelf: new(shelf)}
	}
}

const hashBits = 0xffffffff_00000000

var unsorted = sync.Pool{New: func() any { return new([]uint64) }}

// index takes one of the shelf's segments. It fails if there is no index for the shape, and no room for it.
func (s *shelf) index(member *segment, e shape) (_ []uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if index, ok := s.indexes[e]; ok {
		return index, true
	}
	segments, changes := s.segments, 0
	if segments == nil {
		segments = []*segment{member}
	}
	for _, one := range segments {
		changes += int(one.start(len(one.ends)))
	}
	if len(s.indexes) >= maxIndexes || s.entries > entriesPerChange*changes {
		return nil, false
	}
	if s.indexes == nil {
		s.indexes = map[shape][]uint64{}
	}
	index := indexOf(segments, e)
	s.indexes[e], s.entries = index, s.entries+len(index)
	return index, true
}

func indexOf(segments []*segment, e shape) []uint64 {
	var number uint64
	scratch := unsorted.Get().(*[]uint64)
	defer unsorted.Put(scratch)
	index := (*scratch)[:0]
	add := func(row value.Row) {
		if hash, ok := e.hashRow(row); ok {
			index = append(index, hash&hashBits|number)
		}
	}
	for _, s := range segments {
		for change := range s.changes {
			if change.Table == e.table {
				if !change.Same.Covers(e.set) {
					add(change.Old)
				}
				add(change.New)
			}
			number++
		}
	}
	slices.Sort(index)
	*scratch = index
	return slices.Clone(slices.Compact(index))
}

// searchHashes gives the first place whose element is not below key. Hashes are spread evenly, so it starts
// where the key should be. A replay visits each index once, and a bisection would miss the cache at each step.
func searchHashes(index []uint64, key uint64) int {
	guess := int(key >> 32 * uint64(len(index)) >> 32)
	low, high := guess, guess
	for step := 8; low > 0 && index[low-1] >= key; step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 8; high < len(index) && index[high] < key; step *= 2 {
		low, high = high, min(high+step, len(index))
	}
	i, _ := slices.BinarySearch(index[low:high], key)
	return low + i
}
