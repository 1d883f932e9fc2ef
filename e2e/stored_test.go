package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// extremes has types, each with the values at the edges of what PostgreSQL stores.
var extremes = [][]string{
	{"interval", "interval '-9223372036854775807 microseconds' - interval '1 microsecond'", "'9223372036854775807 microseconds'",
		"interval '-178956970 years -8 mons -2147483648 days'", "'178956970 years 7 mons 2147483647 days'"},
	{"interval[]", "ARRAY[interval '-9223372036854775807 microseconds' - interval '1 microsecond', NULL]"},
	{"timestamp(0)", "'294276-12-31 23:59:59.999999'", "'4714-11-24 00:00:00 BC'", "'-infinity'"},
	{"timestamptz(2)", "'294276-12-31 23:59:59.999999+00'", "'4714-11-24 00:00:00+00 BC'"},
	{"date", "'5874897-12-31'", "'4714-11-24 BC'"},
	{"time(0)", "'23:59:59.999999'"},
	{"numeric", "repeat('9', 131072)::numeric", "1e-16383", "'-Infinity'"},
	{"float8", "'4.9e-324'", "'-0'", "'1.7976931348623157e308'"},
	{"float4", "'1e-45'", "'3.4028235e38'"},
	{"json", `'{"a": "\u0000", "a": "\ud800"}'`, "'1e999999999'", "(repeat('[', 11000) || repeat(']', 11000))::json"},
	{"jsonb", "'[1e131071, 1e-16383]'", "(SELECT jsonb_agg(i) FROM generate_series(1, 400000) i)"},
	{"int[]", "'[-2147483648:-2147483647]={1,2}'", "'[2147483645:2147483646]={1,2}'", "'{{{{{{1}}}}}}'"},
	{"text[]", `ARRAY['', 'NULL', NULL, E'\\"{,}\n', ' ']`},
	{`"char"`, `(-1)::"char"`, `''`},
}

func TestTheEdgesOfEachTypeAreRead(t *testing.T) {
	t.Parallel()
	var create, insert, remove strings.Builder
	for i, values := range extremes {
		fmt.Fprintf(&create, "CREATE TABLE t%d (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v %s); GRANT SELECT ON t%[1]d TO authenticated;", i, values[0])
		for _, v := range values[1:] {
			fmt.Fprintf(&insert, "INSERT INTO t%d (v) VALUES (%s);", i, v)
		}
		fmt.Fprintf(&remove, "DELETE FROM t%d WHERE id < %d;", i, len(values))
	}
	c := newComparison(t, pgtest.Start(t).URL(), create.String()+insert.String())
	for i := range extremes {
		c.watch(sqlgen.User{Role: "authenticated", Claims: `{"role": "authenticated"}`}, sqlgen.Query{SQL: fmt.Sprintf("SELECT v FROM t%d ORDER BY id", i), Ordered: true})
	}
	c.step("")
	c.step(insert.String())
	c.step(remove.String())
}

func TestKeysThatOnlyTheirIndexKeepsApartAreAnswered(t *testing.T) {
	t.Parallel()
	c := newComparison(t, pgtest.Start(t).URL(), `
		CREATE EXTENSION citext;
		CREATE TABLE handles (name citext NOT NULL, n int, padding text);
		CREATE UNIQUE INDEX exact ON handles (name text_ops);
		ALTER TABLE handles REPLICA IDENTITY USING INDEX exact;
		INSERT INTO handles VALUES ('ann', 1), ('Ann', 2);
		INSERT INTO handles SELECT i, 0, repeat('x', 200) FROM generate_series(1, 30000) i;
		CREATE TABLE news AS SELECT 'aNN'::citext AS name, 7 AS n;
		ALTER TABLE handles ENABLE ROW LEVEL SECURITY;
		CREATE POLICY some_rows ON handles USING (n <> 5);
		GRANT SELECT ON handles, news TO authenticated`)
	for _, sql := range []string{
		"SELECT sum(n) FROM handles",
		"SELECT name, n FROM handles WHERE name = 'ann' ORDER BY n",
		"SELECT name, n FROM handles ORDER BY name DESC, n DESC LIMIT 1",
		"SELECT name, n FROM handles ORDER BY name DESC, n LIMIT 2",
		"SELECT news.n, h.n FROM news JOIN handles h USING (name) ORDER BY h.n",
		"SELECT lower(name), count(*) FROM handles WHERE n > 0 GROUP BY name ORDER BY 1",
	} {
		c.watch(sqlgen.User{Role: "authenticated", Claims: `{"role": "authenticated"}`}, sqlgen.Query{SQL: sql, Ordered: true})
	}
	for _, sql := range []string{
		"",
		"UPDATE handles SET n = 4 WHERE n = 2",
		"UPDATE handles SET n = 6 WHERE n = 1",
		"INSERT INTO handles VALUES ('anN', 5)",
		"UPDATE handles SET n = 3 WHERE n = 5",
		"DELETE FROM handles WHERE n IN (3, 6)",
		"INSERT INTO handles VALUES ('ANN', 8)",
		"ALTER TABLE handles ALTER padding TYPE varchar(200)",
		"UPDATE handles SET name = 'bob' WHERE n = 4",
	} {
		c.step(sql)
	}
}
