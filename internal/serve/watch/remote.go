package watch

import (
	"time"

	"github.com/fanlight/fanlight/client"
)

// worthTelling is the least gain in time for which a remote reader gets an event of its own. It is less than the
// time between two heartbeats, and more than what a pong adds.
const worthTelling = 50 * time.Millisecond

// remote is what a RemoteView is owed. A mark cannot overtake events that already lie in its reader's buffers,
// so each event says for how long it is fresh.
type remote struct {
	// position and until are the client's.
	position client.Position
	until    time.Time
	// toldPosition and toldUntil are those of the last event.
	toldPosition client.Position
	toldUntil    time.Time
}

func (r *remote) stamp(event *Event) {
	if event.Kind != kindStale && event.Kind != kindError {
		event.FreshUntil = r.until
		r.toldPosition, r.toldUntil = event.Position, r.until
	}
}

// renew shows progress after a batch. A step comes before the proof of its freshness, so its own event has the
// time of the batch before, which could run out before the next one.
func (w *watcher) renew(until time.Time) {
	r := w.remote
	r.until = until
	if w.loaded && (r.position != r.toldPosition || until.Sub(r.toldUntil) >= worthTelling) {
		w.show(&Event{Kind: kindProgress, Position: r.position})
	}
}
