package setup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/planner"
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

func TestATableThatNobodySawUnderItsLeftOutNameStaysOut(t *testing.T) {
	t.Parallel()
	db, owner := pgtest.Start(t, "autovacuum=off").NewOwnedDatabase(t) // Its snapshot would keep one case's dead rows for the next.
	pgtest.Exec(t, owner, `CREATE SCHEMA vault; CREATE SCHEMA other; CREATE SCHEMA third; CREATE TABLE report (); CREATE TABLE third.pins ();
		CREATE TABLE logs (n int, body text) PARTITION BY LIST (n); CREATE TABLE third.base (secret text)`)
	pgtest.Exec(t, db, "CREATE ROLE keeper ROLE "+textOf(t, owner, "SELECT quote_ident(current_user)")+"; GRANT CREATE ON SCHEMA public TO keeper")
	install(t, owner, Options{LeaveOut: []string{"public.cards", `public."Key_"*`, "vault.*", "public.logs", "third.pins", "third.base"}})
	for _, c := range []struct {
		migration, table string
		out              bool
	}{
		{"CREATE TABLE cards (id int PRIMARY KEY); ALTER TABLE cards RENAME TO a", "a", true},
		{"CREATE TABLE cards (id int PRIMARY KEY); COMMIT; ALTER TABLE cards RENAME TO b", "b", true},
		{"CREATE TABLE cards AS SELECT 1 id; ALTER TABLE cards RENAME TO c; ALTER TABLE c ADD PRIMARY KEY (id)", "c", true},
		{`CREATE TABLE "Key_1" (id int CONSTRAINT own PRIMARY KEY); ALTER TABLE "Key_1" RENAME TO d`, "d", true},
		{"CREATE TABLE vault.e (); ALTER TABLE vault.e SET SCHEMA public", "e", true},
		{"CREATE TABLE f PARTITION OF logs FOR VALUES IN (1); ALTER TABLE logs DETACH PARTITION f", "f", true},
		{"CREATE TABLE g (body text, n int); ALTER TABLE logs ATTACH PARTITION g DEFAULT; COMMIT; ALTER TABLE logs DETACH PARTITION g", "g", true},
		{"CREATE TABLE h (more int) INHERITS (third.base); ALTER TABLE h NO INHERIT third.base", "h", true},
		{"CREATE TABLE i (id serial PRIMARY KEY); ALTER TABLE i ADD x int, ENABLE ROW LEVEL SECURITY; GRANT SELECT ON i TO PUBLIC", "i", false},
		{"CREATE TABLE draft (id int PRIMARY KEY); ALTER TABLE draft RENAME TO j", "j", true},
		{"CREATE TABLE k (LIKE logs INCLUDING ALL)", "k", false},
		{"CREATE TABLE k2 (n serial PRIMARY KEY, body text NOT NULL DEFAULT '', more int); GRANT SELECT ON k2 TO PUBLIC", "k2", false},
		{"CREATE TABLE k3 PARTITION OF logs (n DEFAULT 3, body DEFAULT '') FOR VALUES IN (3); ALTER TABLE logs DETACH PARTITION k3", "k3", true},
		{"CREATE TABLE k4 PARTITION OF logs FOR VALUES IN (4); ALTER TABLE logs DETACH PARTITION k4; ALTER TABLE k4 ALTER n SET DEFAULT 4", "k4", true},
		{"CREATE TABLE l (); ALTER TABLE l OWNER TO keeper", "l", false},
		{"CREATE TABLE other.draft (); ALTER TABLE other.draft RENAME TO m", "other.m", false},
		{"CREATE TABLE third.draft (); ALTER TABLE third.draft RENAME TO n", "third.n", false},
		{"CREATE TABLE other.o ();" + keepOptions + "; ALTER TABLE other.o SET SCHEMA public", "o", false},
		{"CREATE TABLE draft (); DROP TABLE report; ALTER TABLE draft RENAME TO report", "report", false},
		{"CREATE TABLE other.report (); DROP TABLE report; ALTER TABLE other.report SET SCHEMA public", "report", false},
		{"CREATE TABLE vault.p (); ALTER SCHEMA vault RENAME TO safe", "safe.p", true},
		{"CREATE TABLE first (id int PRIMARY KEY); ALTER TABLE first RENAME TO cards; ALTER TABLE cards RENAME TO q", "q", true},
		{`CREATE TABLE r (id int CONSTRAINT "PK_r" PRIMARY KEY, body text); ALTER TABLE r OWNER TO keeper`, "r", false},
		{"CREATE SCHEMA tenant; CREATE TABLE tenant.jobs (); GRANT USAGE ON SCHEMA tenant TO PUBLIC", "tenant.jobs", false},
		{"CREATE SCHEMA kept; CREATE TABLE kept.jobs (); ALTER SCHEMA kept OWNER TO keeper", "kept.jobs", false},
		{"CREATE TABLE cards (); ALTER TABLE cards RENAME TO s; ALTER TABLE s SET SCHEMA other", "other.s", true},
		{"CREATE SCHEMA vault; CREATE TABLE vault.t (); ALTER SCHEMA vault RENAME TO fourth", "fourth.t", true},
		{"CREATE SCHEMA fifth; GRANT USAGE ON SCHEMA fifth TO PUBLIC; CREATE TABLE fifth.u ()", "fifth.u", false},
		{"CREATE TABLE v (id serial PRIMARY KEY, body text); ALTER TABLE v OWNER TO keeper", "v", false},
		{"CREATE TABLE tags (n int PRIMARY KEY, name text); GRANT SELECT (n, name) ON tags TO PUBLIC", "tags", false},
		{"CREATE TABLE w (); ALTER TABLE w ADD n int, ADD name text", "w", false},
		{"CREATE TABLE x PARTITION OF logs DEFAULT; ALTER TABLE logs DETACH PARTITION x; ALTER TABLE logs ADD more date", "x", true},
		{"CREATE TABLE pairs (a uuid, b uuid); ALTER TABLE pairs ADD PRIMARY KEY (a, b)", "pairs", false},
		{"CREATE TABLE y PARTITION OF logs DEFAULT; ALTER TABLE logs DETACH PARTITION y; DROP TABLE logs", "y", true},
	} {
		for _, step := range []string{c.migration, keepOptions} {
			pgtest.Exec(t, owner, step)
			if all := leftOut(t, db); slices.Contains(strings.Fields(all), c.table) != c.out {
				t.Errorf("after %s: left out %s, but for %s want %t", step, all, c.table, c.out)
			}
		}
	}
}

func TestALeftOutNameWhoseTracesAreErasedIsNoticed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const (
		owned    = "CREATE TABLE a (id int); ALTER TABLE a OWNER TO anon;"
		renamed  = "CREATE TABLE cards (id int); ALTER TABLE cards RENAME TO a; ALTER TABLE a OWNER TO anon"
		parents  = "CREATE TABLE logs (n int) PARTITION BY LIST (n); CREATE TABLE old (n int) PARTITION BY LIST (n)"
		detached = "CREATE TABLE a PARTITION OF logs DEFAULT; ALTER TABLE logs DETACH PARTITION a;"
	)
	for _, c := range []struct{ pattern, before, migration, open, want string }{
		{pattern: "public.cards", migration: renamed, want: "a"},
		{pattern: "*.cards", migration: renamed, want: "a"},
		{pattern: "public.card*", migration: renamed, want: "a"},
		{pattern: "public.cards", migration: renamed, open: "CREATE TABLE other ()", want: "a"},
		{pattern: "public.cards", migration: renamed + "; ALTER TABLE a ADD PRIMARY KEY (id)", want: "a"},
		{pattern: "public.cards", before: "CREATE TABLE p (id int) PARTITION BY LIST (id)", migration: renamed + "; ALTER TABLE p ATTACH PARTITION a DEFAULT", want: "a"},
		{pattern: "public.cards", before: "CREATE SCHEMA s", want: "s.a",
			migration: "CREATE TABLE cards (id int); ALTER TABLE cards RENAME TO a; ALTER TABLE a ADD PRIMARY KEY (id); ALTER TABLE a SET SCHEMA s"},
		{pattern: "vault*.*", migration: "CREATE SCHEMA vault; CREATE TABLE vault.a (); ALTER SCHEMA vault RENAME TO s; GRANT USAGE ON SCHEMA s TO anon", want: "s.a"},
		{pattern: "vault.*", migration: "CREATE SCHEMA vault; CREATE TABLE vault.a (); ALTER SCHEMA vault RENAME TO s; GRANT USAGE ON SCHEMA s TO anon", want: "s.a"},
		{pattern: "public.logs", before: parents, migration: detached + "ALTER TABLE old ATTACH PARTITION a DEFAULT", want: "a logs"},
		{pattern: "public.logs", before: parents, migration: detached + "ALTER TABLE a RENAME n TO m", want: "a logs"},

		{pattern: "public.old", before: parents, migration: detached + "ALTER TABLE a RENAME n TO m", want: "old"},
		{pattern: "public.card*", migration: owned + "CREATE TABLE cards (id serial PRIMARY KEY); ALTER TABLE cards ALTER id TYPE int8, OWNER TO anon", want: "cards"},
		{pattern: "public.card*", before: "CREATE TABLE cards (id int PRIMARY KEY)", migration: owned + "DROP TABLE cards"},
		{pattern: "public.card*", before: "CREATE TABLE cards (id int PRIMARY KEY, year int UNIQUE)", migration: owned + "ALTER TABLE cards DROP year", want: "cards"},
		{pattern: "public.card*", before: "CREATE TABLE cards ()", migration: "DROP TABLE cards;" + keepOptions + ";" + owned},
		{pattern: "public.cards", before: parents + "; CREATE TABLE cards (); CREATE TABLE b ()", migration: "DROP TABLE cards;" + keepOptions + `;
			CREATE TABLE a PARTITION OF logs DEFAULT; ALTER TABLE a OWNER TO anon; CREATE TABLE next (); DROP TABLE b; ALTER TABLE next RENAME TO b;
			CREATE TABLE c (id int PRIMARY KEY); ALTER TABLE c OWNER TO anon`},
		{pattern: "public.*_secret", migration: owned + "ALTER TABLE a ALTER id TYPE int8"},
		// These fill pages, so that a new owner gives their rows new entries in the indexes too.
		{pattern: "vault*.*_secret", migration: `DO $$ BEGIN FOR n IN 1..150 LOOP EXECUTE format(
			'CREATE SCHEMA vault%1$s; CREATE TABLE vault%1$s.a (); CREATE SCHEMA s%1$s; CREATE TABLE s%1$s.a_secret ()', n); END LOOP;
			FOR n IN 1..150 LOOP EXECUTE format('ALTER TABLE vault%1$s.a OWNER TO anon; GRANT USAGE ON SCHEMA s%1$s TO anon', n); END LOOP; END $$`},
		{pattern: "public.cards", migration: owned, open: "CREATE TABLE cards ()"},
		{pattern: "vault.*", migration: "CREATE SCHEMA s; CREATE TABLE s.a (); CREATE SCHEMA vault; GRANT USAGE ON SCHEMA s, vault TO anon"},
	} {
		db := server.NewDatabase(t)
		pgtest.Exec(t, db, c.before)
		install(t, db, Options{LeaveOut: []string{c.pattern}})
		other := pgtest.Connect(t, db)
		queryText(t, other, "pg_create_logical_replication_slot(current_database(), 'pgoutput', temporary => true)")
		pgtest.Exec(t, db, c.migration)
		_, err := other.Exec(t.Context(), "BEGIN;"+c.open)
		testkit.Check(t, err)
		for range 2 {
			if got := leftOut(t, db); got != c.want {
				t.Errorf("under %s, after %s: left out %q, want %q", c.pattern, c.migration, got, c.want)
			}
			pgtest.Exec(t, db, keepOptions)
		}
		testkit.Check(t, other.Close(t.Context()))
	}
}

func TestARenameThatANewOwnerHidesIsNoticedWithoutASlot(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "autovacuum=off").NewDatabase(t) // Its snapshot would keep dead rows as a slot does.
	install(t, db, Options{LeaveOut: []string{"public.cards"}})
	pgtest.Exec(t, db, "CREATE TABLE cards (id int); ALTER TABLE cards RENAME TO a; ALTER TABLE a OWNER TO anon")
	var published error
	if leftOut(t, db) != "a" {
		published = errors.New("a table that was made under a matching name is not left out")
	}
	testkit.KnownBug(t, "known-7", published)
}

func TestARestoreForgetsNoTableThatIsLeftOut(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, other := server.NewDatabase(t), server.NewDatabase(t)
	dump := func(db string) string {
		return server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
	}
	wantAfter := func(file, want string) {
		t.Helper()
		server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname="+db, file)
		for range 2 {
			if got := leftOut(t, db) + textOf(t, db, "SELECT concat(fanlight.option('settings'))"); got != want {
				t.Errorf("the tables and settings are %s, want %s", got, want)
			}
			pgtest.Exec(t, db, keepOptions)
		}
	}
	for _, each := range []string{db, other} {
		pgtest.Exec(t, each, "CREATE TABLE cards (n int) PARTITION BY LIST (n); CREATE TABLE logs ()")
	}
	install(t, db, Options{LeaveOut: []string{"public.cards", "public.pins"}, Claims: map[string]string{"app.user": "sub"}})
	pgtest.Exec(t, db, "CREATE TABLE pins (id int PRIMARY KEY); ALTER TABLE pins RENAME TO unseen")
	older := dump(db)
	for _, step := range []string{"CREATE TABLE part PARTITION OF cards DEFAULT", "ALTER TABLE cards DETACH PARTITION part", "ALTER TABLE part ALTER n SET DEFAULT 1"} {
		pgtest.Exec(t, db, step+";"+keepOptions)
	}
	wantAfter(older, "cards part unseen{app.user=sub}")

	install(t, other, Options{LeaveOut: []string{"public.logs"}, Claims: map[string]string{"app.user": "email"}})
	wantAfter(dump(other), "cards logs part unseen{app.user=sub}")
	install(t, db, Options{LeaveOut: []string{"public.pins"}})
	if got := leftOut(t, db); got != "unseen" {
		t.Errorf("after a setup with a shorter list, left out %s", got)
	}
}

func TestOptionsComeBackFromANodeUnlessASetupHasChangedThem(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE secrets (); CREATE TABLE logs ()")
	install(t, db, olderLists)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	install(t, db, newerLists)
	recall := "SELECT concat(fanlight.recall_options(" + literal(textOf(t, db, "SELECT concat(fanlight.options_to_remember())")) + ", false))"
	restore := func() {
		pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
		pgtest.Exec(t, server.URL(), "COMMENT ON ROLE fanlight_test1 IS NULL") // As on another server.
		server.Run(t, "pg_restore", "--create", "--dbname="+server.URL(), dump)
	}
	for when, before := range map[string]func(){"at once": func() {}, "after a plain setup": func() { install(t, db, Options{}) }} {
		restore()
		before()
		if got := textOf(t, db, recall) + textOf(t, db, recall); got != "tf" {
			t.Errorf("%s: two calls gave %s, want tf", when, got)
		}
		wantNewerLists(t, db, when)
	}
	restore()
	for _, list := range [][]string{{"public.logs"}, nil} {
		install(t, db, Options{LeaveOut: list})
		textOf(t, db, recall)
		if got := leftOut(t, db); strings.Contains(got, "secrets") {
			t.Errorf("after a setup with %v, left out %s", list, got)
		}
		testkit.Check(t, Undo(t.Context(), db))
	}
}

func TestOptionsComeBackFromTheServerIfNoNodeRemembersThem(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE secrets (); CREATE TABLE logs ()")
	install(t, db, olderLists)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	engine := install(t, db, newerLists)
	for who, recall := range map[string]func(){
		"a node with an empty disk": func() { pgtest.Exec(t, engine, "SELECT fanlight.recall_options(NULL, false)") },
		"a plain setup":             func() { install(t, db, Options{KeepPassword: true}) },
	} {
		pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
		server.Run(t, "pg_restore", "--create", "--dbname="+server.URL(), dump)
		recall()
		wantNewerLists(t, db, "after "+who)
	}
	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
	pgtest.Exec(t, server.URL(), "CREATE DATABASE test1")
	if got := textOf(t, install(t, db, Options{}), "SELECT concat(fanlight.option('left_out'))"); got != "{}" {
		t.Errorf("a new database of that name leaves out %s", got)
	}

	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
	pgtest.Exec(t, server.URL(), "COMMENT ON ROLE fanlight_test1 IS NULL") // As on another server.
	server.Run(t, "pg_restore", "--create", "--dbname="+server.URL(), dump)
	install(t, db, Options{})
	var published error
	if !strings.Contains(leftOut(t, db), "secrets") {
		published = errors.New("the options are the dump's")
	}
	testkit.KnownBug(t, "known-32", published)
	install(t, db, newerLists)
	wantNewerLists(t, db, "once they were given again")
}

func TestOptionsComeBackFromTheServerIfNodesHaveNoRole(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, owner := server.NewOwnedDatabase(t)
	_, other := server.NewOwnedDatabase(t)
	pgtest.Exec(t, owner, "CREATE TABLE secrets (); CREATE TABLE logs ()")
	install(t, owner, olderLists)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	if install(t, owner, newerLists) != owner {
		t.Fatal("nodes have a role")
	}
	pgtest.Exec(t, owner, "ALTER ROLE app IN DATABASE template0 RESET ALL;"+keepOptions) // A login that has replaced another has no copy at first.
	install(t, other, Options{LeaveOut: []string{"public.logs", `"it's, ""é\".*`}})
	for who, recall := range map[string]func(){
		"a node with an empty disk": func() { pgtest.Exec(t, owner, "SELECT fanlight.recall_options(NULL, false)") },
		"a plain setup":             func() { install(t, owner, Options{}) },
	} {
		pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
		server.Run(t, "pg_restore", "--create", "--dbname="+server.URL(), dump)
		recall()
		wantNewerLists(t, db, "after "+who)
	}
	testkit.Check(t, Undo(t.Context(), owner))
	if got := textOf(t, other, "SELECT concat(bool_and(options = fanlight.options_to_remember())) FROM fanlight.options_on_logins()"); got != "t" {
		t.Error("the other database has lost its copy")
	}
	testkit.Check(t, Undo(t.Context(), other))
	if got := textOf(t, db, "SELECT concat(array_agg(setconfig)) FROM pg_db_role_setting"); got != "" {
		t.Errorf("undoing both setups has left %s", got)
	}
}

func TestOptionsOutlastADumpOfTheReleaseWithEventTriggers(t *testing.T) {
	t.Parallel()
	released, err := os.ReadFile("testdata/4179e33.sql")
	testkit.Check(t, err)
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE secrets ();"+string(released))
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	install(t, db, newerLists)
	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
	server.Run(t, "pg_restore", "--create", "--dbname="+server.URL(), dump)
	install(t, db, Options{})
	wantNewerLists(t, db, "after the setup")
}

func TestASequenceShowsTheFirstNameWithoutASlot(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE known (); CREATE SEQUENCE cards_lent_seq")
	install(t, db, Options{LeaveOut: []string{"public.cards"}})
	pgtest.Exec(t, db, `CREATE TABLE cards (id serial CONSTRAINT pk PRIMARY KEY); ALTER TABLE cards RENAME TO a; ALTER TABLE a OWNER TO anon;
		CREATE TABLE cards (id int GENERATED ALWAYS AS IDENTITY); DROP TABLE known; ALTER TABLE cards RENAME TO known;
		CREATE TABLE b (id serial PRIMARY KEY, lent int); ALTER SEQUENCE cards_lent_seq OWNED BY b.lent; ALTER TABLE b OWNER TO anon`)
	if got := leftOut(t, db); got != "a known" {
		t.Errorf("left out %q, want a and known", got)
	}
}

func TestADescriptionRefusesWhatNodesDoForAColumnThatIsLeftOut(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, `CREATE TABLE users (id int PRIMARY KEY, ssn text); CREATE TABLE accounts (iban text PRIMARY KEY, name text);
		CREATE TABLE notes (id int PRIMARY KEY, author text); ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (author = 'ann');
		GRANT SELECT ON users, notes, accounts TO authenticated`)
	install(t, db, Options{LeaveOut: []string{"public.users.ssn", "public.notes.author", "public.accounts.iban"}})
	cat, err := Describe(t.Context(), db)
	testkit.Check(t, err)
	for sql, refused := range map[string]bool{"TABLE users": true, "SELECT id FROM notes": true, "SELECT name FROM accounts": true, "SELECT id FROM users": false} {
		if _, err := planner.Live(cat, "authenticated", sql); strings.Contains(fmt.Sprint(err), "--leave-out") != refused || (err != nil) != refused {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}

func leftOutColumns(t *testing.T, db string) string {
	return textOf(t, db, `SELECT concat(string_agg(id::regclass || '.' || field, ' ' ORDER BY id::regclass::text, field))
		FROM fanlight.left_out_parts(fanlight.option('left_out'), true)`)
}

func TestARestoreRevealsNothingThatWasRenamedWhileNoNodeRan(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, `CREATE SCHEMA audit; CREATE TABLE audit.log (); CREATE TABLE audit.keys (id int PRIMARY KEY); CREATE TABLE notes ();
		CREATE TABLE users (old int, id int, ssn text, name text); CREATE TABLE staff (id int, ssn text, name text); CREATE TABLE guests (id int PRIMARY KEY, ssn text);
		CREATE TABLE members (id int, ssn text, city text); CREATE TABLE owners (id int, name text, ssn text, city text); CREATE TABLE pupils (old int, id int, ssn text)`)
	install(t, db, Options{LeaveOut: []string{"audit.*", "public.users.ssn", "public.staff.ssn", "public.guests.ssn",
		"public.members.ssn", "public.owners.ssn", "public.pupils.ssn"}})
	pgtest.Exec(t, db, `ALTER TABLE audit.log SET SCHEMA public; ALTER TABLE audit.keys SET SCHEMA public; ALTER TABLE keys RENAME TO codes; CREATE TABLE jobs ();
		ALTER TABLE users DROP old; ALTER TABLE users RENAME ssn TO tax_id; ALTER TABLE staff DROP ssn;
		ALTER TABLE guests RENAME ssn TO tax_id; ALTER TABLE guests ADD name text; ALTER TABLE guests RENAME TO visitors;
		ALTER TABLE members RENAME ssn TO plain; ALTER TABLE members ADD ssn bytea; ALTER TABLE pupils DROP old, ADD note text;
		ALTER TABLE owners DROP name, ADD name jsonb; ALTER TABLE owners RENAME ssn TO tax_id`)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
	server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname="+db, dump)
	for range 2 {
		if got, want := leftOut(t, db)+", "+leftOutColumns(t, db),
			"codes log, members.plain members.ssn owners.id owners.tax_id pupils.ssn users.tax_id visitors.tax_id"; got != want {
			t.Errorf("left out %s, want %s", got, want)
		}
		pgtest.Exec(t, db, keepOptions)
	}
}

func TestADroppedPartitionThatIsRestoredByItselfStaysOut(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	for _, table := range []string{"events", "payments"} {
		pgtest.Exec(t, db, "CREATE TABLE "+table+" (id int, card text) PARTITION BY RANGE (id); CREATE TABLE "+table+"_1 PARTITION OF "+table+" DEFAULT")
	}
	install(t, db, Options{LeaveOut: []string{"public.events", "public.payments.card"}})
	for _, step := range []string{"DROP TABLE events_1, payments_1", "CREATE TABLE jobs ()"} {
		pgtest.Exec(t, db, step+";"+keepOptions)
	}
	if got := textOf(t, db, "SELECT concat(count(*)) FROM fanlight.records WHERE lasting"); got != "1" {
		t.Errorf("there are %s publications of options", got)
	}
	pgtest.Exec(t, db, "CREATE TABLE events_1 (id int, card text); CREATE TABLE payments_1 (id int, card text)")
	for range 2 {
		if got, want := leftOut(t, db)+", "+leftOutColumns(t, db), "events events_1, payments.card payments_1.card"; got != want {
			t.Errorf("left out %s, want %s", got, want)
		}
		pgtest.Exec(t, db, keepOptions)
	}
}

func TestNoSettingComesBackFromAStagingCopy(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	copyOf := func(db string) string {
		copied := server.NewDatabase(t)
		server.Run(t, "pg_restore", "--dbname="+copied, server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db)))
		return copied
	}
	record := func(db string) string { return literal(textOf(t, db, "SELECT concat(fanlight.options_to_remember())")) }
	for want, claims := range map[string]map[string]string{"{}": nil, "{app.tenant=org}": {"app.tenant": "org"}} {
		first := server.NewDatabase(t)
		install(t, first, Options{Claims: claims})
		moved := copyOf(first)
		install(t, moved, Options{})
		for _, real := range []string{first, moved} {
			staging := copyOf(real)
			install(t, staging, Options{Claims: map[string]string{"app.tenant": "anything"}})
			recall := "SELECT concat(fanlight.recall_options(" + record(staging) + ", false))"
			pgtest.Exec(t, real, recall)
			renewed := record(real)
			pgtest.Exec(t, real, recall)
			if got := textOf(t, real, "SELECT concat(fanlight.option('settings'))"); got != want || record(real) != renewed {
				t.Errorf("the settings are %s, want %s, or the record keeps changing", got, want)
			}
			if textOf(t, real, "SELECT concat("+renewed+"::jsonb #> '{changed,settings}' > "+record(staging)+"::jsonb #> '{changed,settings}')") != "t" {
				t.Error("nodes would remember the staging database's settings as the later")
			}
		}
	}
}

func TestARestoreRevealsNothingThatIsNowListedUnderAnotherName(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE users (id int, ssn text, phone text); CREATE TABLE cards (); CREATE TABLE logs ()")
	install(t, db, Options{LeaveOut: []string{"public.users.ssn", "public.users.phone", "public.cards", "public.logs"}})
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
	pgtest.Exec(t, db, "ALTER TABLE users RENAME ssn TO tax_id; ALTER TABLE cards RENAME TO wallets")
	install(t, db, Options{LeaveOut: []string{"public.users.tax_id", "public.wallets"}})
	server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname="+db, dump)
	for range 2 {
		if got, want := leftOut(t, db)+", "+leftOutColumns(t, db), "cards wallets, users.ssn"; got != want {
			t.Errorf("left out %s, want %s", got, want)
		}
		pgtest.Exec(t, db, keepOptions)
	}
}

func TestNoReaderThatHoldsAllColumnsRunsWhileOneIsLeftOut(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE users (id int, ssn text)")
	mayRun := func(pattern string) bool {
		install(t, db, Options{LeaveOut: []string{pattern}})
		_, err := pgtest.Connect(t, db).Exec(t.Context(), "SELECT fanlight.check_release()")
		return err == nil
	}
	if !mayRun("public.users") || mayRun("public.users.ssn") {
		t.Error("an earlier release is refused for a table, or taken for a column")
	}
	pgtest.Exec(t, db, `UPDATE pg_proc SET prosrc = regexp_replace(prosrc, '-- Edition \d+', '-- Edition 2') WHERE proname = 'mark_restart_point'`)
	for range 2 {
		if !mayRun("public.users.ssn") {
			t.Error("a rolling upgrade would stop the release that leaves columns out")
		}
	}
}

func TestANewNeighbourRevealsNoRenamedColumn(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE users (id int, tax_id text, name jsonb)") // It is restored, and was (id, a, b, name, ssn).
	install(t, db, Options{})
	var wrong error
	if textOf(t, db, "SELECT concat('tax_id' IN (SELECT fanlight.columns_in_place('users'::regclass, 'ssn', 5::int2, ARRAY['name', '']::name[])))") != "t" {
		wrong = errors.New("the renamed column is published")
	}
	testkit.KnownBug(t, "known-32", wrong)
}
