package regex

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// FromSimilar rewrites a pattern of SIMILAR TO as a regular expression. The escape is -1 for none.
func FromSimilar(s *value.Style, pattern string, escape rune) (string, error) {
	if len(pattern) > maxPatternBytes {
		return "", errTooComplex
	}
	var out strings.Builder
	escaped, depth := false, 0
	members := "" // These are the first of the outermost set. A bracket closes it only after one, other than a leading caret.
	for _, r := range pattern {
		closes := r == ']' && members != "" && members != "^"
		switch {
		case escaped && s.Unfixed&value.SimilarSets == 0:
			members = `\`
		case !escaped && r != escape && len(members) < 2:
			members += string(r)
		}
		switch {
		case escaped && r == '"' && depth == 0:
			return "", unsupported("a capture marker of SIMILAR")
		case escaped:
			out.WriteString(`\` + string(r))
		case r == escape:
		case r == '[':
			if depth++; depth == 1 {
				members = ""
			}
			out.WriteRune(r)
		case depth > 0 && r != '\\':
			if closes {
				depth--
			}
			out.WriteRune(r)
		default:
			out.WriteString(similarSymbols.Replace(string(r)))
		}
		escaped = !escaped && r == escape
	}
	return "^(?:" + out.String() + ")$", nil
}

var similarSymbols = strings.NewReplacer("%", ".*", "_", ".", "(", "(?:", `\`, `\\`, ".", `\.`, "^", `\^`, "$", `\$`)
