package watch

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
)

type pieces []string

func (p *pieces) Write(piece []byte) (int, error) {
	*p = append(*p, string(piece))
	return len(piece), nil
}

func TestALargeEventIsWrittenInPieces(t *testing.T) {
	var out pieces
	text := strings.Repeat("\x01", 100)
	if err := NewJSON(&out).Show(&Event{Kind: kindUpdate, Position: 1, Rows: slices.Repeat([]client.Row{{{Text: text}, {Null: true}}}, 1000)}); err != nil {
		t.Fatal(err)
	}
	var got struct{ Rows [][]*string }
	if err := json.Unmarshal([]byte(strings.Join(out, "")), &got); err != nil || len(got.Rows) != 1000 || *got.Rows[999][0] != text || got.Rows[999][1] != nil {
		t.Errorf("got %d rows and %v", len(got.Rows), err)
	}
	if slices.ContainsFunc(out, func(piece string) bool { return len(piece) > 2*pieceBytes }) {
		t.Error("the event was built whole")
	}
}
