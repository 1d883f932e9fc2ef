package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/watch"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// pieceBytes is the size at which part of an event is written, since all of it can be many times its results.
	pieceBytes = 32 << 10
	// keptPieceBytes bounds the buffer that a stream keeps between events.
	keptPieceBytes = 2 << 10
)

// eventWriter prints the events of a stream of edits. It holds its headers back until the first, so that an error
// gets its HTTP status.
type eventWriter struct {
	response http.ResponseWriter
	piece    bytes.Buffer
	started  bool
	// err is that of the first write to fail.
	err error
}

func (w *eventWriter) step(event *client.Event, changes []client.Change, id *eventID) error {
	fmt.Fprintf(&w.piece, `data: {"position":"%s"`, event.Position)
	if event.First != 0 {
		fmt.Fprintf(&w.piece, `,"first":"%s"`, event.First)
	}
	w.list("resets", changes, client.ChangeReset, w.reset)
	w.list("edits", changes, client.ChangeUpdate, w.edits)
	w.list("stale", changes, client.ChangeStale, func(change *client.Change) { w.value(queryOf(change)) })
	w.piece.WriteByte('}')
	return w.finish(id)
}

// list prints nothing if no change is of the kind.
func (w *eventWriter) list(name string, changes []client.Change, kind client.ChangeKind, each func(*client.Change)) {
	count := 0
	for i := range changes {
		if changes[i].Kind != kind || kind == client.ChangeUpdate && len(changes[i].Edits) == 0 {
			continue
		}
		if count == 0 {
			w.piece.WriteString(`,"` + name + `":[`)
		}
		w.separate(count)
		each(&changes[i])
		count++
	}
	if count > 0 {
		w.piece.WriteByte(']')
	}
}

func (w *eventWriter) reset(change *client.Change) {
	fmt.Fprintf(&w.piece, `{"query":%d,"reason":`, queryOf(change))
	w.value(change.Reason)
	w.piece.WriteString(`,"columns":[`)
	for i, column := range change.Columns {
		w.separate(i)
		w.value(map[string]string{"name": column.Name, "type": column.Type})
	}
	w.piece.WriteString(`],"rows":[`)
	for i, row := range change.Rows {
		w.separate(i)
		w.value(watch.Nullable(row))
	}
	w.piece.WriteString("]}")
}

func (w *eventWriter) edits(change *client.Change) {
	query := queryOf(change)
	for i, edit := range change.Edits {
		w.separate(i)
		switch edit.Kind {
		case protocol.EditInsert:
			w.value([]any{query, nil, edit.To, watch.Nullable(edit.Row)})
		case protocol.EditRemove:
			w.value([]any{query, edit.From, nil, nil})
		case protocol.EditChange:
			cells := make(map[int]*string, len(edit.Cells))
			for _, changed := range edit.Cells {
				cells[changed.Column] = watch.Nullable(client.Row{changed.Cell})[0]
			}
			w.value([]any{query, edit.From, edit.To, cells})
		}
	}
}

func (w *eventWriter) progress(position client.Position, until time.Time, id *eventID) error {
	fmt.Fprintf(&w.piece, "event: progress\n"+`data: {"position":"%s","fresh_until":"%s"}`, position, until.UTC().Format(watch.TimeLayout))
	return w.finish(id)
}

// fail is the last event, or the whole answer if there has been none.
func (w *eventWriter) fail(err error) {
	if !w.started {
		writeFailure(w.response, err)
		return
	}
	failure := asClientError(err)
	w.piece.WriteString("event: error\ndata: ")
	w.value(Failure{sqlerr.Code(failure.Code), failure.Message, blamedBy(err)})
	_ = w.finish(nil) // The caller may have gone.
	_ = w.flush()
}

// separate comes before each element of a list.
func (w *eventWriter) separate(place int) {
	if place > 0 {
		w.piece.WriteByte(',')
	}
	if w.piece.Len() >= pieceBytes {
		w.write()
	}
}

func (w *eventWriter) value(v any) {
	encoder := json.NewEncoder(&w.piece)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // None of its types can fail.
	w.piece.Truncate(w.piece.Len() - len("\n"))
}

// finish puts the ID last, so that no parser takes it before it has all of the data.
func (w *eventWriter) finish(id *eventID) error {
	if id != nil {
		w.piece.WriteString("\nid: ")
		w.piece.Write(id.appendText(w.piece.AvailableBuffer()))
	}
	w.piece.WriteString("\n\n")
	w.write()
	if w.piece.Cap() > keptPieceBytes {
		w.piece = bytes.Buffer{}
	}
	return w.err
}

func (w *eventWriter) write() {
	if !w.started {
		w.started = true
		setStreamHeaders(w.response)
	}
	if w.err == nil {
		_, w.err = w.piece.WriteTo(w.response)
	}
	w.piece.Reset()
}

func (w *eventWriter) flush() error {
	if w.started && w.err == nil {
		w.err = http.NewResponseController(w.response).Flush()
	}
	return w.err
}
