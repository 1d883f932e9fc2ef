// Package tuple prints the rows of PostgreSQL's physical log as pgoutput would send them to a node. It does no I/O.
// Whatever it is not sure to print alike, it refuses.
package tuple

import (
	"encoding/binary"
)

// A logged row starts with its count of columns, its flags, and the length of the header that it has in a page.
// It lacks the first storedHeader bytes of that. The rest is the bitmap of NULLs, and padding.
const (
	loggedHeader, storedHeader = 5, 23
	countMask, hasNulls        = 0x07FF, 1
)

// MaxPrinted bounds a row with all that comes before it in its buffer. A larger one is refused.
const MaxPrinted = 4 << 20

// order is the server's own. One with another has no witness.
var order = binary.LittleEndian

// Type is how values are stored, and printed.
type Type struct {
	// Length is negative if each value has its own. Values start at multiples of Alignment.
	Length, Alignment int
	// Print is nil if that is not known.
	Print Printer
}

// Column is one of a table's, even if it has been dropped.
type Column struct {
	Type
	Sent bool
	// HasMissing is set if rows from before it was added have a value that is not NULL.
	HasMissing bool
}

// Append adds a row in the form of pgoutput's tuples. A value that is stored apart counts as unchanged, unless apart has it.
func Append(dst, row []byte, columns []Column, apart Apart) (_ []byte, ok bool) {
	count, present, data, ok := split(row)
	if !ok || count > len(columns) {
		return dst, false
	}
	countAt, sent, at := len(dst), 0, 0
	dst = append(dst, 0, 0)
	for i := range columns {
		c := &columns[i]
		var v datum
		null := i >= count || present != nil && present[i/8]&(1<<(i%8)) == 0
		if !null {
			if v, at, ok = c.next(data, at); !ok {
				return dst, false
			}
		}
		if !c.Sent {
			continue
		}
		switch sent++; {
		case null:
			dst, ok = append(dst, 'n'), i < count || !c.HasMissing
		case v.form == external && !apart.has(v):
			dst = append(dst, 'u')
		default:
			start := len(dst) + 5
			if dst, ok = c.print(append(dst, 't', 0, 0, 0, 0), v, apart); ok {
				binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
			}
		}
		if !ok {
			return dst, false
		}
	}
	binary.BigEndian.PutUint16(dst[countAt:], uint16(sent))
	return dst, at == len(data)
}

// split gives a row's count of columns, a bit for each that is not NULL if any is, and the values.
func split(row []byte) (count int, present, data []byte, ok bool) {
	if len(row) < loggedHeader {
		return 0, nil, nil, false
	}
	count, start := int(order.Uint16(row)&countMask), loggedHeader+int(row[4])-storedHeader
	if start < loggedHeader || start > len(row) {
		return 0, nil, nil, false
	}
	if order.Uint16(row[2:])&hasNulls != 0 {
		present = row[loggedHeader:start]
	}
	return count, present, row[start:], present == nil || count <= 8*len(present)
}

// next reads the value at or after an offset, and gives its end.
func (t *Type) next(data []byte, at int) (v datum, end int, ok bool) {
	if t.Length >= 0 || at < len(data) && data[at] == 0 { // A value with a short header is not aligned, and padding is zero.
		at = (at + t.Alignment - 1) &^ (t.Alignment - 1)
	}
	switch {
	case at > len(data) || t.Length < -1:
		return v, 0, false
	case t.Length == -1:
		v, end, ok = readVarying(data[at:])
		return v, at + end, ok
	case at+t.Length > len(data):
		return v, 0, false
	}
	return datum{bytes: data[at : at+t.Length]}, at + t.Length, true
}

func (t *Type) print(dst []byte, v datum, apart Apart) (_ []byte, ok bool) {
	if t.Print == nil {
		return dst, false
	}
	if v.form != plain {
		if v.bytes, ok = v.expand(apart); !ok {
			return dst, false
		}
	}
	if !fits(dst, len(v.bytes)) {
		return dst, false
	}
	dst, ok = t.Print(dst, v.bytes)
	return dst, ok && fits(dst, 0)
}

// fits is asked before or after each value, element and child, since a few stored bytes can print as 131,072 digits.
func fits(dst []byte, more int) bool { return len(dst)+more <= MaxPrinted }
