package source

import (
	"cmp"
	"fmt"
	"strings"
)

// controlChange is a compare-and-swap of the control row. Each field is SQL, and an empty one expects or changes nothing.
// A new document is a new version.
type controlChange struct {
	ifVersion, ifTerm, ifBeat string
	term, beat, document      string
}

// call is for PostgreSQL, where nodes have no right to write the table.
func (c controlChange) call() string {
	var values []any
	for _, value := range []string{c.ifVersion, c.ifTerm, c.ifBeat, c.term, c.beat, c.document} {
		values = append(values, cmp.Or(value, "NULL"))
	}
	return fmt.Sprintf("fanlight.write_control(%s::int8, %s::int8, %s::int8, %s::int8, %s::int8, %s::text)", values...)
}

// onPostgreSQL gives the whole statement, and the values of the parameters that follow the change's own.
func (c controlChange) onPostgreSQL(then logCall) (sql string, more []any) {
	own := strings.Count(c.call(), "$")
	sql = "SELECT " + controlColumns + " FROM " + c.call() + " c, " + then(func(value string) string {
		more = append(more, value)
		return fmt.Sprintf("$%d", own+len(more))
	})
	return sql, more
}

// statement is for the stand-in.
func (c controlChange) statement() string {
	equations := func(all []string, values ...string) []string {
		for i, column := range []string{"version", "term", "beat", "document"}[:len(values)] {
			if values[i] != "" {
				all = append(all, column+" = "+values[i])
			}
		}
		return all
	}
	var version string
	if c.document != "" {
		version = "version + 1"
	}
	return "UPDATE fanlight.control SET " + strings.Join(equations(nil, version, c.term, c.beat, c.document), ", ") +
		" WHERE " + strings.Join(equations([]string{"id = 1"}, c.ifVersion, c.ifTerm, c.ifBeat), " AND ") + " RETURNING " + controlColumns
}
