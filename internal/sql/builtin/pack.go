package builtin

import (
	varint "encoding/binary"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// packable is an Accumulator whose state is mostly a few numbers.
type packable interface {
	pack(dst []byte) (_ []byte, ok bool)
	unpack(state []byte) (rest []byte)
}

// Pack appends all that an accumulator holds, if that is a few numbers.
func Pack(dst []byte, a Accumulator) (_ []byte, ok bool) {
	if small, ok := a.(packable); ok {
		return small.pack(dst)
	}
	return dst, false
}

// Unpack puts what Pack gave into a new accumulator of the same aggregate. It returns the bytes that follow.
func Unpack(a Accumulator, state []byte) []byte { return a.(packable).unpack(state) }

func packInts(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = varint.AppendVarint(dst, n)
	}
	return dst
}

func unpackInts(state []byte, numbers ...*int64) []byte {
	for _, n := range numbers {
		var size int
		*n, size = varint.Varint(state)
		state = state[size:]
	}
	return state
}

func (c *rowCount) pack(dst []byte) ([]byte, bool) { return packInts(dst, int64(*c)), true }
func (c *rowCount) unpack(state []byte) []byte     { return unpackInts(state, (*int64)(c)) }

func (s *smallSum) pack(dst []byte) ([]byte, bool) { return packInts(dst, s.count, s.sum), true }
func (s *smallSum) unpack(state []byte) []byte     { return unpackInts(state, &s.count, &s.sum) }

func (s *decimalSum) pack(dst []byte) ([]byte, bool) {
	dst = packInts(dst, s.count, int64(len(s.subtotals)))
	for _, part := range s.subtotals {
		if part.class.Special() || part.sum.rest != nil {
			return dst, false
		}
		dst = packInts(dst, int64(part.class.Scale()), part.count, part.sum.small)
	}
	return dst, true
}

func (s *decimalSum) unpack(state []byte) []byte {
	var parts, scale int64
	state = unpackInts(state, &s.count, &parts)
	s.subtotals = make([]subtotal, parts)
	for i := range s.subtotals {
		part := &s.subtotals[i]
		state = unpackInts(state, &scale, &part.count, &part.sum.small)
		part.class = value.Numeric(0, int(scale))
	}
	return state
}
