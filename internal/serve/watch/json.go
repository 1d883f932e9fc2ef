package watch

import (
	"bytes"
	"encoding/json"
	"io"

	"github.com/fanlight/fanlight/client"
)

// line is an event as scripts read it. The names are a promise to them. A result ends with "rows".
type line struct {
	Event      string          `json:"event"`
	Position   client.Position `json:"position,omitzero"`
	First      client.Position `json:"first,omitzero"`
	FreshUntil string          `json:"fresh_until,omitzero"`
	Reason     string          `json:"reason,omitzero"`
	Columns    []string        `json:"columns,omitzero"`
	Code       string          `json:"code,omitzero"`
	Message    string          `json:"message,omitzero"`
}

// TimeLayout has a fixed width, so that a script can compare two times as text.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// pieceBytes is the size at which part of a line is written, since all of it can be many times its result.
const pieceBytes = 32 << 10

type jsonView struct{ out io.Writer }

// NewJSON prints one line of JSON for each event.
func NewJSON(out io.Writer) View { return jsonView{out} }

func (v jsonView) Show(event *Event) error {
	l := line{Event: event.Kind, Position: event.Position, First: event.First, Reason: event.Reason}
	if !event.FreshUntil.IsZero() {
		l.FreshUntil = event.FreshUntil.UTC().Format(TimeLayout)
	}
	switch event.Kind {
	case kindReset:
		l.Columns = columnNames(event.Columns)
	case kindError:
		l.Code, l.Message = event.Err.Code, event.Err.Message
	}
	var piece bytes.Buffer
	encoder := json.NewEncoder(&piece)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(l); err != nil {
		return err
	}
	if event.Kind == kindReset || event.Kind == kindUpdate {
		piece.Truncate(piece.Len() - len("}\n"))
		piece.WriteString(`,"rows":[`)
		for i, row := range event.Rows {
			if i > 0 {
				piece.WriteByte(',')
			}
			if err := encoder.Encode(Nullable(row)); err != nil {
				return err
			}
			if piece.Truncate(piece.Len() - len("\n")); piece.Len() >= pieceBytes {
				if _, err := piece.WriteTo(v.out); err != nil {
					return err
				}
			}
		}
		piece.WriteString("]}\n")
	}
	_, err := piece.WriteTo(v.out)
	return err
}

func columnNames(columns []client.Column) []string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	return names
}

// Nullable gives a row as JSON has it.
func Nullable(row client.Row) []*string {
	out := make([]*string, len(row))
	for i := range row {
		if !row[i].Null {
			out[i] = &row[i].Text
		}
	}
	return out
}
