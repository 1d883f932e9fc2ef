package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// An image holds the tables at one position. A row's key is its table's number, a zero, and its primary key. A table gets
// a new number whenever it is written whole, so its old rows are one span to clear. Number 0 has the record.
//
// Each index of a partial table has a number too. After a zero come its keys, which lead to primary keys, and after a
// one those of its sample.

// tableNumber names a table's rows in an image, or an index.
type tableNumber uint32

func (n tableNumber) prefix() []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

func (n tableNumber) section() string { return string(n.prefix()) }

func numberOf(section string) tableNumber {
	return tableNumber(binary.BigEndian.Uint32([]byte(section)))
}

const rowPrefixBytes = 5

// rowPrefix comes before the primary key of each row.
func (n tableNumber) rowPrefix() []byte { return append(n.prefix(), 0) }

func (n tableNumber) samplePrefix() []byte { return append(n.prefix(), 1) }

func (n tableNumber) rowSpan() image.Span {
	return image.Span{From: string(n.rowPrefix()), To: string(n.samplePrefix())}
}

func (n tableNumber) span() image.Span {
	return image.Span{From: string(n.prefix()), To: string((n + 1).prefix())}
}

// Record describes an image. It changes together with the rows.
type Record struct {
	Position  lsn.Position
	NowMicros int64
	Pauses    []pauseRecord `json:",omitempty"`
	// Catalog is the catalog's document.
	Catalog []byte
	// Note is what the caller of Save gave.
	Note json.RawMessage

	Tables map[catalog.TableID]tableRecord
	// LastNumber is the greatest that a record has listed. Cleared lists those whose rows may still take room.
	LastNumber tableNumber
	Cleared    []tableNumber
	// unreclaimed has others whose rows may, and that need no clearing. They are stored among Cleared, for a restart to reclaim.
	unreclaimed []tableNumber
	// Spare lists those that a restart has no use for: unfinished and derived indexes, and what only old readers need.
	Spare []tableNumber `json:",omitempty"`
}

func (r *Record) nextNumber(from *numbering) tableNumber {
	r.LastNumber = from.next(r.LastNumber)
	return r.LastNumber
}

func (r *Record) spareNumber(from *numbering) tableNumber {
	r.Spare = append(r.Spare, r.nextNumber(from))
	return r.LastNumber
}

// numbers lists, in order, all that have entries.
func (r *Record) numbers() []tableNumber {
	numbers := slices.Clone(r.Spare)
	for _, table := range r.Tables {
		numbers = append(numbers, table.Number)
		for _, ix := range table.Indexes {
			numbers = append(numbers, ix.Number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// addIndex notes a complete one. A formula cannot be stored.
func (r *Record) addIndex(table *tableRecord, ix *index, number tableNumber) {
	if ix.formulas == nil {
		table.Indexes = append(table.Indexes, indexRecord{number, ix.columns})
	} else {
		r.Spare = append(r.Spare, number)
	}
}

type tableRecord struct {
	Number tableNumber
	// Missing is view.missing as a row. The catalog may have forgotten those values.
	Missing []byte
	// Dropped counts the columns that were dropped, and of which the rows hold nothing.
	Dropped int
	// StaleSaves counts the saves from the first that wrote single rows, whose old values may still be on disk.
	StaleSaves int
	// Divisible is set if the table can be opened as a partial one.
	Divisible bool
	// Rows and RowBytes are only about right, unless it has Indexes.
	Rows, RowBytes int64
	// Hashed is that of its primary index, if it is numbered. No row has a serial past LastSerial.
	Hashed     []int `json:",omitempty"`
	LastSerial int64 `json:",omitempty"`
	// Exact is set if its keys end in their bytes.
	Exact bool `json:",omitempty"`
	// Unreadable and Clashes are its tally.
	Clashes    int           `json:",omitempty"`
	Unreadable map[int]int   `json:",omitempty"`
	Indexes    []indexRecord `json:",omitempty"`
}

type indexRecord struct {
	Number  tableNumber
	Columns []value.Order
}

// ReadRecord fails with image.ErrDamaged if there is none.
func ReadRecord(from image.Image) (Record, error) {
	record, found, err := findRecord(from)
	if err == nil && !found {
		err = fmt.Errorf("%w: it has no record", image.ErrDamaged)
	}
	return record, err
}

func findRecord(from image.Image) (record Record, found bool, err error) {
	err = from.Scan(tableNumber(0).span(), func(_, encoded []byte) error {
		found = true
		return damaged(json.Unmarshal(encoded, &record))
	})
	return record, found, err
}

func (r *Record) write(w image.Writer) error {
	stored := *r
	stored.Cleared = slices.Concat(r.unreclaimed, r.Cleared)
	encoded, err := json.Marshal(&stored)
	if err != nil {
		return err
	}
	return w.Set(tableNumber(0).prefix(), encoded)
}

// follow keeps the numbers that an earlier record has cleared, unless their rows have left the disk. It adds
// those under which the image stores what this one clears.
func (r *Record) follow(cleared []tableNumber, in image.Image) {
	if in.Reclaiming() {
		r.unreclaimed = slices.Clone(cleared)
	}
	layers := in.Layers()
	for _, number := range r.Cleared {
		for _, stored := range layers[number.section()] {
			if place := numberOf(stored); place != number {
				r.unreclaimed = append(r.unreclaimed, place)
			}
		}
	}
}

func (r *Record) reclaim(in image.Image) error {
	var spans []image.Span
	for _, number := range r.Cleared {
		spans = append(spans, number.span())
	}
	return in.ReclaimSoon(spans)
}

func damaged(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", image.ErrDamaged, err)
}
