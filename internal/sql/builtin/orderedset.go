package builtin

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// OrderedSet finishes an aggregate WITHIN GROUP. Its first argument is an array of the group's
// values in order, or NULL if there are none, and the aggregate's direct arguments follow.
func OrderedSet(name string, args []value.Type) (*Func, error) {
	float, sorted := value.Of(value.BaseFloat8), args[0].Unmodified()
	_, notNumber := Cast(sorted.Element(), float, Implicit)
	oneFraction := len(args) == 2 && !args[1].Array
	f := &Func{Name: name, Args: []value.Type{sorted, float}, Result: sorted.Element()}
	switch {
	case name == "mode" && len(args) == 1:
		f.Args, f.Eval = f.Args[:1], mode
	case name == "percentile_disc" && oneFraction:
		f.Eval = percentile(discrete)
	case name == "percentile_cont" && oneFraction && notNumber == nil:
		f.Args[0], f.Result, f.Eval = float.ArrayOf(), float, percentile(continuous)
	default:
		return nil, sqlerr.Unsupported("this form of %s WITHIN GROUP", name)
	}
	return f, nil
}

func withoutNulls(array value.Value) []value.Value {
	if array.IsNull() {
		return nil
	}
	return slices.DeleteFunc(array.Elements(), value.Value.IsNull)
}

// mode gives the first of the longest runs.
func mode(args []value.Value) (value.Value, error) {
	values := withoutNulls(args[0])
	best, longest, start := value.Null, 0, 0
	for i, v := range values {
		if value.Compare(v, values[start]) != 0 {
			start = i
		}
		if length := i - start + 1; length > longest {
			best, longest = values[start], length
		}
	}
	return best, nil
}

func percentile(pick func(values []value.Value, fraction float64) value.Value) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		if args[1].IsNull() {
			return value.Null, nil
		}
		fraction := args[1].Float()
		if fraction < 0 || fraction > 1 || math.IsNaN(fraction) {
			return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", fraction)
		}
		values := withoutNulls(args[0])
		if len(values) == 0 {
			return value.Null, nil
		}
		return pick(values, fraction), nil
	}
}

func discrete(values []value.Value, fraction float64) value.Value {
	return values[max(int(math.Ceil(fraction*float64(len(values))))-1, 0)]
}

// continuous converts its products, so that no processor fuses them with a sum and rounds otherwise.
func continuous(values []value.Value, fraction float64) value.Value {
	whole, part := math.Modf(float64(fraction * float64(len(values)-1)))
	if part == 0 {
		return values[int(whole)]
	}
	low, high := values[int(whole)].Float(), values[int(whole)+1].Float()
	return value.Float8(low + float64(part*(high-low)))
}
