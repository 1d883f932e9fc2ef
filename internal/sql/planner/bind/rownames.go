package bind

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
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

// refuseOutdatedRow refuses a stored whole row that may lack a column which its printed text has.
func (s *scope) refuseOutdatedRow(e *entry) {
	const remedy = "make the definition again, with a different alias for each item of FROM"
	if !s.printed() || s.bindings == nil || len(s.bindings.Rows) == 0 {
		return
	}
	// Any other new column of a join shows in its names.
	if slices.ContainsFunc(withHidden(e.hidden), func(side *entry) bool { return side.mayReuseDroppedName() && s.mayHaveGrown(side) }) {
		fail(sqlerr.FeatureNotSupported, "the whole row of the join %s, whose tables have lost and gained columns, is not supported: %s", e.name, remedy)
	}
	if f := e.function; f != nil && e.rowType != "" && takenAsSubquery(f) && s.mayHaveGrown(e) {
		fail(sqlerr.FeatureNotSupported, "the whole row of the function %s, whose result has gained a column, is not supported: %s", f.Name, remedy)
	}
}

// mayHaveGrown reports whether a table or a function's result may have gained a column since the text in hand was stored.
func (s *scope) mayHaveGrown(e *entry) bool {
	var width int
	if e.table != nil {
		for i, c := range e.table.Columns {
			if !c.Dropped {
				width = i + 1
			}
		}
	} else {
		width = len(e.function.Columns) + e.function.DroppedColumns
	}
	s.budget.Spend(len(s.bindings.Rows) / 8)
	found := false
	for _, row := range s.bindings.Rows {
		if row.Width == 0 || !mayPrintAs(row.Alias, e.name) || (len(row.Fields) == 0) != (e.table != nil) {
			continue
		}
		if row.Width < width {
			return true
		}
		found = true
	}
	return !found
}

// mayReuseDroppedName reports whether a column of a table or a function's result could have taken a dropped one's name.
func (e *entry) mayReuseDroppedName() bool {
	if e.table == nil {
		return e.function != nil && e.function.DroppedColumns > 0
	}
	return slices.ContainsFunc(e.table.Columns, func(c *catalog.Column) bool { return c.Dropped })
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
