package entry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// opMinBytes is the size of the shortest op. It bounds what a damaged count can make Decode allocate.
const opMinBytes = 2

var errTruncated = errors.New("it ends early")

// Append appends the bytes of an entry. Equal entries give equal bytes, so they can be hashed.
// Whoever stores or sends the bytes adds a format version and a checksum.
//
// The layout is varints for the position, 1 if it is replicated, the time, the beat and the number of ops. Each op is its
// kind and table, then the length and bytes of each field that the kind uses.
func Append(dst []byte, e *Entry) []byte {
	dst = binary.AppendUvarint(dst, uint64(e.Position))
	var replicated byte
	if e.Replicated {
		replicated = 1
	}
	dst = binary.AppendUvarint(append(dst, replicated), uint64(e.CommitMicros))
	dst = binary.AppendUvarint(dst, e.Beat.Term)
	dst = binary.AppendUvarint(dst, e.Beat.Number)
	dst = binary.AppendUvarint(dst, uint64(len(e.Ops)))
	for i := range e.Ops {
		dst = appendOp(dst, &e.Ops[i])
	}
	return dst
}

func appendOp(dst []byte, op *Op) []byte {
	dst = binary.AppendUvarint(append(dst, byte(op.Kind)), uint64(op.Table))
	switch op.Kind {
	case Insert, Replay:
		return appendField(dst, op.New)
	case Update:
		return appendField(appendField(dst, op.Old), op.New)
	case Delete, Discard:
		return appendField(dst, op.Old)
	case SetCatalog:
		document, err := op.Catalog.Encode()
		if err != nil {
			panic(err) // A catalog holds only strings, integers and booleans.
		}
		return appendField(dst, document)
	default:
		return dst
	}
}

func appendField[T value.Row | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// Decode reads what Append wrote, and checks every row. The entry shares no memory with data.
func Decode(data []byte) (*Entry, error) { return new(Arena).Decode(bytes.Clone(data)) }

// Arena is memory for entries that are used once and in batches, so that they leave no garbage.
type Arena struct {
	entries []Entry
	ops     []Op
}

// Reset ends the entries that were decoded.
func (a *Arena) Reset() {
	clear(a.entries)
	clear(a.ops)
	a.entries, a.ops = a.entries[:0], a.ops[:0]
}

// carve takes items from the end of a buffer, or of a larger one that replaces it.
func carve[T any](buffer *[]T, count int) []T {
	if cap(*buffer)-len(*buffer) < count {
		*buffer = make([]T, 0, max(count, 2*cap(*buffer)))
	}
	start := len(*buffer)
	*buffer = (*buffer)[:start+count]
	return slices.Clip((*buffer)[start:])
}

// Decode is like the function, but the entry's rows are pieces of data, which must never change.
func (a *Arena) Decode(data []byte) (*Entry, error) {
	d := decoder{rest: data}
	e := &carve(&a.entries, 1)[0]
	*e = Entry{
		Position:     lsn.Position(d.number()),
		Replicated:   d.number() == 1,
		CommitMicros: int64(d.number()),
		Beat:         Beat{Term: d.number(), Number: d.number()},
	}
	if count := d.number(); count > uint64(len(d.rest)/opMinBytes) {
		d.fail(errTruncated)
	} else if count > 0 {
		e.Ops = carve(&a.ops, int(count))
	}
	for i := 0; i < len(e.Ops) && d.err == nil; i++ {
		d.op(&e.Ops[i])
	}
	if len(d.rest) > 0 {
		d.fail(errors.New("bytes follow its end"))
	}
	if d.err != nil {
		return nil, fmt.Errorf("reading a log entry: %w", d.err)
	}
	return e, nil
}

// decoder remembers its first error, and gives zero values after it.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err, d.rest = err, nil
	}
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail(errTruncated)
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) field() []byte {
	size := d.number()
	if size > uint64(len(d.rest)) {
		d.fail(errTruncated)
		return nil
	}
	field := d.rest[:size]
	d.rest = d.rest[size:]
	return field
}

func (d *decoder) optionalRow() value.Row {
	field := d.field()
	row := value.Row(unsafe.String(unsafe.SliceData(field), len(field)))
	if row != "" {
		if err := value.CheckRow(row); err != nil {
			d.fail(err)
		}
	}
	return row
}

func (d *decoder) row() value.Row {
	row := d.optionalRow()
	if row == "" {
		d.fail(errors.New("an op lacks its row"))
	}
	return row
}

func (d *decoder) op(op *Op) {
	kind, table := d.number(), d.number()
	if kind < uint64(Insert) || kind > uint64(Discard) || table > math.MaxUint32 {
		d.fail(fmt.Errorf("an op has kind %d and table %d", kind, table))
		return
	}
	op.Kind, op.Table = OpKind(kind), catalog.TableID(table)
	switch op.Kind {
	case Insert, Replay:
		op.New = d.row()
	case Update:
		op.Old, op.New = d.optionalRow(), d.row()
	case Delete, Discard:
		op.Old = d.row()
	case SetCatalog:
		var err error
		if op.Catalog, err = catalog.Decode(d.field()); err != nil {
			d.fail(err)
		}
	}
}
