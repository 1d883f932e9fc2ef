package window

import (
	"sync"
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A big row is not copied, so a thousand users who read it may hold the very same bytes. Each set counts it
// in full, which says who is a large user. The node takes off all that it has counted more than once.

// bigRow is the identity of a big row's memory. It keeps that alive, so no other row comes to have it.
type bigRow struct {
	start *byte
	bytes int
}

// bigRowHolders counts the holders of each big row. Rows that nothing holds are not in it.
type bigRowHolders map[bigRow]int

// add changes a row's holders, and gives the change in the bytes that all but the first of them count.
func (h *bigRowHolders) add(row bigRow, holders int) (repeatedBytes int) {
	if *h == nil {
		*h = bigRowHolders{}
	}
	before := (*h)[row]
	if before+holders == 0 {
		delete(*h, row)
	} else {
		(*h)[row] = before + holders
	}
	return row.bytes * (max(before+holders-1, 0) - max(before-1, 0))
}

// nodeBigRows is the big rows of all sets.
type nodeBigRows struct {
	mu      sync.Mutex
	holders bigRowHolders
}

// countHolder notes that one of the set's sources has taken a row, or with -1 that it has let go of that very string.
func (set *Set) countHolder(row value.Row, holders int) {
	if len(row) >= bigRowBytes {
		set.countBigRow(bigRow{unsafe.StringData(string(row)), len(row)}, holders)
	}
}

func (set *Set) countBigRow(row bigRow, holders int) {
	set.bigRows.add(row, holders)
	node := &set.config.Counts.bigRows
	node.mu.Lock()
	defer node.mu.Unlock()
	set.repeatedBytes += node.holders.add(row, holders)
}

// dropBigRows is for a set whose sources are all gone.
func (set *Set) dropBigRows() {
	for row, holders := range set.bigRows {
		set.countBigRow(row, -holders)
	}
}

// trackLent is track for rows that come straight from a tap. The big ones are its source's, so they take no memory.
func (h *host) trackLent(changes ...change) {
	lent := 0
	for _, c := range changes {
		lent += bigBytes(c.New) - bigBytes(c.Old)
	}
	h.track(changes)
	h.bytes, h.set.bytes = h.bytes-lent, h.set.bytes-lent
}

func bigBytes(row value.Row) int {
	if len(row) < bigRowBytes {
		return 0
	}
	return len(row)
}
