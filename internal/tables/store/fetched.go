package store

import (
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// fetchedRows has the last small rows that pages have fetched. A query often reads a range several times as it starts: to
// learn its size, for a summary, and for each plan that it tries.
//
// A row is good for the reads that begin in the edition that its own did. If a Save has changed it meanwhile, their pins keep it in memory.
type fetchedRows [1 << 14]atomic.Pointer[fetchedRow]

type fetchedRow struct {
	number  tableNumber
	edition uint64
	savedRow
}

func (f *fetchedRows) place(key string) *atomic.Pointer[fetchedRow] {
	return &f[xxhash.Sum64String(key)%uint64(len(f))]
}

// find may give no row.
func (f *fetchedRows) find(number tableNumber, edition uint64, key string) value.Row {
	if r := f.place(key).Load(); r != nil && r.number == number && r.edition == edition && r.key == key {
		return r.row
	}
	return ""
}

func (f *fetchedRows) add(number tableNumber, edition uint64, rows []savedRow) {
	for _, saved := range rows {
		if saved.row != "" && len(saved.row) <= maxPackedRowBytes {
			f.place(saved.key).Store(&fetchedRow{number, edition, savedRow{strings.Clone(saved.key), saved.row}})
		}
	}
}
