package source

import (
	"context"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// rowsAhead has the steps of a later copy that were read and not yet sent. They may be most of the table.
type rowsAhead struct {
	*queue.Queue[*entry.Part]
	// shelf is nil without a directory.
	shelf        *spool.Spool
	heldBytes    atomic.Int64
	maxHeldBytes int64
}

func newRowsAhead(dir vfs.Dir, maxHeldBytes int) *rowsAhead {
	a := &rowsAhead{Queue: queue.New[*entry.Part](), maxHeldBytes: int64(maxHeldBytes)}
	if dir != nil {
		a.shelf = spool.New(dir)
	}
	return a
}

// add never waits for the sender.
func (a *rowsAhead) add(ctx context.Context, ops []entry.Op) (err error) {
	part := &entry.Part{Bytes: entry.NewPart(ops).Bytes}
	if a.shelf != nil && a.heldBytes.Load() >= a.maxHeldBytes {
		part, err = part.Shelve(a.shelf)
	}
	if err != nil {
		return err
	}
	a.heldBytes.Add(int64(len(part.Bytes)))
	return a.Put(ctx, 0, part)
}

func (a *rowsAhead) unpack(part *entry.Part) ([]entry.Op, error) {
	a.heldBytes.Add(-int64(len(part.Bytes)))
	return part.Ops()
}
