package planner_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// PostgreSQL answers each of these.
func TestPrivilegeOnWhatPostgreSQLDrops(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY)", "GRANT SELECT ON t TO authenticated", "CREATE TABLE vault (n int)",
		"CREATE FUNCTION first_of(a int, b int) RETURNS int LANGUAGE sql STABLE AS 'SELECT a'",
		"CREATE FUNCTION secret() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1; END $$", "REVOKE EXECUTE ON FUNCTION secret FROM PUBLIC")
	for name, sql := range map[string]string{
		"a table beside true":                   "SELECT id FROM t WHERE true OR EXISTS (SELECT FROM vault)",
		"a subquery under a false filter":       "SELECT id FROM (SELECT id FROM t WHERE id = secret()) x WHERE false",
		"an argument that a body does not read": "SELECT first_of(id, secret()) FROM t",
	} {
		t.Run(name, func(t *testing.T) {
			_, err := db.Query("authenticated", "{}", sql)
			testkit.KnownBug(t, "sql-10", err)
		})
	}
}

// PostgreSQL denies each of these.
func TestPrivilegeOnWhatOnlyPostgreSQLChecks(t *testing.T) {
	db := guarded(t, "hunter2")
	for name, sql := range neverComputed {
		t.Run(name, func(t *testing.T) {
			var err error
			if got := outcome(db, sql); got != "42501" {
				err = fmt.Errorf("%s gives %s", sql, got)
			}
			testkit.KnownBug(t, "sql-10", err)
		})
	}
}

// PostgreSQL gives 22012 for each of these.
func TestASortKeyThatNothingReadsFails(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (3)", "GRANT SELECT ON t TO authenticated")
	const sorted = "(SELECT id FROM t ORDER BY 1 / (id - 3))"
	for name, sql := range map[string]string{
		"under another order": "SELECT id FROM " + sorted + " x ORDER BY id",
		"under a count":       "SELECT count(*) FROM " + sorted + " x",
		"in a union":          sorted + " UNION SELECT 1",
		"under IN":            "SELECT id FROM t WHERE id IN " + sorted,
	} {
		t.Run(name, func(t *testing.T) {
			var err error
			if got := outcome(db, sql); got != "22012" {
				err = fmt.Errorf("%s gives %s", sql, got)
			}
			testkit.KnownBug(t, "unread-sort-key", err)
		})
	}
}

func TestTheseReadNoTimeOfTheToken(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (org text PRIMARY KEY)", "GRANT SELECT ON t TO authenticated")
	for _, condition := range []string{"auth.jwt() @> jsonb_build_object('org', org)", "auth.jwt() <> '{}'", "jsonb_typeof(auth.jwt()) = 'object'"} {
		t.Run(condition, func(t *testing.T) {
			q, err := planner.Live(db.Catalog(), "authenticated", "SELECT org FROM t WHERE "+condition)
			if testkit.Check(t, err); q.ReadsTokenTimes {
				err = errors.New("each refresh resets it")
			}
			testkit.KnownBug(t, "whole-claims", err)
		})
	}
}
