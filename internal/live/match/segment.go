package match

import (
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// segment is a stretch of the log. It only grows, so readers may keep slices of it, and once it is
// full they index it on demand. The writer never pays for those indexes.
type segment struct {
	contents
	// reshapes is set if a commit changed the catalog or reshaped a table. Every reader must
	// see such a commit, whatever its routes.
	reshapes bool

	mu sync.Mutex
	// indexes holds, sorted, the top half of each row's hash above the number of its change.
	indexes map[shape][]uint64
}

// contents is a segment's commits at one time.
type contents struct {
	commits []entry.Commit // nil if packed is set
	packed  *packed
	// ends counts the changes up to and including each commit.
	ends []uint32
}

func newSegment() *segment {
	return &segment{contents: contents{
		commits: make([]entry.Commit, 0, segmentCommits),
		ends:    make([]uint32, 0, segmentCommits),
	}}
}

func (c *contents) mark(commit int) Mark {
	if c.packed != nil {
		return MarkOf(new(c.packed.commit(commit, nil)))
	}
	return MarkOf(&c.commits[commit])
}

// after counts the commits up to a position. For a replay that is nearly always none or all.
func (c *contents) after(position lsn.Position) int {
	later := func(i int) bool {
		if c.packed != nil {
			return c.packed.marks[i].position > position
		}
		return c.commits[i].Position > position
	}
	switch count := len(c.ends); {
	case count == 0 || later(0):
		return 0
	case !later(count - 1):
		return count
	default:
		return sort.Search(count, later)
	}
}

// start counts the changes before a commit.
func (c *contents) start(commit int) uint32 {
	if commit == 0 {
		return 0
	}
	return c.ends[commit-1]
}

// rowsAhead is how many changes ahead the rows of a packed segment are fetched. They have long left the cache.
const rowsAhead = 8

// changes yields all changes in order.
func (c *contents) changes(yield func(entry.TableChange) bool) {
	for i := range c.commits {
		for _, change := range c.commits[i].Changes {
			if !yield(change) {
				return
			}
		}
	}
	if c.packed == nil {
		return
	}
	for number, end := uint32(0), c.start(len(c.ends)); number < end && yield(c.packed.change(number)); number++ {
		if ahead := number + rowsAhead; ahead < end {
			change := c.packed.change(ahead)
			prefetch.All([]prefetch.Span{prefetch.Text(change.Old), prefetch.Text(change.New)})
		}
	}
}

func (s *segment) last() Mark { return s.mark(len(s.ends) - 1) }

func (s *segment) full() bool {
	return len(s.ends) == segmentCommits || s.start(len(s.ends)) >= segmentChanges
}

// packable leaves out a segment with a wide commit, as each of its readers would unpack a copy.
func (s *segment) packable() bool {
	return !s.reshapes && s.start(len(s.ends)) <= maxPackedChanges
}

func (s *segment) copyIndexes() map[shape][]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.indexes)
}

func (s *segment) add(c entry.Commit, before *catalog.Catalog) {
	s.reshapes = s.reshapes || c.Catalog != before || len(c.Reshaped) > 0
	s.ends = append(s.ends, s.start(len(s.commits))+uint32(len(c.Changes)))
	s.commits = append(s.commits, c)
}

const hashBits = 0xffffffff_00000000

var unsorted = sync.Pool{New: func() any { return new([]uint64) }}

func (s *segment) index(e shape) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	index, ok := s.indexes[e]
	if ok {
		return index
	}
	var number uint64
	scratch := unsorted.Get().(*[]uint64)
	defer unsorted.Put(scratch)
	index = (*scratch)[:0]
	add := func(row value.Row) {
		if hash, ok := e.hashRow(row); ok {
			index = append(index, hash&hashBits|number)
		}
	}
	for change := range s.changes {
		if change.Table == e.table {
			if !change.Same.Covers(e.set) {
				add(change.Old)
			}
			add(change.New)
		}
		number++
	}
	slices.Sort(index)
	*scratch, index = index, slices.Clone(slices.Compact(index))
	if s.indexes == nil {
		s.indexes = map[shape][]uint64{}
	}
	s.indexes[e] = index
	return index
}

// find appends, in order, the numbers from first on of the changes that x may have a route for.
func (s *segment) find(numbers []uint32, x *Index, first uint32) []uint32 {
	type search struct {
		index []uint64
		key   uint64
	}
	searches := make([]search, 0, 64)
	for _, shapes := range x.tables {
		for _, routes := range shapes {
			index := s.index(routes.shape)
			for equal := range routes.keys.all {
				key := equal.hash&hashBits | uint64(first)
				guess := guessPlace(index, key)
				prefetch.Items(index[max(guess-guessError, 0):min(guess+guessError, len(index))]).Fetch()
				searches = append(searches, search{index, key})
			}
		}
	}
	for _, s := range searches {
		for i := searchHashes(s.index, s.key); i < len(s.index) && s.index[i]&hashBits == s.key&hashBits; i++ {
			numbers = append(numbers, uint32(s.index[i]))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// guessError is how far guessPlace is mostly out.
const guessError = 12

func guessPlace(index []uint64, key uint64) int { return int(key >> 32 * uint64(len(index)) >> 32) }

// searchHashes gives the first place whose element is not below key. Hashes are spread evenly, so it starts
// where the key should be. A replay visits each index once, and a bisection would miss the cache at each step.
func searchHashes(index []uint64, key uint64) int {
	guess := guessPlace(index, key)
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
