package value

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// MaxLabels bounds an ltree.
const MaxLabels = 1<<16 - 1

// maxLQueryBytes bounds a pattern, each part of which is tried on every label.
const maxLQueryBytes = 1 << 10

var (
	// plainPath matches what every locale and release reads alike, apart from hyphens.
	plainPath = regexp.MustCompile(`^(?:[\w-]+(?:\.[\w-]+)*)?$`)
	// plainLevel has the labels of a pattern's level, and the parts of its count.
	plainLevel = regexp.MustCompile(`^(?:\*|!?([\w-]+[@*%]*(?:\|[\w-]+[@*%]*)*))(\{(\d{0,4})(,?)(\d{0,4})\})?$`)
)

// checkLabels refuses the labels whose validity depends on the locale, or on a release's bound on their length.
func (s *Style) checkLabels(typeName, text string, most int) error {
	for label := range strings.SplitSeq(text, ".") {
		if len(text) > most || len(label) > 255 || strings.ContainsFunc(label, func(r rune) bool { return r > 0x7f }) {
			return sqlerr.Unsupported("reading an %s that is beyond ASCII or very long", typeName)
		}
	}
	if !s.Since(16) && strings.Contains(text, "-") {
		return sqlerr.New(sqlerr.SyntaxError, "%s syntax error", typeName)
	}
	return nil
}

// ParseLTree reads labels with dots between them.
func (s *Style) ParseLTree(text string) (Value, error) {
	if err := s.checkLabels(LTreeType, text, MaxLabels); err != nil {
		return Null, err
	}
	if !plainPath.MatchString(text) {
		return Null, sqlerr.New(sqlerr.SyntaxError, "ltree syntax error")
	}
	return Text(text), nil
}

// LQuery is a pattern for an ltree.
type LQuery []LQueryLevel

// LQueryLevel matches from Least to Most labels.
type LQueryLevel struct {
	// Variants are labels, each followed by its modifiers. Without any, every label matches.
	Variants    []string
	Negated     bool
	Least, Most int
	counted     bool
}

// LQueryModifiers may follow a label in a pattern, and are printed in this order.
const LQueryModifiers = "%@*"

// ParseLQuery reads a pattern.
func (s *Style) ParseLQuery(text string) (pattern LQuery, err error) {
	if err := s.checkLabels(LQueryType, text, maxLQueryBytes); err != nil {
		return nil, err
	}
	for written := range strings.SplitSeq(text, ".") {
		parts := plainLevel.FindStringSubmatch(written)
		if parts == nil && !strings.Contains(written, "{") {
			return nil, sqlerr.New(sqlerr.SyntaxError, "lquery syntax error")
		} else if parts == nil || parts[4] == "" && parts[5] != "" {
			return nil, unreadable(LQueryType)
		}
		level := LQueryLevel{Negated: written[0] == '!', Least: 1, Most: 1, counted: parts[2] != ""}
		for variant := range strings.FieldsFuncSeq(parts[1], func(r rune) bool { return r == '|' }) {
			level.Variants = append(level.Variants, withOrderedModifiers(variant))
		}
		if level.counted || level.Variants == nil {
			level.Least, level.Most = countOr(parts[3], 0), countOr(parts[5], MaxLabels)
		}
		if level.counted && parts[4] == "" {
			level.Most = countOr(parts[3], -1)
		}
		if level.Least > level.Most {
			return nil, sqlerr.New(sqlerr.SyntaxError, "lquery syntax error")
		}
		pattern = append(pattern, level)
	}
	return pattern, nil
}

func withOrderedModifiers(variant string) string {
	ordered := []byte(strings.TrimRight(variant, LQueryModifiers))
	for _, modifier := range []byte(LQueryModifiers) {
		if strings.IndexByte(variant, modifier) >= 0 {
			ordered = append(ordered, modifier)
		}
	}
	return string(ordered)
}

func countOr(digits string, otherwise int) int {
	if n, err := strconv.Atoi(digits); err == nil {
		return n
	}
	return otherwise
}

// Value prints the pattern.
func (q LQuery) Value() Value {
	levels := make([]string, len(q))
	for i, level := range q {
		levels[i] = level.text()
	}
	return Text(strings.Join(levels, "."))
}

func (l LQueryLevel) text() string {
	text := strings.Join(l.Variants, "|")
	if l.Negated {
		text = "!" + text
	} else if text == "" {
		text = "*"
	}
	switch {
	case !l.counted || text == "*" && l.Least == 0 && l.Most == MaxLabels:
		return text
	case l.Least == l.Most:
		return fmt.Sprintf("%s{%d}", text, l.Least)
	case l.Least == 0 && l.Most == MaxLabels:
		return text + "{,}"
	case l.Least == 0:
		return fmt.Sprintf("%s{,%d}", text, l.Most)
	case l.Most == MaxLabels:
		return fmt.Sprintf("%s{%d,}", text, l.Least)
	default:
		return fmt.Sprintf("%s{%d,%d}", text, l.Least, l.Most)
	}
}
