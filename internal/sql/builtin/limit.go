package builtin

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// LastWanted takes a LIMIT and an OFFSET, and gives the number of the last row that they let through, or zero.
var LastWanted = &Func{
	Name: "last wanted", Args: []value.Type{value.Of(value.BaseInt8), value.Of(value.BaseInt8)}, Result: value.Of(value.BaseInt8),
	Eval: binary(func(count, offset value.Value) (value.Value, error) {
		switch {
		case offset.Int() < 0:
			return value.Null, sqlerr.New("2201X", "OFFSET must not be negative")
		case count.Int() < 0:
			return value.Null, sqlerr.New("2201W", "LIMIT must not be negative")
		case count.IsNull() || count.Int() > math.MaxInt64-offset.Int():
			return value.Int(math.MaxInt64), nil
		case count.Int() == 0:
			return count, nil
		}
		return value.Int(offset.Int() + count.Int()), nil
	}),
}
