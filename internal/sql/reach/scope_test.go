package reach_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/reach"
)

// Tables, aliases and columns have each other's names.
const namesakes = `CREATE SCHEMA other;
	CREATE TABLE session (id text PRIMARY KEY, account text, token text, s text);
	CREATE TABLE account (id text PRIMARY KEY, login text, hash text, token text);
	CREATE TABLE other.session (id text PRIMARY KEY, who text, token text);
	CREATE FUNCTION f() RETURNS text STABLE SECURITY DEFINER SET search_path = public LANGUAGE sql AS 'SELECT NULL::text';
	CREATE FUNCTION note() RETURNS void LANGUAGE sql AS 'DELETE FROM account';
	CREATE FUNCTION note_twice() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM note(); PERFORM note(); END'`

func namesakeCatalog(t testing.TB) *catalog.Catalog {
	cat := *sqltest.Open(t, namesakes).Catalog()
	cat.Tables = slices.DeleteFunc(slices.Clone(cat.Tables), func(t *catalog.Table) bool { return t.Name != "session" && t.Name != "account" })
	return &cat
}

// writer makes queries. Not all are valid.
type writer struct{ *rand.Rand }

func (w writer) oneOf(words ...string) string { return words[w.IntN(len(words))] }

func (w writer) alias() string { return w.oneOf("s", "t", "session", "account") }

func (w writer) column() string {
	return w.oneOf("account", "token", "s", "login", "hash", "who", "id")
}

func (w writer) value(depth int, seen []string) string {
	switch choice := w.IntN(12); {
	case choice < 2 && depth > 0:
		return "(" + w.query(depth-1, seen) + " LIMIT 1)"
	case choice == 2 && depth > 0:
		return w.value(depth-1, seen) + " || " + w.value(depth-1, seen)
	case choice < 7 || len(seen) == 0:
		return w.column() + "::text"
	case choice == 7:
		return fmt.Sprintf(w.oneOf("%s::text", "to_jsonb(%s.*)::text", "%s.to_jsonb::text", "substring(%s::text FROM 1)"), w.oneOf(seen...))
	}
	return w.oneOf(seen...) + "." + w.column()
}

func (w writer) item(depth int, seen []string) (sql string, names []string) {
	alias := w.alias()
	switch choice := w.IntN(10); {
	case choice == 0 && depth > 0:
		return fmt.Sprintf("%s (%s) %s", w.oneOf("", "LATERAL"), w.query(depth-1, seen), alias), []string{alias}
	case choice < 3 && depth > 0:
		left, leftNames := w.item(depth-1, seen)
		right, rightNames := w.item(0, seen)
		names = slices.Concat(leftNames, rightNames)
		sql = w.oneOf("NATURAL JOIN "+right, "JOIN "+right+" USING (id)", "LEFT JOIN "+right+" ON '' = "+w.value(depth-1, slices.Concat(seen, names)))
		if w.IntN(4) == 0 {
			return "(" + left + " " + sql + ") " + alias, []string{alias}
		}
		return left + " " + sql, names
	case choice < 6:
		table := w.oneOf("session", "account")
		return table, []string{table}
	}
	return w.oneOf("session", "account", "public.session", "other.session") + " " + alias + w.oneOf("", "", "", " (id, "+w.column()+")"), []string{alias}
}

// query has one column.
func (w writer) query(depth int, outer []string) (sql string) {
	if depth > 0 && w.IntN(6) == 0 {
		sql = fmt.Sprintf("WITH %s AS (%s) ", w.oneOf("session", "account"), w.query(depth-1, outer))
	}
	from, names := w.item(depth, outer)
	if w.IntN(4) == 0 {
		second, more := w.item(depth, slices.Concat(outer, names))
		from, names = from+", "+second, append(names, more...)
	}
	seen := slices.Concat(outer, names, names)
	sql += fmt.Sprintf("SELECT %s AS %s FROM %s", w.value(depth, seen), w.column(), from)
	switch w.IntN(9) {
	case 0:
		return sql + " WHERE '' = " + w.value(depth, seen)
	case 1:
		return sql + " ORDER BY " + w.column()
	case 2:
		return sql + " GROUP BY " + w.column()
	case 3:
		return sql + " UNION (" + w.query(0, outer) + ")"
	case 4:
		return sql + " WHERE EXISTS (SELECT " + w.oneOf("*", w.oneOf(seen...)+".*") + " FROM other.session t)"
	}
	return sql
}

// readByPlanner lists the columns, but for keys, without which a query is refused.
func readByPlanner(cat *catalog.Catalog, sql string) (read []string) {
	for _, t := range cat.Tables {
		for _, c := range t.Columns[1:] {
			c.Unheld = true
			if _, err := planner.Live(cat, "postgres", sql); err != nil {
				read = append(read, t.Schema+"."+t.Name+"."+c.Name)
			}
			c.Unheld = false
		}
	}
	return read
}

func neededBy(cat *catalog.Catalog, language, body string) (names []string) {
	with := *cat
	with.Functions = slices.Clone(cat.Functions)
	i := slices.IndexFunc(cat.Functions, func(f *catalog.Function) bool { return f.Name == "f" })
	with.Functions[i] = new(*cat.Functions[i])
	with.Functions[i].Language, with.Functions[i].Body = language, body
	needed := reach.Needed(&with, []string{"authenticated"})
	for _, t := range cat.Tables {
		for _, c := range t.Columns[1:] {
			if needed.Has(c) {
				names = append(names, t.Schema+"."+t.Name+"."+c.Name)
			}
		}
	}
	return names
}

// Each has a place for a query of one value.
var procedures = []string{
	"BEGIN RETURN (%s); END", "DECLARE x text := (%s); BEGIN RETURN x; END", "DECLARE x text[]; BEGIN x[length((%s))] := ''; RETURN ''; END",
	"DECLARE x text; BEGIN x := (%s); RETURN x; END", "BEGIN PERFORM (%s); RETURN ''; END", "DECLARE x text; BEGIN SELECT (%s) INTO x; RETURN x; END",
	"BEGIN IF false THEN NULL; ELSIF '' = (%s) THEN NULL; END IF; RETURN ''; END", "BEGIN CASE (%s) WHEN '' THEN NULL; END CASE; RETURN ''; END",
	"BEGIN CASE '' WHEN (%s) THEN NULL; END CASE; RETURN ''; END", "DECLARE r record; BEGIN FOR r IN %s LOOP END LOOP; RETURN ''; END",
	"BEGIN FOR i IN 1..length((%s)) LOOP END LOOP; RETURN ''; END", "BEGIN LOOP EXIT WHEN '' = (%s); END LOOP; RETURN ''; END",
	"BEGIN RAISE '%%', (%s); END", "BEGIN RAISE USING MESSAGE = (%s); END", "BEGIN ASSERT true, (%s); RETURN ''; END",
	"BEGIN EXECUTE 'SELECT $1' USING (%s); RETURN ''; END", "BEGIN RETURN ''; EXCEPTION WHEN OTHERS THEN RETURN (%s); END",
	"BEGIN IF '' = (%s) THEN RETURN ''; END IF; RAISE 'denied'; DELETE FROM session; END",
	"BEGIN IF '' = (%s) THEN RETURN ''; ELSE BEGIN RETURN ''; END; END IF; PERFORM note(); END",
	"BEGIN RETURN (%s); EXCEPTION WHEN OTHERS THEN IF true THEN INSERT INTO session SELECT * FROM session; END IF; END",
}

func TestGeneratedQueriesNeedExactlyTheColumnsThatThePlannerReads(t *testing.T) {
	cat, w := namesakeCatalog(t), writer{rand.New(rand.NewPCG(7, 6))}
	for served := 0; served < 400; {
		sql := w.query(2, nil)
		if _, err := planner.Live(cat, "postgres", sql); err != nil {
			continue
		}
		served++
		want := readByPlanner(cat, sql)
		for language, body := range map[string]string{"sql": w.oneOf(sql, "RETURN ("+sql+")"), "plpgsql": fmt.Sprintf(w.oneOf(procedures...), sql)} {
			got := neededBy(cat, language, body)
			if strings.HasPrefix(body, "RETURN") { // That is bound once, under a path that is not known.
				got = slices.DeleteFunc(got, func(name string) bool { return !slices.Contains(want, name) })
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s\nneeds %s, and the planner reads %s", body, got, want)
			}
		}
	}
}

func TestAFunctionThatWritesNeedsNoColumn(t *testing.T) {
	cat := namesakeCatalog(t)
	for _, write := range []string{
		"INSERT INTO session (id, token) SELECT id, hash FROM account", "UPDATE session SET token = token", "DELETE FROM session WHERE token = ''",
		"WITH made AS (INSERT INTO session (id, token) VALUES ('', '') RETURNING *) SELECT token FROM made, account",
		"WITH found AS (SELECT hash FROM account) INSERT INTO session (id, token) SELECT '', hash FROM found",
		"MERGE INTO session USING account ON hash = s WHEN MATCHED THEN DELETE",
	} {
		for _, body := range [][2]string{
			{"sql", write}, {"sql", "BEGIN ATOMIC " + write + "; SELECT hash FROM account; END"},
			{"plpgsql", "BEGIN PERFORM FROM account WHERE hash = ''; IF FOUND THEN " + write + "; END IF; RETURN ''; END"},
			{"plpgsql", "DECLARE r record; BEGIN BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END; FOR r IN " + write + " LOOP END LOOP; RETURN (SELECT hash FROM account); END"},
		} {
			if got := neededBy(cat, body[0], body[1]); got != nil {
				t.Errorf("%s needs %s", body[1], got)
			}
		}
	}
}

func TestAFunctionThatWritesThroughAnotherNeedsNoColumn(t *testing.T) {
	cat := namesakeCatalog(t)
	for _, write := range []string{"PERFORM note()", "PERFORM public.note_twice()", "x := note()", "CALL some_procedure()", "NOTIFY logins"} {
		body := "DECLARE x text; BEGIN SELECT id INTO x FROM account WHERE hash = ''; IF NOT FOUND THEN RETURN NULL; END IF; " + write + "; RETURN x; END"
		if got := neededBy(cat, "plpgsql", body); got != nil {
			t.Errorf("%s needs %s", body, got)
		}
	}
}

func TestAFunctionThatWritesIsRefusedForThatAndNotForAColumn(t *testing.T) {
	cat := narrowed(sqltest.Open(t, schema, definer+"plpgsql AS 'BEGIN PERFORM token FROM session; DELETE FROM jobs; RETURN NULL; END'").Catalog())
	if _, err := planner.Live(cat, "authenticated", "SELECT f()"); err == nil || !strings.Contains(err.Error(), "DELETE") {
		t.Errorf("got %v", err)
	}
}

// Without a bound, neither would end.
func TestChainsOfStarsAndOfCallsCostOnlyTheirLength(t *testing.T) {
	schema, stars := namesakes+"; CREATE FUNCTION g0() RETURNS int LANGUAGE sql AS 'SELECT 1'", "WITH w0 AS (SELECT id, login FROM account)"
	for i := range 60 {
		stars += fmt.Sprintf(", w%d AS (SELECT *, a.* FROM w%d a NATURAL JOIN w%[2]d b)", i+1, i)
		schema += fmt.Sprintf("; CREATE FUNCTION g%d() RETURNS int LANGUAGE plpgsql AS 'BEGIN %s RETURN 1; END'", i+1, strings.Repeat(fmt.Sprintf("PERFORM g%d();", i), 20))
	}
	got := neededBy(sqltest.Open(t, schema).Catalog(), "sql", stars+" SELECT g60() FROM w60")
	if !slices.Contains(got, "public.account.login") || slices.Contains(got, "public.account.hash") {
		t.Errorf("it needs %s", got)
	}
}

// BenchmarkNeeded has a table of 20 columns for each of 4,000 tenants, with one that no client may read and a policy of its own.
func BenchmarkNeeded(b *testing.B) {
	cat := *namesakeCatalog(b)
	tables := cat.Tables
	for _, fresh := range []bool{false, true} {
		b.Run(fmt.Sprint("new texts=", fresh), func(b *testing.B) {
			for round := 0; b.Loop(); round++ {
				b.StopTimer()
				cat.Tables = slices.Clone(tables)
				for n := range 4000 {
					t := &catalog.Table{Object: catalog.Object{Schema: fmt.Sprint("tenant", n), Name: "jobs"}, ID: catalog.TableID(1e6 + n), RowSecurity: true}
					for i := range 20 {
						t.Columns = append(t.Columns, &catalog.Column{Name: fmt.Sprint("c", i), Grants: []catalog.Grant{{Role: "authenticated", Privilege: "SELECT"}}[:min(i, 1)]})
					}
					using := fmt.Sprintf("EXISTS (SELECT 1 FROM public.session s WHERE s.id = (auth.jwt() ->> 'sid'::text) AND s.account = jobs.c1 AND s.s = '%d')", n)
					if fresh {
						using += fmt.Sprint(" AND 0 <= ", round)
					}
					t.Policies, cat.Tables = []*catalog.Policy{{Command: "ALL", Using: using}}, append(cat.Tables, t)
				}
				b.StartTimer()
				reach.Needed(&cat, []string{"authenticated"})
			}
		})
	}
}
