package template

import (
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// These are the everyday forms of to_number's arguments.
var (
	digitsTemplate = regexp.MustCompile(`^(?i:(FM)?([09][09,G]*(?:[.D]([09]+))?))$`)
	writtenNumber  = regexp.MustCompile(`^(-?\d[\d,]*(\.\d*)?)?$`)
)

// ParseNumber is to_number. Each place of the template takes one character, so digits beyond it are ignored.
func ParseNumber(s *value.Style, text, template string) (value.Value, error) {
	parts := digitsTemplate.FindStringSubmatch(template[:min(len(template), maxNumberTemplate)])
	switch {
	case parts == nil || len(template) > maxNumberTemplate:
		return value.Null, sqlerr.Unsupported("the template %s for a number", value.Literal(template))
	case s.Foreign&value.NumberLocale != 0 && strings.ContainsAny(template, "GgDd"):
		return value.Null, sqlerr.Unsupported("G or D in to_number, under this lc_numeric,")
	case !writtenNumber.MatchString(text[:min(len(text), 2*maxNumberTemplate)]):
		return value.Null, sqlerr.Unsupported("to_number of a text with more than a sign, digits, commas and a point")
	}
	rest := strings.TrimPrefix(text, "-")
	for _, place := range parts[2] {
		isSeparator := strings.ContainsRune(",Gg", place)
		if rest != "" && (!isSeparator || rest[0] == ',' && parts[1] == "") {
			rest = rest[1:]
		}
	}
	whole, fraction, _ := strings.Cut(strings.ReplaceAll(text[:len(text)-len(rest)], ",", ""), ".")
	if parts[3] == "" { // Without one in the template, a point is skipped.
		whole += fraction
	}
	if len(strings.TrimLeft(whole, "-0")) > strings.Count(template, "0")+strings.Count(template, "9")-len(parts[3]) {
		return value.Null, sqlerr.New("22003", "numeric field overflow")
	}
	return value.Parse(value.Of(value.BaseNumeric), whole+"."+fraction[:min(len(fraction), len(parts[3]))])
}
