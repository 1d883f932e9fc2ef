package window

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Rows from the store and the log are pieces of large slabs, and keeping one would keep its slab.
// So a source keeps a copy, and everything above it sees only copies. The one other way in is an
// argument that a policy cuts from a row, and newCell takes that from the cell's own key.

const (
	// keptRows is how many recent copies a Pass remembers.
	keptRows = 512
	// A row of bigRowBytes is most of whatever it lies in, and is not copied.
	bigRowBytes = 64 << 10
)

// copies remembers recent copies by their content, so that the users whom a change reaches share
// one. Rows are whole and immutable, so sharing them shows nothing of one user to another.
type copies [keptRows]value.Row

// keep gives a row from a table in memory that a window may hold on to.
func (p *Pass) keep(row value.Row) value.Row {
	if len(row) >= bigRowBytes {
		return row
	}
	if p.copies == nil {
		p.copies = new(copies)
	}
	known := &p.copies[xxhash.Sum64String(string(row))%keptRows]
	if *known != row {
		*known = value.Row(strings.Clone(string(row)))
	}
	return *known
}
