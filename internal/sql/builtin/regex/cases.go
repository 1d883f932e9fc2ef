package regex

import (
	"strings"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
)

// To ignore case, PostgreSQL puts a letter's upper and lower forms in its place. Go's folding also
// takes other letters, such as the Kelvin sign for k.

// forms lists what a character stands for, as the inside of brackets.
func (t *translator) forms(r rune) string {
	if !t.ignoreCase || r > unicode.MaxASCII && t.letters == collation.ASCII {
		return literal(r)
	}
	return literal(unicode.ToLower(r)) + literal(unicode.ToUpper(r))
}

// span is forms for a range.
func (t *translator) span(low, high rune) string {
	var out strings.Builder
	out.WriteString(literal(low) + "-" + literal(high))
	if !t.ignoreCase {
		return out.String()
	}
	last := high
	if t.letters == collation.ASCII {
		last = min(last, unicode.MaxASCII)
	}
	for _, cased := range unicode.CaseRanges {
		for r := max(low, rune(cased.Lo)); r <= min(last, rune(cased.Hi)); r++ {
			for _, form := range []rune{unicode.ToLower(r), unicode.ToUpper(r)} {
				if form < low || form > high {
					out.WriteString(literal(form))
				}
			}
		}
	}
	return out.String()
}
