package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// PostgreSQL answers each of these.
func TestPrivilegeOnWhatPostgreSQLDrops(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY)", "GRANT SELECT ON t TO authenticated",
		"CREATE FUNCTION secret() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1; END $$", "REVOKE EXECUTE ON FUNCTION secret FROM PUBLIC")
	for name, sql := range map[string]string{
		"an unread column of a union": "SELECT id FROM (SELECT id, secret() FROM t UNION ALL SELECT 1, 1) x",
		"an unread aggregate":         "SELECT n FROM (SELECT count(*) AS n, sum(secret()) FROM t) x",
		"an operand beside true":      "SELECT id FROM t WHERE true OR secret() = 1",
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
