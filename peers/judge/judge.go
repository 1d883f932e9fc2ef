// Package judge checks and times what a client held, against the results that commits made.
//
// It compares values, so it needs no positions and suits a system that skips states. A commit is
// delivered at the first moment at which the client holds its result, or a later commit's.
package judge

import (
	"math"
	"time"
)

// State is a result and when it began, in Unix microseconds.
type State struct {
	Micros int64
	Digest Digest
}

// Verdict is the judgement of one subscription.
type Verdict struct {
	// Delays has one for each commit in the period. One that was never delivered counts until the end.
	Delays []time.Duration
	// Unknown counts held results that no commit had made, or that were older than one held before.
	Unknown int
}

// Period is when the commits that count were made, and when the watching ended.
type Period struct {
	From, To, End int64
}

// Judge takes the true results in the log's order, with their commits' times, and those that the
// client held. The first true one is from before the writes, and its time is zero.
func Judge(truth, held []State, period Period) (verdict Verdict) {
	// A result can recur. oldest is the first that the client's can be, which is what the next must
	// follow. The commits before delivered have the benefit of the doubt.
	oldest, delivered := 0, 0
	deliver := func(through int, micros int64) {
		for ; delivered <= through; delivered++ {
			if commit := truth[delivered].Micros; period.From <= commit && commit < period.To {
				verdict.Delays = append(verdict.Delays, time.Duration(max(micros-commit, 0))*time.Microsecond)
			}
		}
	}
	places := map[Digest][]int{}
	for i, state := range truth {
		places[state.Digest] = append(places[state.Digest], i)
	}
	for i, state := range held {
		until := int64(math.MaxInt64)
		if i+1 < len(held) {
			until = held[i+1].Micros
		}
		known := false
		for _, place := range places[state.Digest] {
			commit := truth[place].Micros
			if !known && place >= oldest && commit <= state.Micros {
				known, oldest = true, place
			}
			if known && commit <= until {
				deliver(place, max(state.Micros, commit))
			}
		}
		if !known {
			verdict.Unknown++
		}
	}
	deliver(len(truth)-1, period.End)
	return verdict
}
