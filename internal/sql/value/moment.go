package value

import (
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The codes for bad dates and times.
const (
	InvalidDatetimeFormat sqlerr.Code = "22007"
	DatetimeOverflow      sqlerr.Code = "22008"
)

// Lengths of time in microseconds.
const (
	Second int64 = 1e6
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// EpochSeconds is the Unix time of 2000-01-01, from which dates and timestamps count.
const EpochSeconds = 946684800

// PostgreSQL's ranges, in days since 2000-01-01. The ends are exclusive.
const (
	firstDay         = -2451545
	endOfDates       = 2145031949
	endOfTimestamps  = 106751983
	secondsInEachDay = 86400
)

// ErrTimestampRange is the error for a timestamp before 4714 BC or after 294276.
var ErrTimestampRange = sqlerr.New(DatetimeOverflow, "timestamp out of range")

// TimestampTZ makes a timestamp with time zone.
func TimestampTZ(t time.Time) Value {
	return Value{kind: KindTimestampTZ, n: (t.Unix()-EpochSeconds)*Second + int64(t.Nanosecond()/1000)}
}

// Time makes a time of day from the microseconds since midnight.
func Time(micros int64) Value { return Value{kind: KindTime, n: micros} }

// Date makes a finite date from the days since 2000-01-01.
func Date(days int64) (Value, error) {
	if days < firstDay || days >= endOfDates {
		return Null, sqlerr.New(DatetimeOverflow, "date out of range")
	}
	return Value{kind: KindDate, n: days}, nil
}

// Timestamp makes a finite timestamp of either kind, at days and microseconds after 2000-01-01.
func Timestamp(kind Kind, days, micros int64) (Value, error) {
	carry, micros := splitDays(micros)
	if days += carry; days < firstDay || days >= endOfTimestamps {
		return Null, ErrTimestampRange
	}
	return Value{kind: kind, n: days*Day + micros}, nil
}

// Infinity is the infinite date, timestamp or interval with a sign.
func Infinity(kind Kind, sign int) Value {
	small, large := int32(math.MaxInt32), int64(math.MaxInt64)
	if sign < 0 {
		small, large = math.MinInt32, math.MinInt64
	}
	switch kind {
	case KindDate:
		return Value{kind: kind, n: int64(small)}
	case KindInterval:
		return Interval(Span{Months: small, Days: small, Micros: large})
	default:
		return Value{kind: kind, n: large}
	}
}

// Infinite is the sign of an infinite date, timestamp or interval, and 0 for a finite one.
func (v Value) Infinite() int {
	if (v.n >= math.MaxInt32 || v.n <= math.MinInt32) && v == Infinity(v.kind, v.Sign()) {
		return v.Sign()
	}
	return 0
}

// Split gives the day of a finite date or timestamp, and the microseconds since its midnight.
func (v Value) Split() (days, micros int64) {
	if v.kind == KindDate {
		return v.n, 0
	}
	return splitDays(v.n)
}

func splitDays(n int64) (days, micros int64) {
	if days, micros = n/Day, n%Day; micros < 0 {
		return days - 1, micros + Day
	}
	return days, micros
}

// Time is a finite date or timestamp as a Go time in UTC. The year 0 is 1 BC.
func (v Value) Time() time.Time { return Calendar(v.Split()) }

// Calendar is Time for days and microseconds after 2000-01-01.
func Calendar(days, micros int64) time.Time {
	return time.Unix(EpochSeconds+days*secondsInEachDay, micros*1000).UTC()
}

// DaysOf counts the days from 2000-01-01 to a date. Months and days beyond their ranges carry over.
func DaysOf(year, month, day int) int64 {
	return (time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC).Unix() - EpochSeconds) / secondsInEachDay
}

// DaysInMonth is the length of a month.
func DaysInMonth(year, month int) int { return int(DaysOf(year, month+1, 1) - DaysOf(year, month, 1)) }
