package engine

import "github.com/fanlight/fanlight/internal/live/delivery"

// Describe implements delivery.Session.
func (s *session) Describe(answer func(map[uint32]delivery.Holding)) {
	s.enqueue(priorityLive, func(r *runner) {
		costs, holdings := r.scope.epoch.costs, map[uint32]delivery.Holding{}
		for _, w := range s.waiting {
			holdings[w.ID] = delivery.Holding{WaitsFor: r.scope.cause(s, w)}
		}
		for id, sub := range s.subscriptions {
			if sub.parked() {
				holdings[id] = delivery.Holding{SQL: costs.names.Of(sub.SQL), WaitsFor: sub.whyParked()}
				continue
			}
			v := sub.view
			holdings[id] = delivery.Holding{
				SQL: costs.names.Of(sub.SQL), Rows: v.window.Len(), Bytes: v.openedBytes, Child: v.window.IsChild(),
				OpenedIn: sub.openedIn, CommitCores: costs.commitShare(v.account),
			}
		}
		answer(holdings)
	})
}

// cause says what a waiter waits for.
func (sc *scope) cause(s *session, w waiter) string {
	switch {
	case w.After > sc.at.Position:
		return "the position " + w.After.String() + ", which its client named"
	case w.unknown != nil:
		return "a migration, or a table's copy"
	case w.awaitsIndex():
		return "an index of a large table"
	case s.sink.Backlog() > maxBacklogBytes:
		return "its client to read earlier output"
	default:
		return "the node to catch up with the database"
	}
}

func (sub *subscription) whyParked() string {
	if sub.unknown == errCopying {
		return "a table's copy"
	}
	return "a migration"
}

// commitShare is the mean time a second that commits take for one of a query's subscriptions.
func (l *ledger) commitShare(a *account) float64 {
	now := clock()
	l.mu.Lock()
	defer l.mu.Unlock()
	a.fade(now)
	return a.commitSeconds / l.seconds(now) / float64(max(a.subscriptions.Load(), 1))
}
