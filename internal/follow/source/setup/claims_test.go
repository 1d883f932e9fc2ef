package setup

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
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
		forgetRecords(t, db)
		pgtest.Exec(t, db, "COMMENT ON SCHEMA fanlight IS "+literal(strings.Join(mappings(claims), "\n")))
		expect("before an upgrade", claims)
		install(t, db, Options{})
		restore()
		expect("after an upgrade and a restore", claims)
	}
}

// forgetRecords leaves the options as a release up to 0.2.0 had them, if it was given none.
func forgetRecords(t *testing.T, db string) {
	t.Helper()
	pgtest.Exec(t, db, `SELECT fanlight.run('DROP PUBLICATION fanlight_options_' || number) FROM fanlight.records WHERE lasting;
		SELECT fanlight.run(format('COMMENT ON ROLE %I IS NULL', engine)) FROM unnest(fanlight.option('engine')) engine;
		ALTER ROLE CURRENT_USER IN DATABASE template0 RESET ALL; DROP FUNCTION fanlight.option_record`)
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
	db := pgtest.Start(t, "track_commit_timestamp=on").URL()
	claims := map[string]string{"app.tenant": "tenant"}
	install(t, db, Options{Claims: claims})
	wantClaims(t, db, "after the setup", claims)
	// The publication may be made in a subtransaction, so only its time of commit can be compared.
	together := textOf(t, db, `SELECT concat(pg_xact_commit_timestamp(n.xmin) = pg_xact_commit_timestamp(p.xmin))
		FROM pg_namespace n, pg_publication p WHERE nspname = 'fanlight' AND pubname ~ 'options'`)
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

// Release 0.2.0 kept the list as the comment on the schema, with a copy.
func TestTheMappedSettingsOfAnEarlierReleaseAreTakenOver(t *testing.T) {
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
		install(t, db, Options{})
		forgetRecords(t, db)
		pgtest.Exec(t, db, `SELECT fanlight.set_option('settings', ARRAY[E'app.tenant=tenant\napp.user=sub']); COMMENT ON SCHEMA fanlight IS `+literal(text))
		wantClaims(t, db, text, want)
		install(t, db, Options{})
		wantClaims(t, db, text+", and a setup", want)
		left := textOf(t, db, "SELECT concat(obj_description('fanlight'::regnamespace, 'pg_namespace'))")
		if strings.HasPrefix(text, "@omit") && left != "@omit" || !strings.HasPrefix(text, left) || strings.Contains(left, "app.") {
			t.Errorf("the setup changed the comment %q to %q", text, left)
		}
		pgtest.Exec(t, db, "COMMENT ON SCHEMA fanlight IS NULL")
		wantClaims(t, db, text+", without the comment", want)
	}
}

func TestAMappingInTheCommentIsNotSilentlyIgnored(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{Claims: map[string]string{"app.tenant": "tenant", "app.user": "sub"}})
	pgtest.Exec(t, db, "COMMENT ON SCHEMA fanlight IS 'app.tenant=org'")
	wantClaims(t, db, "under the comment", map[string]string{"app.user": "sub"})
	wantFailure(t, db, Options{}, "only --setting")
	install(t, db, Options{Claims: map[string]string{"app.tenant": "team"}})
	wantClaims(t, db, "after the setup", map[string]string{"app.tenant": "team"})
}

func wantFailure(t *testing.T, db string, options Options, words string) {
	t.Helper()
	if _, err := Install(t.Context(), db, options); err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("the setup gave %v, want an error with %q", err, words)
	}
}
