package builtin

import (
	"iter"
	"strings"
)

// maxShortSeparator is the length up to which package strings may search. Its search is quadratic at
// worst, and cannot be interrupted.
const maxShortSeparator = 32

// split is strings.SplitSeq in linear time.
func split(text, separator string) iter.Seq[string] {
	if len(separator) <= maxShortSeparator || len(separator) > len(text) {
		return strings.SplitSeq(text, separator)
	}
	return func(yield func(string) bool) {
		// As in Knuth, Morris and Pratt, borders[n] is how much of a match of n bytes is left after a mismatch.
		borders := make([]int32, len(separator)+1)
		extend := func(matched int32, c byte) int32 {
			for matched > 0 && separator[matched] != c {
				matched = borders[matched]
			}
			if separator[matched] == c {
				matched++
			}
			return matched
		}
		for i := 1; i < len(separator); i++ {
			borders[i+1] = extend(borders[i], separator[i])
		}
		start, matched := 0, int32(0)
		for i := range len(text) {
			if matched = extend(matched, text[i]); int(matched) == len(separator) {
				if !yield(text[start : i+1-len(separator)]) {
					return
				}
				start, matched = i+1, 0
			}
		}
		yield(text[start:])
	}
}
