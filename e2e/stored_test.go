package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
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

func TestKeysThatOnlyTheirIndexKeepsApartFailOnlyTheirTable(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	cluster := startDatabase(t, local.Config{Nodes: 1, DB: db})
	pgtest.Exec(t, db, `
		CREATE EXTENSION citext;
		CREATE TABLE handles (name citext NOT NULL, n int, padding text);
		CREATE UNIQUE INDEX exact ON handles (name text_ops);
		ALTER TABLE handles REPLICA IDENTITY USING INDEX exact;
		INSERT INTO handles VALUES ('ann', 1), ('Ann', 2);
		INSERT INTO handles SELECT i, 0, repeat('x', 200) FROM generate_series(1, 30000) i;
		CREATE TABLE news AS SELECT 7 AS n;
		GRANT SELECT ON handles, news TO authenticated`)
	startNodes(t, cluster)
	c := connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, "1")})
	sum := func(table string) string {
		s := c.Subscribe(client.Query{SQL: "SELECT sum(n) FROM " + table, After: position(t, db)})
		defer s.Close()
		result, err := s.Wait(bounded(t))
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			return refusal.Code
		}
		check(t, err)
		return result.Rows[0][0].Text
	}
	for _, step := range [][2]string{
		{"", "0A000"},
		{"UPDATE handles SET n = 4 WHERE n = 2", "0A000"},
		{"DELETE FROM handles WHERE n = 1", "4"},
		{"INSERT INTO handles VALUES ('ANN', 8)", "0A000"},
		{"ALTER TABLE handles ALTER n TYPE bigint", "0A000"},
		{"UPDATE handles SET name = 'bob' WHERE n = 4", "12"},
	} {
		pgtest.Exec(t, db, step[0])
		if own, other := sum("handles"), sum("news"); own != step[1] || other != "7" {
			t.Errorf("after %q the table gives %s, want %s, and another gives %s", step[0], own, step[1], other)
		}
	}
}
