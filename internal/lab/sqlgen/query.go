package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// Query is a SELECT with the text of its parameters.
type Query struct {
	SQL    string
	Params []*string
	// Ordered is set if SQL fixes the order of the rows.
	Ordered bool
	// ByRow is the same query over each row of its table alone, if rows can fail. SQL leaves open
	// which row's error comes first.
	ByRow []string
}

// query is a Query in the making.
type query struct {
	*Generator
	params []*string
	// sources is how many more joins and subqueries it may have, which bounds the cost of a run.
	sources int
	ctes    []*table
}

// Query is a random query over the tables as they are now.
func (g *Generator) Query() Query {
	q := &query{Generator: g, sources: pick(g, 0, 1, 1, 2, 2, 3, 4)}
	with := ""
	if q.chance(15) && q.spend() {
		body := q.selection(nil, nil, 1)
		q.ctes = []*table{{name: "w", columns: body.columns}}
		with = "WITH w AS " + pick(g, "", "", "MATERIALIZED ") + "(" + body.sql + ") "
	} else if q.chance(10) && q.spend() {
		w := &table{name: "w"}
		with, w.columns = q.recursion()
		q.ctes = []*table{w, w, w}
	}
	s := q.selection(nil, nil, 3)
	return Query{SQL: with + s.sql, Params: q.params, Ordered: s.ordered}
}

func (q *query) spend() bool {
	q.sources--
	return q.sources >= 0
}

// selection is a SELECT whose columns are named c0, c1 and so on.
type selection struct {
	sql     string
	columns scope
	ordered bool
}

// selection has columns of the given types, or of any if they are nil. It may read outer.
func (q *query) selection(outer scope, types []sqlType, depth int) selection {
	s := q.block(outer, types, depth)
	if q.chance(12) && q.spend() {
		other := q.block(outer, s.columns.types(), depth-1)
		s.ordered, s.sql = false, fmt.Sprintf("(%s) %s%s (%s)", s.sql, pick(q.Generator, "UNION", "UNION", "INTERSECT", "EXCEPT"), pick(q.Generator, "", " ALL"), other.sql)
		if q.chance(40) {
			s.order(q, nil)
		}
	}
	return s
}

func (s scope) types() (types []sqlType) {
	for _, c := range s {
		types = append(types, c.typ)
	}
	return types
}

// block is a SELECT without set operations.
func (q *query) block(outer scope, types []sqlType, depth int) selection {
	from, s := q.correlated(outer, depth, 50)
	if types == nil {
		for range 1 + q.rand.IntN(4) {
			types = append(types, pick(q.Generator, s...).typ)
		}
	}
	outputs, prefix, hidden := make(scope, len(types)), "", s
	for i, t := range types {
		outputs[i] = q.column(s, t)
	}
	switch kind := q.rand.IntN(20); {
	case kind < 5:
		from, hidden = from+q.grouping(s, outputs, depth), nil
	case kind < 7:
		prefix, hidden = "DISTINCT ", nil
	case kind < 8:
		key := pick(q.Generator, s...).sql
		result := newSelection("DISTINCT ON ("+key+") ", outputs, from)
		result.sql, result.ordered = result.sql+" ORDER BY "+key+q.direction()+", "+q.sortKeys(len(outputs), s), true
		return result
	case kind < 10:
		last := &outputs[len(outputs)-1]
		last.sql, hidden = q.window(s, outputs[:len(outputs)-1], last.typ), nil
	default:
		for i, t := range types {
			outputs[i] = q.expr(slices.Concat(s, outer), t, depth)
		}
	}
	result := newSelection(prefix, outputs, from)
	if q.chance(45) {
		result.order(q, hidden)
	}
	return result
}

func newSelection(prefix string, outputs scope, from string) selection {
	s := selection{columns: slices.Clone(outputs)}
	s.sql = "SELECT " + prefix + list(len(outputs), func(i int) string {
		s.columns[i].sql = fmt.Sprint("c", i)
		return outputs[i].sql + " AS " + s.columns[i].sql
	}) + from
	return s
}

// order adds ORDER BY, and often a limit.
func (s *selection) order(q *query, hidden scope) {
	s.sql, s.ordered = s.sql+" ORDER BY "+q.sortKeys(len(s.columns), hidden), true
	if q.chance(70) {
		s.sql += " LIMIT " + q.count(1+q.rand.IntN(5))
	}
	if q.chance(20) {
		s.sql += " OFFSET " + q.count(q.rand.IntN(3))
	}
}

func (q *query) count(n int) string {
	if q.chance(30) {
		return q.param(fmt.Sprint(n))
	}
	return fmt.Sprint(n)
}

// sortKeys lists every output, perhaps after a column that is not one.
func (q *query) sortKeys(outputs int, hidden scope) string {
	positions := q.rand.Perm(outputs)
	keys := list(outputs, func(i int) string { return fmt.Sprint(positions[i]+1) + q.direction() })
	if hidden != nil && q.chance(50) {
		key := pick(q.Generator, hidden...)
		if q.chance(20) {
			key = q.computed(hidden, key.typ, 2)
		}
		return key.sql + q.direction() + ", " + keys
	}
	return keys
}

// grouping turns some outputs into aggregates, and gives the clauses that group by the others.
func (q *query) grouping(s, outputs scope, depth int) (clauses string) {
	var keys []string
	for i := range outputs {
		if i < len(outputs)-1 && q.chance(60) {
			outputs[i], keys = q.expr(s, outputs[i].typ, min(depth, 1)), append(keys, fmt.Sprint(i+1))
		} else {
			outputs[i] = column{typ: outputs[i].typ, sql: q.aggregate(s, outputs[i].typ)}
		}
	}
	var grouped scope
	if q.chance(30) {
		grouped = scope{pick(q.Generator, s...)}
		keys = append(keys, grouped[0].sql)
	}
	if keys != nil {
		clauses = " GROUP BY " + strings.Join(keys, ", ")
	}
	if q.chance(25) {
		clauses += " HAVING " + q.test(column{typ: integer, sql: q.aggregate(s, integer)})
		if grouped != nil {
			clauses += pick(q.Generator, " AND ", " OR ") + q.condition(grouped, depth)
		}
	}
	return clauses
}

// window is a window function of type t. Rows that tie in its order have the same other outputs.
func (q *query) window(s, others scope, t sqlType) string {
	x := q.column(s, t)
	keys := slices.Concat(scope{pick(q.Generator, s...)}, others, scope{x})
	partition := pick(q.Generator, "", "PARTITION BY "+pick(q.Generator, s...).sql+" ")
	coarse := " OVER (" + partition + "ORDER BY " + keys[0].sql + q.direction() + ")"
	fine := " OVER (" + partition + "ORDER BY " + list(len(keys), func(i int) string { return keys[i].sql + q.direction() })
	if t == integer || t == bigint {
		return "(" + pick(q.Generator, "row_number()"+fine+")", "rank()"+coarse, "dense_rank()"+coarse, "count(*) OVER ("+partition+")",
			"sum("+x.sql+")"+coarse, "sum("+x.sql+")"+fine+" ROWS BETWEEN 1 PRECEDING AND CURRENT ROW)") + ")::" + string(t)
	}
	return pick(q.Generator, "lag(", "lead(", "first_value(") + x.sql + ")" + fine + ")"
}
