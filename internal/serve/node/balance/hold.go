package balance

import "time"

// A client that is past the history would be reset by any other node, so a late node holds it while waiting can end well.
// It lets go only in an overload that lasts and that more nodes could carry, which nothing else would end.

const (
	// It watches its backlog for a part in trendShare of the history, and at least leastTrend.
	trendShare, leastTrend = 4, 3 * time.Second
	// Clients may wait for so many histories.
	holdHistories = 10
	// Users who advance by less than a part in crawlShare of the time that passes are in a burst. No node could keep such a pace up.
	crawlShare = 10
)

// trend has the recent backlogs, the oldest first.
type trend struct {
	backlogs []backlog
	// hopefulUntil keeps one bad moment from costing clients their steps.
	hopefulUntil time.Duration
	// gaveUp is set once clients past the history have been let go. That goes on until the rest will catch up within it.
	gaveUp bool
}

type backlog struct {
	at, lag time.Duration
	owed    int64
}

// isWorthWaiting reports whether the node is working off a burst. The primary's time cannot show that, since the lag behind
// a dense burst grows until its very end. The bytes that are owed do, unless other commits add more.
func (t *trend) isWorthWaiting(r Reading, history time.Duration) bool {
	span, longest := max(history/trendShare, leastTrend), holdHistories*history
	if t.gaveUp {
		longest = history
	}
	now := backlog{r.Now, max(r.Lag, r.TailLag), r.Owed}
	t.backlogs = append(t.backlogs, now)
	for r.Now-t.backlogs[0].at > span {
		t.backlogs = t.backlogs[1:]
	}
	then := t.backlogs[0]
	passed := now.at - then.at
	shrinks := float64(then.owed-now.owed)*longest.Seconds() > float64(now.owed)*passed.Seconds()
	crawls := now.lag-then.lag > passed-passed/crawlShare && now.lag < longest
	if shrinks || crawls {
		t.hopefulUntil = r.Now + span
	}
	t.gaveUp = now.lag > history && (t.gaveUp || r.Now >= t.hopefulUntil)
	return r.Now < t.hopefulUntil
}
