package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// The rows of one range of an index may lie all over their table, so that each takes a read of the disk. Once a query
// has paid for that, the rows are packed: copied into their entries, in place of the primary keys. From then on the range
// takes one scan. A Save makes the entry of each changed row a plain one again.

const (
	// packedMark comes before a packed row. No key begins with it.
	packedMark = "\xff"
	// A page is packed if it fetched minPackedRows, and the table has scatter others between two of them on average.
	minPackedRows, scatter = 16, 16
	// A larger row has much of a block to itself anyway.
	maxPackedRowBytes = 1 << 10
	// A table's indexes take copies of at most one part in packedShare of its rows.
	packedShare = 2
	// Rows wait until they take one part in waitingShare of a run, or for packPatience calls of Tend. Twice as many may wait.
	waitingShare, packPatience = 8, 40
)

// packing has the rows of all tables that wait to be packed.
type packing struct {
	// edition rises after each change to the image's rows. What a read has found is good while it stays the same.
	edition atomic.Uint64
	// eager is for tests, and packs all that it can at once.
	eager bool

	mu           sync.Mutex
	rows         []packedRow
	texts        batch
	bytes, calls int
}

type packedRow struct {
	table *table
	index *index
	// entry is packedMark and the row.
	key, primary, entry string
}

// isScattered takes the rows that a page has fetched.
func (v *view) isScattered(rows []*pageEntry) bool {
	if len(rows) < minPackedRows {
		return false
	}
	byKey := func(a, b *pageEntry) int { return cmp.Compare(a.key, b.key) }
	return v.primary.disk.estimate(slices.MinFunc(rows, byKey).key, slices.MaxFunc(rows, byKey).key, 0) > scatter*len(rows)
}

// offerToPack takes a page that began to be read in an edition.
func (s *Store) offerToPack(p *page, edition uint64) {
	var fetched []*pageEntry
	for i := range p.entries {
		if e := &p.entries[i]; e.fetched && e.row != "" && len(e.row) <= maxPackedRowBytes {
			fetched = append(fetched, e)
		}
	}
	k := &s.disk.packing
	if !k.eager && !p.view.isScattered(fetched) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if edition != k.edition.Load() || k.bytes > 2*s.runBytes/waitingShare {
		return
	}
	for _, e := range fetched {
		row := packedRow{p.view.table, p.index, k.texts.join(e.indexKey(), ""), k.texts.join(e.key, ""), k.texts.join(packedMark, string(e.row))}
		k.rows, k.bytes = append(k.rows, row), k.bytes+len(row.key)+len(row.entry)
	}
}

// outdate follows a write to the image's rows, and forgets those that it has changed.
func (k *packing) outdate(changed func(packedRow) bool) {
	k.mu.Lock()
	k.edition.Add(1)
	rows := k.rows
	k.rows = nil
	k.mu.Unlock()
	rows = slices.DeleteFunc(rows, changed) // Reads must not wait for this.
	k.mu.Lock()
	defer k.mu.Unlock()
	k.rows = append(rows, k.rows...)
}

func changedBy(saves []*tableSave) func(packedRow) bool {
	keys := map[*table][]string{}
	for _, save := range saves {
		keys[save.view.table] = save.keys
	}
	return func(row packedRow) bool {
		_, found := slices.BinarySearch(keys[row.table], row.primary)
		return found
	}
}

func (k *packing) takeDue(dueBytes int) (rows []packedRow) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.calls++
	if k.eager || k.bytes >= dueBytes || k.calls >= packPatience {
		rows = k.rows
		k.rows, k.texts, k.bytes, k.calls = nil, batch{}, 0, 0
	}
	return rows
}

// packable gives the indexes that may take more rows. They have a number for as long as they are listed.
func (s *Store) packable(record Record) map[*index]bool {
	indexes := map[*index]bool{}
	for _, v := range s.schema.Load().views {
		saved, p := record.Tables[v.definition.ID], v.partial.Load()
		if p == nil || saved.Number != p.number || len(v.dropped) > saved.Dropped {
			continue
		}
		room := saved.RowBytes / packedShare
		for _, ix := range v.indexList() {
			room -= ix.disk.packedBytes
		}
		for _, ix := range v.indexList() {
			indexes[ix] = room > 0 || s.disk.packing.eager
		}
	}
	return indexes
}

func (s *Store) pack(in image.Image, rows []packedRow, pace *pace) error {
	record, err := ReadRecord(in)
	if err != nil {
		return err
	}
	packable := s.packable(record)
	rows = slices.DeleteFunc(rows, func(row packedRow) bool { return !packable[row.index] })
	if len(rows) == 0 {
		return nil
	}
	order := func(a, b packedRow) int {
		return cmp.Or(cmp.Compare(a.index.disk.number, b.index.disk.number), cmp.Compare(a.key, b.key))
	}
	slices.SortFunc(rows, order)
	rows = slices.CompactFunc(rows, func(a, b packedRow) bool { return order(a, b) == 0 })
	packed := map[tableNumber]int64{}
	for _, row := range rows {
		filed := &row.index.disk
		filed.packedBytes += int64(len(row.entry))
		packed[filed.number] = filed.packedBytes
	}
	for _, table := range record.Tables {
		for i, ix := range table.Indexes {
			table.Indexes[i].PackedBytes = max(ix.PackedBytes, packed[ix.Number])
		}
	}
	return in.Write(func(to image.Writer) error {
		w := &rowWriter{Writer: to, pace: pace}
		err := record.write(w)
		for i := 0; i < len(rows) && err == nil; i++ {
			if i == 0 || rows[i].index != rows[i-1].index {
				w.prefix = rows[i].index.disk.number.rowPrefix()
			}
			err = w.put(rows[i].key, value.Row(rows[i].entry))
		}
		return err
	})
}
