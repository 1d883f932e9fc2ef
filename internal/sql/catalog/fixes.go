package catalog

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// fix is a change that PostgreSQL made to an answer within its major releases.
type fix struct {
	aspect value.Aspects
	// name is what a plan that depends on the fix has looked up.
	name string
	// since has the first minor release with the fix, for each major release that had one without it.
	since map[int]int
	// traces are such that an expression has one of them in its printed text, if the fix bears on it.
	traces []string
}

// November2026 has the minor releases of that month, by their major releases.
var November2026 = map[int]int{15: 20, 16: 16, 17: 12, 18: 7}

var fixes = []fix{
	{value.SimilarSets, "fix of SIMILAR TO", map[int]int{15: 15, 16: 11, 17: 7}, []string{"similar"}},
	{value.LoneSigmas, "fix of final sigmas", map[int]int{18: 6}, nil}, // From 18 on, nodes compute no stored column.
	{value.LongestWords, "fix of the longest words", November2026, []string{"tsvector", "tsquery", "ts_headline"}},
	{value.LeastLength, "fix of right", November2026, []string{`"right"`}},
}

func (f fix) lackedBy(c *Catalog) bool { return c.Minor < f.since[c.Release] }

// Unfixed gives those of some aspects whose fixes the server lacks.
func (c *Catalog) Unfixed(among value.Aspects) (unfixed value.Aspects) {
	for _, f := range fixes {
		if among&f.aspect == 0 || f.since[c.Release] == 0 {
			continue
		}
		if c.consult(f.name); f.lackedBy(c) {
			unfixed |= f.aspect
		}
	}
	return unfixed
}

// FixesFor names those that the server has, of the fixes that bear on some printed expressions in lower case.
func (c *Catalog) FixesFor(expressions string) (names []string) {
	for _, f := range fixes {
		if !f.lackedBy(c) && slices.ContainsFunc(f.traces, func(trace string) bool { return strings.Contains(expressions, trace) }) {
			names = append(names, f.name)
		}
	}
	return names
}

// changedFixes is the doubt that an upgrade to another minor release gives. It is nil for most.
func changedFixes(before, after *Catalog) (all *Doubt) {
	for _, f := range fixes {
		if f.lackedBy(before) != f.lackedBy(after) {
			all = all.Join(&Doubt{Reason: ReasonSettings, Names: []string{f.name}})
		}
	}
	return all
}
