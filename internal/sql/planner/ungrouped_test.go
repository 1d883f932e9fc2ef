package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// PostgreSQL gives 42803 for each of these.
func TestUngroupedColumnsThatStillPass(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY, b bool)", "GRANT SELECT ON t TO authenticated")
	for _, sql := range []string{"SELECT b OR true FROM t GROUP BY id > 1", "SELECT id = 7 OR true FROM t GROUP BY id > 1", "SELECT (SELECT t.b OR true) FROM t GROUP BY id > 1"} {
		var wrong error
		if got := outcome(db, sql); got != "42803" {
			wrong = fmt.Errorf("%s gives %q", sql, got)
		}
		testkit.KnownBug(t, "ungrouped-column", wrong)
	}
}
