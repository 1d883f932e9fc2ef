package watch

import (
	"encoding/json"
	"io"

	"github.com/fanlight/fanlight/client"
)

// line is an event as scripts read it. The names are a promise to them.
type line struct {
	Event    string          `json:"event"`
	Position client.Position `json:"position,omitzero"`
	First    client.Position `json:"first,omitzero"`
	Reason   string          `json:"reason,omitzero"`
	Columns  []string        `json:"columns,omitzero"`
	Rows     [][]*string     `json:"rows,omitzero"`
	Code     string          `json:"code,omitzero"`
	Message  string          `json:"message,omitzero"`
}

type jsonView struct{ encoder *json.Encoder }

// NewJSON prints one line of JSON for each event.
func NewJSON(out io.Writer) View {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return jsonView{encoder}
}

func (v jsonView) Show(event *Event) error {
	l := line{Event: event.Kind, Position: event.Position, First: event.First, Reason: event.Reason}
	switch event.Kind {
	case kindReset:
		l.Columns, l.Rows = columnNames(event.Columns), nullable(event.Rows)
	case kindUpdate:
		l.Rows = nullable(event.Rows)
	case kindError:
		l.Code, l.Message = event.Err.Code, event.Err.Message
	}
	return v.encoder.Encode(l)
}

func columnNames(columns []client.Column) []string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	return names
}

func nullable(rows []client.Row) [][]*string {
	out := make([][]*string, len(rows))
	for i, row := range rows {
		out[i] = make([]*string, len(row))
		for j := range row {
			if !row[j].Null {
				out[i][j] = &row[j].Text
			}
		}
	}
	return out
}
