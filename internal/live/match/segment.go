package match

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// segment is a stretch of the log. It only grows, so readers may keep slices of it, and once it is
// full they index it on demand. The writer never pays for those indexes.
type segment struct {
	commits []entry.Commit
	// ends counts the changes up to and including each commit.
	ends []uint32
	// reshapes is set if a commit changed the catalog or reshaped a table. Every reader must
	// see such a commit, whatever its routes.
	reshapes bool

	mu sync.Mutex
	// indexes holds, sorted, the top half of each row's hash above the number of its change.
	indexes map[shape][]uint64
}

func newSegment() *segment {
	return &segment{
		commits: make([]entry.Commit, 0, segmentCommits),
		ends:    make([]uint32, 0, segmentCommits),
	}
}

func (s *segment) last() *entry.Commit { return &s.commits[len(s.commits)-1] }

// start counts the changes before a commit.
func (s *segment) start(commit int) uint32 {
	if commit == 0 {
		return 0
	}
	return s.ends[commit-1]
}

func (s *segment) full() bool {
	return len(s.commits) == segmentCommits || s.start(len(s.commits)) >= segmentChanges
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
	for i := range s.commits {
		for _, change := range s.commits[i].Changes {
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
	*scratch, index = index, slices.Clone(slices.Compact(index))
	if s.indexes == nil {
		s.indexes = map[shape][]uint64{}
	}
	s.indexes[e] = index
	return index
}

// find appends, in order, the numbers from first on of the changes that x may have a route for.
func (s *segment) find(numbers []uint32, x *Index, first uint32) []uint32 {
	for _, shapes := range x.tables {
		for _, routes := range shapes {
			index := s.index(routes.shape)
			for hash := range routes.buckets {
				i, _ := slices.BinarySearch(index, hash&hashBits|uint64(first))
				for ; i < len(index) && index[i]&hashBits == hash&hashBits; i++ {
					numbers = append(numbers, uint32(index[i]))
				}
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// Run is consecutive commits of a Log.
type Run struct {
	Commits []entry.Commit
	sealed  *segment // set if Commits is the end of a segment that can be searched
}

// UpTo leaves out the commits after a position.
func (r Run) UpTo(position lsn.Position) Run {
	if n := sort.Search(len(r.Commits), func(i int) bool { return r.Commits[i].Position > position }); n < len(r.Commits) {
		return Run{Commits: r.Commits[:n]}
	}
	return r
}

// Replay probes x with one commit after another, and yields each commit once it has. It may skip
// commits that match no route, unless they change the catalog or reshape a table, and finds the
// others by key where it can. The loop's body may change x.
func (r Run) Replay(x *Index) iter.Seq[*entry.Commit] {
	return func(yield func(*entry.Commit) bool) {
		if r.sealed != nil && x.keys() < len(r.Commits) {
			r.search(x, yield)
			return
		}
		for i := range r.Commits {
			c := &r.Commits[i]
			if x.Probe(c.Position, c.Changes); !yield(c) {
				return
			}
		}
	}
}

func (r Run) search(x *Index, yield func(*entry.Commit) bool) {
	s := r.sealed
	var scratch [32]uint32
	numbers := s.find(scratch[:0], x, s.start(len(s.commits)-len(r.Commits)))
	for len(numbers) > 0 {
		i := sort.Search(len(s.ends), func(i int) bool { return s.ends[i] > numbers[0] })
		c := &s.commits[i]
		own, _ := slices.BinarySearch(numbers, s.ends[i])
		x.probeSome(c, numbers[:own], s.start(i))
		numbers = numbers[own:]
		added := x.added
		if !yield(c) {
			return
		}
		if x.added != added {
			numbers = s.find(scratch[:0], x, s.ends[i])
		}
	}
}

// keys counts the lookups that searching a segment takes.
func (x *Index) keys() (n int) {
	for _, shapes := range x.tables {
		for _, routes := range shapes {
			n += len(routes.buckets)
		}
	}
	return n
}
