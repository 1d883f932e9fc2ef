package store

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAFullCacheKeepsOnlyWhatIsReadAgain(t *testing.T) {
	s, _ := coldJobs(t, 2000, 256<<10)
	for n, want := range []int{1, 1, 1, 0} {
		if n == 2 {
			commit(t, s)
		}
		s.residence.choosy.Store(true)
		if waits := diskWaits(t, s, newestJobs); waits != want {
			t.Errorf("read %d waited %d times, want %d", n+1, waits, want)
		}
	}
}

func TestAReadDoesNotWaitForTheLogAndItsLatePageBringsNoOldRowBack(t *testing.T) {
	s, saved := coldJobs(t, 2000, 256<<10)
	s.TakeTurn()
	diskWaits(t, s, newestJobs)
	commit(t, s, entry.Op{Kind: entry.Delete, Table: jobs, Old: job(1998, "", 0)})
	settle(t, s, saved)
	s.EndTurn()
	for range maxWaitingPages { // The last place is free once the page has its turn.
		s.disk.waitingPages <- struct{}{}
	}
	s.TakeTurn()
	if waits, rows := diskWaits(t, s, newestJobs), allRows(t, s, jobs); waits > 0 || len(rows) != 1999 {
		t.Errorf("the next read waited %d times, and %d rows are left", waits, len(rows))
	}
}

func TestTheRangesOfAReadWaitTogether(t *testing.T) {
	for _, order := range [][]value.Order{nil, {{Column: due}}} {
		s, _ := coldJobs(t, 2000, 256<<10)
		request := access.Request{Table: jobs, Order: order}
		for n := range 2 * maxPageReads {
			request.Ranges = append(request.Ranges, jobWithID(100*n).Ranges...)
		}
		if waits, reads := diskWaits(t, s, request), s.Stats().DiskReads; waits != 2 || reads != 2*maxPageReads {
			t.Errorf("%d ranges took %d reads in %d waits", len(request.Ranges), reads, waits)
		}
	}
}

func TestAnIndexThatIsComingIsTriedBeforeAnotherIsBuilt(t *testing.T) {
	s, saved := coldJobs(t, 2000, 16<<10)
	narrow := []access.Equal{{Column: 6, Value: value.Int(1500)}}
	for _, equal := range [][]access.Equal{narrow, slices.Insert(narrow, 0, access.Equal{Column: region, Value: value.Int(1)})} {
		request := access.Request{Ranges: []access.Range{{Equal: equal}}}
		built := s.demandIndex(s.schema.Load().views[jobs], &request.Ranges[0], &request)
		if len(equal) > 1 {
			tendAll(t, s, saved)
		}
		<-built
	}
	if count := s.Stats().AutomaticIndexes; count != 1 {
		t.Errorf("%d indexes were built", count)
	}
}
