package setup

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestASetupCompletesWhatARestoreHasLeftUnfinished(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE secrets ()")
	engine := install(t, db, newerLists)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
	pgtest.Exec(t, server.URL(), "CREATE DATABASE test1 TEMPLATE template0")
	server.Run(t, "pg_restore", "--section=pre-data", "--section=data", "--no-acl", "--dbname="+db, dump)

	watcher := pgtest.Connect(t, db)
	for name, statement := range map[string]string{"pg_restore": "SELECT", "psql": "SELECT", "deploy": "ALTER TABLE ONLY public.secrets\n  REPLICA IDENTITY FULL;"} {
		restore := pgtest.Connect(t, db+"?application_name="+name)
		_, err := restore.Exec(t.Context(), statement)
		testkit.Check(t, err)
		if _, err := Install(t.Context(), db, Options{KeepPassword: true}); err == nil || !strings.Contains(err.Error(), "a restore has yet to complete") {
			t.Errorf("beside %s, got %v", name, err)
		}
		testkit.Check(t, restore.Close(t.Context()))
		testkit.Eventually(t, "the restore to be gone", func() bool {
			return queryText(t, watcher, "SELECT count(*) FROM pg_stat_activity WHERE application_name IN ('pg_restore', 'psql', 'deploy')") == "0"
		})
	}

	install(t, db, Options{KeepPassword: true})
	wantNewerLists(t, db, "after the setup")
	if got := textOf(t, engine, heartbeat); got != "1" {
		t.Errorf("the heartbeat is %q", got)
	}
}

func TestASetupLeavesThePublicationsToARestoreThatHasYetToMakeThem(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{})
	restore := pgtest.Connect(t, db+"?application_name=psql")
	for _, step := range []string{"DROP PUBLICATION fanlight, fanlight_by_index", "CREATE PUBLICATION fanlight"} {
		_, err := restore.Exec(t.Context(), step)
		testkit.Check(t, err)
		if _, err := Install(t.Context(), db, Options{KeepPassword: true}); err == nil || !strings.Contains(err.Error(), "a restore has yet to complete") {
			t.Errorf("after %s, got %v", step, err)
		}
	}
	_, err := restore.Exec(t.Context(), "CREATE PUBLICATION fanlight_by_index")
	testkit.Check(t, err)
	install(t, db, Options{KeepPassword: true})
}

func TestATermThatAnotherRoleHasSetDoesNotCount(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{})
	const lose, term = "DELETE FROM fanlight.control; SELECT fanlight.restore_control();", "SELECT concat(term) FROM fanlight.control"
	// A restore gives the sequence the database's default privileges.
	pgtest.Exec(t, db, `CREATE ROLE app; ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO app; GRANT ALL ON SEQUENCE fanlight.lease TO app;
		SET ROLE app; SELECT setval('fanlight.lease', 9223372036854775807); RESET ROLE;`+lose)
	got := textOf(t, db, term)
	pgtest.Exec(t, db, "UPDATE fanlight.control SET term = 5; SELECT fanlight.grant_access();"+lose)
	if got += " " + textOf(t, db, term); got != "0 5" {
		t.Errorf("the terms before and after the privileges are taken back are %s, want 0 5", got)
	}
}
