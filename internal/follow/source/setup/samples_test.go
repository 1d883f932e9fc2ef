package setup

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestSamplesTellLibrariesApart(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).NewDatabase(t)
	install(t, db, Options{})
	if _, err := pgtest.Connect(t, db).Exec(t.Context(), "CREATE COLLATION public.english (locale = 'en_US.UTF-8')"); err != nil {
		testkit.Lacks(t, "the locale en_US.UTF-8")
	}
	for call, want := range map[string]string{
		`libc_is_as_known()`:                  "true",
		`icu_is_as_known() IS NOT false`:      "true",
		`orders_as_known('english')`:          "true",
		`classes_as_known('english', 'libc')`: "true",
		`classes_as_known('english', 'icu')`:  "false",
		`orders_as_known('"C"')`:              "false",
	} {
		if got := textOf(t, db, "SELECT (fanlight."+call+")::text"); got != want {
			t.Errorf("%s is %s", call, got)
		}
	}
}

// The server is left with one locale that tells no release. No other C library is at hand, so its sample is then made to fail.
func TestACLibraryWithoutAReleaseMustActLikeGlibc(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).NewDatabase(t, "TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER libc")
	install(t, db, Options{})
	for _, step := range [][2]string{
		{"DELETE FROM pg_collation WHERE collprovider = 'c' AND collcollate !~ '^(C|POSIX)'", "not known"},
		{"CREATE OR REPLACE FUNCTION fanlight.classes_as_known(rules regcollation, provider text) RETURNS boolean RETURN false", "none"},
	} {
		pgtest.Exec(t, db, step[0])
		if got := textOf(t, db, "SELECT coalesce(fanlight.described_settings() ->> 'glibc', 'not known')"); got != step[1] {
			t.Errorf("after %s, glibc is %s", step[0], got)
		}
	}
}
