package setup_test

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// The test checks nothing with this. Turn it on for a new version of an extension, and read the diff.
var recordShipped = flag.Bool("record-shipped", false, "add to shipped.txt the extensions of the PostgreSQL that the tests use")

const shippedFile = "../../../sql/catalog/shipped.txt"

func TestEveryShippedRoutineIsListed(t *testing.T) {
	t.Parallel()
	t.Run("contrib", func(t *testing.T) {
		wantListed(t, pgtest.Start(t).URL(), "citext pg_trgm pgcrypto unaccent uuid-ossp ltree hstore cube earthdistance intarray")
	})
	t.Run("others", func(t *testing.T) { wantListed(t, pgtest.StartWithExtensions(t).URL(), "postgis vector") })
}

func wantListed(t *testing.T, url, extensions string) {
	pgtest.Exec(t, url, `CREATE SCHEMA "Add ons"`)
	for name := range strings.FieldsSeq(extensions) {
		pgtest.Exec(t, url, `CREATE EXTENSION "`+name+`" SCHEMA "Add ons"`)
	}
	_, err := setup.Install(t.Context(), url, setup.Options{})
	testkit.Check(t, err)
	var document []byte
	conn := pgtest.Connect(t, url)
	_, err = conn.Exec(t.Context(), "SET search_path = pg_catalog; SET jit = off")
	testkit.Check(t, err)
	testkit.Check(t, conn.QueryRow(t.Context(), "SELECT fanlight.document()").Scan(&document))
	if *recordShipped {
		var raw catalog.Catalog
		testkit.Check(t, json.Unmarshal(document, &raw))
		text, err := os.ReadFile(shippedFile)
		testkit.Check(t, err)
		lines := slices.Concat(strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), raw.ShippedLines())
		slices.Sort(lines)
		testkit.Check(t, os.WriteFile(shippedFile, []byte(strings.Join(slices.Compact(lines), "\n")+"\n"), 0o644))
		return
	}
	cat, err := catalog.Decode(document)
	testkit.Check(t, err)
	for _, s := range cat.Signatures {
		if s.Schema == "Add ons" && cat.OriginOf(s) == "" {
			t.Errorf("the function %s%v counts as altered", s.Name, s.Args)
		}
	}
	for _, op := range cat.Operators {
		if cat.OriginOfOperator(op) == "" {
			t.Errorf("the operator %s%v counts as altered", op.Name, op.Args)
		}
	}
}

// Each case has a change, and the queries that are served before it and refused after it.
func TestWhatRestsOnAnAlteredFunctionOfAnExtensionIsRefused(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).URL()
	pgtest.Exec(t, url, `CREATE EXTENSION pg_trgm; CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION earthdistance CASCADE;
		ALTER FUNCTION ll_to_earth SET search_path = public; ALTER FUNCTION similarity COST 5; GRANT EXECUTE ON FUNCTION akeys TO postgres`)
	for _, c := range [][]string{
		{"CREATE OR REPLACE FUNCTION similarity(text, text) RETURNS real LANGUAGE sql IMMUTABLE STRICT RETURN 1", "similarity('a', 'b')"},
		{"ALTER FUNCTION similarity_op SET pg_trgm.similarity_threshold = 0.9", "'a'::text % 'b'"},
		{"ALTER FUNCTION akeys RENAME TO x; ALTER FUNCTION avals RENAME TO akeys; ALTER FUNCTION x RENAME TO avals", "akeys('a=>b')"},
		{"CREATE OR REPLACE FUNCTION hstore_to_json(hstore) RETURNS json LANGUAGE c IMMUTABLE STRICT AS '$libdir/hstore', 'hstore_to_json_loose'", "'a=>1'::hstore::json"},
		{"ALTER FUNCTION cube_distance CALLED ON NULL INPUT", "earth_distance(ll_to_earth(1, 2), ll_to_earth(3, 4))"},
		{"CREATE OR REPLACE FUNCTION earth() RETURNS float8 LANGUAGE sql IMMUTABLE RETURN 1", "ll_to_earth(1, 2)"},
		{"CREATE OR REPLACE FUNCTION citext_larger(citext, citext) RETURNS citext LANGUAGE sql IMMUTABLE STRICT RETURN $1", "max('a'::citext)"},
		{"CREATE OR REPLACE FUNCTION citext_cmp(citext, citext) RETURNS int LANGUAGE sql IMMUTABLE STRICT RETURN 0", "n FROM (VALUES ('a'::citext), ('b')) v (n) ORDER BY n"},
	} {
		for _, altered := range []bool{false, true} {
			if altered {
				pgtest.Exec(t, url, c[0])
			}
			cat, err := setup.Describe(t.Context(), url)
			testkit.Check(t, err)
			if _, err := planner.Live(cat, "postgres", "SELECT "+c[1]); (err != nil) != altered || altered && !strings.Contains(err.Error(), "not supported") {
				t.Errorf("with %s (%v), SELECT %s gives %v", c[0], altered, c[1], err)
			}
		}
	}
}

// Since the minor releases of November 2026, making JSON needs EXECUTE on a type's cast. Earlier ones never ask for it.
func TestJSONThroughARestrictedCastIsRefused(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).URL()
	pgtest.Exec(t, url, `CREATE EXTENSION hstore; CREATE TYPE mood AS ENUM ('sad');
		CREATE FUNCTION told(mood) RETURNS json LANGUAGE sql IMMUTABLE RETURN '1'::json; CREATE CAST (mood AS json) WITH FUNCTION told;
		CREATE TABLE t (h hstore, m mood); GRANT SELECT ON t TO authenticated; REVOKE EXECUTE ON FUNCTION hstore_to_json, told FROM PUBLIC`)
	cat, err := setup.Describe(t.Context(), url)
	testkit.Check(t, err)
	for _, call := range []string{"to_json(@)", "to_jsonb(@)", "to_json(ARRAY[@])", "row_to_json(ROW(@))", "jsonb_build_object('k', @)", "json_agg(@)", "jsonb_object_agg('k', @)"} {
		for _, column := range []string{"h", "m"} {
			sql := "SELECT " + strings.ReplaceAll(call, "@", column) + " FROM t"
			if _, err := planner.Live(cat, "authenticated", sql); err == nil || !strings.Contains(err.Error(), "not supported") {
				t.Errorf("%s gives %v", sql, err)
			}
		}
	}
}
