package node

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/gateway"
)

func TestStreamsShareOneBoundOnMemory(t *testing.T) {
	budget := gateway.NewBudget(new(memory.Node), memory.Streams, 1<<20, 1<<10)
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

func TestAStreamIsChargedForItsCellsAsTheyAreDecoded(t *testing.T) {
	const rows, columns = 100, 1000
	batch := binary.AppendUvarint([]byte{byte(protocol.RecordStep), 0, 0, 0, byte(protocol.ItemReset), 1, 0, 0}, columns)
	batch = append(append(batch, make([]byte, 2*columns)...), rows)
	for range rows {
		batch = append(binary.AppendUvarint(batch, columns), make([]byte, columns)...)
	}
	batch = append(batch, protocol.EndOfList)
	decode := func(limit int) (*protocol.Record, *streamMemory, error) {
		stream := &streamMemory{budget: gateway.NewBudget(new(memory.Node), memory.Streams, limit, 0)}
		record, _, err := (&protocol.Decoder{History: 1, Meter: stream}).Next(batch)
		return record, stream, err
	}
	record, stream, err := decode(1 << 30)
	testkit.Check(t, err)
	charged := stream.held
	if stream.keepRows(record.Items[0].Rows); stream.held != charged || charged < rows*columns*cellBytes {
		t.Errorf("the rows take %d bytes, and counted for %d", stream.held, charged)
	}
	if record, _, err = decode(charged / 2); !errors.Is(err, errNoStreamMemory) || record.Items[0].Rows[rows/2] != nil {
		t.Errorf("decoding went on past the bound, and gave %v", err)
	}
}
