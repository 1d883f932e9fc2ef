package node

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/gateway"
)

func TestAStreamIsChargedForEmptyCellsBeforeTheyAreDecoded(t *testing.T) {
	const cells = 10_000
	memory := &streamMemory{budget: &gateway.Budget{Limit: 1 << 30}}
	_, err := io.ReadAll(memory.meter(strings.NewReader(strings.Repeat("\x00", cells)))) // Each takes a byte.
	testkit.Check(t, err)
	before := memory.held
	memory.keepRows([]client.Row{make(client.Row, cells)})
	var wrong error
	if memory.held > before {
		wrong = fmt.Errorf("rows of %d bytes counted for %d while they were decoded", memory.held, before)
	}
	testkit.KnownBug(t, "edge-4", wrong)
}
