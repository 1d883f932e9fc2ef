package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestKeysThatMatchUnlikePostgreSQLs(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)", "GRANT SELECT ON t TO authenticated")
	for sql, want := range map[string]string{
		"SELECT n + 1::bigint FROM t GROUP BY n::bigint":                                         "42803",
		"SELECT n FROM t FULL JOIN t u USING (n) FULL JOIN t v USING (n) GROUP BY t.n, u.n, v.n": "one row",
		"SELECT n IN (1, 2) FROM t GROUP BY n = ANY (ARRAY[1, 2])":                               "one row",
		"SELECT n::numeric(4, 1) FROM t GROUP BY n::numeric":                                     "one row",
		"SELECT DISTINCT coalesce(1, n) IS NULL FROM t GROUP BY ROLLUP (coalesce(1, n))":         "one row",
	} {
		got, wrong := "one row", error(nil)
		if rows, err := db.Query("authenticated", "{}", sql); err != nil {
			got = string(sqlerr.From(err).Code)
		} else if len(rows) != 1 {
			got = fmt.Sprint(rows)
		}
		if got != want {
			wrong = fmt.Errorf("%s gives %s, want %s", sql, got, want)
		}
		testkit.KnownBug(t, "group-keys", wrong)
	}
}
