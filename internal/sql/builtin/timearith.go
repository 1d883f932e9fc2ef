package builtin

import (
	"fmt"
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var timestampTypes = []value.Base{value.BaseTimestamp, value.BaseTimestampTZ}

func defineTimeArithmetic(r *registry) {
	for _, t := range timestampTypes {
		r.styled(fmt.Sprintf("+(%s, interval) %[1]s", t), inZone, inOwnZone(addToTimestamp))
		r.styled(fmt.Sprintf("+(interval, %s) %[1]s", t), inZone, func(s *value.Style, a []value.Value) (value.Value, error) {
			return addToTimestamp(s.Zone, a[1], a[0])
		})
		r.styled(fmt.Sprintf("-(%s, interval) %[1]s", t), inZone, inOwnZone(subtractFromTimestamp))
		r.def(fmt.Sprintf("-(%s, %[1]s) interval", t), binary(subtractTimestamps))
	}
	r.def("+(date, int4) date", binary(addDays))
	r.def("+(int4, date) date", swapped(addDays))
	r.def("-(date, int4) date", func(a []value.Value) (value.Value, error) { return addDays(a[0], value.Int(-a[1].Int())) })
	r.def("-(date, date) int4", binary(subtractDates))
	for _, t := range []string{"interval", "time"} {
		r.def("+(date, "+t+") timestamp", binary(addToDate))
		r.def("+("+t+", date) timestamp", swapped(addToDate))
	}
	r.def("-(date, interval) timestamp", subtracting(addToDate))
	r.def("+(time, interval) time", binary(addToTime))
	r.def("+(interval, time) time", swapped(addToTime))
	r.def("-(time, interval) time", subtracting(addToTime))
	r.total("-(time, time) interval", func(a []value.Value) value.Value { return value.Interval(value.Span{Micros: a[0].Int() - a[1].Int()}) })
	r.def("-(interval) interval", unary(negateInterval))
	r.def("+(interval, interval) interval", func(a []value.Value) (value.Value, error) { return addIntervals(a[0], a[1], 1) })
	r.def("-(interval, interval) interval", func(a []value.Value) (value.Value, error) { return addIntervals(a[0], a[1], -1) })
	r.def("*(interval, float8) interval", binary(multiplyInterval))
	r.def("*(float8, interval) interval", swapped(multiplyInterval))
	r.def("/(interval, float8) interval", binary(divideInterval))
}

func subtracting(add func(v, interval value.Value) (value.Value, error)) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		negated, err := negateInterval(args[1])
		if err != nil {
			return value.Null, err
		}
		return add(args[0], negated)
	}
}

// infiniteSum is the sum of two terms of which one or both are infinite, with these signs.
func infiniteSum(kind value.Kind, a, b int) (value.Value, error) {
	if a+b == 0 {
		return value.Null, sqlerr.New(value.DatetimeOverflow, "infinities of opposite signs cannot be added")
	}
	return value.Infinity(kind, a+b), nil
}

// addToTimestamp adds months and then days on the zone's calendar, and then the rest. A day past
// the month's end becomes its last.
func addToTimestamp(zone value.Zone, v, interval value.Value) (_ value.Value, err error) {
	if v.Infinite() != 0 || interval.Infinite() != 0 {
		return infiniteSum(v.Kind(), v.Infinite(), interval.Infinite())
	}
	span := interval.Span()
	if span.Months != 0 {
		days, micros, _ := zone.Local(v)
		year, month, day := value.Calendar(days, 0).Date()
		months := int(month) + int(span.Months)
		if v, err = zone.Moment(v.Kind(), value.DaysOf(year, months, min(day, value.DaysInMonth(year, months))), micros); err != nil {
			return value.Null, err
		}
	}
	if span.Days != 0 {
		days, micros, _ := zone.Local(v)
		if v, err = zone.Moment(v.Kind(), days+int64(span.Days), micros); err != nil {
			return value.Null, err
		}
	}
	days, micros := v.Split()
	return value.Timestamp(v.Kind(), days+span.Micros/value.Day, micros+span.Micros%value.Day)
}

func subtractFromTimestamp(zone value.Zone, v, interval value.Value) (value.Value, error) {
	negated, err := negateInterval(interval)
	if err != nil {
		return value.Null, err
	}
	return addToTimestamp(zone, v, negated)
}

// addToDate adds an interval or a time of day.
func addToDate(date, addend value.Value) (value.Value, error) {
	midnight, err := convertMoment(value.Zone{}, value.KindTimestamp, date)
	if err != nil {
		return value.Null, err
	}
	if addend.Kind() == value.KindTime {
		addend = value.Interval(value.Span{Micros: addend.Int()})
	}
	return addToTimestamp(value.Zone{}, midnight, addend)
}

func addToTime(v, interval value.Value) (value.Value, error) {
	if interval.Infinite() != 0 {
		return value.Null, sqlerr.New(value.DatetimeOverflow, "cannot add infinite interval to time")
	}
	return value.Time((v.Int() + interval.Span().Micros%value.Day + value.Day) % value.Day), nil
}

func addDays(date, days value.Value) (value.Value, error) {
	if date.Infinite() != 0 {
		return date, nil
	}
	return value.Date(date.Int() + days.Int())
}

func subtractDates(a, b value.Value) (value.Value, error) {
	if a.Infinite() != 0 || b.Infinite() != 0 {
		return value.Null, sqlerr.New(value.DatetimeOverflow, "cannot subtract infinite dates")
	}
	return value.Int(a.Int() - b.Int()), nil
}

func subtractTimestamps(a, b value.Value) (value.Value, error) {
	if a.Infinite() != 0 || b.Infinite() != 0 {
		return infiniteSum(value.KindInterval, a.Infinite(), -b.Infinite())
	}
	micros, exact := numeric.SubtractInts(a.Int(), b.Int())
	if !exact {
		return value.Null, value.ErrIntervalRange
	}
	return value.Interval(value.Span{Days: int32(micros / value.Day), Micros: micros % value.Day}), nil
}

func negateInterval(v value.Value) (value.Value, error) {
	return addIntervals(value.Interval(value.Span{}), v, -1)
}

// addIntervals is a + sign*b.
func addIntervals(a, b value.Value, sign int) (value.Value, error) {
	if a.Infinite() != 0 || b.Infinite() != 0 {
		return infiniteSum(value.KindInterval, a.Infinite(), sign*b.Infinite())
	}
	var sum value.SpanSum
	sum.Add(a.Span(), 1)
	sum.Add(b.Span(), int64(sign))
	return sum.Interval()
}

func multiplyInterval(v, factor value.Value) (value.Value, error) {
	return scaleInterval(v, func(part float64) float64 { return float64(part * factor.Float()) }, isInf(factor.Float()))
}

func divideInterval(v, divisor value.Value) (value.Value, error) {
	if divisor.Float() == 0 {
		return value.Null, numeric.ErrDivisionByZero
	}
	return scaleInterval(v, func(part float64) float64 { return part / divisor.Float() }, false)
}

// scaleInterval scales each part, and moves fractions of months to days and of days to time.
// The explicit conversions keep the compiler from fusing operations, which would change the rounding.
func scaleInterval(v value.Value, scale func(float64) float64, infinitely bool) (value.Value, error) {
	if v.Infinite() != 0 || infinitely {
		product := scale(float64(value.Compare(v, value.Interval(value.Span{}))) * math.Inf(1))
		if math.IsNaN(product) {
			return value.Null, value.ErrIntervalRange
		}
		return value.Infinity(value.KindInterval, int(floatSign(product))), nil
	}
	toMicrosecond := func(f float64) float64 { return math.RoundToEven(f*1e6) / 1e6 }
	span := v.Span()
	months, monthFraction := math.Modf(scale(float64(span.Months)))
	days := scale(float64(span.Days))
	spilled := toMicrosecond(monthFraction * 30)
	seconds := toMicrosecond((days - math.Trunc(days) + spilled - math.Trunc(spilled)) * 86400)
	carried := math.Trunc(seconds / 86400)
	micros := math.RoundToEven(scale(float64(span.Micros)) + float64((seconds-carried*86400)*1e6))
	days = math.Trunc(days) + carried + math.Trunc(spilled)
	if fits := min(months, days) >= math.MinInt32 && max(months, days) <= math.MaxInt32 && math.Abs(micros) < math.MaxInt64; !fits {
		return value.Null, value.ErrIntervalRange
	}
	return value.Interval(value.Span{Months: int32(months), Days: int32(days), Micros: int64(micros)}), nil
}
