package template

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// numberTemplate is the everyday form of a number's template. Its parts are a prefix, digits with
// group separators, a point with more digits, and a suffix. FM may stand before or after the prefix.
var numberTemplate = regexp.MustCompile(`^(FM|fm)?([$€£¥#]*)(FM|fm)?([09][09,Gg]*)(?:([.Dd])([09]+))?([ %€]*)$`)

const maxNumberTemplate = 100

// FormatNumber is to_char for any type of number.
func FormatNumber(s *value.Style, v value.Value, template string) (value.Value, error) {
	parts := numberTemplate.FindStringSubmatch(template)
	if parts == nil || len(template) > maxNumberTemplate {
		return value.Null, sqlerr.Unsupported("the template %s for a number", value.Literal(template))
	}
	if s.Foreign&value.NumberLocale != 0 && strings.ContainsAny(template, "GgDd") {
		return value.Null, sqlerr.Unsupported("G or D in to_char, under this lc_numeric,")
	}
	w := numberWriter{fill: parts[1]+parts[3] == "", whole: parts[4], fraction: parts[6]}
	text, err := w.digits(v)
	if err != nil {
		return value.Null, err
	}
	return value.Text(parts[2] + w.write(text) + parts[7]), nil
}

type numberWriter struct {
	fill            bool
	whole, fraction string // the template's two sides
}

// digits rounds to the template's places.
func (w *numberWriter) digits(v value.Value) (string, error) {
	text := v.String()
	switch {
	case strings.ContainsAny(text, "NI"):
		return "", sqlerr.Unsupported("to_char of %s", text)
	case v.Kind() == value.KindFloat4 || v.Kind() == value.KindFloat8:
		sure := map[value.Kind]int{value.KindFloat4: 6, value.KindFloat8: 15}[v.Kind()]
		wholeDigits := len(strings.TrimPrefix(strconv.FormatFloat(v.Float(), 'f', 0, 64), "-"))
		if wholeDigits+len(w.fraction) > sure {
			return "", sqlerr.Unsupported("to_char of a float with more than %d digits", sure)
		}
		return strconv.FormatFloat(v.Float(), 'f', len(w.fraction), 64), nil
	case v.Kind() == value.KindInt:
		v = value.Numeric(v.Int(), 0)
	}
	rounded, err := v.Round(len(w.fraction))
	return rounded.String(), err
}

func (w *numberWriter) write(text string) string {
	text, negative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(text, ".")
	places := strings.Count(w.whole, "0") + strings.Count(w.whole, "9")
	if len(whole) > places {
		whole, fraction = strings.Repeat("#", places), strings.Repeat("#", len(fraction))
	}
	last := len(w.whole) - 1
	if zero := strings.IndexByte(w.whole, '0'); zero >= 0 {
		forced := places - strings.Count(w.whole[:zero], "9")
		whole = strings.Repeat("0", max(forced-len(whole), 0)) + whole
	} else if whole == "0" && (w.fill && fraction != "" || strings.Trim(fraction, "0") != "" || strings.Contains(w.fraction, "0")) {
		whole = ""
	} else if whole == "0" && w.fraction != "" { // It is written with the point, after any separators.
		last = strings.LastIndexByte(w.whole, '9')
	}
	number := ""
	for i := last; whole != ""; i-- {
		if w.whole[i] == '0' || w.whole[i] == '9' {
			number, whole = whole[len(whole)-1:]+number, whole[:len(whole)-1]
		} else {
			number = "," + number
		}
	}
	if negative {
		number = "-" + number
	}
	if w.fill {
		number = strings.Repeat(" ", len(w.whole)+1-len(number)) + number
	} else {
		fraction = fraction[:max(len(strings.TrimRight(fraction, "0")), strings.LastIndexByte(w.fraction, '0')+1)]
	}
	if w.fraction == "" {
		return number
	}
	return number + "." + fraction
}
