package store

import (
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// A page that brings at most fewRows is always worth keeping.
	fewRows = 4
	// rememberedPages is about how many other pages may be read between two reads that count as a repeat.
	rememberedPages = 4096
	// maxWaitingPages bounds the pages that wait for their turn. Others are not kept.
	maxWaitingPages = 4
)

// recentPages remembers the pages that were read and not kept. Most cold rows are read once, and would only push others out.
type recentPages [rememberedPages]atomic.Uint64

// repeats notes a page, and reports whether it was read before at another position. One query may try several plans at one.
func (r *recentPages) repeats(p *page) bool {
	start := p.low
	if p.backward {
		start = p.high
	}
	hash := xxhash.Sum64String(start) + uint64(p.index.disk.number)
	note := hash>>32<<32 | uint64(uint32(p.at))
	before := r[hash%rememberedPages].Swap(note)
	return before>>32 == note>>32 && before != note
}

// TakeTurn keeps queries and FetchAhead from installing rows, until EndTurn. The log takes one for a run of commits.
// By the writer's lock alone, it would wait for them again after each commit.
func (s *Store) TakeTurn() { s.disk.turn <- struct{}{} }

// EndTurn lets the next one in, in the order of their coming.
func (s *Store) EndTurn() { <-s.disk.turn }

func (s *Store) worthKeeping(p *page) bool {
	if !p.keep || s.residence.spareBytes.Load() <= 0 {
		return false
	}
	absent := 0
	for i := range p.entries {
		if !p.entries[i].known {
			absent++
		}
	}
	return absent <= fewRows || !s.residence.choosy.Load() || s.disk.recent.repeats(p)
}

// offerPage may have a page installed, and then releases the pin of its read. It never waits for the log.
func (s *Store) offerPage(p *page, pin *Pin) {
	if !s.worthKeeping(p) {
		pin.Release()
		return
	}
	keep := func(p *page) {
		defer pin.Release()
		defer s.EndTurn()
		s.keepPage(p)
	}
	switch {
	case hire(s.disk.turn, 1) > 0:
		keep(p)
	case hire(s.disk.waitingPages, 1) > 0:
		own := *p
		own.entries = slices.Clone(p.entries)
		go func() {
			s.TakeTurn()
			<-s.disk.waitingPages
			keep(&own)
		}()
	default:
		pin.Release()
	}
}
