package setup

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestOptionsComeBackFromTheLoginThatARestoreHasReplaced(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, owner := server.NewOwnedDatabase(t)
	pgtest.Exec(t, owner, "CREATE TABLE secrets (); CREATE TABLE logs ()")
	install(t, owner, olderLists)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	install(t, owner, newerLists)
	forged := literal(`{"test1": {"number": 99999999999999999, "lists": {"left_out": ["*.*"]}}}`)
	pgtest.Exec(t, db, "CREATE ROLE backup REPLICATION; ALTER ROLE anon IN DATABASE template0 SET search_path TO "+forged)
	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
	server.Run(t, "pg_restore", "--create", "--no-owner", "--dbname="+server.URL(), dump)
	install(t, db, Options{})
	wantNewerLists(t, db, "after the restore")

	pgtest.Exec(t, db, "ALTER ROLE backup IN DATABASE template0 SET search_path TO "+forged)
	install(t, db, Options{})
	wantNewerLists(t, db, "once the database has its own record")
}

func TestOneLoginUndoesTwoSetupsAtOnce(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, first := server.NewOwnedDatabase(t)
	_, second := server.NewOwnedDatabase(t)
	install(t, first, newerLists)
	install(t, second, newerLists)
	held, watcher := pgtest.Connect(t, first), pgtest.Connect(t, db)
	_, err := held.Exec(t.Context(), strings.TrimSuffix(UndoScript(), "COMMIT;\n"))
	testkit.Check(t, err)
	undone := make(chan error, 1)
	go func() { undone <- Undo(t.Context(), second) }()
	testkit.Eventually(t, "the second undo to wait", func() bool {
		return queryText(t, watcher, "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted") == "1"
	})
	_, err = held.Exec(t.Context(), "COMMIT")
	testkit.Check(t, err)
	testkit.Check(t, <-undone)
	if got := queryText(t, watcher, "SELECT concat(array_agg(setconfig)) FROM pg_db_role_setting"); got != "" {
		t.Errorf("undoing both setups has left %s", got)
	}
}
