package regex

import (
	"strings"
	"unicode"
)

// To ignore case, PostgreSQL puts a letter's upper and lower forms in its place. Go's folding also
// takes other letters, such as the Kelvin sign for k.

// forms lists what a character stands for, as the inside of brackets.
func (t *translator) forms(r rune) string {
	if !t.ignoreCase {
		return literal(r)
	}
	return literal(t.letters.To(unicode.LowerCase, r)) + literal(t.letters.To(unicode.UpperCase, r))
}

// span is forms for a range.
func (t *translator) span(low, high rune) string {
	var out strings.Builder
	out.WriteString(literal(low) + "-" + literal(high))
	if !t.ignoreCase {
		return out.String()
	}
	for _, cased := range unicode.CaseRanges {
		for r := max(low, rune(cased.Lo)); r <= min(high, rune(cased.Hi)); r++ {
			for _, form := range []rune{t.letters.To(unicode.LowerCase, r), t.letters.To(unicode.UpperCase, r)} {
				if form < low || form > high {
					out.WriteString(literal(form))
				}
			}
		}
	}
	return out.String()
}
