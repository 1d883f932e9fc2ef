package window

import (
	"errors"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/offer"
	"github.com/fanlight/fanlight/internal/live/summary"
)

// Offer implements match.Target.
func (s *scanner) Offer(position lsn.Position, c *entry.TableChange) {
	if !s.offered.JustGot(c) && s.mayWant(c) && s.accepts(position, c.Same) {
		s.offered.Add(&s.home.set.router.offers, c)
		s.home.set.offers++
	}
}

// mayWant turns away a change with a key that a wide keyring was never asked for.
func (s *scanner) mayWant(c *entry.TableChange) bool {
	return s.keyring == nil || !s.keyring.wide || s.keyring.concerns(c.Change)
}

// OfferMany implements match.Target.
func (s *scanner) OfferMany(position lsn.Position, stretch match.Stretch) {
	if s.accepts(position, stretch.Same()) {
		s.offered.AddStretch(stretch)
		s.home.set.offers += uint32(stretch.Len())
	}
}

// accepts reports whether to keep an offer that leaves some columns alone, and marks all above the first.
func (s *scanner) accepts(position lsn.Position, same entry.ColumnSet) bool {
	if s.reads != 0 && same.Covers(s.reads) {
		return false
	}
	marked := !s.offered.Empty()
	if !marked {
		s.warm()
	}
	return s.home.set.accepts(position, s.home.parent, marked)
}

// accepts reports whether the set takes a commit's offer, and marks all above it unless that is done.
func (set *Set) accepts(position lsn.Position, above parent, marked bool) bool {
	if !marked {
		if position <= set.routedAfter {
			return false
		}
		above.markDirty()
		set.touch()
	}
	return true
}

// siftOffers has long stretches lose the changes that the scan's conjuncts drop for every user.
func (s *scanner) siftOffers(p *Pass, offered offer.List) (err error) {
	if !offered.Wide() || s.scan.sieve == nil || p.set.Summaries == nil || s.summaries != nil {
		return nil
	}
	defer p.resume(p.excuse(true))
	err = offered.Sift(func(stretch match.Stretch) (*summary.Sifted, error) {
		if stretch.Len() < p.set.Summaries.MinRows() {
			return nil, nil
		}
		return s.scan.sieve.Sift(stretch, p.at(s.home.args, ""), (*sharer)(p))
	})
	if errors.Is(err, errUnshared) {
		return nil
	}
	return err
}

// manyOffers is how many changes a scanner with a limit applies even if it is cheap to read.
const manyOffers = 256

// swamped reports whether reading again is cheaper than applying the offers, as it is for a top-10
// when a commit moves thousands of rows to the top.
func (s *scanner) swamped(offered offer.List) bool {
	return offered.Len() > manyOffers+2*int(s.lookedAt)
}

// brace pauses before work on long stretches, and not a millisecond into it. The whole crowd may have
// as much to do, and whoever waits behind them would wait for all their first milliseconds.
func (p *Pass) brace(offered offer.List) {
	if offered.Wide() && offered.Len() > rowsPerPause {
		p.pause()
	}
}

// all yields each of the batch's changes once.
func (b *batch) all(yield func(*entry.TableChange) bool) { b.offered.Each(b.reads, yield) }
