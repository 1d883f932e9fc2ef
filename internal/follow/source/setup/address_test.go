package setup

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestThePrintedURLDiffersOnlyInItsLogin(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.URL(), "CREATE ROLE owner SUPERUSER LOGIN PASSWORD '12#a?[^é'")
	_, rest, _ := strings.Cut(server.URL(), "@")
	rest, _, _ = strings.Cut(rest, "?")
	const query = "?options=-c%20lock_timeout%3D5s&keepalives_idle=30&gssencmode=disable"
	got := install(t, "postgres://owner:12#a?[^é@"+rest+query+"&user=owner", Options{Password: "a b/@"})
	if want := "postgres://fanlight_postgres:a%20b%2F%40@" + rest + query; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	if _, err := Installed(t.Context(), got); err != nil {
		t.Error(err)
	}
}
