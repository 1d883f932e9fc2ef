package setup

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var (
	olderLists = Options{LeaveOut: []string{}, Claims: map[string]string{"app.user": "sub"}, Fixed: map[string]bool{"app.tenant": true}, Accepted: map[string]bool{"math": true}}
	newerLists = Options{LeaveOut: []string{"public.secrets"}, Claims: map[string]string{"app.tenant": "org"}, Fixed: map[string]bool{"app.region": true}, Accepted: map[string]bool{"word-lists": true}}
)

func wantNewerLists(t *testing.T, db, when string) {
	t.Helper()
	const want = `secrets {"app.tenant": "org"} {"app.region": true} {"word-lists": true}`
	got := leftOut(t, db) + textOf(t, db, "SELECT concat(' ', s -> 'setting_claims', ' ', s -> 'fixed_settings', ' ', s -> 'accepted') FROM fanlight.described_settings() s")
	if got != want {
		t.Errorf("%s: got %s, want %s", when, got, want)
	}
}

func TestARestoreKeepsNewerOptions(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for flag, undone := range map[string]bool{"--single-transaction": false, "--no-comments": false, "--no-publications": true, "--no-acl": true} {
		_, db := server.NewOwnedDatabase(t)
		pgtest.Exec(t, db, "CREATE TABLE secrets ()")
		dump := func() string {
			return server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
		}
		restore := func(file, when string) {
			t.Helper()
			server.Run(t, "pg_restore", "--clean", "--if-exists", "--exit-on-error", flag, "--dbname="+db, file)
			wantNewerLists(t, db, when+" with "+flag)
			pgtest.Exec(t, db, keepOptions)
		}
		install(t, db, olderLists)
		older := dump()
		if undone {
			testkit.Check(t, Undo(t.Context(), db))
		}
		install(t, db, newerLists)
		restore(older, "after an older dump")
		restore(dump(), "after a newer dump")
		restore(older, "after the older one again")
		install(t, db, Options{})
		wantNewerLists(t, db, "after another setup")
		testkit.Check(t, Undo(t.Context(), db))
		if got := textOf(t, db, "SELECT concat(count(*)) FROM pg_publication"); got != "0" {
			t.Errorf("undoing the setup left %s publications", got)
		}
	}
}

func TestADumpWithoutTheSchemaKeepsTheOptionsOrSaysSo(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE secrets ()")
	install(t, db, newerLists)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=fanlight", "--exclude-schema=auth", db))

	whole, bare := server.NewDatabase(t), server.NewDatabase(t)
	server.Run(t, "pg_restore", "--dbname="+whole, dump)
	install(t, whole, Options{})
	wantNewerLists(t, whole, "with comments")

	server.Run(t, "pg_restore", "--no-comments", "--dbname="+bare, dump)
	wantFailure(t, bare, Options{}, "--leave-out again")
	install(t, bare, newerLists)
	wantNewerLists(t, bare, "without comments")
}

func TestAnotherRoleCannotChooseOptions(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE secrets (); CREATE ROLE maker; GRANT CREATE ON DATABASE postgres TO maker")
	install(t, db, newerLists)
	pgtest.Exec(t, db, `SET ROLE maker; CREATE PUBLICATION fanlight_options_99999999999999999;
		COMMENT ON PUBLICATION fanlight_options_99999999999999999 IS '{"number": 99999999999999999, "lists": {}}'`)
	wantNewerLists(t, db, "beside another role's publication")
}

func TestANoteOnThePublicationLosesNoOption(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE secrets ()")
	install(t, db, newerLists)
	for _, note := range []string{"ask the platform team", "[1]", "{}"} {
		name := textOf(t, db, "SELECT concat(max(pubname)) FROM pg_publication")
		pgtest.Exec(t, db, "COMMENT ON PUBLICATION "+name+" IS "+literal(note))
		wantNewerLists(t, db, "under "+note)
		pgtest.Exec(t, db, keepOptions)
		if got := textOf(t, db, "SELECT obj_description(oid, 'pg_publication') FROM pg_publication ORDER BY pubname DESC LIMIT 1"); !strings.Contains(got, "public.secrets") {
			t.Errorf("after %s, the newest publication has %s", note, got)
		}
	}
}

func TestASettingIsNotBothMappedAndFixed(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE secrets ()")
	install(t, db, newerLists)
	wantFailure(t, db, Options{Fixed: olderLists.Fixed}, "app.tenant would be both")
	wantFailure(t, db, Options{Claims: map[string]string{"app.region": "region"}}, "app.region would be both")
	wantNewerLists(t, db, "after the refusals")
}

func TestAnEarlierReleasesPatternIsNotDroppedUnasked(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE secrets (); CREATE TABLE cards ()")
	install(t, db, newerLists)
	pgtest.Exec(t, db, "SELECT fanlight.set_option('left_out', '{public.secrets,public.cards}')")
	wantFailure(t, db, Options{}, "leaves out public.cards")
	install(t, db, Options{LeaveOut: newerLists.LeaveOut})
	install(t, db, Options{})
	wantNewerLists(t, db, "after the list was given again")
}
