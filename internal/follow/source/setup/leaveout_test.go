package setup

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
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
	forgetRecords(t, owner)
	pgtest.Exec(t, owner, `SELECT fanlight.set_option('left_out', ARRAY['public.a', ' public.b', 'public."ApiKey"', 'Public.Tokens', 'public.c '])`)
	for range 2 {
		install(t, owner, Options{})
		const want = `a b "ApiKey" tokens "c "`
		if got := queryText(t, pgtest.Connect(t, db), "SELECT string_agg(id::regclass::text, ' ' ORDER BY id) FROM fanlight.left_out() id"); got != want {
			t.Errorf("left out %s, want %s", got, want)
		}
	}
}

// leftOut names the tables that are left out.
func leftOut(t *testing.T, db string) string {
	t.Helper()
	return textOf(t, db, `SELECT concat(string_agg(id::regclass::text, ' ' ORDER BY id::regclass::text COLLATE "C")) FROM fanlight.left_out() id`)
}

// keepOptions is what the node that reads the log runs after each migration.
const keepOptions = "SELECT fanlight.keep_options()"

func TestATableStaysLeftOutUnderAnyName(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, owner := server.NewOwnedDatabase(t)
	pgtest.Exec(t, owner, `CREATE SCHEMA vault; CREATE SCHEMA other; CREATE TABLE cards (); CREATE TABLE vault.keys (); CREATE TABLE notes ();
		CREATE TABLE logs (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF logs FOR VALUES IN (1)`)
	options := Options{LeaveOut: []string{"public.cards", "vault.*", "public.logs"}}
	install(t, owner, options)
	const all = `"It's ""$list$""" cards logs part safe.keys safe.later`
	for _, step := range [][2]string{
		{"ALTER TABLE cards RENAME TO payment_cards", "logs part payment_cards vault.keys"},
		{"ALTER TABLE payment_cards SET SCHEMA other; CREATE TABLE cards ()", "cards logs other.payment_cards part vault.keys"},
		{"CREATE TABLE vault.later ();" + keepOptions + "; ALTER SCHEMA vault RENAME TO safe", "cards logs other.payment_cards part safe.keys safe.later"},
		{"ALTER TABLE logs DETACH PARTITION part", "cards logs other.payment_cards part safe.keys safe.later"},
		{`ALTER TABLE other.payment_cards SET SCHEMA public; ALTER TABLE payment_cards RENAME TO "It's ""$list$"""`, all},
	} {
		pgtest.Exec(t, owner, step[0])
		if got := leftOut(t, db); got != step[1] {
			t.Errorf("after %s: left out %s, want %s", step[0], got, step[1])
		}
	}
	install(t, owner, options)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))

	// On another server, the remembered OIDs are those of other tables.
	elsewhere := pgtest.Start(t)
	copied := elsewhere.NewDatabase(t)
	pgtest.Exec(t, copied, "DO $$ BEGIN FOR n IN 1..50 LOOP EXECUTE format('CREATE TABLE stranger%s (); CREATE SCHEMA gap%1$s', n); END LOOP; END $$")
	elsewhere.Run(t, "pg_restore", "--no-owner", "--no-acl", "--dbname="+copied, dump)
	if got := leftOut(t, copied); got != all {
		t.Errorf("on another server: left out %s, want %s", got, all)
	}

	// The dump brings back a table under a name that it had in between, beside the renamed one.
	pgtest.Exec(t, owner, "ALTER TABLE safe.keys SET SCHEMA public; ALTER TABLE keys RENAME TO secrets;"+keepOptions)
	server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname="+db, dump)
	if got := leftOut(t, db); got != all+" secrets" {
		t.Errorf("after a restore: left out %s, want %s secrets", got, all)
	}

	install(t, owner, Options{LeaveOut: []string{"public.logs"}})
	install(t, owner, Options{LeaveOut: []string{"public.logs", "vault.*"}})
	if got := leftOut(t, db); got != "logs part" {
		t.Errorf("after their patterns were taken off the list: left out %s", got)
	}
}

func TestNewLeftOutTablesMakeNoPublications(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE log_0 ()")
	install(t, db, Options{LeaveOut: []string{"public.log_*"}})
	for _, migration := range []string{"CREATE TABLE log_1 ()", "ALTER TABLE log_0 RENAME TO log_old", "DROP TABLE log_1"} {
		pgtest.Exec(t, db, migration+";"+keepOptions)
	}
	install(t, db, Options{LeaveOut: []string{"public.log_*"}})
	if got := textOf(t, db, "SELECT concat(count(*)) FROM fanlight.records WHERE lasting"); got != "1" {
		t.Errorf("%s publications hold options, want 1", got)
	}
}
