package store

import (
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// candidate is a row that a stream has found.
type candidate struct {
	row    value.Row
	stream *stream
	slot   uint32
	// serial is set if the table is numbered.
	serial int64
}

const candidateBytes = int(unsafe.Sizeof(candidate{}))

// candidates is a binary heap with the first row of an order on top. container/heap would allocate
// for every row.
type candidates struct {
	order []value.Order
	items []candidate
}

func (h *candidates) before(i, j int) bool {
	return value.CompareRows(h.order, h.items[i].row, h.items[j].row) < 0
}

// settle restores the heap after items were appended to the settled ones.
func (h *candidates) settle(settled int) {
	if len(h.items) > 2*settled {
		for i := len(h.items)/2 - 1; i >= 0; i-- {
			h.sink(i)
		}
		return
	}
	for next := settled; next < len(h.items); next++ {
		for i := next; i > 0 && h.before(i, (i-1)/2); i = (i - 1) / 2 {
			h.items[i], h.items[(i-1)/2] = h.items[(i-1)/2], h.items[i]
		}
	}
}

func (h *candidates) sink(i int) {
	for child := 2*i + 1; child < len(h.items); i, child = child, 2*child+1 {
		if child+1 < len(h.items) && h.before(child+1, child) {
			child++
		}
		if !h.before(child, i) {
			return
		}
		h.items[i], h.items[child] = h.items[child], h.items[i]
	}
}

func (h *candidates) pop() candidate {
	top, last := h.items[0], len(h.items)-1
	h.items[0], h.items[last] = h.items[last], candidate{}
	h.items = h.items[:last]
	h.sink(0)
	return top
}
