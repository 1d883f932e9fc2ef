package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each of these changes the description of something whose own rows it leaves alone.
func TestReadingOnlyWhatMovedGivesTheWholeDescription(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	const publish = "SELECT fanlight.add_tables(ARRAY(SELECT id FROM fanlight.chores()), true)"
	for _, sql := range []string{
		"CREATE TABLE hidden (id int PRIMARY KEY); CREATE TABLE heir (PRIMARY KEY (id)) INHERITS (hidden)",
		"CREATE POLICY far ON notes USING (id IN (TABLE hidden))",
		publish,
		"ALTER TABLE heir ADD c int",
		"ALTER POLICY far ON notes USING (a = current_setting('app.tenant', true))",
		"ALTER DATABASE THIS SET app.other = 'shown'",
		"ALTER POLICY far ON notes USING (a = current_setting('app.other', true))",
		"GRANT SELECT ON hidden TO anon",
		"ALTER TABLE heir NO INHERIT hidden",
		"CREATE DOMAIN crew AS teams; ALTER TABLE diary ADD crews crew[], ADD n serial",
		"ALTER TABLE teams ADD founded date",
		"ALTER TYPE pair ADD ATTRIBUTE feeling mood",
		"ALTER TYPE mood RENAME VALUE 'sad' TO 'low'",
		"CREATE TABLE early.notes_pkey (id int PRIMARY KEY); GRANT SELECT ON early.notes_pkey TO anon",
		"ALTER INDEX notes_pkey RENAME TO by_id",
		"ALTER SEQUENCE diary_n_seq RENAME TO numbers",
		"ALTER TABLE diary SET SCHEMA early",
		"ALTER SCHEMA early RENAME TO late",
		"ALTER TABLE visits DETACH PARTITION visits_30",
		"ALTER TABLE visits ATTACH PARTITION visits_30 FOR VALUES IN (1, 2030)",
		"CREATE VIEW open AS TABLE private; GRANT SELECT ON open TO anon",
		"DO $$ BEGIN FOR i IN 1..400 LOOP EXECUTE format('CREATE POLICY p%s ON teams FOR DELETE; SELECT lo_create(0)', i); END LOOP; END $$",
		"CREATE POLICY last ON notes USING (id = 1)",
	} {
		r.exec(sql)
		r.findings()
		r.wantTruth()
		if t.Failed() {
			t.Fatalf("that was after %s", sql)
		}
	}
	var knowsAll bool
	known := r.account.catalog.Stamp.Known["pg_policy"]
	check(t, r.owner.QueryRow(t.Context(), "SELECT bool_and(oid::int8 <@ $1::text::int8multirange) FROM pg_policy", known).Scan(&knowsAll))
	if !knowsAll || len(known) < longKnownBytes {
		t.Errorf("the known policies are %s", known)
	}
}
