package builtin

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Bit strings are held as their text, which orders as they do.
var (
	Bit    = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.bit"}
	VarBit = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.varbit"}
)

const lengthMismatch sqlerr.Code = "22026"

// IsBits reports whether t is one of them.
func IsBits(t value.Type) bool { return t.Unmodified() == Bit || t.Unmodified() == VarBit }

// ReadBits is their input function.
var ReadBits = elementwise("bits", value.Of(value.BaseText), VarBit, func(v value.Value) (value.Value, error) {
	digits, width := v.Str(), 1
	if digits != "" && strings.ContainsAny(digits[:1], "bBxX") {
		if digits[0]|' ' == 'x' {
			width = 4
		}
		digits = digits[1:]
	}
	if width*len(digits) > value.MaxBytes {
		return value.Null, value.ErrTooLarge
	}
	bits := make([]byte, 0, width*len(digits))
	for i := range len(digits) {
		n, err := strconv.ParseUint(digits[i:i+1], 1<<width, 8)
		if err != nil {
			return value.Null, sqlerr.New(sqlerr.InvalidText, "invalid digit in the bit string %s", value.Excerpt(v.Str()))
		}
		bits = appendBits(bits, int64(n), width)
	}
	return value.Text(string(bits)), nil
})

func appendBits(dst []byte, n int64, count int) []byte {
	for i := count - 1; i >= 0; i-- {
		dst = append(dst, '0'+byte(n>>i&1))
	}
	return dst
}

// BitsOfInteger gives the cast of an integer to bit(length).
func BitsOfInteger(from value.Type, length int) *Func {
	return elementwise(fmt.Sprint("low bits ", length), from, Bit, func(v value.Value) (value.Value, error) {
		return value.Text(string(appendBits(nil, v.Int(), length))), nil
	})
}

// FitBits gives the explicit cast of a bit string to either type with a length.
func FitBits(to value.Type, length int) *Func {
	return elementwise(fmt.Sprint("first bits ", length), VarBit, to, func(v value.Value) (value.Value, error) {
		bits := v.Str()[:min(length, len(v.Str()))]
		if to == Bit {
			bits += strings.Repeat("0", length-len(bits))
		}
		return value.Text(bits), nil
	})
}

func bitsToInteger(to value.Type) cast {
	width := map[value.Base]int{value.BaseInt4: 32, value.BaseInt8: 64}[to.Base]
	if width == 0 {
		return noCast
	}
	return cast{context: Explicit, convert: func(v value.Value) (value.Value, error) {
		if len(v.Str()) > width {
			return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", to)
		}
		n, err := strconv.ParseUint("0"+v.Str(), 2, width)
		return value.Int(int64(n) << (64 - width) >> (64 - width)), err
	}}
}

func defineBits(r *registry) {
	for name, combine := range map[string]func(a, b byte) byte{
		"&": func(a, b byte) byte { return a & b }, "|": func(a, b byte) byte { return a | b }, "#": func(a, b byte) byte { return a ^ b | '0' },
	} {
		r.def(name+"(bit, bit) bit", binary(func(a, b value.Value) (value.Value, error) {
			bits := []byte(a.Str())
			if len(bits) != len(b.Str()) {
				return value.Null, sqlerr.New(lengthMismatch, "cannot combine bit strings of different sizes")
			}
			for i := range bits {
				bits[i] = combine(bits[i], b.Str()[i])
			}
			return value.Text(string(bits)), nil
		}))
	}
	invert := strings.NewReplacer("0", "1", "1", "0")
	r.total("~(bit) bit", func(a []value.Value) value.Value { return value.Text(invert.Replace(a[0].Str())) })
	r.total("<<(bit, int4) bit", func(a []value.Value) value.Value { return shiftBits(a[0].Str(), int(a[1].Int())) })
	r.total(">>(bit, int4) bit", func(a []value.Value) value.Value { return shiftBits(a[0].Str(), -int(a[1].Int())) })
	r.def("||(varbit, varbit) varbit", func(a []value.Value) (value.Value, error) { return bounded(value.Text(a[0].Str() + a[1].Str())) })
	r.total("length(bit) int4", func(a []value.Value) value.Value { return integer(len(a[0].Str())) })
	r.total("bit_count(bit) int8", func(a []value.Value) value.Value { return integer(strings.Count(a[0].Str(), "1")) })
	r.def("get_bit(bit, int4) int4", binary(func(bits, at value.Value) (value.Value, error) {
		if at.Int() < 0 || at.Int() >= int64(len(bits.Str())) {
			return value.Null, sqlerr.New("2202E", "bit index out of valid range")
		}
		return integer(int(bits.Str()[at.Int()] - '0')), nil
	}))
}

func shiftBits(bits string, left int) value.Value {
	count := min(max(left, -left), len(bits))
	if left < 0 {
		return value.Text(strings.Repeat("0", count) + bits[:len(bits)-count])
	}
	return value.Text(bits[count:] + strings.Repeat("0", count))
}
