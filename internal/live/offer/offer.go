// Package offer holds the changes that matching has found for one scan, until its window applies them.
package offer

import (
	"slices"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/summary"
)

// List is the changes that a commit has for a scan. A commit names each row at most once, so
// their order does not matter. One may come both alone and in any number of stretches.
type List struct {
	first     *single
	stretches *stretch
}

type single struct {
	change *entry.TableChange
	next   *single
}

type stretch struct {
	match.Stretch
	// sifted, if set, has all the changes that can matter.
	sifted *summary.Sifted
	next   *stretch
}

// Arena is the memory of the single offers of one commit. The zero Arena is ready to use.
type Arena struct{ singles []single }

// maxSingles bounds the offers that are made in one allocation.
const maxSingles = 1 << 12

// Reuse forgets the offers, once no List has them.
func (a *Arena) Reuse() {
	clear(a.singles)
	a.singles = a.singles[:0]
}

// Empty reports whether nothing was offered.
func (l List) Empty() bool { return l == List{} }

// Wide reports whether the list has a stretch.
func (l List) Wide() bool { return l.stretches != nil }

// JustGot reports whether a change is the last single one that was added.
func (l List) JustGot(c *entry.TableChange) bool { return l.first != nil && l.first.change == c }

// Add offers one change.
func (l *List) Add(a *Arena, c *entry.TableChange) {
	if len(a.singles) == cap(a.singles) { // Those that it has must not move.
		a.singles = make([]single, 0, min(2*cap(a.singles)+4, maxSingles))
	}
	a.singles = append(a.singles, single{c, l.first})
	l.first = &a.singles[len(a.singles)-1]
}

// AddAll offers changes that are not the commit's own.
func (l *List) AddAll(changes []entry.TableChange) {
	a := Arena{make([]single, 0, len(changes))}
	for i := range changes {
		l.Add(&a, &changes[i])
	}
}

// AddStretch offers many changes.
func (l *List) AddStretch(s match.Stretch) { l.stretches = &stretch{Stretch: s, next: l.stretches} }

// Sift has each stretch keep only the changes that a function gives for it, unless that gives nil.
func (l List) Sift(sift func(match.Stretch) (*summary.Sifted, error)) (err error) {
	for s := l.stretches; s != nil && err == nil; s = s.next {
		s.sifted, err = sift(s.Stretch)
	}
	return err
}

// Singles yields the changes that came alone.
func (l List) Singles(yield func(*entry.TableChange) bool) {
	for o := l.first; o != nil && yield(o.change); {
		o = o.next
	}
}

// Len counts the changes, some of them more than once.
func (l List) Len() (n int) {
	for one := l.first; one != nil; one = one.next {
		n++
	}
	for s := l.stretches; s != nil; s = s.next {
		if s.sifted != nil {
			n += s.sifted.Len()
		} else {
			n += s.Len()
		}
	}
	return n
}

// Each yields each change once. Of a stretch it leaves out those that alter none of some columns, unless that set is
// empty. It makes no list of them, as thousands of users may be amid the same wide commit.
func (l List) Each(reads entry.ColumnSet, yield func(*entry.TableChange) bool) {
	var given map[*entry.TableChange]bool
	if l.first != nil && l.stretches != nil {
		given = map[*entry.TableChange]bool{}
	}
	for o := l.first; o != nil; o = o.next {
		if given != nil {
			given[o.change] = true
		}
		if !yield(o.change) {
			return
		}
	}
	if s := l.stretches; s != nil {
		changes := s.Changes()
		s.numbers(func(number int) bool {
			c := &changes[number]
			return reads != 0 && c.Same.Covers(reads) || given[c] || yield(c)
		})
	}
}

// numbers yields the number of each change in a list of stretches once.
func (s *stretch) numbers(yield func(int) bool) {
	total, width := List{stretches: s}.Len(), len(s.Changes())
	switch {
	case s.next == nil && !s.Repeats():
		s.each(yield)
	case total*64 < width || total <= fewNumbers: // A list is smaller than a bit for each change.
		numbers := make([]int, 0, fewNumbers)
		s.each(func(number int) bool {
			numbers = append(numbers, number)
			return true
		})
		slices.Sort(numbers)
		slices.Values(slices.Compact(numbers))(yield)
	default:
		seen := make([]uint64, width/64+1)
		s.each(func(number int) bool {
			word, bit := &seen[number/64], uint64(1)<<(number%64)
			repeated := *word&bit != 0
			*word |= bit
			return repeated || yield(number)
		})
	}
}

const fewNumbers = 64

func (s *stretch) each(yield func(int) bool) {
	for ; s != nil; s = s.next {
		if s.sifted != nil {
			for i := range s.sifted.Kept {
				if !yield(s.Number(i)) {
					return
				}
			}
			continue
		}
		for i := range s.Len() {
			if !yield(s.Number(i)) {
				return
			}
		}
	}
}
