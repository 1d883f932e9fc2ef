package planner_test

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestKeysThatPostgreSQLMayMatchOtherwiseAreRefused(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY, n int, s text, b boolean, at timestamptz)", "INSERT INTO t VALUES (1, 1, 'a', true, now())", "GRANT SELECT ON t TO authenticated")
	const (
		merged                = " FROM t FULL JOIN t u USING (n) FULL JOIN t v USING (n) GROUP BY "
		same, moved, computed = "write it the same", "move the joins", "compute the key in a subquery"
	)
	for sql, remedy := range map[string]string{
		"SELECT n + 1::bigint FROM t GROUP BY n::bigint":           same,
		"SELECT n IN (1, 2) FROM t GROUP BY n = ANY (ARRAY[1, 2])": same,
		"SELECT n::numeric(4, 1) FROM t GROUP BY n::numeric":       same,
		`SELECT s COLLATE "C" FROM t GROUP BY s COLLATE "POSIX"`:   same,
		"SELECT n" + merged + "t.n, u.n, v.n":                      moved,
		"SELECT (SELECT n)" + merged + "n":                         moved,

		"SELECT coalesce(1, n) IS NULL FROM t GROUP BY ROLLUP (coalesce(1, n))":                                     computed,
		"SELECT (CASE WHEN 1 = 2 THEN n ELSE 3 END) + 1 FROM t GROUP BY ROLLUP (CASE WHEN 1 = 2 THEN n ELSE 3 END)": computed,
		"SELECT (1 + 1) IS NULL FROM t GROUP BY ROLLUP (1 + 1)":                                                     computed,
		"SELECT b IS NULL FROM t GROUP BY ROLLUP (b = true, b)":                                                     computed,

		// These are answered.
		"SELECT n::bigint + 1, n IN (1, 2) FROM t GROUP BY n::bigint, n IN (1, 2)":                                           "",
		"SELECT date(at), date_trunc('day', at) FROM t GROUP BY at::date, date_trunc('day'::text, at)":                       "",
		"SELECT n, count(*)" + merged + "n":                                                                                  "",
		"SELECT coalesce(1, n) FROM t GROUP BY ROLLUP (1)":                                                                   "",
		"SELECT k IS NULL FROM (SELECT coalesce(1, n) AS k FROM t) x GROUP BY ROLLUP (k)":                                    "",
		"SELECT coalesce(coalesce(s, 'none'), 'all') FROM t GROUP BY ROLLUP (coalesce(s, 'none'))":                           "",
		"SELECT coalesce(CASE WHEN b = true THEN 'on' END, 'all') FROM t GROUP BY ROLLUP (CASE WHEN b = true THEN 'on' END)": "",
	} {
		_, err := db.Query("authenticated", "{}", sql)
		refused := err != nil && sqlerr.From(err).Code == sqlerr.FeatureNotSupported && strings.Contains(err.Error(), remedy)
		if remedy == "" && err != nil || remedy != "" && !refused {
			t.Errorf("%s gives %v, want the remedy %q", sql, err, remedy)
		}
	}
}
