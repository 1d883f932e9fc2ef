package builtin

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineMultiranges declares what only those have. They share the tests of ranges.
func defineMultiranges(r *registry) {
	for t, each := range value.MultirangeTypes {
		for _, args := range []string{"", string(each) + "..."} {
			r.def(fmt.Sprintf("%s(%s) %[1]s", t, args), makeMultirange).takesNulls()
		}
		r.def(fmt.Sprintf("%s(%s) %[1]s", t, each), makeMultirange)
	}
	r.def("multirange(range) multirange", makeMultirange)
	r.total("range_merge(multirange) range", func(a []value.Value) value.Value {
		if holdsNothing(a[0]) {
			return value.EmptyRange
		}
		return value.Range(spanOf(a[0]).lower, spanOf(a[0]).upper)
	})
	r.def("+(multirange, multirange) multirange", unite)
	r.def("*(multirange, multirange) multirange", func(a []value.Value) (value.Value, error) { return bounded(intersect(a[0], a[1])) })
	r.def("-(multirange, multirange) multirange", func(a []value.Value) (value.Value, error) { return bounded(intersect(a[0], complement(a[1]))) })
	r.rows("unnest(multirange) range", func(a []value.Value, yield yieldFunc) error { return unnest(a[0], yield) })
	for _, t := range []string{"range", "multirange"} {
		r.aggregate("range_agg("+t+") multirange", func() Accumulator { return &collection{width: 1, finish: unite} })
	}
}

func makeMultirange(ranges []value.Value) (value.Value, error) {
	if slices.Contains(ranges, value.Null) {
		return value.Null, sqlerr.New(nullValueNotAllowed, "multirange values cannot contain null members")
	}
	return value.Multirange(slices.Clone(ranges)), nil
}

// rangesOf lists those of a range or a multirange that are not empty.
func rangesOf(v value.Value) []value.Value {
	if v.Kind() == value.KindRange && v != value.EmptyRange {
		return []value.Value{v}
	}
	return v.Elements()
}

// unite ignores NULLs, unless there is nothing else.
func unite(args []value.Value) (value.Value, error) {
	if !slices.ContainsFunc(args, func(v value.Value) bool { return !v.IsNull() }) {
		return value.Null, nil
	}
	var all []value.Value
	for _, v := range args {
		all = append(all, rangesOf(v)...)
	}
	return bounded(value.Multirange(all))
}

// intersect gives a multirange, from two of either kind.
func intersect(first, second value.Value) value.Value {
	var both []value.Value
	for a, b := rangesOf(first), rangesOf(second); len(a) > 0 && len(b) > 0; {
		both = append(both, intersectRanges([]value.Value{a[0], b[0]}))
		if notAfter(spanOf(a[0]).upper, spanOf(b[0]).upper) {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return value.Multirange(both)
}

func complement(v value.Value) value.Value {
	var gaps []value.Value
	from := value.Bound{}
	for _, r := range rangesOf(v) {
		gaps, from = append(gaps, value.Range(from, spanOf(r).lower)), spanOf(r).upper
	}
	return value.Multirange(append(gaps, value.Range(from, value.Bound{After: true})))
}
