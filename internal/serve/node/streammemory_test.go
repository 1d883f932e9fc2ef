package node

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/protocol"
)

func TestStreamsShareOneBoundOnMemory(t *testing.T) {
	budget := &gateway.Budget{Limit: 1 << 20, Free: 1 << 10}
	rows := []client.Row{{{Text: strings.Repeat("x", 700<<10)}}}
	first, second, third := &streamMemory{budget: budget}, &streamMemory{budget: budget}, &streamMemory{budget: budget}
	if !first.keepRows(rows) || second.keepRows(rows) {
		t.Error("one result should fit, and not two")
	}
	if _, err := io.ReadAll(third.meter(strings.NewReader(rows[0][0].Text))); err == nil {
		t.Error("a result that is still arriving does not count")
	}
	for _, stream := range []*streamMemory{first, second, third} {
		stream.release()
	}
	if !(&streamMemory{budget: budget}).keepRows(rows) {
		t.Error("streams that have ended still count")
	}
}

func TestAStreamIsChargedForItsCellsBeforeTheyAreDecoded(t *testing.T) {
	for _, columns := range []int{0, 1, shortLength, 1664} {
		for _, cell := range []protocol.Cell{{Null: true}, {}, {Text: "x"}, {Text: strings.Repeat("x", shortLength-1)}, {Text: strings.Repeat("x", 200)}} {
			var rows []client.Row
			var input []byte
			for range 10 {
				row := slices.Repeat(client.Row{cell}, columns)
				rows, input = append(rows, row), binary.AppendUvarint(input, uint64(columns))
				for range columns {
					if cell.Null {
						input = append(input, 0)
					} else {
						input = append(binary.AppendUvarint(input, uint64(len(cell.Text)+1)), cell.Text...)
					}
				}
			}
			memory := &streamMemory{budget: &gateway.Budget{Limit: 1 << 30}}
			_, err := io.ReadAll(memory.meter(bytes.NewReader(input)))
			testkit.Check(t, err)
			before := memory.held
			if memory.keepRows(rows); memory.held+len(input) > before {
				t.Errorf("%d cells of %+v take %d bytes beside their input of %d, and counted for %d", 10*columns, cell, memory.held, len(input), before)
			}
		}
	}
}
