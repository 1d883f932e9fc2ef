package builtin

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// outputForms tell, for the opaque types of these names, whether a text is surely its own output.
var outputForms = map[string]func(string) bool{
	"pg_catalog.timetz":   matching(`([01]\d|2[0-3])(:[0-5]\d){2}(\+00|[-+](0[1-9]|1[0-5])(:(15|30|45))?)`),
	"pg_catalog.money":    matching(`\$0\.00|-?\$(0\.(0[1-9]|[1-9]\d)|[1-9]\d{0,2}(,\d{3}){0,4}\.\d\d)`),
	"pg_catalog.oid":      matching(`0|[1-9]\d{0,8}|[1-3]\d{9}`),
	"pg_catalog.char":     matching(`[ -~]?`),
	"pg_catalog.bit":      matching(`[01]*`),
	"pg_catalog.varbit":   matching(`[01]*`),
	"pg_catalog.pg_lsn":   matching(`(0|[1-9A-F][0-9A-F]{0,7})/(0|[1-9A-F][0-9A-F]{0,7})`),
	"pg_catalog.macaddr8": matching(`[0-9a-f]{2}(:[0-9a-f]{2}){7}`),
	"pg_catalog.point":    isPoint,
}

func matching(pattern string) func(string) bool {
	return regexp.MustCompile(`^(?:` + pattern + `)$`).MatchString
}

// hasOutputForm reports whether a text has one of those forms, or is an array of such.
func hasOutputForm(t value.Type, text string) bool {
	dot := strings.LastIndex(t.Name, ".") + 1
	if element, isArray := strings.CutPrefix(t.Name[dot:], "_"); isArray && t.Structured && !t.Composite {
		each := value.Type{Base: value.BaseOpaque, Name: t.Name[:dot] + element}
		array, err := value.Parse(value.Of(value.BaseText).ArrayOf(), text)
		return err == nil && array.String() == text && !strings.Contains(text, "NULL") &&
			!slices.ContainsFunc(array.Elements(), func(v value.Value) bool { return !isOutput(each, v.Str()) })
	}
	form := outputForms[t.Name]
	return form != nil && form(text)
}

var point = regexp.MustCompile(`^\(([-.\d]+),([-.\d]+)\)$`)

func isPoint(text string) bool {
	parts := point.FindStringSubmatch(text)
	return parts != nil && !slices.ContainsFunc(parts[1:], func(number string) bool {
		f, err := strconv.ParseFloat(number, 64)
		return err != nil || strconv.FormatFloat(f, 'f', -1, 64) != number || f != 0 && math.Abs(f) < 1e-4 || math.Abs(f) >= 1e15
	})
}
