package builtin

import "github.com/fanlight/fanlight/internal/sql/value"

// packable is an Accumulator whose state is mostly a few numbers.
type packable interface {
	pack(dst []value.Value) (_ []value.Value, ok bool)
	unpack(state []value.Value) (rest []value.Value)
}

// Pack appends all that an accumulator holds, if that is a few numbers.
func Pack(dst []value.Value, a Accumulator) (_ []value.Value, ok bool) {
	if small, ok := a.(packable); ok {
		return small.pack(dst)
	}
	return dst, false
}

// Unpack puts what Pack gave into a new accumulator of the same aggregate. It returns the values that follow.
func Unpack(a Accumulator, state []value.Value) []value.Value { return a.(packable).unpack(state) }

func (c *rowCount) pack(dst []value.Value) ([]value.Value, bool) {
	return append(dst, value.Int(int64(*c))), true
}

func (c *rowCount) unpack(state []value.Value) []value.Value {
	*c = rowCount(state[0].Int())
	return state[1:]
}

func (s *smallSum) pack(dst []value.Value) ([]value.Value, bool) {
	return append(dst, value.Int(s.count), value.Int(s.sum)), true
}

func (s *smallSum) unpack(state []value.Value) []value.Value {
	s.count, s.sum = state[0].Int(), state[1].Int()
	return state[2:]
}

func (s *decimalSum) pack(dst []value.Value) ([]value.Value, bool) {
	dst = append(dst, value.Int(int64(len(s.subtotals))))
	for _, part := range s.subtotals {
		if part.class.Special() || part.sum.rest != nil {
			return dst, false
		}
		dst = append(dst, value.Int(int64(part.class.Scale())), value.Int(part.count), value.Int(part.sum.small))
	}
	return dst, true
}

func (s *decimalSum) unpack(state []value.Value) []value.Value {
	parts, state := state[0].Int(), state[1:]
	for range parts {
		part := subtotal{class: value.Numeric(0, int(state[0].Int())), count: state[1].Int(), sum: wideInt{small: state[2].Int()}}
		s.subtotals, s.count, state = append(s.subtotals, part), s.count+part.count, state[3:]
	}
	return state
}
