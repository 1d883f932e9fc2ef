package partition

import (
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// An open read holds a place in each of its ranges. All leaves together may hold maxOpenRanges.
	maxOpenRanges = 8192
	// The leaves first give firstRows between them. Each further batch of one is batchGrowth times its last, up to its
	// share of allBatchBytes.
	firstRows, batchGrowth, allBatchBytes = 64, 4, 16 << 20
	// A row takes listedBytes beside itself, and the request's Holding hears of each heldStepBytes.
	listedBytes, heldStepBytes = 16, 512 << 10
)

// batches reads the leaves of a merge that has many ranges. Only one is open at a time, for a batch of rows.
type batches struct {
	stored               access.Reader
	request              access.Request
	leaves               int
	heldBytes, toldBytes int
}

// batchesFor gives nil if all leaves can be open at once.
func (m *merge) batchesFor(leaves []part) *batches {
	ranges := 0
	for _, l := range leaves {
		ranges += len(l.ranges)
	}
	if ranges <= maxOpenRanges {
		return nil
	}
	return &batches{stored: m.stored, request: m.request, leaves: len(leaves)}
}

// of gives a leaf's rows one by one, and leaves an error in failure. A batch never ends amid ties, since the one after it
// could not start there.
func (b *batches) of(l part, failure *error) func() (value.Row, bool) {
	var rows []value.Row
	request, order := b.request, b.request.Order
	request.Expected = nil
	size, mostBytes, ended := max(1, firstRows/b.leaves), 0, false
	fill := func() error {
		bytes := 0
		ended, rows = true, nil
		err := l.read(b.stored, request, func(row value.Row) bool {
			if full := len(rows) >= size || bytes > allBatchBytes/b.leaves; full && value.CompareRows(order, rows[len(rows)-1], row) != 0 {
				ended = false
				return false
			}
			rows, bytes = append(rows, row), bytes+listedBytes+len(row)
			return true
		})
		if !ended {
			size, request.After = len(rows)*batchGrowth, make([]value.Value, len(order))
			for i, key := range order {
				request.After[i] = rows[len(rows)-1].Value(key.Column)
			}
		}
		if err == nil && bytes > mostBytes {
			err, mostBytes = b.hold(bytes-mostBytes), bytes
		}
		return err
	}
	return func() (row value.Row, found bool) {
		if len(rows) == 0 && !ended {
			*failure = fill()
		}
		if len(rows) == 0 || *failure != nil {
			return "", false
		}
		row, rows = rows[0], rows[1:]
		return row, true
	}
}

func (b *batches) hold(bytes int) error {
	b.heldBytes += bytes
	more := b.heldBytes - b.toldBytes
	if more < heldStepBytes || b.request.Holding == nil {
		return nil
	}
	b.toldBytes = b.heldBytes
	return b.request.Holding(more)
}

// close takes nil too.
func (b *batches) close() error {
	if b == nil || b.toldBytes == 0 {
		return nil
	}
	return b.request.Holding(-b.toldBytes)
}
