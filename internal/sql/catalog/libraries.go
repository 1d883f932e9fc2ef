package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// Library names something of the server's that decides answers, and that no system catalog describes. What depends
// on one is refused where nodes cannot verify it, unless the operator has accepted it.
type Library string

// These are the values of fanlight setup --accept.
const (
	WordLists  Library = "word-lists"
	Math       Library = "math"
	Collations Library = "collations"
)

// Remedy is the command that ends a refusal.
func (l Library) Remedy() string { return "fanlight setup --accept " + string(l) }

// ParseLibraries reads their names. Blanks around one do not count.
func ParseLibraries(names []string) (map[string]bool, error) {
	accepted := map[string]bool{}
	for _, written := range names {
		name := strings.ToLower(strings.TrimSpace(written))
		if !slices.Contains([]Library{WordLists, Math, Collations}, Library(name)) {
			return nil, fmt.Errorf("--accept takes %s, %s and %s, or none alone, and not %q", WordLists, Math, Collations, written)
		}
		accepted[name] = true
	}
	return accepted, nil
}

// Accepts reports whether a library is taken on trust. Ask only where it is not verified, so that nobody else depends on the answer.
func (c *Catalog) Accepts(l Library) bool {
	c.consult(string(l))
	return c.Accepted[string(l)]
}

// Unsampled stands in Samples for one whose functions nodes could not call.
const Unsampled = "unsampled"

// Sample gives one of Samples, or "".
func (c *Catalog) Sample(name string) string {
	c.consult(name)
	return c.Samples[name]
}

// HasUnverifiedWords reports whether one of Searches rests on a file that nodes could not read, and that is not accepted.
func (c *Catalog) HasUnverifiedWords(search string) bool {
	c.consult(search)
	return c.UnreadSearches[search] && !c.Accepts(WordLists)
}
