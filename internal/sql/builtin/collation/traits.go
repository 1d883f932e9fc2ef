package collation

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/value"
)

//go:generate go run traits_generate.go

// traitsText lists the characters of Unicode 17. A line has a range, its version but at least 10, and its traits.
//
//go:embed traits.txt
var traitsText string

const oldestUnicode, latestUnicode value.Unicode = 100, 170

// traits is a character's general category, as finely as classes depend on it. After a plus sign come
// a, u and l for the properties Alphabetic, Uppercase and Lowercase. It is empty for one that is not assigned.
type traits string

// in reports whether the category is one of several, each of which may be just a first letter.
func (t traits) in(categories ...string) bool {
	return slices.ContainsFunc(categories, func(category string) bool { return strings.HasPrefix(string(t), category) })
}

func (t traits) has(property string) bool {
	_, properties, _ := strings.Cut(string(t), "+")
	return strings.Contains(properties, property)
}

// dated is a range of characters, a version of Unicode, and traits.
type dated struct {
	first, last rune
	version     value.Unicode
	traits      traits
}

// formerTraits has the traits that characters had before a version.
var formerTraits = []dated{
	{0x295, 0x295, 170, "Ll+al"}, {0x363, 0x36f, 160, "M"}, {0xc04, 0xc04, 150, "M"}, {0xf82, 0xf83, 150, "M"},
	{0x1063, 0x1064, 120, "M"}, {0x1069, 0x106d, 120, "M"}, {0x1087, 0x108d, 120, "M"}, {0x108f, 0x108f, 120, "M"}, {0x109a, 0x109b, 120, "M"},
	{0x10d0, 0x10fa, 110, "L+a"}, {0x10fc, 0x10fc, 150, "L+a"}, {0x10fd, 0x10ff, 110, "L+a"}, {0x135f, 0x135f, 120, "M+a"},
	{0x166d, 0x166d, 120, "P"}, {0x1c36, 0x1c36, 120, "M"}, {0x1cf2, 0x1cf3, 120, "M+a"}, {0x1dd3, 0x1de6, 160, "M"},
	{0xa7f2, 0xa7f4, 150, "L+a"}, {0xa802, 0xa802, 120, "M"}, {0xa80b, 0xa80b, 120, "M"}, {0xa8ff, 0xa8ff, 120, "M"}, {0xa9e5, 0xa9e5, 120, "M"},
	{0xaa7b, 0xaa7d, 120, "M"}, {0xab69, 0xab69, 150, "L+a"}, {0x11080, 0x11081, 150, "M"}, {0x111c9, 0x111c9, 110, "P"},
	{0x16b30, 0x16b36, 120, "M+a"}, {0x16f8f, 0x16f92, 120, "M"},
}

var assigned = sync.OnceValue(func() (all []dated) {
	for line := range strings.Lines(traitsText) {
		var d dated
		_, _ = fmt.Sscanf(line, "%x %x %d %s", &d.first, &d.last, &d.version, &d.traits) // The tests read the same bytes.
		all = append(all, d)
	}
	return all
})

func findDated(list []dated, r rune) (dated, bool) {
	i, _ := slices.BinarySearchFunc(list, r, func(d dated, r rune) int { return int(d.last - r) })
	if i == len(list) || r < list[i].first {
		return dated{}, false
	}
	return list[i], true
}

// traitsOf gives a character's traits in a version of Unicode.
func traitsOf(r rune, u value.Unicode) traits {
	latest, _ := findDated(assigned(), r)
	if !u.Has(latest.version) {
		return ""
	}
	if former, changed := findDated(formerTraits, r); changed && !u.Has(former.version) {
		return former.traits
	}
	return latest.traits
}
