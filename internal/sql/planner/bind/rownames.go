package bind

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// fieldNames gives the names in a relation's whole row, or nil if they are those of its columns.
// PostgreSQL makes up aliases to print a definition, such as id_1 for a second id, which a row does not have.
func (s *scope) fieldNames(e *entry) []string {
	isJoin := e.hidden != nil
	if e.rowType != "" || !e.relabeled && !isJoin || !s.printed() || s.bindings == nil || len(s.bindings.Rows) == 0 {
		return e.fields
	}
	s.budget.Spend(len(s.bindings.Rows) * (1 + len(e.columns)/8))
	labels := logical.Each(e.columns, func(c *column) string { return c.name })
	var sameWidth, alike, narrowed [][]string
	for _, row := range s.bindings.Rows {
		if !mayPrintAs(row.Alias, e.name) {
			continue
		}
		if slices.EqualFunc(row.Fields, labels, mayPrintAs) {
			alike = append(alike, row.Fields)
		} else if len(row.Fields) == len(labels) {
			sameWidth = append(sameWidth, row.Fields)
		} else if kept := remaining(row.Fields, labels); kept != nil {
			narrowed = append(narrowed, kept)
		}
	}
	switch {
	case alike != nil:
	case isJoin: // It is printed with its tables' present columns. Its row has only lost those that were dropped.
		refuseIf(narrowed == nil, "the whole row of a join whose tables have new or renamed columns")
		alike = narrowed
	case sameWidth != nil: // USING has handed down the alias of a join.
		alike = sameWidth
	default:
		return nil
	}
	refuseIf(len(slices.CompactFunc(alike, slices.Equal)) > 1, "the whole row of "+e.name+", which PostgreSQL prints like another with other column names,")
	return alike[0]
}

// remaining picks a name for each label, in order. It is nil if one has none.
func remaining(names, labels []string) (picked []string) {
	for _, label := range labels {
		i := slices.Index(names, label)
		if i < 0 {
			i = slices.IndexFunc(names, func(name string) bool { return mayPrintAs(name, label) })
		}
		if i < 0 {
			return nil
		}
		picked, names = append(picked, names[i]), names[i+1:]
	}
	return picked
}

var numbered = regexp.MustCompile(`(?s)^(.+)_[0-9]+$`)

// mayPrintAs reports whether a label is a name, or is that with numbers that make it unique.
func mayPrintAs(name, label string) bool {
	const shortestCut = 60 // A name is cut between characters, so that the label fits in 63 bytes.
	if name == label {
		return true
	}
	parts := numbered.FindStringSubmatch(label)
	return parts != nil && (mayPrintAs(name, parts[1]) || len(label) >= shortestCut && strings.HasPrefix(name, parts[1]))
}

// refuseRepeatedField refuses a printed name that two fields have. PostgreSQL prints both fields of (row).* with it.
func (s *scope) refuseRepeatedField(row operand, name string) {
	has := func(c *column) bool { return c.name == name }
	first := slices.IndexFunc(row.shape, has)
	refuseIf(s.printed() && slices.ContainsFunc(row.shape[first+1:], has), "a field whose name its row has twice")
}
