package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAnEmptyVariableIsUnset(t *testing.T) {
	secret := strings.Repeat("s", minSecretBytes)
	for _, name := range []string{"DIR", "ALLOWED_QUERIES", "LISTEN"} {
		t.Setenv("FANLIGHT_"+name, "")
	}
	dropEmptyVariables()
	args := []string{"node", "--db=x", "--jwt-secret", secret, "--cluster-secret", secret}
	if _, err := newParser(t.Context()).Parse(args); err == nil || !strings.Contains(err.Error(), "--dir") {
		t.Errorf("with no directory: %v", err)
	}
	parsed, err := newParser(t.Context()).Parse(append(args, "--dir=x"))
	if err != nil {
		t.Fatal(err)
	}
	if node := parsed.Selected().Target.Interface().(nodeCommand); node.AllowedQueries != "" || node.Listen != "127.0.0.1:7400" {
		t.Errorf("the allowed queries are in %q, and the address is %q", node.AllowedQueries, node.Listen)
	}
}

func TestAQueryMayBeginWithAComment(t *testing.T) {
	for _, sql := range []string{"-- name: a=b\nSELECT 1", "--jobs\r\nSELECT 1", "SELECT 1"} {
		var c watchCommand
		if parseFlags(t, &c, separateQuery([]string{"--url=ws://a", "--token=t", "--json", sql})...); c.SQL != sql {
			t.Errorf("got %q, want %q", c.SQL, sql)
		}
	}
	for _, last := range [][]string{{"--param", "-- a\nb"}, {"--param=-- a\nb"}} {
		var c watchCommand
		if parseFlags(t, &c, separateQuery(append([]string{"--url=ws://a", "--token=t", "SELECT $1"}, last...))...); c.Param[0] != "-- a\nb" {
			t.Errorf("got %q", c.Param)
		}
	}
}

func TestALoginThatDoesNotParseIsNotPrinted(t *testing.T) {
	for _, login := range []string{"host=a password = hunter2 port=x", "password = hunter2 oops", "password = my hunter2 host=a", "postgres://a:hunter2@b:x/c", "postgres://a:hunter2%zz@b/c"} {
		_, err := pgconn.ParseConfig(login)
		if err = withoutLogin(fmt.Errorf("starting: %w", err)); strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", login, err)
		}
	}
}
