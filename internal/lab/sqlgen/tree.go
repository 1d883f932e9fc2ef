package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// A table's ref points at ids, so its rows form trees, and now and then cycles.

// recursion is a WITH RECURSIVE clause for the query w. Each kind of it ends, whatever the rows are.
func (q *query) recursion() (with string, columns scope) {
	columns = scope{{sql: "c0", typ: integer, wide: true}, {sql: "c1", typ: pick(q.Generator, integer, text, boolean)}}
	term := func(link string, outer scope) (selected, from string) {
		t, alias := pick(q.Generator, q.tables[1:]...), q.name("a")
		s := t.columns.qualified(alias)
		own, other := "id", "ref"
		if q.chance(50) {
			own, other = other, own
		}
		from = " FROM " + t.name + " " + alias + strings.ReplaceAll(link, "?", alias+"."+own) + " WHERE true"
		if q.chance(60) {
			from += " AND " + q.condition(slices.Concat(s, s, outer), 1)
		}
		return "SELECT " + alias + "." + other + ", " + q.column(slices.Concat(s, outer), columns[1].typ).sql, from
	}
	seed, seedFrom := term("", nil)
	step, stepFrom := term(pick(q.Generator, " JOIN", " JOIN", " RIGHT JOIN")+" w ON w.c0 = ?", columns.qualified("w"))
	switch q.rand.IntN(5) {
	case 0, 1:
		with = fmt.Sprintf("w(c0, c1, c2) AS (%s, 0%s UNION%s %s, w.c2 + 1%s AND w.c2 < 2)", seed, seedFrom, pick(q.Generator, "", " ALL", " ALL"), step, stepFrom)
		columns = append(columns, column{sql: "c2", typ: integer})
	case 2:
		with = fmt.Sprintf("w(c0, c1, n) AS (%s, 0%s UNION ALL %s, w.n + 1%s AND w.n < 3) CYCLE c0 SET c2 USING path", seed, seedFrom, step, stepFrom)
		columns = append(columns, column{sql: "c2", typ: boolean})
	default:
		with = fmt.Sprintf("w(c0, c1) AS (%s%s UNION %s%s)", seed, seedFrom, step, stepFrom)
	}
	return "WITH RECURSIVE " + with + " ", columns
}

const helperRights = " STABLE SECURITY DEFINER SET search_path = public LANGUAGE "

// treeFunctions makes below_mine, which walks down from the user's rows, and under_mine, which walks up to them.
func (g *Generator) treeFunctions() string {
	t := pick(g, g.tables[1:]...).name
	mine := pick(g, "x.owner = me()", "x.owner = me() AND x.active", "x.team IN (SELECT my_teams())")
	edge := pick(g, "", "", " AND e.team <> 2")
	down := pick(g,
		"sql AS $$ WITH RECURSIVE d(id) AS (SELECT id FROM {t} x WHERE {mine} UNION SELECT e.id FROM {t} e JOIN d ON e.ref = d.id{edge}) SELECT id FROM d $$",
		"plpgsql AS $$ DECLARE x record; BEGIN FOR x IN SELECT id FROM {t} y WHERE y.owner = me() LOOP RETURN NEXT x.id; RETURN QUERY SELECT id FROM {t} e WHERE ref = x.id{edge}; END LOOP; END $$",
		"plpgsql AS $$ DECLARE level int[] := ARRAY(SELECT id FROM {t} x WHERE {mine} ORDER BY 1); BEGIN FOR i IN 1..3 LOOP EXIT WHEN level = '{}'; "+
			"RETURN QUERY SELECT unnest(level); level := ARRAY(SELECT DISTINCT id FROM {t} e WHERE ref = ANY (level){edge} ORDER BY 1); END LOOP; END $$")
	up := pick(g,
		"sql AS $$ WITH RECURSIVE u AS (SELECT id, ref FROM {t} WHERE id = start UNION SELECT e.id, e.ref FROM {t} e JOIN u ON e.id = u.ref{edge}) "+
			"SELECT EXISTS (SELECT FROM u JOIN {t} x ON x.id = u.id WHERE {mine}) $$",
		"sql AS $$ WITH RECURSIVE x AS (SELECT ref, owner, team, active, 0 AS n FROM {t} WHERE id = start UNION ALL "+
			"SELECT e.ref, e.owner, e.team, e.active, n + 1 FROM x JOIN {t} e ON e.id = x.ref{edge} WHERE n < 3) SELECT EXISTS (SELECT FROM x WHERE {mine}) $$",
		"sql AS $$ SELECT EXISTS (WITH RECURSIVE u(id) AS (SELECT start UNION SELECT e.ref FROM u JOIN {t} e ON e.id = u.id{edge}) "+
			"SELECT FROM {t} x WHERE {mine} AND x.id IN (SELECT id FROM u)) $$",
		"plpgsql AS $$ DECLARE n int := 0; BEGIN WHILE start IS NOT NULL AND n < 4 LOOP IF EXISTS (SELECT FROM {t} x WHERE id = start AND {mine}) THEN RETURN true; END IF; "+
			"SELECT min(ref) INTO start FROM {t} e WHERE id = start{edge}; n := n + 1; END LOOP; RETURN false; END $$",
		"plpgsql AS $$ BEGIN FOR i IN 1..4 LOOP IF EXISTS (SELECT FROM {t} x WHERE id = start AND {mine}) THEN RETURN true; END IF; "+
			"SELECT ref INTO start FROM {t} e WHERE id = start{edge} ORDER BY ref; EXIT WHEN start IS NULL; END LOOP; RETURN false; END $$")
	return strings.NewReplacer("{t}", t, "{mine}", mine, "{edge}", edge).Replace(
		"CREATE OR REPLACE FUNCTION below_mine() RETURNS SETOF int" + helperRights + down +
			";\nCREATE OR REPLACE FUNCTION under_mine(start int) RETURNS boolean" + helperRights + up)
}

// procedures lists bodies in PL/pgSQL for is_member, given a further condition on the membership m.
func procedures(condition string) []string {
	mine := "FROM members m WHERE m.owner = me()" + condition
	return []string{
		"DECLARE r record; BEGIN FOR r IN SELECT m.team " + mine + " LOOP IF r.team = wanted THEN RETURN true; END IF; END LOOP; RETURN false; END",
		"DECLARE one int; BEGIN FOREACH one IN ARRAY ARRAY(SELECT m.team " + mine + ") LOOP CONTINUE WHEN one IS DISTINCT FROM wanted; RETURN true; END LOOP; RETURN false; END",
		"BEGIN RETURN EXISTS (SELECT " + mine + " AND m.team = wanted); EXCEPTION WHEN OTHERS THEN RETURN false; END",
		"DECLARE n int; BEGIN SELECT level INTO STRICT n " + mine + " AND m.team = wanted; RETURN 3 / coalesce(n, 1) > 0; " +
			"EXCEPTION WHEN no_data_found THEN RETURN false; WHEN division_by_zero THEN RETURN wanted > 1; END",
	}
}
