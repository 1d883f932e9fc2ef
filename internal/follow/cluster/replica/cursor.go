package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// stepBytes is about the most that a cursor gives at one time.
const stepBytes = 256 << 10

// Cursor reads batches from memory while it is nearly current, and otherwise from disk. The node's
// own tables and each of its followers have one, so a slow one holds up nobody and costs no memory.
type Cursor struct {
	replica *Replica
	after   lsn.Position
	disk    *changelog.Reader
	batches []*chain.Batch
	// offered is the number of the next part for takeOffered.
	offered int
}

// Cursor starts at the first batch that ends after a position.
func (r *Replica) Cursor(after lsn.Position) *Cursor { return &Cursor{replica: r, after: after} }

// Next returns the next batches, in a slice that the next call reuses. If there are none, it returns
// a channel that is closed when there may be. The error is changelog.ErrTrimmed if they are gone.
func (c *Cursor) Next() (batches []*chain.Batch, grown <-chan struct{}, err error) {
	clear(c.batches)
	c.batches = c.batches[:0]
	grown, inMemory := c.readTail()
	if inMemory {
		c.Close()
	} else if err := c.readDisk(); err != nil {
		return nil, nil, c.replica.excuse(err, c.after)
	}
	return c.batches, grown, nil
}

// Each passes on batches as they come, and between them the parts that are offered, until ctx ends
// or there is an error.
func (c *Cursor) Each(ctx context.Context, use func([]*chain.Batch) error, ahead func([]*entry.Part) error) error {
	for ctx.Err() == nil {
		batches, grown, err := c.Next()
		if err != nil {
			return err
		}
		if len(batches) > 0 {
			err = use(batches)
		} else if parts := c.takeOffered(); len(parts) > 0 {
			err = ahead(parts)
		} else {
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *Cursor) take(batch *chain.Batch) int {
	c.batches, c.after = append(c.batches, batch), batch.Last.Position
	return batch.Bytes()
}

func (c *Cursor) readTail() (grown <-chan struct{}, inMemory bool) {
	r := c.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.after >= r.head.Position {
		return r.grown, true
	}
	if len(r.tail) == 0 || c.after < r.tail[0].Prev.Position {
		return nil, false
	}
	i := sort.Search(len(r.tail), func(i int) bool { return r.tail[i].Last.Position > c.after })
	for bytes := 0; i < len(r.tail) && bytes < stepBytes; i++ {
		bytes += c.take(r.tail[i])
	}
	return nil, true
}

func (c *Cursor) readDisk() error {
	c.replica.demand.note(c.after)
	for bytes := 0; bytes < stepBytes; {
		if large := c.replica.large.Load(); large != nil && large.Prev.Position <= c.after && c.after < large.Last.Position {
			c.take(large)
			c.Close()
			break
		}
		if c.disk == nil {
			c.disk = c.replica.log.Read(c.after)
		}
		batch, err := c.replica.readBatch(c.disk)
		if errors.Is(err, io.EOF) && bytes > 0 {
			break
		}
		if err != nil {
			return err
		}
		bytes += c.take(batch)
	}
	return nil
}

func (r *Replica) readBatch(reader *changelog.Reader) (*chain.Batch, error) {
	record, err := reader.Next()
	if err != nil {
		return nil, err
	}
	var batch *chain.Batch
	if record.Large != nil {
		batch, err = chain.DecodeLarge(record.Large)
		r.large.Store(batch)
	} else {
		batch, err = chain.Decode(record.Data)
	}
	if errors.Is(err, chain.ErrMalformed) {
		return nil, fmt.Errorf("%w: the record at %s: %w", changelog.ErrCorrupt, record.Position, err)
	}
	return batch, err
}

// Close releases the cursor's file.
func (c *Cursor) Close() {
	if c.disk != nil {
		c.disk.Close()
		c.disk = nil
	}
}
