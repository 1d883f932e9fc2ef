package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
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
