package window

import (
	"strings"
	"unsafe"

	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Rows from the store and the log are pieces of large slabs, and keeping one would keep its slab.
// So a source keeps a copy, and everything above it sees only copies. A leaf computes new rows, a
// group clones the values that it keeps, and a cell takes its arguments from its own key.

const (
	// keptRows is how many recent copies a Pass remembers.
	keptRows = 512
	// A row of bigRowBytes is most of whatever it lies in, and is not copied.
	bigRowBytes = 64 << 10
	// blockBytes bounds the rows that are copied into one allocation. Any of them keeps it alive.
	blockBytes = 2 << 10
)

// copies remembers recent copies by a hash of the original's address, so that the users whom a change
// reaches share one. Rows are whole and immutable, so sharing them shows nothing of one user to another.
type copies [keptRows]value.Row

// keep gives a row from a table in memory that a window may hold on to.
func (p *Pass) keep(row value.Row) value.Row {
	if len(row) >= bigRowBytes {
		return row
	}
	if p.copies == nil {
		p.copies = new(copies)
	}
	address := uint64(uintptr(unsafe.Pointer(unsafe.StringData(string(row)))))
	known := &p.copies[address*0x9e3779b97f4a7c15>>32%keptRows]
	if *known != row {
		*known = value.Row(strings.Clone(string(row)))
	}
	return *known
}

// keepAll is keep for the rows of a read. They go side by side, which leaves fewer objects to
// collect and fewer pages to touch.
func keepAll(items []sorted.Item) {
	for len(items) > 0 {
		n, bytes := 1, len(items[0].Row)
		for ; n < len(items) && bytes+len(items[n].Row) <= blockBytes; n++ {
			bytes += len(items[n].Row)
		}
		if bytes < bigRowBytes {
			var block strings.Builder
			block.Grow(bytes)
			for i := range items[:n] {
				block.WriteString(string(items[i].Row))
				items[i].Row = value.Row(block.String()[block.Len()-len(items[i].Row):])
			}
		}
		items = items[n:]
	}
}
