package encode

import (
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// heldBytes is the size at which a record of held rows is sent.
const heldBytes = 16 << 10

// Held sends a result as records of held rows, each in a batch of its own.
func Held(newBatch func() []byte, id uint32, result *delivery.Result, send func(batch []byte)) {
	var rows []byte
	for from, end := 0, 0; ; from = end {
		for rows = rows[:0]; end < len(result.Rows) && len(rows) < heldBytes; end++ {
			rows = appendRow(rows, result.Rows[end], result.Output)
		}
		batch := appendCount(appendCount(append(newBatch(), byte(protocol.RecordHeld)), int(id)), from)
		send(append(appendCount(appendColumns(batch, result), end-from), rows...))
		if end == len(result.Rows) {
			return
		}
		if result.Pause != nil {
			result.Pause()
		}
	}
}
