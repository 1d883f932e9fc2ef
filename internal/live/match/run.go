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
	if r.sealed != nil && x.keys() < r.Len() {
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

// search gives the first commit that is left to go through, if it lacks an index.
func (r Run) search(x *Index, yield func(*entry.Commit) bool) (next int) {
	var scratch [32]uint32
	next = r.from
	numbers, ok := r.sealed.find(scratch[:0], x, r.start(next))
	for len(numbers) > 0 && numbers[0] < r.start(r.to) {
		i := sort.Search(len(r.ends), func(i int) bool { return r.ends[i] > numbers[0] })
		own, _ := slices.BinarySearch(numbers, r.ends[i])
		c := r.probe(x, i, numbers[:own])
		numbers = numbers[own:]
		added := x.added
		if !yield(c) {
			return r.to
		}
		next = i + 1
		if x.added != added {
			numbers, ok = r.sealed.find(scratch[:0], x, r.ends[i])
		}
	}
	if ok {
		return r.to
	}
	return next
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

// keys counts the lookups that searching a segment takes.
func (x *Index) keys() (n int) {
	for _, shapes := range x.tables {
		for _, routes := range shapes {
			n += len(routes.buckets)
		}
	}
	return n
}
