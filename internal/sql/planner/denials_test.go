package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// guarded is a database with a value that the user may not read, in a table, a view and two functions.
func guarded(t *testing.T, key string) *sqltest.DB {
	return sqltest.Open(t, strings.ReplaceAll(`
		CREATE TABLE t (id int PRIMARY KEY);
		CREATE TABLE notices (id int PRIMARY KEY);
		CREATE TABLE vault (code text);
		INSERT INTO t VALUES (1);
		INSERT INTO notices VALUES (1);
		INSERT INTO vault VALUES ('?');
		GRANT SELECT ON t, notices TO authenticated;
		CREATE VIEW config AS SELECT '?' AS code;
		CREATE FUNCTION api_key() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT '?' $$;
		CREATE FUNCTION api_keys() RETURNS SETOF text LANGUAGE sql STABLE AS $$ SELECT '?' $$;
		REVOKE EXECUTE ON FUNCTION api_key, api_keys FROM PUBLIC;
		CREATE FUNCTION key_number() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN api_key()::int; END $$;
		CREATE FUNCTION peek() RETURNS int LANGUAGE sql STABLE AS $$ SELECT code::int FROM vault $$;
		CREATE FUNCTION shown(what text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text; BEGIN EXECUTE 'SELECT ' || what INTO a; RETURN a; END $$;
		ALTER TABLE notices ENABLE ROW LEVEL SECURITY;
		CREATE POLICY anyone ON notices USING (true);
		CREATE POLICY keyed ON notices USING (id = api_key()::int)`, "?", key))
}

// neverComputed has queries that PostgreSQL denies for a part which their result does not need.
var neverComputed = map[string]string{
	"an unread column under a false filter": "SELECT id FROM (SELECT id, (SELECT code FROM vault) FROM t OFFSET 0) x WHERE false",
	"the key of an unread partition":        "SELECT id FROM (SELECT id, max(id) OVER (PARTITION BY id + peek()) FROM t) x",
}

func TestPrivilegeOnWhatNothingReads(t *testing.T) {
	db := guarded(t, "hunter2")
	for name, sql := range neverComputed {
		if got := outcome(db, sql); got != "42501" {
			t.Errorf("%s gives %s", name, got)
		}
	}
}

// PostgreSQL drops these parts and answers. Fanlight may deny them instead, but must then name the object.
func TestNeedlessDenialNamesItsObject(t *testing.T) {
	db := guarded(t, "hunter2")
	db.Exec("CREATE FUNCTION first_of(a int, b text) RETURNS int LANGUAGE sql STABLE AS 'SELECT a'")
	for sql, object := range map[string]string{
		"SELECT id FROM t WHERE true OR EXISTS (SELECT FROM vault)":                  "table vault",
		"SELECT id FROM (SELECT id FROM t WHERE id::text = api_key()) x WHERE false": "function api_key",
		"SELECT first_of(id, api_key()) FROM t":                                      "function api_key",
	} {
		_, err := db.Query("authenticated", "{}", sql)
		if err == nil || sqlerr.From(err).Code != sqlerr.InsufficientPrivilege || !strings.Contains(err.Error(), object) {
			t.Errorf("%s gives %v, want 42501 for %s", sql, err, object)
		}
	}
}

func TestOutcomeTellsNothingOfAValueThatIsNotGranted(t *testing.T) {
	queries := []string{"SELECT key_number()", "SELECT id FROM notices", "SELECT id FROM t WHERE EXISTS (SELECT sum(id), peek() FROM t)"}
	queries = append(queries, "SELECT id FROM (SELECT id, max(id) OVER (PARTITION BY peek()) FROM t) x")
	for _, sql := range neverComputed {
		queries = append(queries, sql)
	}
	for _, key := range []string{"api_key()", "(SELECT code FROM config)", "(SELECT * FROM api_keys())"} {
		for _, form := range []string{
			"SELECT current_setting(%s)",
			"SELECT id FROM (SELECT id, current_setting(%s) FROM t) x",
			"WITH c AS (SELECT current_setting(%s, true)) SELECT 1",
			"SELECT %s || id FROM t GROUP BY 'hunter2' || id",
			"SELECT %s AS a, 'hunter2' AS a ORDER BY a",
			"SELECT %s::int + NULL",
			"SELECT %s::int = 1 AND false",
			"SELECT true OR %s::int = 1",
			"SELECT %s = 'hunter2' OR key_number() = 1",
			"SELECT generate_series(1, length(%s)) + NULL",
			"SELECT CASE WHEN false THEN current_setting(%s) END",
			"SELECT coalesce(1, max(%s::int)) FROM t",
			"SELECT id FROM (SELECT id, %s::int FROM t UNION ALL SELECT 1, 1) x",
			"SELECT EXISTS (SELECT %s::int FROM t)",
			"SELECT pg_has_role('anon', CASE WHEN %s < 'h' THEN 'member with admin option' ELSE 'member' END)",
			"SELECT pg_has_role('anon', %s::int::text)",
			"SELECT pg_has_role(id::text, %s::int::text, 'member') FROM t",
			"SELECT id FROM (SELECT id, pg_has_role('anon', k::int::text) FROM t, (SELECT %s AS k) y) x",
			"SELECT shown(%s)",
			"SELECT shown(%s::int::text)",
			"SELECT id FROM (SELECT id, shown(CASE WHEN k < 'h' THEN 'random()' END) FROM t, (SELECT %s AS k) y) x",
		} {
			queries = append(queries, fmt.Sprintf(form, key))
		}
	}
	told := func(db *sqltest.DB, sql string) string {
		rows, err := db.Query("authenticated", "{}", sql)
		return fmt.Sprint(sqltest.Answer{Rows: rows}.Text(true), err)
	}
	one, other := guarded(t, "hunter2"), guarded(t, "7")
	for _, sql := range queries {
		if a, b := told(one, sql), told(other, sql); a != b {
			t.Errorf("%s gives %q or %q, by the hidden value", sql, a, b)
		}
	}
	for _, sql := range []string{"SELECT key_number()", "SELECT current_setting(api_key())", "SELECT shown('1') FROM vault"} {
		if got := outcome(one, sql); got != "42501" {
			t.Errorf("%s gives %s", sql, got)
		}
	}
}

func TestWithQueryThatIsPlannedAloneTakesItsPrivileges(t *testing.T) {
	db := guarded(t, "hunter2")
	const (
		once  = "SELECT id FROM (SELECT id, (SELECT count(*) FROM c) FROM t) x"
		twice = "SELECT id FROM (SELECT id, (SELECT count(*) FROM c, c d) FROM t) x"
	)
	for sql, denied := range map[string]bool{
		"WITH c AS (SELECT code FROM vault) " + twice:                                                    true,
		"WITH c AS MATERIALIZED (SELECT code FROM vault) " + once:                                        true,
		"WITH c AS (SELECT id, api_key() FROM t) SELECT id FROM (SELECT id, (SELECT 1 FROM c) FROM c) x": true,
		"WITH c AS (SELECT code FROM vault) " + once:                                                     false,
		"WITH c AS NOT MATERIALIZED (SELECT code FROM vault) " + twice:                                   false,
		"WITH c AS MATERIALIZED (SELECT code FROM vault) SELECT 1":                                       false,
		"WITH b AS (SELECT id, api_key() FROM t), c AS (SELECT id FROM b) " + twice:                      false,
	} {
		if got := outcome(db, sql); denied && got != "42501" || !denied && got != outcome(db, "SELECT 1") {
			t.Errorf("%s gives %s", sql, got)
		}
	}
}
