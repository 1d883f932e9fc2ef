package setup

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestMappedSettingsOutlastADumpWithoutComments(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	claims := map[string]string{"app.tenant": "tenant", "app.odd": `it's.$list$\n`}
	for _, asOwner := range []bool{false, true} {
		db, owner := server.NewOwnedDatabase(t)
		if asOwner {
			db = owner
		}
		expect := func(when string, want map[string]string) {
			t.Helper()
			wantClaims(t, db, fmt.Sprintf("as owner %v, %s", asOwner, when), want)
		}
		restore := func() {
			dump := server.Run(t, "pg_dump", "--format=custom", "--no-comments", "--schema=fanlight", db)
			server.Run(t, "pg_restore", "--clean", "--single-transaction", "--dbname="+db, server.WriteFile(t, "dump", dump))
		}
		install(t, db, Options{Claims: claims})
		restore()
		expect("after the restore", claims)
		install(t, db, Options{})
		expect("after another setup", claims)
		install(t, db, Options{Claims: map[string]string{}})
		restore()
		expect("after the list was emptied", nil)

		// 5b3f869 kept only the comment.
		pgtest.Exec(t, db, "DROP FUNCTION IF EXISTS fanlight.option_settings;"+comment(claims))
		expect("before an upgrade", claims)
		install(t, db, Options{})
		restore()
		expect("after an upgrade and a restore", claims)
	}
}

func wantClaims(t *testing.T, db, when string, want map[string]string) {
	t.Helper()
	described, err := Describe(t.Context(), db)
	testkit.Check(t, err)
	if !maps.Equal(described.SettingClaims, want) {
		t.Errorf("%s: got %q, want %q", when, described.SettingClaims, want)
	}
}

func textOf(t *testing.T, db, query string) (text string) {
	t.Helper()
	testkit.Check(t, pgtest.Connect(t, db).QueryRow(t.Context(), query).Scan(&text))
	return text
}

func TestTheSchemaIsCommittedWithItsMappedSettings(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	claims := map[string]string{"app.tenant": "tenant"}
	install(t, db, Options{Claims: claims})
	wantClaims(t, db, "after the setup", claims)
	// The comment is written outside any subtransaction, and so is the schema.
	together := textOf(t, db, `SELECT concat(n.xmin = d.xmin) FROM pg_namespace n
		JOIN pg_description d ON objoid = n.oid AND classoid = n.tableoid WHERE nspname = 'fanlight'`)
	if together != "t" {
		t.Error("nodes could find the schema without the list")
	}
}

func TestADumpWithOtherLineEndsRestoresTheSameSetup(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.URL()
	pgtest.Exec(t, db, `CREATE ROLE reader; CREATE TABLE files (id int PRIMARY KEY, tenant text); CREATE TABLE cards (id int PRIMARY KEY);
		CREATE POLICY own ON files USING (tenant = current_setting('app.tenant')); ALTER TABLE files ENABLE ROW LEVEL SECURITY;
		CREATE VIEW pairs AS SELECT f.id, c.id AS card FROM files f JOIN cards c USING (id); GRANT SELECT ON files, cards, pairs TO reader;
		ALTER ROLE reader SET intervalstyle = iso_8601; ALTER ROLE reader SET array_nulls = off; ALTER ROLE reader SET role = reader`)
	claims := map[string]string{"app.tenant": "tenant", "app.user": "sub", "jwt.claims.*": "*", "z.last": "a claim"}
	install(t, db, Options{Claims: claims, LeaveOut: []string{"public.cards", "archive.*"}})
	pgtest.Exec(t, db, `SELECT fanlight.serve_roles('{reader,other}'), fanlight.keep_control(3, 4, '{"reader": "a"}')`)
	dump := server.Run(t, "pg_dump", "--clean", "--schema=fanlight", db)
	restored := func(lineEnd string) string {
		file := server.WriteFile(t, "dump", bytes.ReplaceAll(dump, []byte("\n"), []byte(lineEnd)))
		server.Run(t, "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file="+file, db)
		pgtest.Exec(t, db, "SELECT fanlight.restore_control()")
		return textOf(t, db, `SELECT concat(fanlight.document(), fanlight.bearing_settings(), obj_description('fanlight.lease'::regclass, 'pg_class'),
			ARRAY(SELECT concat(fanlight.option(name)) FROM unnest('{engine,home,left_out,roles,settings,uncapped}'::text[]) name))`)
	}
	if want, got := restored("\n"), restored("\r\n"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	wantClaims(t, db, "after the restore", claims)
	install(t, db, Options{})
	wantClaims(t, db, "after another setup", claims)
}

func TestOnlyAListReplacesTheMappedSettings(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	claims := map[string]string{"app.tenant": "tenant", "app.user": "sub"}
	for text, want := range map[string]map[string]string{
		"@omit":                          claims,
		" \n":                            claims,
		"owner=platform":                 claims,
		"https://wiki.example/?page=1":   claims,
		"@omit\nApp.User=email":          {"app.tenant": "tenant", "app.user": "email"},
		"app.org=org":                    {"app.org": "org"},
		"\n  a.b= c \r\n\ta.d=e\ra.f=g ": {"a.b": "c", "a.d": "e", "a.f": "g"},
	} {
		install(t, db, Options{Claims: claims})
		pgtest.Exec(t, db, "COMMENT ON SCHEMA fanlight IS '"+text+"'")
		wantClaims(t, db, text, want)
		install(t, db, Options{})
		wantClaims(t, db, text+", and a setup", want)
		if got := textOf(t, db, "SELECT obj_description('fanlight'::regnamespace, 'pg_namespace')"); got != text {
			t.Errorf("the setup changed the comment %q to %q", text, got)
		}
		pgtest.Exec(t, db, "COMMENT ON SCHEMA fanlight IS NULL")
		wantClaims(t, db, text+", by its copy", want)
	}
	pgtest.Exec(t, db, "COMMENT ON SCHEMA fanlight IS '@omit'")
	install(t, db, Options{Claims: map[string]string{}})
	wantClaims(t, db, "after the list was emptied", nil)
}
