package setup

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestADumpWithGrantsRestoresWhereTheEnginesRoleIsNot(t *testing.T) {
	t.Parallel()
	first, second := pgtest.Start(t), pgtest.Start(t)
	db, restored := first.NewDatabase(t), second.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1); GRANT SELECT ON notes TO anon")
	pgtest.Exec(t, install(t, db, Options{}), publishAll)
	dump := second.WriteFile(t, "dump", first.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
	restore := []string{"--single-transaction", "--dbname=" + restored, dump}
	testkit.KnownBug(t, "restore-without-engine-role", second.Command("pg_restore", restore...).Run())

	pgtest.Exec(t, restored, "CREATE ROLE fanlight_test1 REPLICATION BYPASSRLS CONNECTION LIMIT 6")
	second.Run(t, "pg_restore", restore...)
	pgtest.Exec(t, install(t, restored, Options{KeepPassword: true}), "UPDATE fanlight.control SET beat = 1; SELECT FROM public.notes")
}

// Grants to a built-in role would let any dump restore, and would give these rights to all its members.
func TestALoginThatMayOnlyReadCannotHoldUpTheLease(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{})
	pgtest.Exec(t, db, "CREATE ROLE analyst IN ROLE pg_read_all_data")
	for _, sql := range []string{"UPDATE fanlight.control SET term = 9", "LOCK fanlight.control"} {
		if _, err := pgtest.Connect(t, db).Exec(t.Context(), "SET ROLE analyst;"+sql); sqlState(err) != "42501" {
			t.Errorf("%s: got %v, want 42501", sql, err)
		}
	}
}
