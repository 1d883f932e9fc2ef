package template

import (
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// numberFields gives the field that each numeric keyword sets, and its usual number of digits.
var numberFields = map[string]struct {
	name   string
	digits int
}{
	"YYYY": {"year", 4}, "YY": {"year", 2}, "MM": {"month", 2}, "DD": {"day", 2}, "HH24": {"hour", 2}, "HH12": {"hour", 2},
	"HH": {"hour", 2}, "MI": {"minute", 2}, "SS": {"second", 2}, "MS": {"millis", 3}, "US": {"micros", 6},
}

var otherKeywords = strings.Fields("FM MONTH MON DAY DY AM PM")

type timeReader struct {
	rest       string
	fields     map[string]int
	twelveHour bool
	// skipped counts the spaces that the template has not asked for.
	skipped int
}

// ParseTime is to_timestamp, for the everyday keywords.
func ParseTime(zone value.Zone, text, template string) (value.Value, error) {
	if len(template) > maxTemplateBytes {
		return value.Null, errTooLong
	}
	r := timeReader{rest: text, fields: map[string]int{}}
	tokens := slices.Collect(scan(template, timeKeywords))
	for _, t := range tokens {
		if t.keyword != "" && numberFields[t.keyword].digits == 0 && !slices.Contains(otherKeywords, t.keyword) {
			return value.Null, sqlerr.Unsupported("the pattern %s in to_date or to_timestamp", t.keyword)
		}
	}
	for i := 0; i < len(tokens) && r.rest != ""; i++ {
		t, free := tokens[i], false
		if t.keyword == "FM" {
			if i++; i == len(tokens) || tokens[i].keyword == "" || tokens[i].keyword == "FM" {
				return value.Null, sqlerr.Unsupported("FM before no pattern, in to_date or to_timestamp,")
			}
			t, free = tokens[i], true
		}
		if t.keyword != "" || i == 0 {
			r.skipSpace()
		}
		if t.keyword == "" {
			r.skip(t)
			continue
		}
		if err := r.read(t.keyword, !free && startsWithDigit(tokens[i+1:])); err != nil {
			return value.Null, err
		}
		r.skipped = 0
		r.skipSpace()
	}
	return r.timestamp(zone)
}

// startsWithDigit reports whether the rest of a template does. The number before it then has a fixed width.
func startsWithDigit(rest []token) bool {
	if len(rest) > 0 && rest[0].keyword == "FM" {
		rest = rest[1:]
	}
	return len(rest) > 0 && (numberFields[rest[0].keyword].digits > 0 || strings.Trim(rest[0].text, digits) == "")
}

const digits = "0123456789"

func (r *timeReader) skipSpace() {
	rest := strings.TrimLeft(r.rest, " \t\n\v\f\r")
	r.skipped, r.rest = r.skipped+len(r.rest)-len(rest), rest
}

// skip passes over a literal. A separator matches any separator or none, and other text any character.
func (r *timeReader) skip(t token) {
	const separators = " \t\n\v\f\r!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
	next, size := utf8.DecodeRuneInString(r.rest)
	switch isSeparator := !t.quoted && strings.Contains(separators, t.text); {
	case isSeparator && !strings.ContainsRune(separators, next), !isSeparator && r.skipped > 0:
		r.skipped--
	default:
		r.rest = r.rest[size:]
	}
}

func (r *timeReader) read(keyword string, adjoining bool) error {
	switch keyword {
	case "MONTH", "MON":
		return r.choose(keyword, "month", 1, 12, func(i int) string { return time.Month(i).String() })
	case "DAY", "DY":
		err := r.choose(keyword, "weekday", 0, 6, func(i int) string { return time.Weekday(i).String() })
		r.fields["weekday"]++ // PostgreSQL counts from 1 only now, so the same name twice is a conflict.
		return err
	case "AM", "PM":
		r.twelveHour = true
		return r.choose(keyword, "afternoon", 0, 1, func(i int) string { return [...]string{"AM", "PM"}[i] })
	}
	field := numberFields[keyword]
	length := len(r.rest) - len(strings.TrimLeft(r.rest, digits))
	if strings.HasPrefix(r.rest, "-") || strings.HasPrefix(r.rest, "+") {
		return sqlerr.Unsupported("a sign before %s in to_date or to_timestamp", keyword)
	}
	if length == 0 || adjoining && length < field.digits {
		return invalidField(keyword)
	}
	if adjoining {
		length = field.digits
	}
	parsed, err := strconv.ParseInt(r.rest[:length], 10, 32)
	if err != nil {
		return errOutOfRange
	}
	n := int(parsed)
	if err := r.set(keyword, field.name, n); err != nil {
		return err
	}
	switch r.rest = r.rest[length:]; {
	case keyword == "YY" && length < 4 && n < 100:
		n = 1970 + (n+30)%100
	case keyword == "YY" && length < 4:
		n = 1520 + (n+480)%1000
	case keyword == "MS" || keyword == "US":
		n *= int(powersOfTen[field.digits-min(length, field.digits)])
	case keyword == "HH" || keyword == "HH12":
		r.twelveHour = true
	}
	r.fields[field.name] = n
	return nil
}

var errOutOfRange = sqlerr.New(value.DatetimeOverflow, "date/time field value out of range")

func invalidField(keyword string) error {
	return sqlerr.New(value.InvalidDatetimeFormat, "invalid value for %q", keyword)
}

func (r *timeReader) set(keyword, field string, n int) error {
	if old := r.fields[field]; old != 0 && old != n {
		return invalidField(keyword)
	}
	r.fields[field] = n
	return nil
}

func (r *timeReader) choose(keyword, field string, first, last int, name func(int) string) error {
	for i := first; i <= last; i++ {
		word := name(i)
		if keyword == "MON" || keyword == "DY" {
			word = word[:3]
		}
		if len(r.rest) >= len(word) && strings.EqualFold(r.rest[:len(word)], word) {
			r.rest = r.rest[len(word):]
			return r.set(keyword, field, i)
		}
	}
	return invalidField(keyword)
}

func (r *timeReader) timestamp(zone value.Zone) (value.Value, error) {
	f := r.fields
	year, month, day, hour := f["year"], max(f["month"], 1), max(f["day"], 1), f["hour"]
	if r.twelveHour {
		if hour < 1 || hour > 12 {
			return value.Null, invalidField("HH12")
		}
		hour = hour%12 + 12*f["afternoon"]
	}
	// Without a year, a day beyond the month's end runs into the next.
	micros, lastDay := 1000*f["millis"]+f["micros"], 31
	if year != 0 {
		lastDay = value.DaysInMonth(year, month)
	}
	if year > 1e7 || month > 12 || day > lastDay || hour > 23 || f["minute"] > 59 || f["second"] > 59 || micros >= 1e6 {
		return value.Null, errOutOfRange
	}
	seconds := int64(3600*hour + 60*f["minute"] + f["second"])
	return zone.Moment(value.KindTimestampTZ, value.DaysOf(year, month, day), seconds*value.Second+int64(micros))
}
