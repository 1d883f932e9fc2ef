package builtin

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// span is a range that is not empty.
type span struct{ lower, upper value.Bound }

// spanOf gives a range, or the least that holds a multirange. Without one, its bounds are NULL.
func spanOf(v value.Value) (s span) {
	if v.Kind() == value.KindRange {
		s.lower, s.upper = v.Bounds()
	} else if ranges := v.Elements(); len(ranges) > 0 {
		s = span{spanOf(ranges[0]).lower, spanOf(ranges[len(ranges)-1]).upper}
	}
	return s
}

func holdsNothing(v value.Value) bool {
	return v == value.EmptyRange || v.Kind() == value.KindMultirange && v.Len() == 0
}

func notAfter(a, b value.Bound) bool { return value.CompareBounds(a, b) <= 0 }

func (a span) before(b span) bool   { return notAfter(a.upper, b.lower) }
func (a span) overlaps(b span) bool { return !a.before(b) && !b.before(a) }
func (a span) contains(b span) bool { return notAfter(a.lower, b.lower) && notAfter(b.upper, a.upper) }
func (a span) meets(b span) bool    { return value.CompareBounds(a.upper, b.lower) == 0 }

// Of equal bounds such as 1.0 and 1.00, these give the first.
func earlier(a, b value.Bound) value.Bound {
	return slices.MinFunc([]value.Bound{a, b}, value.CompareBounds)
}
func later(a, b value.Bound) value.Bound {
	return slices.MaxFunc([]value.Bound{a, b}, value.CompareBounds)
}

// rangeTests are false if either range is empty.
var rangeTests = map[string]func(a, b span) bool{
	"<<":  span.before,
	">>":  func(a, b span) bool { return b.before(a) },
	"&<":  func(a, b span) bool { return notAfter(a.upper, b.upper) },
	"&>":  func(a, b span) bool { return notAfter(b.lower, a.lower) },
	"-|-": func(a, b span) bool { return a.meets(b) || b.meets(a) },
}

// rangeFacts are false for the empty range.
var rangeFacts = map[string]func(span) bool{
	"lower_inc": func(s span) bool { return !s.lower.Value.IsNull() && !s.lower.After },
	"upper_inc": func(s span) bool { return !s.upper.Value.IsNull() && s.upper.After },
	"lower_inf": func(s span) bool { return s.lower.Value.IsNull() },
	"upper_inf": func(s span) bool { return s.upper.Value.IsNull() },
}

func defineRanges(r *registry) {
	for t, bound := range value.RangeTypes {
		for _, brackets := range []string{"", ", text"} {
			r.def(fmt.Sprintf("%s(%s, %[2]s%s) %[1]s", t, bound, brackets), func(a []value.Value) (value.Value, error) { return makeRange(t, a) }).takesNulls()
		}
	}
	kinds := []string{"range", "multirange"}
	for _, t := range kinds {
		for name, fact := range rangeFacts {
			r.total(name+"("+t+") bool", func(a []value.Value) value.Value { return value.Bool(!holdsNothing(a[0]) && fact(spanOf(a[0]))) })
		}
		r.total("isempty("+t+") bool", func(a []value.Value) value.Value { return value.Bool(holdsNothing(a[0])) })
		r.total("lower("+t+") element", func(a []value.Value) value.Value { return spanOf(a[0]).lower.Value })
		r.total("upper("+t+") element", func(a []value.Value) value.Value { return spanOf(a[0]).upper.Value })
		for _, other := range kinds {
			for name, test := range rangeTests {
				r.total(name+"("+t+", "+other+") bool", func(a []value.Value) value.Value {
					return value.Bool(!slices.ContainsFunc(a, holdsNothing) && test(spanOf(a[0]), spanOf(a[1])))
				})
			}
			r.total("&&("+t+", "+other+") bool", rangesOverlap)
		}
		for _, inside := range []string{"element", "range", "multirange"} {
			r.total("@>("+t+", "+inside+") bool", func(a []value.Value) value.Value { return rangeContains(a[0], a[1]) })
			r.total("<@("+inside+", "+t+") bool", func(a []value.Value) value.Value { return rangeContains(a[1], a[0]) })
		}
	}
	r.total("*(range, range) range", intersectRanges)
	r.total("range_merge(range, range) range", mergeRanges)
	r.def("+(range, range) range", uniteRanges)
	r.def("-(range, range) range", subtractRanges)
}

func makeRange(t value.Base, args []value.Value) (value.Value, error) {
	switch brackets := optional(args, 2, value.Text("[)")); {
	case brackets.IsNull():
		return value.Null, sqlerr.New(dataException, "range constructor flags argument must not be null")
	case !slices.Contains([]string{"[)", "[]", "()", "(]"}, brackets.Str()):
		return value.Null, sqlerr.New(sqlerr.SyntaxError, "invalid range bound flags")
	default:
		return value.NewRange(t, args[0], args[1], brackets.Str())
	}
}

func rangesOverlap(args []value.Value) value.Value {
	if args[0].Kind() == value.KindMultirange || args[1].Kind() == value.KindMultirange {
		return value.Bool(!holdsNothing(intersect(args[0], args[1])))
	}
	return value.Bool(!slices.ContainsFunc(args, holdsNothing) && spanOf(args[0]).overlaps(spanOf(args[1])))
}

// rangeContains also takes an element as what is inside.
func rangeContains(whole, inside value.Value) value.Value {
	part := span{value.Bound{Value: inside}, value.Bound{Value: inside, After: true}}
	switch {
	case holdsNothing(inside) || holdsNothing(whole):
		return value.Bool(holdsNothing(inside))
	case inside.Kind() == value.KindMultirange:
		return value.Bool(intersect(whole, inside) == inside)
	case inside.Kind() == value.KindRange:
		part = spanOf(inside)
	}
	if whole.Kind() == value.KindMultirange {
		return value.Bool(slices.ContainsFunc(whole.Elements(), func(r value.Value) bool { return spanOf(r).contains(part) }))
	}
	return value.Bool(spanOf(whole).contains(part))
}

func intersectRanges(args []value.Value) value.Value {
	if slices.Contains(args, value.EmptyRange) {
		return value.EmptyRange
	}
	a, b := spanOf(args[0]), spanOf(args[1])
	return value.Range(later(a.lower, b.lower), earlier(a.upper, b.upper))
}

func mergeRanges(args []value.Value) value.Value {
	if i := slices.Index(args, value.EmptyRange); i >= 0 {
		return args[1-i]
	}
	a, b := spanOf(args[0]), spanOf(args[1])
	return value.Range(earlier(b.lower, a.lower), later(b.upper, a.upper))
}

func uniteRanges(args []value.Value) (value.Value, error) {
	if a, b := spanOf(args[0]), spanOf(args[1]); !slices.Contains(args, value.EmptyRange) && !a.overlaps(b) && !a.meets(b) && !b.meets(a) {
		return value.Null, sqlerr.New(dataException, "result of range union would not be contiguous")
	}
	return mergeRanges(args), nil
}

func subtractRanges(args []value.Value) (value.Value, error) {
	a, b := spanOf(args[0]), spanOf(args[1])
	if slices.Contains(args, value.EmptyRange) || !a.overlaps(b) {
		return args[0], nil
	}
	switch below, above := value.Range(a.lower, b.lower), value.Range(b.upper, a.upper); value.EmptyRange {
	case below:
		return above, nil
	case above:
		return below, nil
	default:
		return value.Null, sqlerr.New(dataException, "result of range difference would not be contiguous")
	}
}

// These give the first and the last finite instant of a tstzrange, or an infinity. So a test of
// whether it holds the present is two comparisons.
var (
	FirstInstant = instantFunc("lower instant", 1, func(s span) (value.Value, bool) { return s.lower.Value, s.lower.After })
	LastInstant  = instantFunc("upper instant", -1, func(s span) (value.Value, bool) { return s.upper.Value, !s.upper.After })
)

func instantFunc(name string, inward int, end func(span) (at value.Value, excluded bool)) *Func {
	const kind = value.KindTimestampTZ
	eval := func(args []value.Value) (value.Value, error) {
		switch at, excluded := end(spanOf(args[0])); {
		case args[0] == value.EmptyRange:
			return value.Infinity(kind, inward), nil
		case at.IsNull():
			return value.Infinity(kind, -inward), nil
		case excluded && at.Infinite() == 0:
			if next, err := value.Timestamp(kind, 0, at.Int()+int64(inward)); err == nil {
				return next, nil
			}
			return at, nil // The ends of time are far from the present.
		default:
			return at, nil
		}
	}
	return &Func{Name: name, Args: []value.Type{value.Of("tstzrange")}, Result: value.Of(value.BaseTimestampTZ), Strict: true, Infallible: true, Eval: eval}
}
