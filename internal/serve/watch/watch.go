// Package watch shows one live query on a terminal, or as lines of JSON.
package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/client"
)

const (
	// connectLimit is how long to keep trying when every node has failed, and none has ever answered. The URLs are probably wrong.
	connectLimit = 5 * time.Second

	codeCannotConnect = "08001"
)

// The kinds of Event, as the JSON lines name them.
const (
	kindReset    = "reset"
	kindUpdate   = "update"
	kindProgress = "progress"
	kindStale    = "stale"
	kindLive     = "live"
	kindError    = "error"
)

// Event is what a View shows. Its slices are valid only during the call.
type Event struct {
	Kind string
	// First is the first commit of a merged update, and otherwise zero.
	First, Position client.Position
	Reason          string
	Columns         []client.Column
	Rows            []client.Row
	Err             *client.Error
	// FreshUntil is set for a RemoteView: a reader who gets no later event by then must take the result for stale.
	FreshUntil time.Time
}

// View shows events.
type View interface {
	Show(*Event) error
}

// ImpatientView is a View whose caller tries again by itself. A refusal before the first result is an error to it.
type ImpatientView interface {
	View
	Impatient()
}

// RemoteView is a View whose reader may get events late, and so needs to know how long each one holds.
type RemoteView interface {
	View
	Remote()
}

// watcher turns a client's events into those of its one subscription.
type watcher struct {
	view    View
	started time.Time
	stop    context.CancelCauseFunc
	// hopeful are the URLs at which no attempt has failed.
	hopeful []string

	answered    bool // some node has said something
	stale       bool // the client says so
	loaded      bool // the subscription has a result that follows the client's position
	shown       bool // the view has had one
	markedStale bool // the view has been told so
	stopped     bool

	remote *remote // nil unless the view is a RemoteView
}

// Run shows a query until ctx ends, and returns the error that ends it sooner.
func Run(ctx context.Context, config client.Config, query client.Query, view View) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w := &watcher{view: view, started: time.Now(), stop: stop, hopeful: slices.Clone(config.URLs)}
	config.OnEvent = w.handle
	if _, ok := view.(RemoteView); ok {
		w.remote, config.OnFresh = &remote{}, w.renew
	}
	c, err := client.New(config)
	if err != nil {
		reported, ok := errors.AsType[*client.Error](err)
		if !ok {
			reported = &client.Error{Code: codeCannotConnect, Message: err.Error()}
		}
		w.fail(reported)
		return err
	}
	defer c.Close()
	c.Subscribe(query)
	<-running.Done()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (w *watcher) handle(e *client.Event) {
	reported, _ := errors.AsType[*client.Error](e.Err)
	w.answered = w.answered || reported != nil || e.Answered || e.Kind == client.EventConnected
	if w.remote != nil {
		w.remote.position = e.Position
	}
	switch e.Kind {
	case client.EventStep:
		w.change(e, &e.Changes[0])
	case client.EventProgress:
		if w.loaded && w.remote == nil { // That gets it from renew, with the new time.
			w.show(&Event{Kind: kindProgress, Position: e.Position})
		}
	case client.EventStale, client.EventLive:
		w.stale = e.Kind == client.EventStale
		if w.loaded {
			w.mark(e.Position, w.stale)
		}
	case client.EventDisconnected:
		w.hopeful = slices.DeleteFunc(w.hopeful, func(url string) bool { return url == e.URL })
		if !w.answered && len(w.hopeful) == 0 && time.Since(w.started) > connectLimit {
			w.fail(&client.Error{Code: codeCannotConnect, Message: fmt.Sprintf("cannot connect to %s: %v", e.URL, e.Err)})
		}
	case client.EventFailed:
		w.fail(reported)
	}
}

func (w *watcher) change(e *client.Event, change *client.Change) {
	switch change.Kind {
	case client.ChangeUpdate:
		w.show(&Event{Kind: kindUpdate, First: e.First, Position: e.Position, Columns: change.Columns, Rows: change.Rows})
	case client.ChangeReset:
		if w.stale { // The mark comes first, or whoever reads the rows would take them for live until the next line.
			w.mark(e.Position, true)
		}
		w.show(&Event{Kind: kindReset, Position: e.Position, Reason: change.Reason, Columns: change.Columns, Rows: change.Rows})
		w.loaded, w.shown = true, true
		w.mark(e.Position, w.stale)
	case client.ChangeRefused, client.ChangeStale:
		if _, impatient := w.view.(ImpatientView); impatient && !w.shown {
			w.fail(change.Err)
		}
		// Rows that were shown are no longer kept current.
		w.loaded = false
		w.mark(change.Position, w.shown)
	case client.ChangeEnd:
		w.fail(change.Err)
	}
}

// mark shows a change between live and stale.
func (w *watcher) mark(position client.Position, stale bool) {
	if stale == w.markedStale {
		return
	}
	w.markedStale = stale
	if stale {
		w.show(&Event{Kind: kindStale, Position: position})
	} else {
		w.show(&Event{Kind: kindLive, Position: position})
	}
}

func (w *watcher) fail(err *client.Error) {
	w.show(&Event{Kind: kindError, Err: err})
	w.stopped = true
	// A message may quote a value, and this one goes to a terminal.
	w.stop(errors.New(printable(err.Error())))
}

func (w *watcher) show(event *Event) {
	if w.stopped {
		return
	}
	if w.remote != nil {
		w.remote.stamp(event)
	}
	if err := w.view.Show(event); err != nil {
		w.stopped = true
		w.stop(err)
	}
}
