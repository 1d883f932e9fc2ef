package match

import (
	"iter"
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Run is consecutive commits of a Log.
type Run struct {
	contents
	from, to int
	sealed   *segment // set if the run is of a segment that can be searched
	place    place    // of that segment
}

// Len counts the commits.
func (r Run) Len() int { return r.to - r.from }

// First is the first commit, of a run that has one.
func (r Run) First() Mark { return r.mark(r.from) }

// Last is the last commit, of a run that has one.
func (r Run) Last() Mark { return r.mark(r.to - 1) }

// Before gives the commit before one of the run's, by which a migration is told. It fails for the first, and in a run
// that has no migration nearby.
func (r Run) Before(c *entry.Commit) (_ Mark, ok bool) {
	if len(r.reshaping) == 0 {
		return Mark{}, false
	}
	if i := r.after(c.Position) - 1; i > r.from {
		return r.mark(i - 1), true
	}
	return Mark{}, false
}

// UpTo leaves out the commits after a position.
func (r Run) UpTo(position lsn.Position) Run {
	if r.Len() > 0 && position < r.position(r.to-1) {
		r.to = max(r.after(position), r.from)
	}
	return r
}

// After leaves out the commits up to a position.
func (r Run) After(position lsn.Position) Run {
	r.from = min(max(r.after(position), r.from), r.to)
	return r
}

// Commits gives the commits, which must not be changed. Old ones are unpacked for each call.
func (r Run) Commits() []entry.Commit {
	if r.packed == nil {
		return slices.Clip(r.commits[r.from:r.to])
	}
	first := r.start(r.from)
	commits, changes := make([]entry.Commit, r.Len()), make([]entry.TableChange, r.start(r.to)-first)
	for i := range changes {
		changes[i] = r.packed.change(first + uint32(i))
	}
	for i := r.from; i < r.to; i++ {
		commits[i-r.from] = r.packed.commit(i, slices.Clip(changes[r.start(i)-first:r.ends[i]-first]))
	}
	return commits
}

// Replay probes x with one commit after another, and yields each commit once it has. It may skip
// commits that match no route, unless they change the catalog or reshape a table, and leave out such
// changes. It finds the others by key where it can. The loop's body may change x.
func (r Run) Replay(x *Index) iter.Seq[*entry.Commit] {
	return func(yield func(*entry.Commit) bool) { r.replay(x, yield) }
}

func (r Run) replay(x *Index, yield func(*entry.Commit) bool) {
	if x.found.shelf != r.place.shelf {
		x.found.forget() // They would keep that shelf's segments alive.
	}
	if r.worthSearching(x) {
		r.from = r.search(x, yield)
	}
	if r.Len() == 0 {
		return
	}
	commits := r.Commits()
	for i := range commits {
		x.probeCommit(&commits[i], nil)
		if !yield(&commits[i]) {
			return
		}
	}
}

// keysPerCommit is about how many keys can be looked up in the time that going through a commit takes.
const keysPerCommit = 4

// worthSearching counts all that is left of the shelf, since the findings will serve for that too.
func (r Run) worthSearching(x *Index) bool {
	if r.sealed == nil {
		return false
	}
	if x.found.covers(r.place.shelf, r.place.offset+r.start(r.from)) {
		return true
	}
	commits := len(r.ends) - r.from
	for _, s := range slices.Backward(r.place.shelf.segments) {
		if s == r.sealed {
			break
		}
		commits += len(s.ends)
	}
	return x.keys() < keysPerCommit*commits
}

// search gives the first commit that is left to go through, if it lacks an index.
func (r Run) search(x *Index, yield func(*entry.Commit) bool) (next int) {
	var scratch [32]uint32
	offset := r.place.offset
	for next = r.from; next < r.to; {
		if !x.search(r.place.shelf, r.sealed, offset+r.start(next)) {
			return next
		}
		number, ok := x.found.next(offset+r.start(next), offset+r.start(r.to))
		if !ok {
			break
		}
		i, numbers := sort.Search(len(r.ends), func(i int) bool { return offset+r.ends[i] > number }), scratch[:0]
		for ; ok; number, ok = x.found.next(number+1, offset+r.ends[i]) {
			numbers = append(numbers, number-offset)
		}
		if !yield(r.probe(x, i, numbers)) {
			break
		}
		next = i + 1
	}
	return r.to
}

// probe offers the changes with some numbers, and gives the commit that they belong to.
func (r Run) probe(x *Index, commit int, numbers []uint32) *entry.Commit {
	if r.packed == nil {
		c := &r.commits[commit]
		x.probeSome(c, numbers, r.start(commit))
		return c
	}
	c := r.packed.commit(commit, make([]entry.TableChange, len(numbers)))
	for i, number := range numbers {
		c.Changes[i] = r.packed.change(number)
	}
	x.Probe(c.Position, c.Changes)
	return &c
}
