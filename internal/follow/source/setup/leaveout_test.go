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
