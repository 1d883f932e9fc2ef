package value

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	invalidZoneDisplacement sqlerr.Code = "22009"

	maxMomentBytes = 256
)

// The failures of reading a date, time or interval. timeError words them.
var (
	errTimeFormat = errors.New("bad format")
	errTimeField  = errors.New("field out of range")
)

// changedIn16 matches +infinity, which is new there, and labelled fields as in y2001m02d04, which are gone.
var changedIn16 = regexp.MustCompile(`(?i)\+\s*infinity|(^|[\s\d])(y|m|d|h|mm|s)\s*\d`)

func (s *Style) parseMoment(t Type, text string) (Value, error) {
	kind := t.Kind()
	if v, ok := parseCanonicalMoment(kind, text); ok {
		return v, nil
	}
	room := 129
	if kind == KindTimestamp || kind == KindTimestampTZ {
		room = 153
	}
	fields, ok := splitMoment(strings.Map(lowerASCII, text), room)
	if !ok {
		return Null, timeError(errTimeFormat, t, text)
	}
	if !s.Since(16) && changedIn16.MatchString(text) {
		return Null, sqlerr.Unsupported("the time %s, before PostgreSQL 16,", Literal(text))
	}
	r := momentReader{style: s, zone: s.Zone, timeOnly: kind == KindTime}
	v, err := r.read(kind, fields)
	return v, timeError(err, t, text)
}

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r | 0x20
	}
	return r
}

// parseCanonicalMoment reads PostgreSQL's own output for the years 1 to 9999 without allocating.
// Every date and timestamp in the log comes this way.
func parseCanonicalMoment(kind Kind, text string) (Value, bool) {
	const layout = "0000-00-00 00:00:00.000000"
	if kind == KindTimestampTZ {
		var inUTC bool
		if text, inUTC = strings.CutSuffix(text, "+00"); !inUTC {
			return Null, false
		}
	}
	if n := len(text); kind == KindTime || n > len(layout) || n != 10 && (n < 19 || kind == KindDate) {
		return Null, false
	}
	var fields [7]int
	field := 0
	for i := range len(layout) {
		c := layout[i]
		if i < len(text) {
			c = text[i]
		}
		switch {
		case layout[i] == '0' && isDigit(c):
			fields[field] = 10*fields[field] + int(c-'0')
		case layout[i] == c:
			field++
		default:
			return Null, false
		}
	}
	year, month, day, hour, minute, second := fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]
	if year < 1 || month < 1 || month > 12 || day < 1 || day > 28 && day > DaysInMonth(year, month) || hour > 23 || minute > 59 || second > 59 {
		return Null, false
	}
	n := DaysOf(year, month, day)
	if kind != KindDate {
		n = n*Day + int64(3600*hour+60*minute+second)*Second + int64(fields[6])
	}
	return Value{kind: kind, n: n}, true
}

func timeError(err error, t Type, text string) error {
	switch {
	case errors.Is(err, errTimeFormat):
		return sqlerr.New(InvalidDatetimeFormat, "invalid input syntax for type %s: %s", t, Excerpt(text))
	case errors.Is(err, errTimeField):
		return sqlerr.New(DatetimeOverflow, "date/time field value out of range: %s", Excerpt(text))
	}
	return err
}

// parseClock reads h:m, h:m:s, h:m:s.f or m:s.f.
func parseClock(s string) (micros int64, err error) {
	var n [3]int64
	count := 0
	for ; count == 0 || count < len(n) && startsWithOne(s, ":"); count++ {
		var digits string
		digits, s = cutWhile(s[min(count, 1):], isDigit)
		if n[count], err = strconv.ParseInt("0"+digits, 10, 64-32*min(count, 1)); err != nil {
			return 0, errTimeField
		}
	}
	if fraction, hasFraction := strings.CutPrefix(s, "."); hasFraction {
		fraction, s = cutWhile(fraction, isDigit)
		f, _ := strconv.ParseFloat("0."+fraction, 64)
		micros = int64(math.RoundToEven(f * 1e6))
		if count == 2 {
			n = [3]int64{0, n[0], n[1]}
		}
	}
	switch micros += n[0]*Hour + n[1]*Minute + n[2]*Second; {
	case s != "" || count < 2:
		return 0, errTimeFormat
	case n[0] > math.MaxInt64/Hour || n[1] > 59 || n[2] > 60 || micros < 0:
		return 0, errTimeField
	}
	return micros, nil
}
