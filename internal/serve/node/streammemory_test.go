package node

import (
	"io"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/gateway"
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
