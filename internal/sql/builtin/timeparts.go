package builtin

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const julianEpoch = 2451545 // the Julian day of 2000-01-01

// defineTimeParts declares what takes dates and times apart by the name of a unit.
func defineTimeParts(r *registry) {
	for _, t := range []string{"date", "time", "timestamp", "timestamptz", "interval"} {
		depends := inZone
		if t == "interval" {
			depends = always(value.Release18)
		}
		r.styled("extract(text, "+t+") numeric", depends, extract)
		r.styled("date_part(text, "+t+") float8", depends, datePart)
	}
	for _, t := range timestampTypes {
		r.styled(fmt.Sprintf("date_trunc(text, %s) %[1]s", t), inZone, inOwnZone(truncateTimestamp))
	}
	r.styled("date_trunc(text, timestamptz, text) timestamptz", always(value.NamedZones), func(s *value.Style, a []value.Value) (value.Value, error) {
		zone, err := s.LookupZone(a[2].Str())
		if err != nil {
			return value.Null, err
		}
		return truncateTimestamp(zone.Whole(), a[0], a[1])
	})
	r.def("date_trunc(text, interval) interval", binary(truncateInterval))
}

// fieldName gives the usual name of a unit, or of another field that extract knows.
func fieldName(spelling value.Value) (string, error) {
	if name, _, ok := value.LookupUnit(spelling.Str()); ok {
		return name, nil
	}
	switch name := strings.ToLower(spelling.Str()); name {
	case "epoch", "dow", "isodow", "doy", "isoyear", "julian", "timezone", "timezone_hour", "timezone_minute":
		return name, nil
	}
	return "", invalidParameter("unit %s not recognized", value.Excerpt(spelling.Str()))
}

func unsupportedUnit(field string) error {
	return sqlerr.Unsupported("the unit %q, for this type,", field)
}

func whole(n int64) value.Value { return value.Numeric(n, 0) }

func datePart(s *value.Style, args []value.Value) (value.Value, error) {
	zone, field, v := s.Zone, args[0], args[1]
	if v.Kind() == value.KindDate {
		var err error
		if v, err = convertMoment(zone, value.KindTimestamp, v); err != nil {
			return value.Null, err
		}
	}
	part, err := extract(s, []value.Value{field, v})
	if part.IsNull() {
		return value.Null, err
	}
	// PostgreSQL adds these up in floats, and rounds at each step.
	name, _ := fieldName(field)
	days, micros, _ := zone.Local(v)
	if v.Kind() == value.KindInterval || v.Kind() == value.KindTime {
		micros = v.Int()
	}
	seconds, fraction := float64(micros%value.Minute/value.Second), float64(micros%value.Second)
	switch span := v.Span(); {
	case part.Special():
	case name == "second":
		return value.Float8(seconds + fraction/1e6), nil
	case name == "millisecond":
		return value.Float8(seconds*1000 + fraction/1000), nil
	case name == "julian":
		return value.Float8(float64(days+julianEpoch) + (float64(micros/value.Second)+fraction/1e6)/86400), nil
	case name == "epoch" && v.Kind() == value.KindInterval:
		return value.Float8(float64(micros)/1e6 + 365.25*86400*float64(span.Months/12) + 30*86400*float64(span.Months%12) + 86400*float64(span.Days)), nil
	}
	return toFloat8(part)
}

func extract(s *value.Style, args []value.Value) (value.Value, error) {
	zone, spelling, v := s.Zone, args[0], args[1]
	field, err := fieldName(spelling)
	if err != nil {
		return value.Null, err
	}
	var part value.Value
	switch kind := v.Kind(); {
	case strings.HasPrefix(field, "timezone") && kind == value.KindTimestampTZ:
		_, _, offset := zone.Local(v)
		part = whole(map[string]int64{"timezone": offset / value.Second, "timezone_hour": offset / value.Hour, "timezone_minute": offset % value.Hour / value.Minute}[field])
	case kind == value.KindInterval:
		part, err = intervalField(s, field, v.Span())
	case kind == value.KindTime && field == "epoch":
		part = value.Numeric(v.Int(), 6)
	case kind == value.KindTime:
		part = clockField(field, v.Int())
	default:
		part, err = momentField(zone, field, v)
	}
	switch {
	case part.IsNull() && err == nil:
		return value.Null, unsupportedUnit(field)
	case v.Infinite() == 0:
		return part, err
	case !growsForever(field, v.Kind()):
		return value.Null, nil
	case v.Infinite() < 0:
		return value.NumericNegInfinity, nil
	default:
		return value.NumericInfinity, nil
	}
}

func growsForever(field string, kind value.Kind) bool {
	switch field {
	case "year", "decade", "century", "millennium", "julian", "isoyear", "epoch":
		return true
	case "hour", "day":
		return kind == value.KindInterval
	}
	return false
}

// clockField is NULL for a field of the calendar.
func clockField(field string, micros int64) value.Value {
	switch field {
	case "microsecond":
		return whole(micros % value.Minute)
	case "millisecond":
		return value.Numeric(micros%value.Minute, 3)
	case "second":
		return value.Numeric(micros%value.Minute, 6)
	case "minute":
		return whole(micros % value.Hour / value.Minute)
	case "hour":
		return whole(micros / value.Hour)
	}
	return value.Null
}

func momentField(zone value.Zone, field string, v value.Value) (value.Value, error) {
	days, micros, _ := zone.Local(v)
	if v.Kind() == value.KindDate {
		if field == "epoch" {
			return whole(days*86400 + value.EpochSeconds), nil
		}
		return calendarField(field, days), nil
	}
	switch field {
	case "epoch":
		return numeric.Add(value.Numeric(v.Int(), 6), whole(value.EpochSeconds))
	case "julian":
		fraction, _ := numeric.Divide(whole(micros), whole(value.Day))
		return numeric.Add(whole(days+julianEpoch), fraction)
	}
	if part := clockField(field, micros); !part.IsNull() {
		return part, nil
	}
	return calendarField(field, days), nil
}

// era numbers a span of years as historians do: the first starts with the year 1, and none is 0.
func era(year, length int) int {
	if year > 0 {
		return (year + length - 1) / length
	}
	return -((length - year) / length)
}

func floorDivide(a, b int) int {
	if a < 0 {
		a -= b - 1
	}
	return a / b
}

func calendarField(field string, days int64) value.Value {
	t := value.Calendar(days, 0)
	isoYear, isoWeek := t.ISOWeek()
	var n int
	switch field {
	case "day":
		n = t.Day()
	case "week":
		n = isoWeek
	case "month":
		n = int(t.Month())
	case "quarter":
		n = (int(t.Month()) + 2) / 3
	case "year":
		n = era(t.Year(), 1)
	case "isoyear":
		n = era(isoYear, 1)
	case "decade":
		n = floorDivide(t.Year(), 10)
	case "century":
		n = era(t.Year(), 100)
	case "millennium":
		n = era(t.Year(), 1000)
	case "dow":
		n = int(t.Weekday())
	case "isodow":
		n = int(t.Weekday()+6)%7 + 1
	case "doy":
		n = t.YearDay()
	case "julian":
		n = int(days) + julianEpoch
	default:
		return value.Null
	}
	return whole(int64(n))
}

func intervalField(s *value.Style, field string, span value.Span) (value.Value, error) {
	months, days := int64(span.Months), int64(span.Days)
	switch field {
	case "epoch": // A year has 365.25 days.
		seconds := big.NewInt((1461*(months/12) + 120*(months%12) + 4*days) * (86400 / 4))
		return value.BigNumeric(seconds.Add(seconds.Mul(seconds, big.NewInt(value.Second)), big.NewInt(span.Micros)), 6)
	case "day":
		return whole(days), nil
	case "week":
		if !s.Since(18) {
			return value.Null, nil
		}
		return whole(days / 7), nil
	case "month":
		return whole(months % 12), nil
	case "quarter":
		if months < 0 && s.Since(18) {
			return whole(months%12/3 - 1), nil
		}
		return whole(months%12/3 + 1), nil
	}
	if _, length, _ := value.LookupUnit(field); length.Months > 0 {
		return whole(months / int64(length.Months)), nil
	}
	return clockField(field, span.Micros), nil
}

func truncationUnit(spelling value.Value) (name string, length value.Span, err error) {
	name, length, ok := value.LookupUnit(spelling.Str())
	switch {
	case strings.HasPrefix(name, "timezone"):
		err = unsupportedUnit(name)
	case !ok:
		err = invalidParameter("unit %s not recognized", value.Excerpt(spelling.Str()))
	}
	return name, length, err
}

// truncateTimestamp keeps the offset of the time itself for units under a day.
func truncateTimestamp(zone value.Zone, unit, v value.Value) (value.Value, error) {
	name, length, err := truncationUnit(unit)
	if err != nil || v.Infinite() != 0 {
		return v, err
	}
	days, micros, offset := zone.Local(v)
	if length.Micros != 0 {
		return value.Timestamp(v.Kind(), days, micros-micros%length.Micros-offset)
	}
	switch t, months := value.Calendar(days, 0), int(length.Months); name {
	case "day":
	case "week":
		days -= int64(t.Weekday()+6) % 7
	case "century", "millennium":
		days = value.DaysOf(floorDivide(t.Year()-1, months/12)*(months/12)+1, 1, 1)
	default:
		days = value.DaysOf(0, floorDivide(12*t.Year()+int(t.Month())-1, months)*months+1, 1)
	}
	return zone.Moment(v.Kind(), days, 0)
}

func truncateInterval(unit, v value.Value) (value.Value, error) {
	name, _, err := truncationUnit(unit)
	switch span, ok := v.Span().Truncate(name); {
	case err != nil:
		return value.Null, err
	case !ok:
		return value.Null, unsupportedUnit(name)
	case v.Infinite() != 0:
		return v, nil
	default:
		return value.Interval(span), nil
	}
}
