package partition

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// seeksPerRow searches of an index count as one row.
const seeksPerRow = 4

// Read answers a request for the table from a reader of its leaves.
func (t *Table) Read(stored access.Reader, request *access.Request, yield func(value.Row) bool) error {
	leaves := t.prune(request.Ranges)
	if len(leaves) > 1 && request.Examined != nil {
		stored = &seekCounter{Reader: stored}
	}
	if len(leaves) > 1 && len(request.Order) > 0 {
		m := &merge{stored: stored, request: *request, byExtent: request.Order[0].Column == t.root.column}
		return m.run(leaves, yield)
	}
	more := true
	take := func(row value.Row) bool {
		more = yield(row)
		return more
	}
	for _, l := range leaves {
		if err := l.read(stored, *request, take); err != nil || !more {
			return err
		}
	}
	return nil
}

// seekCounter reports the work of searching many leaves that have no rows to show for it.
type seekCounter struct {
	access.Reader
	unreported int
}

func (c *seekCounter) Read(request *access.Request, yield func(value.Row) bool) error {
	c.unreported += len(request.Ranges)
	if rows := c.unreported / seeksPerRow; rows > 0 {
		c.unreported %= seeksPerRow
		if err := request.Examined(rows); err != nil {
			return err
		}
	}
	return c.Reader.Read(request, yield)
}

// Sample gives a leaf that a request reads and that numbers its columns alike, or else the table itself.
func (t *Table) Sample(request *access.Request) catalog.TableID {
	for _, l := range t.prune(request.Ranges) {
		if l.columns == nil {
			return l.id
		}
	}
	return t.definition.ID
}

// merge is an ordered read of several leaves. Each has a coroutine, which waits with its next row. But see batches.go.
type merge struct {
	stored  access.Reader
	request access.Request
	// byExtent is set if the order starts with the partition key. A leaf is then opened only when its values are reached.
	byExtent bool
	// cursors is a heap of those that have rows.
	cursors  []*cursor
	borrowed int
	// batches is set if the leaves cannot all stay open.
	batches *batches
}

// cursor is the read of one leaf.
type cursor struct {
	row  value.Row
	next func() (value.Row, bool)
	stop func()
	// err is set once the read has ended.
	err error
}

func (m *merge) run(unopened []part, yield func(value.Row) bool) (err error) {
	defer func() {
		for _, c := range m.cursors {
			c.stop()
			err = cmp.Or(err, c.err)
		}
		err = cmp.Or(err, m.batches.close())
	}()
	m.batches = m.batchesFor(unopened)
	if m.byExtent {
		slices.SortFunc(unopened, func(a, b part) int { return m.compareStarts(m.start(a), m.start(b)) })
	}
	for {
		for ; len(unopened) > 0 && m.needs(unopened[0]); unopened = unopened[1:] {
			if err := m.open(unopened[0], len(unopened)-1); err != nil {
				return err
			}
		}
		if len(m.cursors) == 0 || !yield(m.cursors[0].row) {
			return nil
		}
		if c := m.cursors[0]; c.advance() {
			heap.Fix(m, 0)
		} else if heap.Pop(m); c.err != nil {
			return c.err
		}
	}
}

// open starts to read a leaf, which so many others follow.
func (m *merge) open(l part, following int) error {
	c, request := new(cursor), m.request
	request.Expected, request.Beside = nil, len(m.cursors)
	if m.start(l).IsNull() {
		request.Beside += following
	}
	if m.batches == nil {
		request.Borrowed = &m.borrowed
		c.next, c.stop = iter.Pull(func(yield func(value.Row) bool) { c.err = l.read(m.stored, request, yield) })
	} else {
		c.next, c.stop = m.batches.of(l, &c.err), func() {}
	}
	if c.advance() {
		heap.Push(m, c)
	}
	return c.err
}

func (c *cursor) advance() (found bool) {
	c.row, found = c.next()
	return found
}

// start gives a value of the order's first key that no row of a leaf precedes, or NULL if none is known.
func (m *merge) start(l part) value.Value {
	switch {
	case !m.byExtent || l.extent == nil:
		return value.Null
	case m.request.Order[0].Descending:
		return l.extent.High
	}
	return l.extent.Low
}

func (m *merge) compareStarts(a, b value.Value) int {
	return value.Order{Descending: m.request.Order[0].Descending, NullsFirst: true}.Compare(a, b)
}

// needs reports whether a leaf may have the next row.
func (m *merge) needs(l part) bool {
	start, key := m.start(l), m.request.Order[0]
	return start.IsNull() || len(m.cursors) == 0 || key.Compare(start, m.cursors[0].row.Value(key.Column)) <= 0
}

// These implement heap.Interface.

func (m *merge) Len() int      { return len(m.cursors) }
func (m *merge) Swap(i, j int) { m.cursors[i], m.cursors[j] = m.cursors[j], m.cursors[i] }
func (m *merge) Push(c any)    { m.cursors = append(m.cursors, c.(*cursor)) }

func (m *merge) Less(i, j int) bool {
	return value.CompareRows(m.request.Order, m.cursors[i].row, m.cursors[j].row) < 0
}

func (m *merge) Pop() any {
	m.cursors = m.cursors[:len(m.cursors)-1]
	return nil
}
