package fence

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// wantServed ticks, and fails unless the queries are all planned, or all refused.
func (r *rig) wantServed(served bool, queries ...string) {
	r.t.Helper()
	r.findings()
	for _, sql := range queries {
		_, err := planner.Live(r.account.catalog, "authenticated", sql)
		if served != (err == nil) || err != nil && sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
			r.t.Errorf("%s should be served (%v), and gives %v", sql, served, err)
		}
	}
}

func TestWhatRestsOnAnAlteredFunctionOfATypeIsRefused(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE EXTENSION citext; CREATE EXTENSION ltree; ALTER TABLE teams ADD paths ltree[]; ALTER TABLE diary ADD title citext")
	for _, c := range [][]string{
		{"CREATE OR REPLACE FUNCTION citext(bool) RETURNS citext IMMUTABLE STRICT RETURN 'yes'::citext", "SELECT (yr > 0)::citext FROM visits"},
		{"CREATE OR REPLACE FUNCTION citextin(cstring) RETURNS citext LANGUAGE internal IMMUTABLE STRICT AS 'byteain'", `SELECT '\x41'::citext`, `SELECT id FROM diary WHERE title = '\x41'`},
		{"CREATE OR REPLACE FUNCTION ltree_out(ltree) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'byteaout'", "SELECT paths FROM teams", "SELECT text2ltree('a')"},
	} {
		r.wantServed(true, c[1:]...)
		r.exec(c[0])
		r.wantServed(false, c[1:]...)
		r.wantServed(true, "SELECT yr FROM visits")
		r.wantTruth()
	}
	r.exec("CREATE OR REPLACE FUNCTION ltree_out(ltree) RETURNS cstring LANGUAGE c IMMUTABLE STRICT AS '$libdir/ltree'")
	if got := r.findings(); !strings.Contains(got, "+teams") {
		t.Errorf("found %q, though the log may have had other texts", got)
	}
}
