package replica

import (
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// maxFetchingParts lets one part's rows be installed while the next one's are read.
const maxFetchingParts = 2

// Stager prepares the parts of open transactions, in their order. Their cold rows are fetched first, beside the log.
// Add and Forget are called in a turn of the tables, and so is Foresee.
type Stager struct {
	Tables  *store.Store
	Foresee func([]entry.TableChange)

	// These are guarded by the turn. The first begun of the waiting parts have been given to a fetcher.
	waiting                []*waitingPart
	bytes, begun, fetching int
	fetchers               sync.WaitGroup
}

type waitingPart struct {
	*entry.Part
	fetched bool
}

// Add leaves a part to its commit if the disk is too far behind.
func (s *Stager) Add(parts []*entry.Part) {
	if !s.Tables.ReadsDisk() {
		s.Foresee(s.Tables.Stage(parts))
		return
	}
	for _, part := range parts {
		if s.bytes+weight(part) <= maxAheadBytes {
			s.waiting, s.bytes = append(s.waiting, &waitingPart{Part: part}), s.bytes+weight(part)
		}
	}
	s.proceed()
}

func (s *Stager) proceed() {
	for len(s.waiting) > 0 && s.waiting[0].fetched {
		s.Foresee(s.Tables.Stage([]*entry.Part{s.waiting[0].Part}))
		s.dropFirst(1)
	}
	for s.fetching < maxFetchingParts && s.begun < len(s.waiting) {
		next := s.waiting[s.begun]
		s.begun, s.fetching = s.begun+1, s.fetching+1
		s.fetchers.Go(func() { s.fetch(next) })
	}
}

func (s *Stager) fetch(w *waitingPart) {
	s.Tables.FetchAhead(w.Part)
	s.Tables.TakeTurn()
	defer s.Tables.EndTurn()
	w.fetched, s.fetching = true, s.fetching-1
	s.proceed()
}

func (s *Stager) dropFirst(count int) {
	for _, w := range s.waiting[:count] {
		s.bytes -= weight(w.Part)
	}
	s.waiting, s.begun = slices.Delete(s.waiting, 0, count), max(0, s.begun-count)
}

// Forget drops the parts of batches that are about to be applied, and all before them.
func (s *Stager) Forget(batches []*chain.Batch) {
	for _, batch := range batches {
		for i := len(s.waiting); i > 0 && len(batch.Parts) > 0; i-- {
			if slices.Contains(batch.Parts, s.waiting[i-1].Part) {
				s.dropFirst(i)
				break
			}
		}
	}
}

// Close waits for the fetches under way. Nothing is staged after it.
func (s *Stager) Close() {
	s.Tables.TakeTurn()
	s.dropFirst(len(s.waiting))
	s.Tables.EndTurn()
	s.fetchers.Wait()
}
