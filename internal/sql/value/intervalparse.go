package value

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const intervalFieldOverflow sqlerr.Code = "22015"

// intervalParser reads PostgreSQL's, SQL's and ISO 8601's forms of an interval.
type intervalParser struct {
	typmod int32
	// Years are apart from the rest, since each part may be as large as its own field allows.
	years, sum SpanSum
	seen       map[string]bool // units may not repeat
	// allNegative is set if the only sign is that of every field, as the standard has it.
	allNegative bool
}

// hasStrayWord finds what releases before 17 pass over, or read in another way: ago before the end, a unit without
// a number, and the words that only dates have.
func hasStrayWord(fields []momentField) bool {
	if !slices.ContainsFunc(fields, func(f momentField) bool { return f.shape != wordShape }) {
		return false
	}
	for i, f := range fields {
		switch _, _, isUnit := LookupUnit(f.text); {
		case f.shape != wordShape:
		case isUnit:
			if i == 0 || fields[i-1].shape == wordShape {
				return true
			}
		case f.text == "ago":
			if i < len(fields)-1 {
				return true
			}
		case isLabel(f.text) || slices.Contains([]string{"mm", "at", "on"}, f.text):
			return true
		}
	}
	return false
}

// isLabel reports whether a word names a field that no interval has.
func isLabel(word string) bool {
	return momentWords[word].kind == labelWord || slices.Contains([]string{"timezone", "j", "jd", "julian"}, word)
}

func (s *Style) parseInterval(text string, typmod int32) (Value, error) {
	p := intervalParser{typmod: typmod, seen: map[string]bool{}}
	fields, ok := splitMoment(strings.Map(lowerASCII, text), maxMomentBytes)
	err := errTimeFormat
	if ok && len(fields) > 0 {
		last := momentWords[fields[len(fields)-1].text]
		if last.kind == specialWord && last.number != 0 && s.Since(17) {
			if len(fields) > 1 {
				return Null, sqlerr.Unsupported("infinity together with other fields of an interval")
			}
			return Infinity(KindInterval, last.number), nil
		}
		if isISO := text[0] == 'P' && !strings.ContainsAny(text, " :"); !s.Since(17) && !isISO && hasStrayWord(fields) {
			return Null, sqlerr.Unsupported("the interval %s, before PostgreSQL 17,", Literal(text))
		}
		signed := func(f momentField) bool { return startsWithOne(f.text, "+-") }
		p.allNegative = s.Intervals == StandardIntervals && fields[0].text[0] == '-' && !slices.ContainsFunc(fields[1:], signed)
		err = p.readFields(fields)
	}
	if errors.Is(err, errTimeFormat) && len(text) > 1 && text[0] == 'P' {
		p = intervalParser{}
		err = p.readISO8601(text[1:])
	}
	switch {
	case errors.Is(err, errTimeField) || err == nil && !p.fits():
		return Null, sqlerr.New(intervalFieldOverflow, "interval field value out of range: %s", Excerpt(text))
	case err != nil:
		return Null, timeError(err, Of(BaseInterval), text)
	}
	p.sum.Add(Span{Months: 12}, p.years.months)
	return p.sum.Interval()
}

func (p *intervalParser) fits() bool { return p.sum.fits() && p.years.fits() }

func (p *intervalParser) readISO8601(s string) error {
	designators := map[byte]string{'Y': "year", 'M': "month", 'W': "week", 'D': "day"}
	for s != "" {
		if s[0] == 'T' {
			s, designators = s[1:], map[byte]string{'H': "hour", 'M': "minute", 'S': "second"}
			continue
		}
		number, rest := cutWhile(s, among("-."))
		n, err := strconv.ParseFloat(number, 64)
		switch {
		case number != "" && (rest == "" || strings.Contains(number[1:], "-") || startsWithOne(rest, "T:eExXiInN")):
			return sqlerr.Unsupported("an ISO 8601 interval in the alternative format, or with an exponent,")
		case err != nil:
			return errTimeFormat
		case math.Abs(n) > 1e15:
			return errTimeField
		case designators[rest[0]] == "":
			return errTimeFormat
		}
		whole, fraction := math.Modf(n)
		if p.add(int64(whole), fraction, designators[rest[0]]); !p.fits() {
			return errTimeField
		}
		s = rest[1:]
	}
	return nil
}

// noUnit is in force where a number may not stand.
const noUnit = "none"

// readFields reads from the end, so that each number has met its unit. One without a unit counts days
// before a time or hours, the unit of the next field before any other, and at the end the type's last field.
func (p *intervalParser) readFields(fields []momentField) (err error) {
	unit, awaited, ago := "", false, false
	for i, f := range slices.Backward(fields) {
		switch named, _, isUnit := LookupUnit(f.text); {
		case f.shape != wordShape:
			unit, err = p.field(f, unit)
			awaited = false
		case awaited:
			return errTimeFormat
		case isUnit:
			unit, awaited = named, true
		case f.text == "mm":
			unit, awaited = "minute", true
		case isLabel(f.text):
			unit, awaited = noUnit, true
		case f.text == "ago" && i == len(fields)-1:
			unit, ago = noUnit, true
		case f.text != "at" && f.text != "on":
			return errTimeFormat
		default:
			unit = ""
		}
		if err != nil {
			return err
		}
	}
	if len(p.seen) == 0 || awaited {
		return errTimeFormat
	}
	if ago {
		p.sum, p.years = p.sum.negated(), p.years.negated()
	}
	return nil
}

// field counts a number or a time, and gives the unit for the field before it.
func (p *intervalParser) field(f momentField, unit string) (next string, err error) {
	body, negative := cutSign(f.text)
	negative = negative || p.allNegative
	if f.shape == clockShape || f.shape == offsetShape && strings.Contains(body, ":") {
		if p.typmod>>16 == maskMinute|maskSecond && strings.Count(body, ":") == 1 && !strings.Contains(body, ".") {
			body = "0:" + body
		}
		micros, err := parseClock(body)
		if err == nil {
			p.sum.micros = micros
			if negative {
				p.sum.micros = -micros
			}
			return "day", p.claim("hour", "minute", "second", "millisecond", "microsecond")
		} else if f.shape == clockShape {
			return "", err
		}
	}
	if unit == "" {
		unit = lastField(p.typmod)
	}
	whole, fraction, isMonths, err := readQuantity(body, negative)
	if isMonths {
		unit = "month"
	}
	switch {
	case err != nil:
		return "", err
	case unit == noUnit || unit == "quarter":
		return "", errTimeFormat
	}
	switch p.add(whole, fraction, unit); {
	case !p.fits() || units[unit].Micros == 0 && whole != int64(int32(whole)):
		return "", errTimeField
	case unit == "second" && fraction != 0:
		return unit, p.claim(unit, "millisecond", "microsecond")
	case unit == "hour":
		return "day", p.claim(unit)
	default:
		return unit, p.claim(unit)
	}
}

// readQuantity reads a decimal number, or years-months as a number of months.
func readQuantity(text string, negative bool) (whole int64, fraction float64, isMonths bool, err error) {
	digits, rest := cutWhile(text, isDigit)
	if least, err := strconv.ParseInt("-"+digits, 10, 64); err == nil && negative && rest == "" { // It may have no opposite.
		return least, 0, false, nil
	}
	if whole, err = strconv.ParseInt("0"+digits, 10, 64); err != nil {
		return 0, 0, false, errTimeField
	}
	if isMonths = startsWithOne(rest, "-"); isMonths {
		unsigned, below := cutSign(rest[1:])
		if digits, after := cutWhile(unsigned, isDigit); digits != "" {
			months, err := strconv.ParseInt(digits, 10, 32)
			if err != nil || months > 11 || below && months > 0 || whole > math.MaxInt64/13 {
				return 0, 0, false, errTimeField
			}
			whole, rest = 12*whole+months, after
		} else {
			whole, rest = 12*whole, rest[1:]
		}
	} else if startsWithOne(rest, ".") {
		digits, rest = cutWhile(rest[1:], isDigit)
		fraction, _ = strconv.ParseFloat("0."+digits, 64)
	}
	if rest != "" {
		return 0, 0, false, errTimeFormat
	}
	if negative {
		return -whole, -fraction, isMonths, nil
	}
	return whole, fraction, isMonths, nil
}

func (p *intervalParser) claim(units ...string) error {
	for _, unit := range units {
		if p.seen[unit] {
			return errTimeFormat
		}
		p.seen[unit] = true
	}
	return nil
}

// add counts a unit. A fraction of years becomes months, and any other spills into smaller parts.
func (p *intervalParser) add(whole int64, fraction float64, unit string) {
	length := units[unit]
	if length.Months > 1 {
		p.years.Add(Span{Months: length.Months / 12}, whole)
		p.sum.Add(Span{Months: int32(math.RoundToEven(fraction * float64(length.Months/12) * 12))}, 1)
		return
	}
	p.sum.Add(length, whole)
	days, partOfDay := math.Modf(fraction * float64(30*length.Months+length.Days))
	micros, rest := math.Modf(partOfDay*float64(Day) + fraction*float64(length.Micros))
	p.sum.Add(Span{Days: int32(days), Micros: int64(micros + math.RoundToEven(rest))}, 1)
}
