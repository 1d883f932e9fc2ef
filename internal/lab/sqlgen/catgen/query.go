package catgen

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// filtering matches a query that filters or sorts by an expression.
var filtering = regexp.MustCompile(`^SELECT id FROM (?:@ t WHERE (.*) ORDER BY id$|\(SELECT id, (.*) AS k FROM @ t\) s ORDER BY k.*)`)

// Query is a random query, with one expression that can fail.
func (g *Generator) Query() sqlgen.Query {
	if g.sometimes(joins, 30) {
		return g.plain.Query()
	}
	var q sqlgen.Query
	w := g.over(g.columns)
	w.params = &q.Params
	sql, relation := w.query()
	// PostgreSQL tries parts of a filter and prepares a sort before it reads a row, and so may raise a later error first.
	single := filtering.ReplaceAllString(sql, "SELECT $1$2 FROM @ t")
	q.SQL, q.Ordered = strings.Replace(sql, "FROM @", "FROM "+relation, 1), strings.Contains(sql, " ORDER BY ")
	for id := 1; id <= maxRows && relation != ""; id++ {
		q.ByRow = append(q.ByRow, strings.Replace(single, "FROM @", fmt.Sprintf("FROM (SELECT * FROM %s WHERE id OPERATOR(pg_catalog.=) %d)", relation, id), 1))
	}
	return q
}

// Family is a few queries.
func (g *Generator) Family() []sqlgen.Query {
	if g.sometimes(joins, 50) {
		return g.plain.Family()
	}
	return []sqlgen.Query{g.Query(), g.Query()}
}

// query is a SELECT, and the relation that "FROM @" stands for in it.
func (w *writer) query() (sql, relation string) {
	g := w.Generator
	key := func() string { return w.of(pick(g, number, str, str, moment, span)) }
	switch kind := w.rand.IntN(45); {
	case kind >= 43: // Only a constant can fail where there is no row.
		w.scope = pick(g, w.scope, nil)
		return "SELECT " + w.any() + " FROM " + things + " t WHERE id OPERATOR(pg_catalog.<) 0", ""
	case kind < 12:
		return fmt.Sprintf("SELECT %s FROM %s t WHERE id OPERATOR(pg_catalog.=) %d", w.any(), things, 1+w.rand.IntN(steadyRows)), ""
	case kind < 18:
		return "SELECT id, " + w.any() + " FROM @ t ORDER BY 1", things
	case kind < 22:
		return "SELECT id FROM @ t WHERE " + w.condition() + " ORDER BY id", things
	case kind < 24:
		return "SELECT id FROM (SELECT id, " + key() + " AS k FROM @ t) s ORDER BY k" + w.maybe(30, " DESC") + ", id" + w.maybe(50, " LIMIT 3"), things
	case kind < 26:
		return "SELECT count(*), min(id) FROM (SELECT id, " + key() + " AS k FROM @ t) s GROUP BY k", things
	case kind < 28:
		return "SELECT " + fmt.Sprintf(pick(g, "count(%s)", "count(DISTINCT %s)", "array_agg(%s ORDER BY id)", "jsonb_agg(%s ORDER BY id)"), key()) + " FROM @ t", things
	case kind < 30 && w.has(aggregates):
		// The last digits of a sum of floats depend on the order of the rows.
		exact := filter(w.columns, func(c column) bool {
			return c.typ.kind == str || c.typ.kind == number && c.typ.schema == "" && c.typ.name != "real" && c.typ.name != "float8"
		})
		return "SELECT " + pick(g, "sum", "max", "min", "count", "tag") + "(" + pick(g, exact...).name + ") FROM @ t", things
	case kind < 32:
		return "SELECT id, owner FROM @ t ORDER BY id", pick(g, guarded...)
	case kind < 34:
		return "SELECT * FROM @ t ORDER BY id", pick(g, w.views...)
	case kind < 36:
		return "SELECT * FROM " + pick(g, w.sets...) + "(" + pick(g, "0", "1", "2", claims[number]) + ")", ""
	case kind < 37 && w.has(paths):
		return "SELECT * FROM " + pick(g, "place", "place", "place", pick(g, w.schemas...)+".place"), ""
	case kind < 38:
		return fmt.Sprintf("SELECT %s FROM %s t WHERE id OPERATOR(pg_catalog.=) %d", pick(g, "t.caption", "public.caption(t)"), things, 1+w.rand.IntN(steadyRows)), ""
	case kind < 39:
		return "SELECT t.id, to_jsonb(r) FROM @ t " + pick(g, "CROSS JOIN ", "CROSS JOIN LATERAL ") + pick(g, w.sets...) + "(t.owner) r", things
	case kind < 40:
		return w.level(), ""
	default:
		return w.meeting(), ""
	}
}

// meeting is a query in which two columns of one kind have to find a common type or an operator.
func (w *writer) meeting() string {
	a := pick(w.Generator, w.columns...)
	b := w.column(a.typ.kind)
	if w.has(extensions) && a.typ.kind == str && a.typ.name != "text" {
		b = w.columns[slices.IndexFunc(w.columns, func(c column) bool { return c.typ.name == "text" })] // USING of char and citext is an internal error.
	}
	return fmt.Sprintf(pick(w.Generator,
		"SELECT %s FROM %[3]s UNION ALL SELECT %[2]s FROM %[3]s",
		"SELECT count(*) FROM (SELECT %s FROM %[3]s INTERSECT SELECT %[2]s FROM %[3]s) s",
		"SELECT a.id, b.id FROM %[3]s a JOIN %[3]s b ON a.%[1]s = b.%[2]s",
		"SELECT x, y FROM (SELECT id, %[1]s FROM %[3]s) a(x, k) JOIN (SELECT id, %[2]s FROM %[3]s) b(y, k) USING (k)",
		"SELECT id FROM %[3]s WHERE %[1]s IN (SELECT %[2]s FROM %[3]s WHERE owner = 1)",
		"SELECT id, rank() OVER (PARTITION BY owner ORDER BY %[1]s), lag(%[1]s, 1, %[2]s) OVER (ORDER BY id) FROM %[3]s ORDER BY id",
	), a.name, b.name, things)
}

// level is a query whose clauses refer to each other, or whose names hide one another.
func (w *writer) level() string {
	key := func() string {
		return pick(w.Generator, "owner", "mood", "a", "b", "1", "2", "owner + 0", "(a, b)", "()")
	}
	return pick(w.Generator,
		fmt.Sprintf("SELECT owner AS a, %s AS b, count(*) FROM %s GROUP BY %s", pick(w.Generator, "owner", "mood", "owner + 0"), things,
			fmt.Sprintf(pick(w.Generator, "GROUPING SETS (%s, %s)", "ROLLUP (%s, %s)", "CUBE (%s, %s)", "%s, ROLLUP (%s)"), key(), key())),
		fmt.Sprintf("SELECT a, b, grouping(a, b), count(*) FROM (SELECT owner AS a, %s AS b FROM %s) s GROUP BY CUBE (a, b)", pick(w.Generator, "owner", "1", "id % 2"), things),
		fmt.Sprintf("SELECT * FROM (SELECT DISTINCT ON (owner) owner, unnest(%s) FROM %s ORDER BY owner, id DESC) s", w.column(array).name, things),
		fmt.Sprintf("SELECT DISTINCT owner, generate_series(0, owner) FROM %s", things),
		fmt.Sprintf("WITH %sa AS (SELECT id FROM things), things AS (SELECT 9 AS id) SELECT * FROM a", w.maybe(50, "RECURSIVE ")),
		fmt.Sprintf("SELECT -id AS id, %s AS owner FROM %s ORDER BY %s, 1", pick(w.Generator, "owner", "mood"), things, pick(w.Generator, "id", "owner", "id + 0", "things.id")),
	)
}
