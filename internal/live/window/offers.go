package window

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/summary"
)

// offers is the changes that a commit has for a scanner. A commit names each row at most once, so
// their order does not matter. One may be both an offer and in any number of stretches.
type offers struct {
	first     *offer
	stretches *stretchOffer
}

type offer struct {
	change *entry.TableChange
	next   *offer
}

type stretchOffer struct {
	match.Stretch
	// sifted, if set, has all the changes that can matter.
	sifted *summary.Sifted
	next   *stretchOffer
}

// Offer implements match.Target.
func (s *scanner) Offer(_ lsn.Position, c *entry.TableChange) {
	if first := s.offered.first; (first == nil || first.change != c) && s.accepts(c.Same) {
		s.offered.first = s.home.set.offers.add(c, first)
	}
}

// OfferMany implements match.Target.
func (s *scanner) OfferMany(_ lsn.Position, stretch match.Stretch) {
	if s.accepts(stretch.Same()) {
		s.offered.stretches = &stretchOffer{Stretch: stretch, next: s.offered.stretches}
	}
}

// accepts reports whether to keep an offer that leaves some columns alone, and marks all above the first.
func (s *scanner) accepts(same entry.ColumnSet) bool {
	if s.reads != 0 && same.Covers(s.reads) {
		return false
	}
	if s.offered == (offers{}) {
		s.home.set.touch(s.home.parent)
	}
	return true
}

// siftOffers has long stretches lose the changes that the scan's conjuncts drop for every user.
func (s *scanner) siftOffers(p *Pass, offered offers) (err error) {
	if offered.stretches == nil || s.scan.sieve == nil || p.set.Summaries == nil || s.summaries != nil {
		return nil
	}
	defer p.resume(p.excuse(true))
	for o := offered.stretches; o != nil && err == nil; o = o.next {
		if o.Len() >= p.set.Summaries.MinRows() {
			o.sifted, err = s.scan.sieve.Sift(o.Stretch, p.at(s.home.args, ""), (*sharer)(p))
		}
	}
	if errors.Is(err, errUnshared) {
		return nil
	}
	return err
}

// manyOffers is how many changes a scanner with a limit applies even if it is cheap to read.
const manyOffers = 256

// swamped reports whether reading again is cheaper than applying the offers, as it is for a top-10
// when a commit moves thousands of rows to the top.
func (s *scanner) swamped(offered offers) bool {
	return offered.len() > manyOffers+2*int(s.lookedAt)
}

// brace pauses before work on long stretches, and not a millisecond into it. The whole crowd may have
// as much to do, and whoever waits behind them would wait for all their first milliseconds.
func (p *Pass) brace(offered offers) {
	if offered.stretches != nil && offered.len() > rowsPerPause {
		p.pause()
	}
}

// len counts the changes, some of them more than once.
func (o offers) len() (n int) {
	for one := o.first; one != nil; one = one.next {
		n++
	}
	for s := o.stretches; s != nil; s = s.next {
		if s.sifted != nil {
			n += s.sifted.Len()
		} else {
			n += s.Len()
		}
	}
	return n
}

// all yields each of the batch's changes once. It makes no list of them, as thousands of users may
// be amid the same wide commit.
func (b *batch) all(yield func(*entry.TableChange) bool) {
	var given map[*entry.TableChange]bool
	if b.offered.first != nil && b.offered.stretches != nil {
		given = map[*entry.TableChange]bool{}
	}
	for o := b.offered.first; o != nil; o = o.next {
		if given != nil {
			given[o.change] = true
		}
		if !yield(o.change) {
			return
		}
	}
	if s := b.offered.stretches; s != nil {
		changes := s.Changes()
		s.numbers(func(number int) bool {
			c := &changes[number]
			return b.reads != 0 && c.Same.Covers(b.reads) || given[c] || yield(c)
		})
	}
}

// numbers yields the number of each change in a list of stretches once.
func (s *stretchOffer) numbers(yield func(int) bool) {
	total, width := offers{stretches: s}.len(), len(s.Changes())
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

func (s *stretchOffer) each(yield func(int) bool) {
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
