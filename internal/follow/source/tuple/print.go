package tuple

import (
	"bytes"
	"math"
	"strconv"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Printer is an output function, under the settings of a node's sessions. It takes a value without its header.
type Printer func(dst, stored []byte) (_ []byte, ok bool)

// Builtin has the printers that need to know nothing else of a type, by their names in PostgreSQL's source.
var Builtin = map[string]Printer{
	"textout": printText, "varcharout": printText, "bpcharout": printText, "json_out": printText,
	"numeric_out": printNumeric, "jsonb_out": printJSONB,
	"nameout": func(dst, stored []byte) ([]byte, bool) {
		name, _, ended := bytes.Cut(stored, []byte{0})
		return append(dst, name...), ended
	},
	"byteaout": func(dst, stored []byte) ([]byte, bool) {
		return value.AppendText(dst, value.Bytes(string(stored))), true
	},
	"uuid_out": func(dst, stored []byte) ([]byte, bool) {
		if len(stored) != 16 {
			return dst, false
		}
		return value.AppendText(dst, value.UUID([16]byte(stored))), true
	},
	"interval_out": printInterval,

	"boolout":   number(1, func(n int64) value.Value { return value.Bool(n != 0) }),
	"int2out":   number(2, value.Int),
	"int4out":   number(4, value.Int),
	"int8out":   number(8, value.Int),
	"oidout":    number(4, func(n int64) value.Value { return value.Int(int64(uint32(n))) }),
	"float4out": number(4, func(n int64) value.Value { return value.Float4(math.Float32frombits(uint32(n))) }),
	"float8out": number(8, func(n int64) value.Value { return value.Float8(math.Float64frombits(uint64(n))) }),
	"time_out":  number(8, value.Time),

	"date_out":        number(4, moment(value.KindDate)),
	"timestamp_out":   number(8, moment(value.KindTimestamp)),
	"timestamptz_out": number(8, moment(value.KindTimestampTZ)),
}

func printText(dst, stored []byte) ([]byte, bool) { return append(dst, stored...), true }

// number prints a type that is one signed integer. It refuses where of gives NULL.
func number(width int, of func(int64) value.Value) Printer {
	return func(dst, stored []byte) ([]byte, bool) {
		if len(stored) != width {
			return dst, false
		}
		var word [8]byte
		copy(word[8-width:], stored)
		v := of(int64(order.Uint64(word[:])) >> (64 - 8*width))
		return value.AppendText(dst, v), !v.IsNull()
	}
}

func moment(kind value.Kind) func(int64) value.Value {
	first, last := value.Infinity(kind, -1), value.Infinity(kind, 1)
	return func(n int64) (v value.Value) {
		switch {
		case n == first.Int():
			v = first
		case n == last.Int():
			v = last
		case kind == value.KindDate:
			v, _ = value.Date(n) // It is NULL beyond the range.
		default:
			v, _ = value.Timestamp(kind, 0, n)
		}
		return v
	}
}

// printInterval refuses the infinite ones, which are finite before version 17.
func printInterval(dst, stored []byte) ([]byte, bool) {
	if len(stored) != 16 {
		return dst, false
	}
	v := value.Interval(value.Span{Micros: int64(order.Uint64(stored)), Days: int32(order.Uint32(stored[8:])), Months: int32(order.Uint32(stored[12:]))})
	return value.AppendText(dst, v), v.Infinite() == 0
}

// Enum prints labels by their IDs.
func Enum(labels map[uint32]string) Printer {
	return func(dst, stored []byte) ([]byte, bool) {
		if len(stored) != 4 {
			return dst, false
		}
		label, known := labels[order.Uint32(stored)]
		return append(dst, label...), known
	}
}

// Array prints arrays of a type whose elements are set apart by commas.
func Array(element Type) Printer {
	// The header of 4 bytes is gone, but offsets and alignment count it.
	const header = 4
	// An element that is NULL takes one bit there, and a whole value here.
	const maxElements = MaxPrinted / 16
	return func(dst, stored []byte) (_ []byte, ok bool) {
		if len(stored) < 12 || order.Uint32(stored) > value.MaxDimensions || len(stored) < 12+8*int(order.Uint32(stored)) {
			return dst, false
		}
		dimensions := make([]value.Dimension, order.Uint32(stored))
		count, present := min(1, len(dimensions)), stored[12+8*len(dimensions):]
		for i := range dimensions {
			dimensions[i] = value.Dimension{Length: int(order.Uint32(stored[12+4*i:])), Lower: int(int32(order.Uint32(stored[12+4*(len(dimensions)+i):])))}
			if count *= dimensions[i].Length; count > 8*len(present) || count > maxElements {
				return dst, false
			}
		}
		data := present
		if start := int(order.Uint32(stored[4:])) - header; start == -header {
			present = nil
		} else if start < 0 || start > len(stored) {
			return dst, false
		} else {
			data = stored[start:]
		}
		elements, end := make([]value.Value, count), len(dst)
		for i, at, printed := 0, 0, 0; i < count; i++ {
			if present != nil && present[i/8]&(1<<(i%8)) == 0 {
				continue
			}
			var v datum
			if v, at, ok = element.next(data, (at+element.Alignment-1)&^(element.Alignment-1)); ok {
				dst, ok = element.print(dst[:end], v, nil)
			}
			if printed += len(dst) - end; !ok || !fits(dst[:end], printed) {
				return dst, false
			}
			elements[i] = value.Text(string(dst[end:]))
		}
		return value.AppendText(dst[:end], value.ShapedArray(dimensions, elements)), true
	}
}

// printNumeric reads a header in one of three forms, and digits in base 10,000. The weight is the power of the first.
func printNumeric(dst, stored []byte) ([]byte, bool) {
	if len(stored) < 2 || len(stored)%2 != 0 {
		return dst, false
	}
	var negative bool
	var scale, weight int
	switch header := order.Uint16(stored); {
	case header>>14 == 3:
		text, known := map[uint16]string{0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}[header]
		return append(dst, text...), known
	case header>>14 == 2:
		negative, scale, weight, stored = header&0x2000 != 0, int(header>>7&0x3F), int(int8(header<<1)>>1), stored[2:]
	case len(stored) >= 4:
		negative, scale, weight, stored = header>>14 == 1, int(header&0x3FFF), int(int16(order.Uint16(stored[2:]))), stored[4:]
	default:
		return dst, false
	}
	digit := func(i int) uint16 {
		if i < 0 || 2*i >= len(stored) {
			return 0
		}
		return order.Uint16(stored[2*i:])
	}
	appendDigit := func(d uint16) {
		dst = append(dst, '0'+byte(d/1000), '0'+byte(d/100%10), '0'+byte(d/10%10), '0'+byte(d%10))
	}
	if negative {
		dst = append(dst, '-')
	}
	dst = strconv.AppendUint(dst, uint64(digit(min(0, weight))), 10)
	for i := 1; i <= weight; i++ {
		appendDigit(digit(i))
	}
	if scale == 0 {
		return dst, true
	}
	dst = append(dst, '.')
	end := len(dst) + scale
	for i := weight + 1; len(dst) < end; i++ {
		appendDigit(digit(i))
	}
	return dst[:end], true
}
