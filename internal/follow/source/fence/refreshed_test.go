package fence

import "testing"

func TestARefreshAloneHasNeitherNamesNorSettingsDescribed(t *testing.T) {
	r, ctx := parallelRig(t), t.Context()
	r.exec(`CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n, 'a' AS label; CREATE UNIQUE INDEX by_n ON totals (n);
		CREATE MATERIALIZED VIEW counted AS SELECT 1 AS n; CREATE FUNCTION highest() RETURNS int RETURN (SELECT max(n) FROM counted);
		CREATE SEQUENCE tickets`)
	const refresh = "REFRESH MATERIALIZED VIEW totals;"
	for _, c := range []struct {
		transactions     []string
		refreshed, names bool
	}{
		{[]string{refresh}, true, false},
		{[]string{"REFRESH MATERIALIZED VIEW CONCURRENTLY totals"}, true, false},
		{[]string{"GRANT SELECT ON totals TO authenticated"}, true, false},
		{[]string{"ALTER MATERIALIZED VIEW counted RENAME n TO m"}, true, true},
		{[]string{"ALTER MATERIALIZED VIEW counted RENAME TO summed", "ALTER MATERIALIZED VIEW summed RENAME TO counted"}, false, true},
		{[]string{"ALTER MATERIALIZED VIEW counted SET SCHEMA early"}, false, true},
		{[]string{"CREATE MATERIALIZED VIEW themes AS SELECT current_setting('app.theme', true), '(0,0)'::point"}, false, true},
		{[]string{refresh + "ALTER SEQUENCE tickets SET SCHEMA early"}, false, true},
		{[]string{refresh + "CREATE SEQUENCE early.by_n"}, false, true},
		{[]string{refresh + "DROP SEQUENCE early.by_n"}, true, true},
		{[]string{refresh + "ALTER TABLE teams ADD span tstzrange"}, false, true},
		{[]string{refresh + "ALTER ROLE authenticated SET timezone = 'Asia/Tokyo'"}, false, true},
	} {
		r.settle()
		r.exec(c.transactions...)
		seen, err := r.watch.tick(ctx)
		check(t, err)
		found, err := r.find(ctx, &seen.alarm, false)
		check(t, err)
		check(t, r.learn(ctx, found, false))
		r.inventory = found.inventory
		if names := found.scope().names; found.refreshed != c.refreshed || names != c.names {
			t.Errorf("%q is taken for a refresh (%v), and has the names described (%v)", c.transactions, found.refreshed, names)
		}
		r.wantTruth()
	}
}
