package setup

import (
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
			described, err := Describe(t.Context(), db)
			testkit.Check(t, err)
			if !maps.Equal(described.SettingClaims, want) {
				t.Errorf("as owner %v, %s: got %v, want %v", asOwner, when, described.SettingClaims, want)
			}
		}
		restore := func() {
			dump := server.Run(t, "pg_dump", "--format=custom", "--no-comments", "--schema=fanlight", db)
			server.Run(t, "pg_restore", "--clean", "--single-transaction", "--dbname="+db, server.WriteFile(t, "dump", dump))
		}
		install(t, db, Options{})
		testkit.Check(t, MapSettings(t.Context(), db, claims))
		restore()
		expect("after the restore", claims)
		install(t, db, Options{})
		expect("after another setup", claims)
		testkit.Check(t, MapSettings(t.Context(), db, map[string]string{}))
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
