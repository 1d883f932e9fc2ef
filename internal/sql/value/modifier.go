package value

import (
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	stringTooLong sqlerr.Code = "22001"

	modifierHeader = 4 // PostgreSQL adds it to lengths and precisions
	maxCharLength  = 10485760
	maxNameBytes   = 63
	fullPrecision  = 0xffff
)

// The bits of an interval's field mask.
const (
	maskMonth  = 1 << 1
	maskYear   = 1 << 2
	maskDay    = 1 << 3
	maskHour   = 1 << 10
	maskMinute = 1 << 11
	maskSecond = 1 << 12
)

func encodeModifier(base Base, mods []int32) (int32, error) {
	first, second := mods[0], mods[len(mods)-1]
	switch base {
	case BaseVarchar, BaseChar:
		if len(mods) == 1 && first >= 1 && first <= maxCharLength {
			return first + modifierHeader, nil
		}
	case BaseNumeric:
		if len(mods) == 1 {
			second = 0
		}
		if len(mods) <= 2 && first >= 1 && first <= 1000 && second >= -1000 && second <= 1000 {
			return first<<16 | second&0x7ff + modifierHeader, nil
		}
	case BaseTime, BaseTimestamp, BaseTimestampTZ:
		if len(mods) == 1 && first >= 0 {
			return min(first, 6), nil
		}
	case BaseInterval:
		if len(mods) == 1 {
			return first&0x7fff<<16 | fullPrecision, nil
		}
		if len(mods) == 2 && second >= 0 {
			return first&0x7fff<<16 | min(second, 6), nil
		}
	default:
		return 0, sqlerr.New(sqlerr.SyntaxError, "type modifier is not allowed for type %q", base)
	}
	return 0, sqlerr.New(sqlerr.InvalidParameterValue, "invalid type modifier for type %s", Of(base))
}

// Fit applies t's modifier to a value of that type, as an assignment does: it rounds numbers and
// times, pads character(n), and refuses what is too large.
func Fit(t Type, v Value) (Value, error) {
	if t.Mod == 0 || v.IsNull() {
		return v, nil
	}
	if t.Array {
		return v.MapElements(func(element Value) (Value, error) { return Fit(t.Element(), element) })
	}
	switch typmod := t.Mod - 1; t.Base {
	case BaseVarchar, BaseChar:
		return fitString(t, v)
	case BaseNumeric:
		typmod -= modifierHeader
		return fitNumeric(v, int(typmod>>16), int(typmod&0x7ff^1024)-1024)
	case BaseTime, BaseTimestamp, BaseTimestampTZ:
		if v.Infinite() == 0 {
			v.n = roundMicros(v.n, typmod)
		}
	case BaseInterval:
		return fitInterval(v, typmod)
	}
	return v, nil
}

// Clip is Fit for an explicit cast, which cuts a string that is too long.
func Clip(t Type, v Value) (Value, error) {
	if t.Mod != 0 && !t.Array && (t.Base == BaseVarchar || t.Base == BaseChar) {
		v.s = v.s[:RuneOffset(v.s, charLength(t))]
	}
	return Fit(t, v)
}

func charLength(t Type) int { return int(t.Mod) - 1 - modifierHeader }

func fitString(t Type, v Value) (Value, error) {
	length := charLength(t)
	end := RuneOffset(v.s, length)
	if strings.TrimLeft(v.s[end:], " ") != "" {
		return Null, sqlerr.New(stringTooLong, "value too long for type %s(%d)", t, length)
	}
	v.s = v.s[:end]
	if t.Base == BaseChar {
		v.s += strings.Repeat(" ", max(length-utf8.RuneCountInString(v.s), 0))
	}
	return v, nil
}

// RuneOffset is the byte offset at which s has had n characters, or its length if it has fewer.
func RuneOffset(s string, n int) int {
	if n >= len(s) {
		return len(s)
	}
	for offset := range s {
		if n <= 0 {
			return offset
		}
		n--
	}
	return len(s)
}

func clipName(s string) string {
	end := min(len(s), maxNameBytes)
	for end < len(s) && !utf8.RuneStart(s[end]) {
		end--
	}
	return s[:end]
}

func roundMicros(n int64, precision int32) int64 {
	if precision >= 6 || precision < 0 {
		return n
	}
	unit := powersOfTen[6-precision]
	if n < 0 {
		return (n - unit/2) / unit * unit
	}
	return (n + unit/2) / unit * unit
}

// lastField is the smallest unit that an interval's modifier keeps.
func lastField(typmod int32) string {
	switch mask := typmod >> 16; {
	case typmod < 0 || mask&maskSecond != 0:
		return "second"
	case mask&maskMinute != 0:
		return "minute"
	case mask&maskHour != 0:
		return "hour"
	case mask&maskDay != 0:
		return "day"
	case mask&maskMonth != 0:
		return "month"
	case mask&maskYear != 0:
		return "year"
	}
	return "second"
}

func fitInterval(v Value, typmod int32) (Value, error) {
	if v.Infinite() != 0 {
		return v, nil
	}
	span, _ := v.Span().Truncate(lastField(typmod))
	if lastField(typmod) == "second" {
		if span.Micros = roundMicros(v.n, typmod&fullPrecision); span.Micros != 0 && span.Micros < 0 != (v.n < 0) {
			return Null, ErrIntervalRange
		}
	}
	return Interval(span), nil
}
