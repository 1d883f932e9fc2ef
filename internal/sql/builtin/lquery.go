package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/recent"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxLQuerySteps bounds the bytes of a path times those of its patterns.
const maxLQuerySteps = 20_000_000

var lqueries recent.Cache[struct{}, value.LQuery]

// matchesLQuery takes a pattern, or an array of them.
func matchesLQuery(path, patterns value.Value) (value.Value, error) {
	if path.Size()*patterns.Size() > maxLQuerySteps {
		return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "matching an lquery exceeds the limit of %d steps", maxLQuerySteps)
	}
	if patterns.Kind() == value.KindArray {
		return anyPath(patterns, func(pattern value.Value) (value.Value, error) { return matchesLQuery(path, pattern) })
	}
	pattern, err := lqueries.Get(patterns.Str(), struct{}{}, value.Plain.ParseLQuery)
	if err != nil {
		return value.Null, err
	}
	if strings.Contains(patterns.Str(), "@") && strings.ContainsFunc(path.Str(), func(r rune) bool { return r > 0x7f }) {
		return value.Null, sqlerr.Unsupported("the modifier @ of an lquery, on a path beyond ASCII,")
	}
	labels := labelsOf(path)
	// reached says, for each count of labels, whether the levels so far can match just those.
	reached := make([]bool, len(labels)+1)
	reached[0] = true
	for _, level := range pattern {
		reached = afterLevel(reached, level, labels)
	}
	return value.Bool(reached[len(labels)]), nil
}

func afterLevel(before []bool, level value.LQueryLevel, labels []string) []bool {
	after := make([]bool, len(before))
	// The level matches all labels from run to end. Of the starts that leave it enough labels, the latest is the best.
	run, start := 0, -1
	for end := range after {
		if end > 0 && level.Variants != nil {
			if slices.ContainsFunc(level.Variants, func(variant string) bool { return matchesLabel(labels[end-1], variant) }) == level.Negated {
				run = end
			}
		}
		if end >= level.Least && before[end-level.Least] {
			start = end - level.Least
		}
		after[end] = start >= max(run, end-level.Most)
	}
	return after
}

func matchesLabel(label, variant string) bool {
	wanted := strings.TrimRight(variant, value.LQueryModifiers)
	modifiers := variant[len(wanted):]
	if strings.Contains(modifiers, "@") {
		label, wanted = strings.ToLower(label), strings.ToLower(wanted)
	}
	matches := func(label, wanted string) bool {
		return label == wanted || strings.Contains(modifiers, "*") && strings.HasPrefix(label, wanted)
	}
	if !strings.Contains(modifiers, "%") {
		return matches(label, wanted)
	}
	isUnderscore := func(r rune) bool { return r == '_' }
	words := strings.FieldsFunc(label, isUnderscore)
	for part := range strings.FieldsFuncSeq(wanted, isUnderscore) {
		if !slices.ContainsFunc(words, func(word string) bool { return matches(word, part) }) {
			return false
		}
	}
	return true
}
