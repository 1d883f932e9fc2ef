package bench

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Period is a stretch of the primary's clock, in Unix microseconds.
type Period struct {
	From, To int64
}

func (p Period) has(micros int64) bool { return p.From <= micros && micros <= p.To }

// Fanout is what one commit was delivered to.
type Fanout struct {
	Deliveries int64
	Longest    time.Duration
}

// DelayRequest asks a worker about the steps of some commits.
type DelayRequest struct {
	// Offset is how far the worker's clock is ahead of the primary's when Drifting begins. It has
	// grown evenly by Drift when that ends.
	Offset, Drift time.Duration
	Drifting      Period
	Periods       []Period
	// Bulks, for Worker.Delays, run from each timed commit to its last delivery.
	Bulks []Period
}

// Delays is what a worker measured.
type Delays struct {
	Steps, Resumes, Lags *hdrhistogram.Snapshot
	// FirstResults are by the subscription's name.
	FirstResults map[string]*hdrhistogram.Snapshot
	// Bystanders has, for each of the Bulks, the longest delay of a user whom it did not touch,
	// among steps that were on their way while it was.
	Bystanders []time.Duration
}

func (r *DelayRequest) offsetAt(micros int64) time.Duration {
	return r.Offset + time.Duration(float64(r.Drift)*float64(micros-r.Drifting.From)/float64(max(r.Drifting.To-r.Drifting.From, 1)))
}

// each calls yield with a user's samples in the periods, and their corrected delays.
func (r *DelayRequest) each(u *user, yield func(s sample, delay time.Duration)) {
	for _, s := range u.samples {
		if slices.ContainsFunc(r.Periods, func(p Period) bool { return p.has(s.commitMicros) }) {
			yield(s, time.Duration(s.delayMicros)*time.Microsecond-r.offsetAt(s.commitMicros))
		}
	}
}

// fanouts describes each commit in the periods, by its time.
func fanouts(users []*user, request *DelayRequest) map[int64]Fanout {
	commits := map[int64]Fanout{}
	for _, u := range users {
		request.each(u, func(s sample, delay time.Duration) {
			commits[s.commitMicros] = commits[s.commitMicros].plus(Fanout{Deliveries: int64(s.updates), Longest: delay})
		})
	}
	return commits
}

func (f Fanout) plus(other Fanout) Fanout {
	return Fanout{Deliveries: f.Deliveries + other.Deliveries, Longest: max(f.Longest, other.Longest)}
}

// stepDelays counts each step once for each subscription that it changed.
func stepDelays(users []*user, request *DelayRequest) (steps durations, bystanders []time.Duration) {
	steps, bystanders = newDurations(), make([]time.Duration, len(request.Bulks))
	touched := make([]bool, len(request.Bulks))
	for _, u := range users {
		for i, bulk := range request.Bulks {
			touched[i] = slices.ContainsFunc(u.samples, func(s sample) bool { return s.commitMicros == bulk.From })
		}
		request.each(u, func(s sample, delay time.Duration) {
			steps.add(delay, int64(s.updates))
			for i, bulk := range request.Bulks {
				if !touched[i] && s.commitMicros <= bulk.To && s.commitMicros+delay.Microseconds() >= bulk.From {
					bystanders[i] = max(bystanders[i], delay)
				}
			}
		})
	}
	return steps, bystanders
}

// bulkOf picks a timed transaction's commit. A client is told no more of a commit than its position
// and time, so it is the one with the most deliveries of those made while the transaction ran.
func bulkOf(commits map[int64]Fanout, ran Period) (commitMicros int64, bulk Fanout) {
	for micros, fanout := range commits {
		if ran.has(micros) && (fanout.Deliveries > bulk.Deliveries || fanout.Deliveries == bulk.Deliveries && micros > commitMicros) {
			commitMicros, bulk = micros, fanout
		}
	}
	return commitMicros, bulk
}
