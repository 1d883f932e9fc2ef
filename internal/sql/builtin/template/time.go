package template

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var timeKeywords = strings.Fields(`FM FX TM TH A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 HH24 HH12 HH
	IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS SP TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y`)

var (
	// signedKeywords keep their number of digits after a minus sign.
	signedKeywords = strings.Fields("HH24 HH12 HH MI SS MM YYYY")
	// fractionKeywords keep their leading zeros even with FM.
	fractionKeywords = strings.Fields("MS US FF1 FF2 FF3 FF4 FF5 FF6")
)

// timeWriter holds the fields of a timestamp or an interval.
type timeWriter struct {
	kind             value.Kind
	date             time.Time
	year, month, day int
	micros, offset   int64
	abbreviation     string
}

// FormatTime is to_char for a timestamp or an interval.
func FormatTime(s *value.Style, v value.Value, template string) (value.Value, error) {
	switch {
	case len(template) > maxTemplateBytes:
		return value.Null, errTooLong
	case template == "" || v.Infinite() != 0:
		return value.Null, nil
	}
	w := timeWriter{kind: v.Kind()}
	if w.kind == value.KindInterval {
		span := v.Span()
		w.year, w.month, w.day, w.micros = int(span.Months/12), int(span.Months%12), int(span.Days), span.Micros
	} else {
		var days int64
		days, w.micros, w.offset = s.Zone.Local(v)
		w.date = value.Calendar(days, 0)
		if w.kind == value.KindTimestampTZ {
			w.abbreviation = s.Zone.AbbreviationAt(v.Split())
		}
		w.year, w.month, w.day = positiveYear(w.date.Year()), int(w.date.Month()), w.date.Day()
	}
	var out strings.Builder
	modifier, lastField := "", token{}
	for t := range scan(template, timeKeywords) {
		switch {
		case modifier != "" && (t.keyword == "FM" || t.keyword == "TM" || t.keyword == "TH"):
			return value.Null, sqlerr.Unsupported("a modifier before %s in to_char", t.keyword)
		case t.keyword == "TM" && s.Foreign&value.TimeLocale != 0:
			return value.Null, sqlerr.Unsupported("TM in to_char, under this lc_time,")
		case t.keyword == "FM" || t.keyword == "TM":
			modifier = t.keyword
			continue
		case t.keyword == "TH" && lastField.keyword != "":
			t.text = inCaseOf(t.text, ordinal(lastField.text))
		case t.keyword != "" && t.keyword != "TH":
			var err error
			if t.text, err = w.field(t, modifier); err != nil {
				return value.Null, err
			}
		}
		out.WriteString(t.text)
		modifier, lastField = "", t
		if t.keyword == "TH" {
			lastField = token{}
		}
	}
	return value.Text(out.String()), nil
}

// positiveYear counts years BC from 1.
func positiveYear(year int) int { return max(year, 1-year) }

// ordinal is the suffix for a number, and empty for a word.
func ordinal(digits string) string {
	last := len(digits) - 1
	if last < 0 || strings.Trim(digits, "-0123456789") != "" {
		return ""
	}
	if n := int(digits[last] - '0'); 1 <= n && n <= 3 && (last == 0 || digits[last-1] != '1') {
		return [...]string{"st", "nd", "rd"}[n-1]
	}
	return "th"
}

// inCaseOf gives a capitalised word the case in which its keyword was written.
func inCaseOf(written, word string) string {
	switch written {
	case strings.ToUpper(written):
		return strings.ToUpper(word)
	case strings.ToLower(written):
		return strings.ToLower(word)
	}
	return word
}

// field writes a pattern. FM drops all padding, and TM only that of names.
func (w *timeWriter) field(t token, modifier string) (string, error) {
	fill := modifier != "FM"
	n, width, isNumber := w.clockNumber(t.keyword)
	if !isNumber && w.kind != value.KindInterval {
		n, width, isNumber = w.dateNumber(t.keyword)
	}
	if isNumber {
		if n < 0 && slices.Contains(signedKeywords, t.keyword) {
			width++
		}
		if !fill && !slices.Contains(fractionKeywords, t.keyword) {
			width = 0
		}
		return fmt.Sprintf("%0*d", width, n), nil
	}
	word, known := w.word(t.keyword, fill)
	if !known {
		return "", sqlerr.Unsupported("the pattern %s in to_char, for this type,", t.keyword)
	}
	if modifier == "" && (t.keyword == "MONTH" || t.keyword == "DAY") {
		word = fmt.Sprintf("%-9s", word)
	}
	if t.text == "TZ" { // It is not put in upper case.
		return word, nil
	}
	return inCaseOf(t.text, word), nil
}

var powersOfTen = [...]int64{1, 10, 100, 1000, 10000, 100000}

// clockNumber gives the numbers that intervals have too.
func (w *timeWriter) clockNumber(keyword string) (n int64, width int, ok bool) {
	switch keyword {
	case "HH24":
		return w.micros / value.Hour, 2, true
	case "HH", "HH12":
		if n = w.micros / value.Hour % 12; n == 0 {
			n = 12
		}
		return n, 2, true
	case "MI":
		return w.micros / value.Minute % 60, 2, true
	case "SS":
		return w.micros / value.Second % 60, 2, true
	case "SSSS", "SSSSS":
		return w.micros / value.Second, 0, true
	case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		width = fractionDigits(keyword)
		return w.micros % value.Second / powersOfTen[6-width], width, true
	case "DD":
		return int64(w.day), 2, true
	case "MM":
		return int64(w.month), 2, true
	case "YYYY":
		return int64(w.year), 4, true
	case "YYY", "YY", "Y":
		return int64(w.year) % powersOfTen[len(keyword)], len(keyword), w.year >= 0
	}
	return 0, 0, false
}

func fractionDigits(keyword string) int {
	switch keyword {
	case "MS":
		return 3
	case "US":
		return 6
	}
	return int(keyword[2] - '0')
}

func (w *timeWriter) dateNumber(keyword string) (n int64, width int, ok bool) {
	isoYear, isoWeek := w.date.ISOWeek()
	isoDay := int64(w.date.Weekday()+6)%7 + 1
	switch keyword {
	case "D":
		return int64(w.date.Weekday()) + 1, 0, true
	case "ID":
		return isoDay, 0, true
	case "DDD":
		return int64(w.date.YearDay()), 3, true
	case "IDDD":
		return int64(isoWeek-1)*7 + isoDay, 3, true
	case "W":
		return int64(w.day+6) / 7, 0, true
	case "WW":
		return int64(w.date.YearDay()+6) / 7, 2, true
	case "IW":
		return int64(isoWeek), 2, true
	case "Q":
		return int64(w.month+2) / 3, 0, true
	case "IYYY":
		return int64(positiveYear(isoYear)), 4, true
	case "IYY", "IY", "I":
		return int64(positiveYear(isoYear)) % powersOfTen[len(keyword)], len(keyword), true
	}
	return 0, 0, false
}

func (w *timeWriter) zoneOffset(keyword string, fill bool) string {
	sign, size := "+", w.offset
	if size < 0 {
		sign, size = "-", -size
	}
	hours, minutes := fmt.Sprintf("%02d", size/value.Hour), fmt.Sprintf("%02d", size%value.Hour/value.Minute)
	if keyword == "OF" && !fill {
		hours = strings.TrimPrefix(hours, "0")
	}
	switch {
	case keyword == "TZM":
		return minutes
	case keyword == "TZH" || size%value.Hour == 0:
		return sign + hours
	default:
		return sign + hours + ":" + minutes
	}
}

func (w *timeWriter) word(keyword string, fill bool) (word string, ok bool) {
	switch keyword {
	case "FX":
		return "", true
	case "AM", "PM", "A.M.", "P.M.":
		if w.micros/value.Hour%24 >= 12 {
			return "P" + keyword[1:], true
		}
		return "A" + keyword[1:], true
	case "AD", "BC", "A.D.", "B.C.":
		word = "A.D."
		if w.date.Year() <= 0 {
			word = "B.C."
		}
		if len(keyword) == 2 {
			word = strings.ReplaceAll(word, ".", "")
		}
	case "MONTH":
		word = w.date.Month().String()
	case "MON":
		word = w.date.Month().String()[:3]
	case "DAY":
		word = w.date.Weekday().String()
	case "DY":
		word = w.date.Weekday().String()[:3]
	case "TZ":
		word = w.abbreviation
	case "OF", "TZH", "TZM":
		word = w.zoneOffset(keyword, fill)
	default:
		return "", false
	}
	return word, w.kind != value.KindInterval
}
