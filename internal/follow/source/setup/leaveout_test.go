package setup

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestLeaveOutReadsNamesAsTheyAreUsuallyWritten(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	conn := pgtest.Connect(t, db)
	pgtest.Exec(t, db, `CREATE TABLE cards (); CREATE TABLE "ApiKey" (); CREATE TABLE "a""b. c" ()`)
	for pattern, want := range map[string]string{
		" public.cards\r": "cards", "PUBLIC.Cards": "cards", `"public" . cards`: "cards", `public."Cards"`: "",
		`public."ApiKey"`: `"ApiKey"`, "public.ApiKey": `"ApiKey"`, `public."Api"*`: `"ApiKey"`, `public."a""b. c"`: `"a""b. c"`,
	} {
		install(t, db, Options{LeaveOut: []string{pattern}})
		if got := queryText(t, conn, "SELECT array_to_string(ARRAY(SELECT fanlight.left_out()::regclass), ' ')"); got != want {
			t.Errorf("%q left out %q, want %q", pattern, got, want)
		}
	}
}

// 5b3f869 stored each part as it was given.
func TestAListFromAnEarlierReleaseIsReadLikeANewOne(t *testing.T) {
	t.Parallel()
	db, owner := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, owner, `CREATE TABLE a (); CREATE TABLE b (); CREATE TABLE "ApiKey" (); CREATE TABLE apikey (); CREATE TABLE tokens (); CREATE TABLE "c " ()`)
	install(t, owner, Options{})
	pgtest.Exec(t, owner, `SELECT fanlight.set_option('left_out', ARRAY['public.a', ' public.b', 'public."ApiKey"', 'Public.Tokens', 'public.c '])`)
	for range 2 {
		install(t, owner, Options{})
		const want = `a b "ApiKey" tokens "c "`
		if got := queryText(t, pgtest.Connect(t, db), "SELECT string_agg(id::regclass::text, ' ' ORDER BY id) FROM fanlight.left_out() id"); got != want {
			t.Errorf("left out %s, want %s", got, want)
		}
	}
}

func TestARestoreKeepsANewerLeaveOutList(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, options := server.NewDatabase(t), Options{LeaveOut: []string{"public.secrets"}}
	pgtest.Exec(t, db, "CREATE TABLE secrets ()")
	install(t, db, Options{})
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	install(t, db, options)
	server.Run(t, "pg_restore", "--clean", "--single-transaction", "--dbname="+db, dump)
	leftOut := func() error {
		return pgtest.Connect(t, db).QueryRow(t.Context(), "SELECT FROM fanlight.left_out()").Scan()
	}
	testkit.KnownBug(t, "restore-takes-back-options", leftOut())
	install(t, db, options)
	testkit.Check(t, leftOut())
}
