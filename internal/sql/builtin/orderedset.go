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
	f := &Func{Name: name, Args: []value.Type{sorted, float}, Result: sorted.Element()}
	switch {
	case name == "mode" && len(args) == 1:
		f.Args, f.Eval = f.Args[:1], mode
		return f, nil
	case name == "percentile_disc" && len(args) == 2:
		f.Eval = percentiles(discrete)
	case name == "percentile_cont" && len(args) == 2 && notNumber == nil:
		f.Args[0], f.Result, f.Eval = float.ArrayOf(), float, percentiles(continuous(betweenFloats))
	case name == "percentile_cont" && len(args) == 2:
		f.Result = value.Of(value.BaseInterval)
		f.Args[0], f.Eval = f.Result.ArrayOf(), percentiles(continuous(betweenIntervals))
	default:
		return nil, sqlerr.Unsupported("this form of %s WITHIN GROUP", name)
	}
	f.Args[1].Array, f.Result.Array = args[1].Array, args[1].Array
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

// percentile gives the value at a fraction of the way through some, of which there is at least one.
type percentile func(values []value.Value, fraction float64) (value.Value, error)

// percentiles takes a fraction, or an array of them.
func percentiles(pick percentile) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		values := withoutNulls(args[0])
		at := func(v value.Value) (value.Value, error) {
			switch fraction := v.Float(); {
			case fraction < 0 || fraction > 1 || math.IsNaN(fraction):
				return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", fraction)
			case v.IsNull() || len(values) == 0:
				return value.Null, nil
			default:
				return pick(values, fraction)
			}
		}
		switch {
		case args[1].Kind() != value.KindArray:
			return at(args[1])
		case len(values) == 0:
			return value.Null, nil
		default:
			return args[1].MapElements(at)
		}
	}
}

func discrete(values []value.Value, fraction float64) (value.Value, error) {
	return values[max(int(math.Ceil(fraction*float64(len(values))))-1, 0)], nil
}

// continuous converts its products, so that no processor fuses them with a sum and rounds otherwise.
func continuous(between func(low, high value.Value, part float64) (value.Value, error)) percentile {
	return func(values []value.Value, fraction float64) (value.Value, error) {
		whole, part := math.Modf(float64(fraction * float64(len(values)-1)))
		if part == 0 {
			return values[int(whole)], nil
		}
		return between(values[int(whole)], values[int(whole)+1], part)
	}
}

func betweenFloats(low, high value.Value, part float64) (value.Value, error) {
	return value.Float8(low.Float() + float64(part*(high.Float()-low.Float()))), nil
}

func betweenIntervals(low, high value.Value, part float64) (value.Value, error) {
	gap, err := addIntervals(high, low, -1)
	if err == nil {
		gap, err = multiplyInterval(gap, value.Float8(part))
	}
	if err != nil {
		return value.Null, err
	}
	return addIntervals(gap, low, 1)
}
