package sqlgen

import (
	"fmt"
	"math/rand/v2"
	"regexp"
)

// Edges generates, on one small schema, what a Generator keeps away from: ties, functions with SET
// clauses, guards that raise, FILTERs that keep a bad row away, equal keys of different forms, and
// unique indexes that come and go. Its queries may fail, each with only one SQLSTATE.
type Edges struct {
	g       *Generator
	indexed bool
}

// NewEdges starts a run.
func NewEdges(seed uint64) *Edges {
	return &Edges{g: &Generator{rand: rand.New(rand.NewPCG(seed, 3))}}
}

var edgeChoices = map[string][]string{
	"n":      {"0", "1", "2", "3"},
	"id":     {"0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11"},
	"bool":   {"true", "true", "false"},
	"code":   {"'1'", "'20'", "'none'", "NULL"},
	"price":  {"1", "1.0", "1.00", "2.5", "2.50"},
	"span":   {"'1 day'", "'24 hours'", "'2 days'"},
	"sku":    {"'a'", "'b'", "'c'", "'d'", "'e'", "'f'", "NULL"},
	"dir":    {"", " DESC"},
	"join":   {"JOIN", "LEFT JOIN"},
	"team":   {"(<n>, <bool>, <n>)"},
	"item":   {"(<id>, <n>, <n>, <n>, <code>, <price>, <span>, <sku>)"},
	"key":    {"price", "span"},
	"form":   {"length(k::text) = t.size", "length(k::text) > t.size + 3", "length(concat(k)) - 5 = t.id", "k::text LIKE t.size || '.0%'"},
	"over":   {"", " OVER (PARTITION BY team)", " OVER (ORDER BY team<dir>)"},
	"opened": {"(SELECT n FROM all_items())", "(SELECT count(*) FROM items)", "(SELECT max(id) FROM items)", "last_item()"},
	"seen":   {"items", "items_there()"},
	"guard":  {"items_of(<n>)", "checked_items(ARRAY[<n>, <n>])"},
	"tied":   {"t.size", "i.qty", "i.price", "t.active"},
	"ranked": {"row_number() OVER w", "sum(i.id) OVER (w ROWS UNBOUNDED PRECEDING)", "first_value(i.id) OVER w", "lag(t.id) OVER w"},
}

var edgeQueries = []string{
	// Ties, where the answer does not show how they were broken.
	"SELECT rank() OVER w, row_number() OVER w FROM teams t JOIN items i ON i.team = t.id WINDOW w AS (ORDER BY <tied><dir>)",
	"SELECT i.id, dense_rank() OVER w, sum(i.qty) OVER w FROM teams t JOIN items i ON i.team = t.id WHERE t.active WINDOW w AS (ORDER BY <tied><dir>)",
	"SELECT id FROM (SELECT id, rank() OVER (PARTITION BY team ORDER BY qty<dir>) AS place FROM items) r WHERE place <= <n>",
	// SET clauses.
	"SELECT n FROM all_items()",
	"SELECT id, qty FROM items",
	"SELECT id, qty FROM items_there()",
	"SELECT id FROM <seen> WHERE qty >= <n>",
	"SELECT n FROM all_items() UNION ALL SELECT id FROM items WHERE qty >= <n>",
	"SELECT max(<opened>), max(<opened>)",
	// Guards.
	"SELECT id FROM <guard>",
	"SELECT count(*) FROM <guard> WHERE qty > <n>",
	"SELECT id FROM items WHERE CASE WHEN code = 'never' THEN qty = (auth.jwt() ->> 'role')::int ELSE qty >= <n> END",
	// FILTER.
	"SELECT sum(12 / qty) FILTER (WHERE qty > 0)<over> FROM items",
	"SELECT max(code::int) FILTER (WHERE code <> 'none')<over> FROM items",
	"SELECT team, max((SELECT 6 / qty FROM teams WHERE id = 0)) FILTER (WHERE qty > 0) FROM items GROUP BY team",
	// Equal keys. PostgreSQL too moves a WHERE below a window, and so these are joins.
	"SELECT s.id, n FROM teams t JOIN (SELECT id, k, count(*) OVER (PARTITION BY k) AS n FROM (SELECT id, <key> AS k FROM items) i) s ON <form> WHERE t.active",
	"SELECT s.id FROM teams t JOIN (SELECT DISTINCT ON (k) id, k FROM (SELECT id, <key> AS k FROM items) i ORDER BY k, id<dir>) s ON <form> WHERE t.active",
	// A column that is unique at times.
	"SELECT sum(a.qty * 2) FROM items a <join> items b ON b.sku = a.sku",
	"SELECT a.id, b.id FROM items a <join> items b ON b.sku = a.sku ORDER BY 1, 2 LIMIT 3",
	"SELECT (SELECT id FROM items WHERE sku = <sku> ORDER BY id<dir> LIMIT 1)",
}

var placeholder = regexp.MustCompile(`<([a-z]+)>`)

// fill picks a choice for each <name> in a text.
func (e *Edges) fill(text string) string {
	return placeholder.ReplaceAllStringFunc(text, func(match string) string {
		return e.fill(pick(e.g, edgeChoices[match[1:len(match)-1]]...))
	})
}

// Schema is as for a Generator.
func (e *Edges) Schema() []string {
	const guarded = " RETURNS SETOF items LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN "
	return []string{
		meFunction,
		"CREATE TABLE teams (id int PRIMARY KEY, active boolean NOT NULL, size int)",
		"CREATE TABLE items (id int PRIMARY KEY, team int, owner int, qty int, code text, price numeric, span interval, sku text)",
		"GRANT SELECT ON teams, items TO " + readers,
		"ALTER TABLE items ENABLE ROW LEVEL SECURITY",
		// Each row passes in the functions' time zone.
		"CREATE POLICY near ON items USING (owner <> me() OR to_timestamp(72000 + id)::date = '1970-01-02')",
		"CREATE FUNCTION all_items() RETURNS TABLE (n bigint) LANGUAGE sql STABLE SET TimeZone = 'Asia/Tokyo' AS $$ SELECT count(*) FROM items $$",
		"CREATE FUNCTION items_there() RETURNS SETOF items LANGUAGE sql STABLE SET TimeZone = 'Asia/Tokyo' AS $$ SELECT * FROM items $$",
		"CREATE FUNCTION last_item() RETURNS int LANGUAGE sql STABLE SET TimeZone = 'Asia/Tokyo' AS $$ SELECT max(id) FROM items $$",
		"CREATE FUNCTION must(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN" +
			" IF NOT EXISTS (SELECT FROM teams WHERE id = wanted AND active) THEN RAISE insufficient_privilege; END IF; RETURN true; END $$",
		"CREATE FUNCTION items_of(wanted int)" + guarded + "PERFORM must(wanted); RETURN QUERY SELECT * FROM items WHERE team = wanted; END $$",
		"CREATE FUNCTION checked_items(wanted int[])" + guarded +
			"PERFORM bool_and(must(x)) FROM unnest(wanted) x; RETURN QUERY SELECT * FROM items WHERE team = ANY (wanted); END $$",
		e.insert("teams", "<team>", 8), e.insert("items", "<item>", 20),
	}
}

func (e *Edges) insert(table, row string, rows int) string {
	return fmt.Sprintf("INSERT INTO %s VALUES %s ON CONFLICT DO NOTHING", table, list(rows, func(int) string { return e.fill(row) }))
}

// User is as for a Generator.
func (e *Edges) User() User { return e.g.User() }

// Query has one right answer.
func (e *Edges) Query() Query { return Query{SQL: e.fill(pick(e.g, edgeQueries...))} }

// Family is a few queries, which overlap as all do here.
func (e *Edges) Family() []Query { return []Query{e.Query(), e.Query(), e.Query()} }

// Tied shows how ties were broken. SQL leaves that open, but all of a query's plans must agree.
func (e *Edges) Tied() Query {
	return Query{SQL: e.fill("SELECT t.size, i.code, i.id, rank() OVER w, <ranked> FROM teams t JOIN items i ON i.team = t.id" +
		" WHERE t.size >= 0 AND i.qty >= 0 WINDOW w AS (ORDER BY <tied><dir>)")}
}

// Transaction is as for a Generator.
func (e *Edges) Transaction() []string {
	writes := []string{
		e.insert("items", "<item>", 2),
		"DELETE FROM items WHERE id = <id>",
		"UPDATE items SET qty = <n>, code = <code> WHERE id IN (<id>, <id>)",
		"UPDATE items SET price = <price>, span = <span> WHERE id = <id>",
		"UPDATE items SET team = <n>, owner = <n> WHERE id = <id>",
		"UPDATE teams SET active = <bool>, size = <n> WHERE id = <n>",
	}
	if !e.indexed {
		writes = append(writes, "UPDATE items SET sku = <sku> WHERE id IN (<id>, <id>)")
	}
	return []string{e.fill(pick(e.g, writes...)), e.fill(pick(e.g, writes...))}
}

// Migration makes a column unique, or lets it have duplicates again.
func (e *Edges) Migration() []string {
	if e.indexed = !e.indexed; !e.indexed {
		return []string{"DROP INDEX items_sku", e.fill("UPDATE items SET sku = 'a' WHERE id IN (<id>, <id>, <id>)")}
	}
	return []string{
		"UPDATE items SET sku = NULL WHERE EXISTS (SELECT FROM items o WHERE o.sku = items.sku AND o.id < items.id)",
		"CREATE UNIQUE INDEX items_sku ON items (sku)",
	}
}
