package decode

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// chunkBytes is how much of a transaction one goroutine decodes at a time.
const chunkBytes = 128 << 10

// transaction collects the ops of one commit. Full chunks are decoded in the background while more
// arrive, so a large transaction is ready almost as soon as its last message is read. A small one
// never leaves the caller's goroutine.
type transaction struct {
	chunk chunk
	// runs are the ops before chunk, which workers fill in.
	runs    []*run
	workers *errgroup.Group
	decoder rowDecoder
	offer   func(*entry.Part)
}

type run struct {
	ops  []entry.Op
	part *entry.Part
}

// chunk is a run of messages, each with the place of the op that it becomes.
type chunk struct {
	messages []byte
	changes  []change
	ops      []entry.Op
}

type change struct {
	layout *layout
	end    int // in messages
	op     int
}

func (t *transaction) addOp(op entry.Op) { t.chunk.ops = append(t.chunk.ops, op) }

// setCatalog replaces a catalog that no op has used, so that a migration of many statements does
// not carry a whole document for each.
func (t *transaction) setCatalog(cat *catalog.Catalog) {
	if ops := t.chunk.ops; len(ops) > 0 && ops[len(ops)-1].Kind == entry.SetCatalog {
		t.chunk.ops = ops[:len(ops)-1]
	}
	t.addOp(entry.Op{Kind: entry.SetCatalog, Catalog: cat})
}

func (t *transaction) addChange(l *layout, message []byte) {
	c := &t.chunk
	c.messages = append(c.messages, message...)
	c.changes = append(c.changes, change{layout: l, end: len(c.messages), op: len(c.ops)})
	c.ops = append(c.ops, entry.Op{})
	if len(c.messages) >= chunkBytes {
		t.endChunk()
	}
}

// addRows adds an Insert for each line of COPY's text.
func (t *transaction) addRows(table *catalog.Table, lines string) {
	t.endChunk()
	t.addRun(func() ([]entry.Op, error) {
		rows, err := NewCopy(table).Rows(lines)
		ops := make([]entry.Op, len(rows))
		for i, row := range rows {
			ops[i] = entry.Op{Kind: entry.Insert, Table: table.ID, New: row}
		}
		return ops, err
	})
}

func (t *transaction) endChunk() {
	c := &t.chunk
	if len(c.ops) == 0 {
		return
	}
	messages, changes, ops := string(c.messages), slices.Clone(c.changes), slices.Clone(c.ops)
	t.addRun(func() ([]entry.Op, error) { return ops, new(rowDecoder).changes(messages, changes, ops) })
	c.reset()
}

func (t *transaction) addRun(decode func() ([]entry.Op, error)) {
	if t.workers == nil {
		t.workers = &errgroup.Group{}
		t.workers.SetLimit(runtime.GOMAXPROCS(0))
	}
	r := &run{}
	t.runs = append(t.runs, r)
	t.workers.Go(func() (err error) {
		if r.ops, err = decode(); err == nil && t.offer != nil {
			r.part = entry.NewPart(r.ops)
			t.offer(r.part)
		}
		return err
	})
}

// finish returns the ops, and leaves the transaction empty.
func (t *transaction) finish() (ops []entry.Op, parts []*entry.Part, err error) {
	if c := &t.chunk; t.workers == nil {
		defer c.reset()
		err = t.decoder.changes(string(c.messages), c.changes, c.ops)
		return slices.Concat(c.ops), nil, err
	}
	t.endChunk()
	err = t.workers.Wait()
	runs := make([][]entry.Op, len(t.runs))
	for i, r := range t.runs {
		if runs[i] = r.ops; r.part != nil {
			parts = append(parts, r.part)
		}
	}
	t.runs, t.workers = nil, nil
	return slices.Concat(runs...), parts, err
}

func (c *chunk) reset() {
	clear(c.ops)
	c.messages, c.changes, c.ops = c.messages[:0], c.changes[:0], c.ops[:0]
	if cap(c.messages) > 4*chunkBytes {
		c.messages = nil // One huge row should not be paid for forever.
	}
}

func (d *rowDecoder) changes(messages string, changes []change, ops []entry.Op) (err error) {
	start := 0
	for _, c := range changes {
		if ops[c.op], err = d.change(c.layout, messages[start:c.end]); err != nil {
			return err
		}
		start = c.end
	}
	return nil
}
