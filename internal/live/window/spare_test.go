package window

import "testing"

func TestNoColumnIsComputedForARowPastTheLimit(t *testing.T) {
	h := newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, n int)`, `GRANT SELECT ON t TO authenticated`,
		`INSERT INTO t SELECT i, (i < 4)::int FROM generate_series(1, 9) i`)
	var results []*held
	for _, sql := range []string{
		`SELECT 6 / n FROM t ORDER BY id LIMIT 2`,
		`SELECT (SELECT 6 / u.n FROM t u WHERE u.id = t.id) FROM t ORDER BY id LIMIT 2`,
		`SELECT 6 / u.n FROM t JOIN t u USING (id) ORDER BY t.id + 0 LIMIT 2`,
		`SELECT 6 / sum(n) FROM t GROUP BY id ORDER BY id LIMIT 2`,
	} {
		results = append(results, h.open(user(1), sql))
	}
	h.commit(`DELETE FROM t WHERE id = 1`)
	h.commit(`UPDATE t SET id = 10 WHERE id = 4`)
	for _, r := range results {
		if r.err != nil {
			t.Errorf("%s: %v", r, r.err)
		}
	}
}
