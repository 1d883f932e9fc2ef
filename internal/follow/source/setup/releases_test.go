package setup

import (
	"archive/zip"
	"io/fs"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// releases.zip has what each release printed for: fanlight setup --print --leave-out 'public.card*' --setting app.tenant=sub
func TestTheSetupsOfRecentReleases(t *testing.T) {
	t.Parallel()
	releases, err := zip.OpenReader("testdata/releases.zip")
	testkit.Check(t, err)
	defer releases.Close()
	server := pgtest.Start(t)
	const definitions = `SELECT string_agg(concat(name, ' ', md5(text)), E'\n' ORDER BY name) FROM (
		SELECT oid::regprocedure::text, CASE WHEN proname !~ '^option_' THEN pg_get_functiondef(oid) END FROM pg_proc WHERE pronamespace = 'fanlight'::regnamespace
		UNION ALL SELECT relname, pg_get_viewdef(oid) FROM pg_class WHERE relnamespace = 'fanlight'::regnamespace) objects (name, text)`
	fresh := server.NewDatabase(t)
	install(t, fresh, Options{})
	for _, release := range []string{"ea833c5", "b3c56ee2"} {
		t.Run(release, func(t *testing.T) {
			script, err := fs.ReadFile(releases, release+".sql")
			testkit.Check(t, err)
			db := server.NewDatabase(t)
			pgtest.Exec(t, db, "CREATE TABLE cards (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON cards, notes TO anon")
			for range 2 { // The second is the way back.
				pgtest.Exec(t, db, string(script)+publishAll)
				pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot('fanlight_former_name_1', 'pgoutput')")
				const state = "SELECT concat(fanlight.option('left_out'), fanlight.described_settings() -> 'setting_claims', ARRAY(SELECT (id::regclass, version) FROM fanlight.members))"
				published := textOf(t, db, "SELECT concat(ARRAY(SELECT (id::regclass, version) FROM fanlight.members))")
				pgtest.Exec(t, install(t, db, Options{}), publishAll)
				if _, err := pgtest.Connect(t, db).Exec(t.Context(), string(script)); err == nil || !strings.Contains(err.Error(), "depend") {
					t.Errorf("the earlier setup after this one gave %v", err)
				}
				if got, want := textOf(t, db, state), `{public.card*}{"app.tenant": "sub"}`+published; got != want {
					t.Errorf("the options and the published tables are %s, want %s", got, want)
				}
				if got, want := textOf(t, db, definitions), textOf(t, fresh, definitions); got != want {
					t.Errorf("the upgraded schema has\n%s\nand a new one\n%s", got, want)
				}
				testkit.Check(t, Undo(t.Context(), db))
				if got := textOf(t, db, "SELECT concat(ARRAY(SELECT slot_name FROM pg_replication_slots UNION SELECT pubname FROM pg_publication))"); got != "{}" {
					t.Fatalf("undoing left %s", got)
				}
			}
		})
	}
}
