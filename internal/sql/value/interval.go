package value

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Span is the content of an interval. Its parts are independent, since months and days vary in length.
type Span struct {
	Months, Days int32
	Micros       int64
}

// ErrIntervalRange is the error for an interval with a part that overflows.
var ErrIntervalRange = sqlerr.New(DatetimeOverflow, "interval out of range")

// Interval makes an interval. The microseconds are n, the days aux, and any months s.
func Interval(span Span) Value {
	v := Value{kind: KindInterval, aux: span.Days, n: span.Micros}
	if span.Months != 0 {
		var months [4]byte
		binary.BigEndian.PutUint32(months[:], uint32(span.Months))
		v.s = string(months[:])
	}
	return v
}

// Span is the content of an interval.
func (v Value) Span() Span {
	span := Span{Days: v.aux, Micros: v.n}
	if v.s != "" {
		span.Months = int32(binary.BigEndian.Uint32([]byte(v.s)))
	}
	return span
}

// flatten measures a span as comparisons do, with 30 days to a month and 24 hours to a day.
func (s Span) flatten() (days, micros int64) {
	days, micros = splitDays(s.Micros)
	return days + int64(s.Days) + 30*int64(s.Months), micros
}

// units gives the length of each unit of time, under its name in the singular.
var units = map[string]Span{
	"microsecond": {Micros: 1}, "millisecond": {Micros: 1000}, "second": {Micros: Second},
	"minute": {Micros: Minute}, "hour": {Micros: Hour}, "day": {Days: 1}, "week": {Days: 7},
	"month": {Months: 1}, "quarter": {Months: 3}, "year": {Months: 12}, "decade": {Months: 120},
	"century": {Months: 1200}, "millennium": {Months: 12000},
}

// unitSpellings gives the unit for each of its spellings, cut to the ten letters that count.
var unitSpellings = func() map[string]string {
	spellings := map[string]string{}
	for unit, others := range map[string]string{
		"microsecond": "us usec usecs usecond useconds", "millisecond": "ms msec msecs msecond mseconds", "second": "s sec secs seconds",
		"minute": "m min mins minutes", "hour": "h hr hrs hours", "day": "d days", "week": "w weeks", "month": "mon mons months",
		"quarter": "qtr", "year": "y yr yrs years", "decade": "dec decs decades", "century": "c cent centuries", "millennium": "mil mils millennia",
	} {
		for _, spelling := range append(strings.Fields(others), unit) {
			spellings[spelling[:min(len(spelling), maxUnitBytes)]] = unit
		}
	}
	return spellings
}()

const maxUnitBytes = 10

// LookupUnit gives the singular name and the length of a unit of time, however it is spelled. The
// name of anything else is its text in lower case.
func LookupUnit(spelling string) (name string, length Span, ok bool) {
	lower := strings.ToLower(spelling)
	if name, ok = unitSpellings[lower[:min(len(lower), maxUnitBytes)]]; !ok {
		return lower, Span{}, false
	}
	return name, units[name], true
}

// Truncate drops what is smaller than a unit from LookupUnit. It fails for weeks.
func (s Span) Truncate(unit string) (truncated Span, ok bool) {
	switch length := units[unit]; {
	case length.Months != 0:
		return Span{Months: s.Months - s.Months%length.Months}, true
	case length.Micros != 0:
		s.Micros -= s.Micros % length.Micros
		return s, true
	default:
		return Span{Months: s.Months, Days: s.Days}, unit == "day"
	}
}

// SpanSum adds up the parts of an interval, and remembers whether one overflowed.
type SpanSum struct {
	months, days, micros int64
	overflow             bool
}

// Add counts a span some times.
func (s *SpanSum) Add(span Span, times int64) {
	s.accumulate(&s.months, int64(span.Months), times)
	s.accumulate(&s.days, int64(span.Days), times)
	s.accumulate(&s.micros, span.Micros, times)
}

func (s *SpanSum) accumulate(total *int64, n, times int64) {
	product := n * times
	sum := *total + product
	wrapped := n != 0 && (product/n != times || n == -1 && times == math.MinInt64)
	s.overflow = s.overflow || wrapped || (sum > *total) != (product > 0)
	*total = sum
}

func (s *SpanSum) fits() bool {
	return !s.overflow && s.months == int64(int32(s.months)) && s.days == int64(int32(s.days))
}

func (s *SpanSum) negated() SpanSum {
	return SpanSum{months: -s.months, days: -s.days, micros: -s.micros, overflow: s.overflow || s.micros == math.MinInt64}
}

// Interval is the sum, which must be finite.
func (s *SpanSum) Interval() (Value, error) {
	v := Interval(Span{Months: int32(s.months), Days: int32(s.days), Micros: s.micros})
	if !s.fits() || v.Infinite() != 0 {
		return Null, ErrIntervalRange
	}
	return v, nil
}
