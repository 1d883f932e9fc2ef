package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The binder makes these forms out of other operators. The harness compares each result with a fresh one after every commit.
// Rows with no points are hidden, so a division by zero shows that one was computed.
func TestRewrittenFormsStayCurrent(t *testing.T) {
	const rows = 12
	h := newHarness(t, `CREATE TABLE scores (id int PRIMARY KEY, parent_id int, points int)`, `GRANT SELECT ON scores TO authenticated`,
		fmt.Sprintf(`INSERT INTO scores SELECT n, n / 2, n %% 4 FROM generate_series(1, %d) n`, rows),
		`ALTER TABLE scores ENABLE ROW LEVEL SECURITY`, `CREATE POLICY scored ON scores USING (points <> 0)`,
		`CREATE FUNCTION total(top int) RETURNS numeric LANGUAGE plpgsql STABLE AS $$ BEGIN
			RETURN (SELECT coalesce(sum(6 / points + total(id)), 0) FROM scores WHERE parent_id = top); END $$`,
		`CREATE FUNCTION matching(share text) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN
			RETURN QUERY EXECUTE format('SELECT id FROM scores WHERE 6 / points = %L ORDER BY id LIMIT %s', share, length(share) + 1); END $$`)
	for _, sql := range []string{
		`SELECT id FROM scores ORDER BY 6 / points FETCH FIRST 2 ROWS WITH TIES`,
		`SELECT points FROM scores ORDER BY points OFFSET 2 FETCH FIRST 3 ROWS WITH TIES`,
		`SELECT id FROM scores ORDER BY id LIMIT (SELECT max(6 / points) FROM scores WHERE id < 3) OFFSET (SELECT count(*) % 3 FROM scores)`,
		`SELECT id, total(id) FROM scores`,
		`SELECT id, m FROM scores, matching(points::text) m`,
		`SELECT id % 2, corr(id, 6 / points), regr_slope(id, points), regr_count(id, points) FROM scores GROUP BY 1`,
		`SELECT id, t.* FROM scores, json_table(jsonb_build_array(6 / points, 'x'), '$[*]' COLUMNS (i FOR ORDINALITY, n int PATH '$')) t`,
	} {
		h.open(user(1), sql)
	}
	opened := len(h.held)
	r := rand.New(rand.NewPCG(*firstSeed, 35))
	for range 20 {
		id := 1 + r.IntN(rows)
		h.commit(fmt.Sprintf(`UPDATE scores SET points = %d, parent_id = %d WHERE id = %d`, r.IntN(4), r.IntN(id), id))
	}
	if len(h.held) < opened {
		t.Errorf("only %d of %d queries did not fail", len(h.held), opened)
	}
	h.closeAll()
}
