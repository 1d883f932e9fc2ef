package setup

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestTheSetupIsUndoneAfterItsSchemaWasDropped(t *testing.T) {
	t.Parallel()
	for _, login := range []string{"ALTER ROLE app SUPERUSER", "GRANT pg_read_all_data TO app WITH ADMIN OPTION", "SELECT"} {
		db, owner := pgtest.Start(t).NewOwnedDatabase(t)
		pgtest.Exec(t, db, login)
		conn := pgtest.Connect(t, db)
		for _, loss := range []string{"DROP SCHEMA fanlight CASCADE", "DROP OWNED BY app CASCADE", "DROP SCHEMA fanlight CASCADE; DROP PUBLICATION fanlight, fanlight_by_index"} {
			install(t, owner, Options{})
			pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot('fanlight_test1_1', 'pgoutput')")
			pgtest.Exec(t, db, loss)
			testkit.Check(t, Undo(t.Context(), owner))
			if got := queryText(t, conn, `ARRAY(SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication
				UNION ALL SELECT rolname FROM pg_roles WHERE rolname ~ '^fanlight')`); got != "{}" {
				t.Fatalf("after %s and %s, undoing left %s", login, loss, got)
			}
		}
	}
}

func TestUndoingNoSetupTakesNothingOfOthers(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, other := server.NewDatabase(t), server.NewDatabase(t)
	engine := install(t, db, Options{})
	pgtest.Exec(t, server.URL(), "ALTER DATABASE test1 RENAME TO live")
	pgtest.Exec(t, server.URL(), "CREATE DATABASE test1")
	pgtest.Exec(t, other, "CREATE ROLE fanlight_test2 LOGIN REPLICATION BYPASSRLS")
	pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot('fanlight_audit', 'pgoutput')")
	testkit.Check(t, Undo(t.Context(), db))
	testkit.Check(t, Undo(t.Context(), other))
	pgtest.Exec(t, strings.Replace(engine, "/test1", "/live", 1), heartbeat)
	pgtest.Exec(t, db, "DROP ROLE fanlight_test2; SELECT pg_drop_replication_slot('fanlight_audit')")
}

func TestAnUpgradeAndAnUndoWaitForADump(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{})
	script, err := InstallScript(Options{})
	testkit.Check(t, err)
	dump := pgtest.Connect(t, db)
	_, err = dump.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE pg_extension")
	testkit.Check(t, err)
	pgtest.Exec(t, db, script) // It has nothing to change.
	pgtest.Exec(t, db, "CREATE OR REPLACE FUNCTION fanlight.mark_restart_point(slot name) RETURNS void LANGUAGE sql AS '-- An earlier edition'")
	for _, sql := range []string{script, UndoScript()} {
		if _, err := pgtest.Connect(t, db).Exec(t.Context(), sql); sqlState(err) != stateLockTimeout || !strings.Contains(err.Error(), "dump") {
			t.Errorf("beside a dump, got %v", err)
		}
	}
	testkit.Check(t, dump.Close(t.Context()))
	install(t, db, Options{})
}
