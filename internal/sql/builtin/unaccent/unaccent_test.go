package unaccent

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var record = flag.Bool("record", false, "rewrite rules.gz for the release of PostgreSQL that the tests use")

func TestRulesAreThoseOfPostgreSQL(t *testing.T) {
	url := pgtest.Start(t).URL()
	pgtest.Exec(t, url, "CREATE EXTENSION unaccent")
	var release int
	var actual map[rune]string
	var all, plain string
	testkit.Check(t, pgtest.Connect(t, url).QueryRow(t.Context(), `
		SELECT current_setting('server_version_num')::int / 10000, json_object_agg(n, unaccent(c)) FILTER (WHERE unaccent(c) <> c),
		  string_agg(c, '' ORDER BY n), unaccent(string_agg(c, '' ORDER BY n))
		FROM generate_series(1, x'2ffff'::int) n, LATERAL (SELECT CASE WHEN n NOT BETWEEN 55296 AND 57343 THEN chr(n) END) t (c)`,
	).Scan(&release, &actual, &all, &plain))
	if *record {
		rules()[release] = actual
		var file bytes.Buffer
		w := gzip.NewWriter(&file)
		testkit.Check(t, json.NewEncoder(w).Encode(rules()))
		testkit.Check(t, w.Close())
		testkit.Check(t, os.WriteFile("rules.gz", file.Bytes(), 0o644))
	}
	if diff := cmp.Diff(actual, rules()[release]); diff != "" {
		t.Errorf("release %d (-PostgreSQL +rules.gz):\n%s", release, diff)
	}
	if got, err := Text(all, release); got != plain || err != nil {
		t.Errorf("a text of all characters differs, or failed: %v", err)
	}
}
