package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
)

type recordedView struct{ events []Event }

func (v *recordedView) Show(event *Event) error {
	v.events = append(v.events, *event)
	return nil
}

func TestARemoteReaderHearsEachNewTimeOfFreshness(t *testing.T) {
	view := &recordedView{}
	w := &watcher{view: view, remote: &remote{}}
	at := time.UnixMilli
	step := func(position client.Position, kind client.ChangeKind) {
		w.handle(&client.Event{Kind: client.EventStep, Position: position, Changes: []client.Change{{Kind: kind, Position: position}}})
	}
	w.renew(at(1000))
	step(1, client.ChangeReset)
	w.renew(at(1001))
	step(2, client.ChangeUpdate)
	w.renew(at(1900))
	w.handle(&client.Event{Kind: client.EventProgress, Position: 3})
	w.renew(at(2800))
	step(3, client.ChangeStale)
	w.renew(at(3700)) // The client is fresh, and this result is not.

	want := []Event{
		{Kind: kindReset, Position: 1, FreshUntil: at(1000)},
		{Kind: kindUpdate, Position: 2, FreshUntil: at(1001)},
		{Kind: kindProgress, Position: 2, FreshUntil: at(1900)},
		{Kind: kindProgress, Position: 3, FreshUntil: at(2800)},
		{Kind: kindStale, Position: 3},
	}
	if !slices.EqualFunc(view.events, want, func(a, b Event) bool {
		return a.Kind == b.Kind && a.Position == b.Position && a.FreshUntil.Equal(b.FreshUntil)
	}) {
		t.Errorf("got %+v", view.events)
	}
}
