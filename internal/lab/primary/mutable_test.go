package primary_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
)

const mutableSchema = `CREATE TABLE t (n int, s text, at timestamptz, d date, local timestamp, j jsonb, a int[]);
	CREATE FUNCTION filled(n int) RETURNS int LANGUAGE sql STRICT AS 'SELECT coalesce(n, 0)';
	CREATE FUNCTION next(n int) RETURNS int LANGUAGE sql STRICT AS 'SELECT n + 1';
	CREATE FUNCTION longer(a int[]) RETURNS int[] LANGUAGE sql STRICT AS 'SELECT a || 1';
	CREATE FUNCTION quoted(s text) RETURNS text LANGUAGE sql STRICT AS 'SELECT quote_nullable(s)';
	CREATE FUNCTION split(s text) RETURNS text[] LANGUAGE sql STRICT AS $$ SELECT string_to_array(s, ',') $$;
	CREATE FUNCTION one(n int) RETURNS int LANGUAGE sql STRICT AS 'SELECT 1';
	CREATE FUNCTION total() RETURNS int8 LANGUAGE sql STRICT AS 'SELECT count(*) FROM public.t';
	CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT n + n';
	CREATE FUNCTION former(n int, at timestamptz) RETURNS int LANGUAGE sql AS 'SELECT n';
	CREATE FUNCTION coded(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n; END';
	CREATE FUNCTION looped(s text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN EXECUTE ''SELECT''; RETURN s; END';
	CREATE FUNCTION words(s text) RETURNS int LANGUAGE sql AS $$ SELECT length(to_tsvector('english', s)) $$`

// The stand-in gives PostgreSQL's verdict on these, or else 0A000 on those that are marked false.
var mustJudge = map[string]bool{
	"to_tsvector('english', s) || to_tsvector(at::text)":                                    true,
	"to_tsvector('english', s) || to_tsvector('english', at::text)":                         true,
	"to_tsvector('english'::regconfig, coalesce(s, '') || ' ' || s)":                        true,
	"setweight(to_tsvector('english', s), 'A') || setweight(to_tsvector('simple', s), 'B')": true,
	"to_tsvector('english', s) @@ to_tsquery('a')":                                          true,
	"to_tsvector('english', s) @@ to_tsquery('english', 'a') AND n > 0":                     true,
	"to_tsvector('english', j)":                                                             true,

	"tstzrange(at, at)": true, "tstzrange(d, d)": true, "tsrange(local, local, '[]')": true, "int4range(n, n) @> 1 AND at < now()": true,
	"point(n, n)": true, "j @? '$.a'": true, "sha256(s::bytea)": true, "lower(looped(s))": true, "looped(s) || at": true,
	"words(s)": true, "next(n)": true, "twice(n)": true, "total()": true, "CASE WHEN n > 0 THEN s ELSE NULL END": true,
	"n > 0 AND true AND at < now()": true, "s = current_setting('a.b', true)": true,

	"filled(n)": false, "longer(a)": false, "quoted(s)": false, "split(s)": false, "one(n)": false, "twice(coded(n))": false, "twice(n + 1)": false,
	"former(n, now())": false, "now() < NULL": false, "now() < NULL::timestamptz + interval '1 day'": false, "next(NULL) + random()": false,
	"CASE WHEN NULL THEN at < now() END": false, "CASE WHEN n < NULL THEN now() END": false, "CASE WHEN false THEN at END < now()": false,
	"CASE WHEN coalesce(1, n) = 1 THEN at ELSE now() END": false, "CASE WHEN true OR n > 0 THEN at ELSE now() END": false,
	"CASE 1 WHEN 2 THEN now() END": false, "(ROW(n, now())).f1": false, "nullif(1, 1) + random()": false,
	"s::inet": false, "s::regconfig": false,
	"NULL AND at < now()": false, "at < now() OR false AND at > now()": false, "false AND at > now() OR at < now()": false,
	"CASE WHEN at < now() THEN at WHEN false THEN now() END": false, "coalesce(at, NULL, now())": false, "coalesce(now(), '2020-01-01', now())": false,
}

func TestAnIndexIsMutableWherePostgreSQLSaysSo(t *testing.T) {
	t.Parallel()
	postgres, standIn := pgtest.Connect(t, pgtest.Start(t).URL()), pgtest.Connect(t, primarytest.Start(t).URL())
	verdict := func(conn *pgx.Conn, sql string) string {
		_, err := conn.Exec(t.Context(), sql)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			return refusal.Code
		} else if err != nil {
			t.Fatal(err)
		}
		return "taken"
	}
	compare := func(sql string, exact bool) {
		t.Helper()
		want, got := verdict(postgres, sql), verdict(standIn, sql)
		if want != "taken" && want != "42P17" || got != want && (exact || got != "0A000") {
			t.Errorf("%s: got %s, and PostgreSQL %s", sql, got, want)
		}
	}
	compare(mutableSchema, true)
	for expr, exact := range mustJudge {
		compare("CREATE INDEX ON t (n) WHERE ("+expr+") IS NULL", exact)
	}
	for _, expr := range []string{"CASE WHEN NULL THEN at < now() END", "now() < NULL", "filled(n) > 0"} {
		compare("ALTER TABLE t ADD "+pgx.Identifier{expr}.Sanitize()+" boolean GENERATED ALWAYS AS ("+expr+") STORED", false)
	}
}
