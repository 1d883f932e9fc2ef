package value

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const intervalFieldOverflow sqlerr.Code = "22015"

// laterSign matches a sign after the first, other than the hyphen between years and months.
var laterSign = regexp.MustCompile(`-.*(\+|\D-)`)

// intervalParser reads PostgreSQL's, SQL's and ISO 8601's forms of an interval.
type intervalParser struct {
	typmod int32
	sum    SpanSum
	seen   map[string]bool // units may not repeat
}

func (s *Style) parseInterval(text string, typmod int32) (Value, error) {
	lower := strings.ToLower(trimSpace(text))
	p := intervalParser{typmod: typmod, seen: map[string]bool{}}
	var err error
	switch body, negative := cutSign(lower); {
	case len(lower) > maxMomentBytes:
		err = errTimeFormat
	case body == "infinity" && negative:
		return Infinity(KindInterval, -1), nil
	case body == "infinity":
		return Infinity(KindInterval, 1), nil
	case strings.HasPrefix(text, "P"):
		err = p.readISO8601(strings.ToLower(text[1:]))
	case s.Intervals == StandardIntervals && strings.HasPrefix(strings.TrimLeft(lower, "@ "), "-") && !laterSign.MatchString(lower):
		// By the standard, the only sign is that of every field.
		err = p.readFields(strings.TrimLeft(lower, "@ ")[1:])
		p.negate()
	default:
		err = p.readFields(lower)
	}
	v, rangeErr := p.sum.Interval()
	switch {
	case errors.Is(err, errTimeField) || err == nil && rangeErr != nil:
		return Null, sqlerr.New(intervalFieldOverflow, "interval field value out of range: %s", Excerpt(text))
	case err == nil && len(p.seen) == 0:
		err = errTimeFormat
	}
	return v, timeError(err, Of(BaseInterval), text)
}

func (p *intervalParser) readISO8601(s string) error {
	designators := map[byte]string{'y': "year", 'm': "month", 'w': "week", 'd': "day"}
	for s != "" {
		number, rest := cutWhile(s, among("-."))
		switch {
		case s[0] == 't':
			designators = map[byte]string{'h': "hour", 'm': "minute", 's': "second"}
		case rest == "" || designators[rest[0]] == "":
			return errTimeFormat
		case strings.Contains(number, ".") && designators['y'] != "": // PostgreSQL's rounding of these depends on its floats.
			return sqlerr.Unsupported("a fraction in the date part of an ISO 8601 interval")
		default:
			if err := p.add(number, designators[rest[0]]); err != nil {
				return err
			}
		}
		s = rest[1:]
	}
	return nil
}

// readFields reads numbers with units. One without a unit counts days if a time or hours follow it,
// and otherwise must be the last and counts the type's last field.
func (p *intervalParser) readFields(s string) error {
	s, ago := strings.CutSuffix(strings.TrimPrefix(s, "@"), " ago")
	for s = skipSpace(s); s != ""; s = strings.TrimLeft(s, ", \t\n\r") {
		unsigned, negative := cutSign(s)
		signed := len(unsigned) < len(s)
		number, rest := cutWhile(skipSpace(unsigned), among(":."))
		if strings.HasPrefix(rest, "-") && !strings.ContainsAny(number, ":.") {
			number, rest = cutWhile(skipSpace(unsigned), among("-"))
		}
		var word string
		word, s = cutWhile(skipSpace(rest), isAlpha)
		next, _ := cutWhile(s, among("+-."))
		switch {
		case number == "" || number[0] == ':' || number[0] == '.' && signed, word != "" && (strings.ContainsAny(number, ":-") || strings.HasSuffix(number, ".")), word != "" && next != "" && (len(word) > 1 || !isDigit(next[0])):
			return errTimeFormat
		case word == "" && (strings.HasPrefix(s[len(next):], ":") || next != "" && next == s && lastField(p.typmod) == "hour"):
			word = "day"
		case word == "" && s == "":
			word = lastField(p.typmod)
		}
		if err := p.addField(number, negative, word); err != nil {
			return err
		}
	}
	if ago {
		p.negate()
	}
	return nil
}

func (p *intervalParser) negate() {
	p.sum.months, p.sum.days, p.sum.micros = -p.sum.months, -p.sum.days, -p.sum.micros
}

func (p *intervalParser) addField(number string, negative bool, unit string) error {
	sign, times := "", int64(1)
	if negative {
		sign, times = "-", -1
	}
	if strings.Contains(number, ":") {
		if p.typmod>>16 == maskMinute|maskSecond && strings.Count(number, ":") == 1 {
			number = "0:" + number
		}
		micros, err := parseClock(number)
		p.sum.Add(Span{Micros: micros}, times)
		return errors.Join(err, p.claim("hour"), p.claim("minute"), p.claim("second"))
	}
	if years, months, both := strings.Cut(number, "-"); both {
		if n, _ := strconv.Atoi(months); n > 11 || n < 0 {
			return errTimeField
		}
		return errors.Join(p.add(sign+years, "year"), p.add(sign+months, "month"))
	}
	return p.add(sign+number, unit)
}

func (p *intervalParser) claim(unit string) error {
	if p.seen[unit] {
		return errTimeFormat
	}
	p.seen[unit] = true
	return nil
}

// add counts a unit. A fraction of years becomes months, and any other spills into smaller parts.
func (p *intervalParser) add(number, spelling string) error {
	unit, length, known := LookupUnit(spelling)
	unsigned, negative := cutSign(number)
	before, after, _ := strings.Cut(unsigned, ".")
	whole, wholeErr := strconv.ParseInt("0"+before, 10, 64)
	fraction, fractionErr := strconv.ParseFloat("0."+after, 64)
	switch {
	case !known || unit == "quarter" || before+after == "" || fractionErr != nil || errors.Is(wholeErr, strconv.ErrSyntax):
		return errTimeFormat
	case wholeErr != nil:
		return errTimeField
	case negative:
		whole, fraction = -whole, -fraction
	}
	p.sum.Add(length, whole)
	if length.Months > 1 {
		p.sum.Add(Span{Months: int32(math.RoundToEven(fraction * float64(length.Months)))}, 1)
		return p.claim(unit)
	}
	days, partOfDay := math.Modf(fraction * float64(30*length.Months+length.Days))
	micros, rest := math.Modf(partOfDay*float64(Day) + fraction*float64(length.Micros))
	p.sum.Add(Span{Days: int32(days), Micros: int64(micros + math.RoundToEven(rest))}, 1)
	return p.claim(unit)
}
