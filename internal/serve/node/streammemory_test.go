package node

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/gateway"
)

func streamOf(budget *gateway.Budget) *streamMemory {
	return &streamMemory{account: budget.Open(gateway.UserPayer("ann"))}
}

func TestStreamsShareOneBoundOnMemory(t *testing.T) {
	budget := gateway.NewBudget(new(memory.Node), memory.Streams, 1<<20, 1<<10)
	rows := []client.Row{{{Text: strings.Repeat("x", 700<<10)}}}
	first, second, third := streamOf(budget), streamOf(budget), streamOf(budget)
	if !first.keepRows(rows) || second.keepRows(rows) {
		t.Error("one result should fit, and not two")
	}
	if _, err := io.ReadAll(third.meter(strings.NewReader(rows[0][0].Text))); err == nil {
		t.Error("a result that is still arriving does not count")
	}
	for _, stream := range []*streamMemory{first, second, third} {
		stream.release()
	}
	if !streamOf(budget).keepRows(rows) {
		t.Error("streams that have ended still count")
	}
}

func TestAResumesRowsCountAsRowsAndNotAsInput(t *testing.T) {
	const part = 100 << 10
	stream := streamOf(gateway.NewBudget(new(memory.Node), memory.Streams, 20*part, 0))
	var conn client.RowMeter = meteredConn{streamMemory: stream}
	rows := []client.Row{{{Text: strings.Repeat("x", part)}}}
	parts := 0
	for ; parts < 20 && stream.Reserve(bytesPerInputByte*part) == nil; parts++ {
		testkit.Check(t, conn.ReplaceRows(nil, rows))
	}
	if parts < 10 || parts > 15 {
		t.Errorf("%d parts fit into three quarters of twenty", parts)
	}
}

func TestRowsThatFitOneByOneFitInOneReset(t *testing.T) {
	const part = 100 << 10
	stream := streamOf(gateway.NewBudget(new(memory.Node), memory.Streams, 20*part, 0))
	_, err := io.ReadAll(stream.meter(strings.NewReader(strings.Repeat("x", 10*part))))
	testkit.KnownBug(t, "native-large-stream-never-resumes", err)
}

func TestAStreamIsChargedForItsCellsAsTheyAreDecoded(t *testing.T) {
	const rows, columns = 100, 1000
	batch := binary.AppendUvarint([]byte{byte(protocol.RecordStep), 0, 0, 0, byte(protocol.ItemReset), 1, 0, 0}, columns)
	batch = append(append(batch, make([]byte, 2*columns)...), rows)
	for range rows {
		batch = append(binary.AppendUvarint(batch, columns), make([]byte, columns)...)
	}
	batch = append(batch, protocol.EndOfList)
	var account memory.Node
	held := func() int { return int(account.Used(memory.Streams)) }
	decode := func(limit int) (*protocol.Record, *streamMemory, error) {
		stream := streamOf(gateway.NewBudget(&account, memory.Streams, limit, 0))
		record, _, err := (&protocol.Decoder{History: 1, Meter: stream}).Next(batch)
		return record, stream, err
	}
	record, stream, err := decode(1 << 30)
	testkit.Check(t, err)
	charged := held()
	if stream.keepRows(record.Items[0].Rows); held() != charged || charged < rows*columns*cellBytes {
		t.Errorf("the rows take %d bytes, and counted for %d", held(), charged)
	}
	stream.release()
	if record, _, err = decode(charged / 2); !errors.Is(err, errNoStreamMemory) || record.Items[0].Rows[rows/2] != nil {
		t.Errorf("decoding went on past the bound, and gave %v", err)
	}
}

func TestARequestThatWaitsCountsOnlyForItsQueries(t *testing.T) {
	var account memory.Node
	c := &call{memory: streamOf(gateway.NewBudget(&account, memory.Streams, 256<<20, 0))}
	body := `{"queries": [{"sql": "SELECT 1"}` + strings.Repeat(" ", 700<<10) + "]}"
	testkit.Check(t, c.read(httptest.NewRequest(http.MethodPost, "/query", strings.NewReader(body)), readQueries))
	if held := account.Used(memory.Streams); held > 100 || len(c.queries) != 1 {
		t.Errorf("%d queries count for %d bytes", len(c.queries), held)
	}
}

func TestNewRequestsLeaveLiveStreamsRoomToGrow(t *testing.T) {
	budget := gateway.NewBudget(new(memory.Node), memory.Streams, 1<<20, 0)
	live := streamOf(budget)
	live.settle()
	for streamOf(budget).Reserve(1<<10) == nil {
		continue
	}
	other := &streamMemory{account: budget.Open(gateway.UserPayer("bob"))}
	testkit.Check(t, other.Reserve(64<<10))
	testkit.Check(t, live.Reserve(64<<10))
}
