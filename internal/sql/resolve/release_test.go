package resolve

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// This takes PostgreSQL's own built-ins as the expected ones, which saves writing them by hand; that gain was not
// measured. It is off because the test then checks nothing. Turn it on for a new release of PostgreSQL, and read the
// diff. See journal/resolving-names.md.
var record = flag.Bool("record", false, "rewrite builtin.txt for the release of PostgreSQL that the tests use")

// addedByMinor is a function that a database has only if a minor release from November 2026 on ran its initdb. It is
// listed for all, so that a call is refused on each.
const addedByMinor = "binary_upgrade_set_next_attribute_versions"

func TestReleaseListsWhatPostgreSQLHas(t *testing.T) {
	conn := pgtest.Connect(t, pgtest.Start(t).NewDatabase(t)).PgConn()
	script, err := os.ReadFile("testdata/builtin.sql")
	if err != nil {
		t.Fatal(err)
	}
	results, err := conn.Exec(t.Context(), "SELECT current_setting('server_version_num')::int / 10000;"+string(script)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	major, listed := number(string(results[0].Rows[0][0])), linesByRelease()
	var actual []string
	for _, row := range results[len(results)-1].Rows {
		actual = append(actual, string(row[0]))
	}
	for _, line := range listed[major] {
		if strings.Contains(line, " "+addedByMinor+" ") && !slices.Contains(actual, line) {
			actual = append(actual, line)
		}
	}
	if slices.Sort(actual); *record {
		listed[major] = actual
		writeLines(t, listed)
	}
	if diff := cmp.Diff(actual, listed[major]); diff != "" {
		t.Errorf("release %d (-PostgreSQL +builtin.txt):\n%s", major, diff)
	}
}

func linesByRelease() map[int][]string {
	lines := map[int][]string{}
	for line := range strings.Lines(builtIn) {
		parts := strings.SplitN(strings.TrimSpace(line), " ", 3)
		for major := number(parts[0]); major <= number(parts[1]); major++ {
			lines[major] = append(lines[major], parts[2])
		}
	}
	return lines
}

func writeLines(t *testing.T, lines map[int][]string) {
	spans := map[string][][2]int{}
	for _, major := range slices.Sorted(maps.Keys(lines)) {
		for _, line := range lines[major] {
			if old := spans[line]; len(old) > 0 && old[len(old)-1][1] == major-1 {
				old[len(old)-1][1] = major
			} else {
				spans[line] = append(old, [2]int{major, major})
			}
		}
	}
	var text []byte
	for _, line := range slices.Sorted(maps.Keys(spans)) {
		for _, span := range spans[line] {
			text = fmt.Appendln(text, span[0], span[1], line)
		}
	}
	if err := os.WriteFile("builtin.txt", text, 0o644); err != nil {
		t.Fatal(err)
	}
}
