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

// The wanted answers are those of PostgreSQL 18.
func TestSmallDifferences(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "GRANT SELECT ON t TO authenticated",
		"CREATE FUNCTION down(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN down(n - 1); END $$")
	zero := outcome(db, "SELECT 0")
	for name, c := range map[string]struct{ got, want string }{
		"the type of a whole row":      {live(t, db.Catalog(), "SELECT t FROM t").Columns[0].Type.ColumnName(), "t"},
		"the variance of huge numbers": {outcome(db, "SELECT variance(n) FROM (VALUES (1e131071), (1e131071)) v (n)"), zero},
		"a function that calls itself": {outcome(db, "SELECT down(id) FROM t"), zero},
	} {
		var wrong error
		if c.got != c.want {
			wrong = fmt.Errorf("got %q, want %q", c.got, c.want)
		}
		t.Run(name, func(t *testing.T) { testkit.KnownBug(t, "sql-small-differences", wrong) })
	}
}
