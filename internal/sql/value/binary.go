package value

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var errBinary = sqlerr.New("22P03", "incorrect binary data format")

// fixedWidths gives the size of the types whose binary form is one big-endian number.
var fixedWidths = map[Base]int{
	BaseBool: 1, BaseInt2: 2, BaseInt4: 4, BaseInt8: 8, BaseFloat4: 4, BaseFloat8: 8,
	BaseDate: 4, BaseTime: 8, BaseTimestamp: 8, BaseTimestampTZ: 8,
}

// The signs in a numeric's binary form.
const (
	signPositive    = 0x0000
	signNegative    = 0x4000
	signNaN         = 0xc000
	signInfinity    = 0xd000
	signNegInfinity = 0xf000
)

const jsonbVersion = 1

// AppendBinary is PostgreSQL's send function for a value of type t other than NULL.
func AppendBinary(dst []byte, t Type, v Value) []byte {
	switch v.kind {
	case KindArray:
		return appendBinaryArray(dst, t.Element(), v)
	case KindRecord:
		dst = appendBigEndian(dst, v.n, 4)
		for field := range v.All() { // A record does not keep its fields' types, so they go as text.
			if !field.IsNull() {
				field = Text(field.String())
			}
			dst = appendBinaryElement(appendBigEndian(dst, textOID, 4), Of(BaseText), field)
		}
		return dst
	case KindRange, KindMultirange:
		return AppendText(dst, v)
	case KindNumeric:
		return appendBinaryNumeric(dst, v)
	case KindInterval:
		span := v.Span()
		return appendBigEndian(appendBigEndian(appendBigEndian(dst, span.Micros, 8), int64(span.Days), 4), int64(span.Months), 4)
	case KindFloat4:
		return binary.BigEndian.AppendUint32(dst, math.Float32bits(float32(v.Float())))
	case KindJSONB:
		dst = append(dst, jsonbVersion)
	}
	if v.kind < KindText {
		return appendBigEndian(dst, v.n, fixedWidths[t.Base])
	}
	return append(dst, v.s...)
}

func appendBigEndian(dst []byte, n int64, width int) []byte {
	for i := width - 1; i >= 0; i-- {
		dst = append(dst, byte(n>>(8*i)))
	}
	return dst
}

func appendBinaryElement(dst []byte, t Type, v Value) []byte {
	dst = appendBigEndian(dst, -1, 4)
	if v.IsNull() {
		return dst
	}
	start := len(dst)
	dst = AppendBinary(dst, t, v)
	binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}

func appendBinaryArray(dst []byte, element Type, v Value) []byte {
	dimensions, hasNull := v.Dimensions(), False
	for e := range v.All() {
		hasNull = Bool(hasNull.IsTrue() || e.IsNull())
	}
	dst = appendBigEndian(appendBigEndian(appendBigEndian(dst, int64(len(dimensions)), 4), hasNull.n, 4), int64(element.OID()), 4)
	for _, d := range dimensions {
		dst = appendBigEndian(appendBigEndian(dst, int64(d.Length), 4), int64(d.Lower), 4)
	}
	for e := range v.All() {
		dst = appendBinaryElement(dst, element, e)
	}
	return dst
}

// appendBinaryNumeric writes digits in base 10,000, aligned at the point.
func appendBinaryNumeric(dst []byte, v Value) []byte {
	sign := map[Value]int64{NumericNaN: signNaN, NumericInfinity: signInfinity, NumericNegInfinity: signNegInfinity}[v]
	if v.Special() || v.n == 0 {
		return appendBigEndian(dst, sign<<16|int64(max(v.aux, 0)), 8)
	}
	if v.n < 0 {
		sign = signNegative
	}
	digits := string(v.AppendDigits(nil)) + "000"[:-v.aux&3]
	digits = "000"[:-len(digits)&3] + digits
	weight := len(digits)/4 - (v.Scale()+3)/4 - 1
	groups := (len(strings.TrimRight(digits, "0")) + 3) / 4
	for _, field := range []int64{int64(groups), int64(weight), sign, int64(v.aux)} {
		dst = appendBigEndian(dst, field, 2)
	}
	for i := range groups {
		group, _ := strconv.ParseInt(digits[4*i:4*i+4], 10, 64)
		dst = appendBigEndian(dst, group, 2)
	}
	return dst
}

// binaryReader takes fields from a message. Once it is short of bytes, they are all zero.
type binaryReader struct {
	rest  []byte
	short bool
}

func (r *binaryReader) bytes(count int) []byte {
	if count < 0 || count > len(r.rest) {
		r.short = true
		return nil
	}
	field := r.rest[:count]
	r.rest = r.rest[count:]
	return field
}

func (r *binaryReader) int(width int) (n int64) {
	for _, b := range r.bytes(width) {
		n = n<<8 | int64(b)
	}
	return n << (64 - 8*width) >> (64 - 8*width)
}

// ParseBinary is PostgreSQL's receive function for t, with t's modifier applied. It copies data.
func ParseBinary(t Type, data []byte) (Value, error) {
	r := binaryReader{rest: data}
	v, err := r.value(t)
	switch {
	case r.short || err == nil && len(r.rest) > 0:
		return Null, errBinary
	case err != nil:
		return Null, err
	}
	return Fit(t, v)
}

func (r *binaryReader) value(t Type) (Value, error) {
	switch kind := t.Kind(); kind {
	case KindArray:
		return r.array(t.Element())
	case KindNumeric:
		return r.numeric()
	case KindInterval:
		return Interval(Span{Micros: r.int(8), Days: int32(r.int(4)), Months: int32(r.int(4))}), nil
	case KindBool:
		return Bool(r.int(1) != 0), nil
	case KindFloat4:
		return Float4(math.Float32frombits(uint32(r.int(4)))), nil
	case KindInt, KindFloat8, KindDate, KindTime, KindTimestamp, KindTimestampTZ:
		return checkRange(Value{kind: kind, n: r.int(fixedWidths[t.Base])})
	case KindUUID:
		return Value{kind: kind, s: string(r.bytes(16))}, nil
	case KindBytes:
		return Bytes(string(r.bytes(len(r.rest)))), nil
	case KindJSONB:
		if r.int(1) != jsonbVersion {
			return Null, errBinary
		}
	}
	return Parse(t, string(r.bytes(len(r.rest))))
}

func checkRange(v Value) (Value, error) {
	switch {
	case v.kind == KindTime && (v.n < 0 || v.n > Day):
		return Null, sqlerr.New(DatetimeOverflow, "time out of range")
	case v.kind == KindDate && v.Infinite() == 0:
		return Date(v.n)
	case (v.kind == KindTimestamp || v.kind == KindTimestampTZ) && v.Infinite() == 0:
		return Timestamp(v.kind, 0, v.n)
	}
	return v, nil
}

func (r *binaryReader) numeric() (Value, error) {
	groups, weight, sign, scale := int(uint16(r.int(2))), int(r.int(2)), uint16(r.int(2)), int(r.int(2))
	switch {
	case sign == signNaN:
		return NumericNaN, nil
	case sign == signInfinity:
		return NumericInfinity, nil
	case sign == signNegInfinity:
		return NumericNegInfinity, nil
	case sign != signPositive && sign != signNegative || scale < 0 || scale > MaxNumericScale:
		return Null, errBinary
	}
	var digits []byte
	for range groups {
		group := r.int(2)
		if r.short || group < 0 || group > 9999 {
			return Null, errBinary
		}
		digits = fmt.Appendf(digits, "%04d", group)
	}
	excess := 4*(groups-1-weight) - scale
	kept := string(digits[:max(len(digits)-max(excess, 0), 0)])
	return numericOfDigits(sign == signNegative, kept+strings.Repeat("0", max(-excess, 0)), scale)
}

func (r *binaryReader) array(element Type) (Value, error) {
	count := r.int(4)
	r.bytes(8) // whether there are NULLs, and the elements' OID
	if count < 0 || count > MaxDimensions {
		return Null, errBinary
	}
	dimensions, total := make([]Dimension, count), int(min(count, 1))
	for i := range dimensions {
		dimensions[i] = Dimension{Length: int(r.int(4)), Lower: int(r.int(4))}
		if total *= dimensions[i].Length; total < 0 || total > len(r.rest)/4 {
			return Null, errBinary
		}
	}
	elements, size := make([]Value, total), -len(r.rest)
	for i := range elements {
		if length := int(r.int(4)); length != -1 {
			var err error
			if elements[i], err = ParseBinary(element, r.bytes(length)); err != nil {
				return Null, err
			}
			if size += elements[i].textBytes(); size > MaxBytes {
				return Null, ErrTooLarge
			}
		}
	}
	return ShapedArray(dimensions, elements), nil
}
