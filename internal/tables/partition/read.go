package partition

import (
	"container/heap"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// The leaves of an ordered read first give firstRows between them. Each further batch of one is batchGrowth times its last.
	firstRows, batchGrowth = 64, 4
	// seeksPerRow searches of an index count as one row.
	seeksPerRow = 4
)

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

// merge is an ordered read of several leaves. A reader cannot be paused, so each leaf is read in growing batches.
type merge struct {
	stored  access.Reader
	request access.Request
	// byExtent is set if the order starts with the partition key. A leaf is then opened only when its values are reached.
	byExtent bool
	// cursors is a heap of those that have rows.
	cursors []*cursor
}

// cursor is a leaf's present batch.
type cursor struct {
	leaf part
	rows []value.Row
	size int
	// after is where the next batch starts, unless the leaf has ended.
	after []value.Value
	ended bool
}

func (m *merge) run(unopened []part, yield func(value.Row) bool) error {
	size := max(1, firstRows/len(unopened))
	if m.byExtent {
		slices.SortFunc(unopened, func(a, b part) int { return m.compareStarts(m.start(a), m.start(b)) })
	}
	for {
		for ; len(unopened) > 0 && m.needs(unopened[0]); unopened = unopened[1:] {
			c := &cursor{leaf: unopened[0], size: size, after: m.request.After}
			if err := m.fill(c); err != nil {
				return err
			}
			if len(c.rows) > 0 {
				heap.Push(m, c)
			}
		}
		if len(m.cursors) == 0 || !yield(m.cursors[0].rows[0]) {
			return nil
		}
		c := m.cursors[0]
		c.rows = c.rows[1:]
		if len(c.rows) == 0 && !c.ended {
			if len(m.cursors)+len(unopened) == 1 {
				return m.readOn(c, yield)
			}
			if err := m.fill(c); err != nil {
				return err
			}
		}
		if len(c.rows) == 0 {
			heap.Pop(m)
		} else {
			heap.Fix(m, 0)
		}
	}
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
	return start.IsNull() || len(m.cursors) == 0 || key.Compare(start, m.cursors[0].rows[0].Value(key.Column)) <= 0
}

func (m *merge) readOn(c *cursor, yield func(value.Row) bool) error {
	request := m.request
	request.After, request.Expected = c.after, nil
	return c.leaf.read(m.stored, request, yield)
}

// fill reads the next batch. That never ends amid ties, since the one after it could not start there.
func (m *merge) fill(c *cursor) error {
	order := m.request.Order
	c.ended = true
	err := m.readOn(c, func(row value.Row) bool {
		if len(c.rows) >= c.size && value.CompareRows(order, c.rows[len(c.rows)-1], row) != 0 {
			c.ended = false
			return false
		}
		c.rows = append(c.rows, row)
		return true
	})
	if !c.ended {
		c.size, c.after = c.size*batchGrowth, make([]value.Value, len(order))
		for i, key := range order {
			c.after[i] = c.rows[len(c.rows)-1].Value(key.Column)
		}
	}
	return err
}

// These implement heap.Interface.

func (m *merge) Len() int      { return len(m.cursors) }
func (m *merge) Swap(i, j int) { m.cursors[i], m.cursors[j] = m.cursors[j], m.cursors[i] }
func (m *merge) Push(c any)    { m.cursors = append(m.cursors, c.(*cursor)) }

func (m *merge) Less(i, j int) bool {
	return value.CompareRows(m.request.Order, m.cursors[i].rows[0], m.cursors[j].rows[0]) < 0
}

func (m *merge) Pop() any {
	m.cursors = m.cursors[:len(m.cursors)-1]
	return nil
}
