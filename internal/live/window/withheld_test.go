package window

import "testing"

func TestOnlyHarmlessExpressionsRunOnWithheldRows(t *testing.T) {
	h := newHarness(t, `CREATE TABLE staff (id int PRIMARY KEY, grade int, salary int)`,
		`INSERT INTO staff SELECT n, n % 3, n FROM generate_series(1, 300) n`,
		`CREATE VIEW others WITH (security_barrier) AS SELECT id, salary FROM staff WHERE grade::text <> auth.jwt() ->> 'sub'`,
		`GRANT SELECT ON others TO authenticated`)
	h.share(64)
	for sql, shared := range map[string]bool{
		`SELECT sum(salary * 2) FROM others`: true,
		`SELECT sum(CASE WHEN id = 7 AND salary > 4 THEN length(((id + 0.5) ^ 9)::text) END) FROM others`: false,
	} {
		if h.open(user(1), sql); (h.sharing() > 0) != shared {
			t.Errorf("%s: %d scans have totals", sql, h.sharing())
		}
		h.closeAll()
	}
}
