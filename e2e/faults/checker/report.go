package checker

import (
	"fmt"
	"strings"
	"time"
)

// Promise names one of the promises in docs/reference/guarantees.md.
type Promise string

// The promises that a record can show to be broken.
const (
	Ordered   Promise = "P1"    // positions never go back, but for a reset to a new history
	Correct   Promise = "P2"    // a result is the query's answer at its position
	Private   Promise = "P3/P7" // nobody is sent what their own policy forbids
	Resumed   Promise = "P4"    // a subscription goes on, or is reset with a reason
	Unskipped Promise = "P5 steps"
	Marked    Promise = "P5 stale"
	Together  Promise = "P6" // a connection's results are at one position
	Durable   Promise = "P9" // what was confirmed or delivered stays committed
)

// Fault is one broken promise.
type Fault struct {
	Promise Promise
	Detail  string
}

// Report is the verdict on a run, and what it rests on.
type Report struct {
	// Faults has at most one for each client and promise.
	Faults  []Fault
	Commits int
	// Steps counts the steps that were checked, and Replayed those of them that followed a resume.
	Steps, Replayed int
	// Resets counts the subscriptions' resets by reason, without first results. They break no
	// promise, so it is for the caller to say whether its faults should have caused any.
	Resets map[string]int
	// Closes counts the disconnects that a node explained, by SQLSTATE.
	Closes                           map[string]int
	Disconnects, StaleMarks, Refused int
	// LongestPause is the longest time between two steps of a client that every commit concerns.
	LongestPause time.Duration
	// LongestUnmarked is the longest that a client lacked a confirmed commit and was not marked stale.
	LongestUnmarked time.Duration
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d faults in %d commits and %d steps (%d replayed); resets %v, %d disconnects %v, %d stale marks, %d refused; longest pause %v, longest unmarked delay %v",
		len(r.Faults), r.Commits, r.Steps, r.Replayed, r.Resets, r.Disconnects, r.Closes, r.StaleMarks, r.Refused,
		r.LongestPause.Round(time.Millisecond), r.LongestUnmarked.Round(time.Millisecond))
	for _, fault := range r.Faults {
		fmt.Fprintf(&text, "\n%s: %s", fault.Promise, fault.Detail)
	}
	return text.String()
}
