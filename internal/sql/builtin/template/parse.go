package template

import (
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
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
	"HH": {"hour", 2}, "MI": {"minute", 2}, "SS": {"second", 2}, "MS": {"micros", 3}, "US": {"micros", 6},
}

type timeReader struct {
	rest       string
	fields     map[string]int
	twelveHour bool
}

// ParseTime is to_timestamp, for the everyday keywords.
func ParseTime(zone value.Zone, text, template string) (value.Value, error) {
	if len(template) > maxTemplateBytes {
		return value.Null, errTooLong
	}
	r := timeReader{rest: text, fields: map[string]int{}}
	tokens := slices.Collect(scan(template, timeKeywords))
	for i, t := range tokens {
		if !t.quoted {
			r.rest = strings.TrimLeft(r.rest, " \t\n")
		}
		if r.rest == "" {
			break
		}
		if t.keyword == "" {
			r.skip(t)
			continue
		}
		adjoining := i+1 < len(tokens) && numberFields[tokens[i+1].keyword].digits > 0
		if err := r.read(t.keyword, adjoining); err != nil {
			return value.Null, err
		}
	}
	return r.timestamp(zone)
}

// skip passes over a literal. A separator matches any separator or none, and other text any character.
func (r *timeReader) skip(t token) {
	isSeparator := func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }
	if next, size := utf8.DecodeRuneInString(r.rest); t.quoted || isSeparator(next) || !strings.ContainsFunc(t.text, isSeparator) {
		r.rest = r.rest[size:]
	}
}

func (r *timeReader) read(keyword string, adjoining bool) error {
	switch keyword {
	case "FM":
		return nil
	case "MONTH", "MON":
		return r.choose(keyword, "month", 1, 12, func(i int) string { return time.Month(i).String() })
	case "DAY", "DY":
		return r.choose(keyword, "weekday", 0, 6, func(i int) string { return time.Weekday(i).String() })
	case "AM", "PM":
		r.twelveHour = true
		return r.choose(keyword, "afternoon", 0, 1, func(i int) string { return [...]string{"AM", "PM"}[i] })
	}
	field, known := numberFields[keyword]
	if !known {
		return sqlerr.Unsupported("the pattern %s in to_date or to_timestamp", keyword)
	}
	length := len(r.rest) - len(strings.TrimLeft(r.rest, "0123456789"))
	if next, _ := utf8.DecodeRuneInString(r.rest); length == 0 && !unicode.IsLetter(next) {
		return sqlerr.Unsupported("a sign or an extra separator before %s in to_date or to_timestamp", keyword)
	}
	if length == 0 || adjoining && length < field.digits {
		return invalidField(keyword)
	}
	if adjoining {
		length = field.digits
	}
	n, _ := strconv.Atoi(r.rest[:length])
	switch r.rest = r.rest[length:]; {
	case keyword == "YY" && n < 100:
		n = 1970 + (n+30)%100
	case keyword == "YY" && n < 1000:
		n = 1520 + (n+480)%1000
	case field.name == "micros":
		n = min(n, 1e6) * int(powersOfTen[6-min(length, field.digits)])
	case keyword == "HH" || keyword == "HH12":
		r.twelveHour = true
	}
	return r.set(keyword, field.name, n)
}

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
	if year > 1e6 || month > 12 || day > value.DaysInMonth(year, month) || hour > 23 || f["minute"] > 59 || f["second"] > 59 || f["micros"] >= 1e6 {
		return value.Null, sqlerr.New(value.DatetimeOverflow, "date/time field value out of range")
	}
	seconds := int64(3600*hour + 60*f["minute"] + f["second"])
	return zone.Moment(value.KindTimestampTZ, value.DaysOf(year, month, day), seconds*value.Second+int64(f["micros"]))
}
