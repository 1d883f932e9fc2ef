package fence

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// This takes PostgreSQL's own built-ins as the expected ones, which saves writing them by hand; that gain was not
// measured. It is off because the test then checks nothing. Turn it on for a new major or minor release of PostgreSQL, and
// read the diff. See journal/bugs/postgres-18.md.
var record = flag.Bool("record", false, "add to builtins.txt the release of PostgreSQL that the tests use")

// lastRecorded has the newest minor release of each that builtins.txt was compared with.
var lastRecorded = map[int]int{15: 20, 16: 14, 17: 10, 18: 7}

func TestEveryBuiltInIsListed(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	var version int
	check(t, conn.QueryRow(t.Context(), "SELECT current_setting('server_version_num')::int").Scan(&version))
	release, minor := version/10000, version%10000
	var statements batch
	present := askBuiltins(&statements, true)
	err := statements.send(t.Context(), conn)
	check(t, err)
	listed := listedBuiltins(release)
	if *record {
		writeBuiltins(t, release, mergeBuiltins(listed, present))
		return
	}
	want := mergeBuiltins(listed, present)
	if len(listed) > 0 && minor > lastRecorded[release] { // It may have added some.
		maps.DeleteFunc(want, func(key string, _ builtin) bool { return listed[key] == builtin{} })
	}
	if diff := cmp.Diff(want, listed, cmp.AllowUnexported(builtin{})); diff != "" {
		t.Errorf("release %d.%d (-PostgreSQL +builtins.txt):\n%s", release, minor, diff)
	}
}

// mergeBuiltins adds one minor release to what is listed for the others.
func mergeBuiltins(listed, present map[string]builtin) map[string]builtin {
	merged := map[string]builtin{}
	for key, b := range listed {
		b.optional = true
		merged[key] = b
	}
	for key, b := range present {
		was, found := listed[key]
		b.optional = was.optional || !found && len(listed) > 0
		merged[key] = b
	}
	return merged
}

// Nothing shows that an optional one was deleted, so no answer may rest on it.
func TestNoOptionalBuiltInIsServed(t *testing.T) {
	t.Parallel()
	for release := resolve.Oldest; release <= resolve.Newest; release++ {
		for _, b := range listedBuiltins(release) {
			if b.optional && !strings.HasPrefix(b.name, "binary_upgrade_") {
				t.Errorf("only some databases of release %d have %s: make sure that the planner refuses it", release, b.name)
			}
		}
	}
}

func TestMinorReleasesDifferWithoutEdits(t *testing.T) {
	t.Parallel()
	listed := map[string]builtin{"1": {name: "first", digest: "a"}, "2": {name: "added", digest: "b", optional: true}}
	first := builtin{name: "first"}
	for _, c := range []struct {
		what    string
		present map[string]builtin
		want    string
	}{
		{"an older minor release", map[string]builtin{"1": first}, ""},
		{"a newer one", map[string]builtin{"1": first, "2": {name: "added"}, "3": {name: "unlisted"}}, ""},
		{"a grant on an addition", map[string]builtin{"1": first, "2": {name: "added", digest: "b"}}, ""},
		{"a renamed addition", map[string]builtin{"1": first, "2": {name: "upper", digest: "c"}}, "added upper"},
		{"a renamed one that is not listed", map[string]builtin{"1": first, "3": {name: "upper", digest: "c"}}, "upper"},
		{"a deletion", map[string]builtin{"2": {name: "added"}}, "first"},
	} {
		if got := strings.Join(editedNames(listed, c.present), " "); got != c.want {
			t.Errorf("%s has %q as edited, want %q", c.what, got, c.want)
		}
	}
}

func writeBuiltins(t *testing.T, recorded int, present map[string]builtin) {
	releases := map[string][]string{}
	for release := resolve.Oldest; release <= resolve.Newest; release++ {
		listed := listedBuiltins(release)
		if release == recorded {
			listed = present
		}
		for key, b := range listed {
			line := fmt.Sprintln(key, b.name, b.digest)
			in := strconv.Itoa(release)
			if b.optional {
				in += "?"
			}
			releases[line] = append(releases[line], in)
		}
	}
	var text []byte
	for _, line := range slices.Sorted(maps.Keys(releases)) {
		text = fmt.Append(text, strings.Join(releases[line], ","), " ", line)
	}
	check(t, os.WriteFile("builtins.txt", text, 0o644))
}

// Each has what is then listed as edited, an edit, and what undoes it.
var builtinEdits = [][3]string{
	{"capitalise initcap", "ALTER FUNCTION initcap(text) RENAME TO capitalise", "ALTER FUNCTION capitalise RENAME TO initcap"},
	{"initcap", "ALTER FUNCTION initcap(text) SET SCHEMA early", "ALTER FUNCTION early.initcap SET SCHEMA pg_catalog"},
	{"initcap", "ALTER FUNCTION initcap(text) CALLED ON NULL INPUT", "ALTER FUNCTION initcap(text) STRICT"},
	{"^@", "ALTER OPERATOR ^@ (text, text) SET SCHEMA early", "ALTER OPERATOR early.^@ (text, text) SET SCHEMA pg_catalog"},
	{"_guid _uuid guid uuid", "ALTER TYPE uuid RENAME TO guid", "ALTER TYPE guid RENAME TO uuid"},
	{"regr_count", "UPDATE pg_aggregate SET agginitval = '1' WHERE aggfnoid = 2818", "UPDATE pg_aggregate SET agginitval = '0' WHERE aggfnoid = 2818"},
	{"int4::bool", "UPDATE pg_cast SET castcontext = 'i' WHERE (castsource, casttarget) = (23, 16)",
		"UPDATE pg_cast SET castcontext = 'e' WHERE (castsource, casttarget) = (23, 16)"},
	{"int4::bool", "CREATE TEMP TABLE kept AS SELECT * FROM pg_cast WHERE (castsource, casttarget) = (23, 16); " +
		"DELETE FROM pg_cast WHERE oid IN (SELECT oid FROM kept)",
		"INSERT INTO pg_cast TABLE kept; DROP TABLE kept"},
}

func TestEditsOfBuiltInsAreFound(t *testing.T) {
	r := parallelRig(t)
	for _, c := range builtinEdits {
		for _, step := range [][2]string{{c[1], c[0]}, {c[2], ""}} {
			r.exec(step[0])
			if found, edited := r.findings(), strings.Join(r.account.catalog.Edited, " "); found != "everyone" || edited != step[1] {
				t.Errorf("after %s, found %q and %q as edited", step[0], found, edited)
			}
		}
		r.exec(c[1], c[2])
		if got := strings.Fields(r.findings()); !slices.Contains(got, "everyone") && !slices.Contains(got, c[0][strings.LastIndex(c[0], " ")+1:]) {
			t.Errorf("found %q after %s was undone", got, c[1])
		}
	}
}

func TestTuningBuiltInsEditsNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec(`DO $$ DECLARE f regprocedure; BEGIN
		FOR f IN SELECT oid FROM pg_proc WHERE oid < 10000 AND prokind = 'f' AND (prosqlbody IS NOT NULL OR pronargdefaults > 0 OR proname ~ '^text') LOOP
			EXECUTE format('ALTER FUNCTION %s LEAKPROOF COST 2 PARALLEL RESTRICTED; GRANT EXECUTE ON FUNCTION %1$s TO clerk', f);
		END LOOP; END $$`, "ALTER FUNCTION array_to_string(anyarray, text) IMMUTABLE", "REVOKE EXECUTE ON FUNCTION sum(int) FROM PUBLIC",
		"ALTER OPERATOR ~~ (text, text) SET (RESTRICT = eqsel)")
	if found := r.findings(); found == "everyone" || r.account.catalog.Edited != nil {
		t.Errorf("found %q, and %q as edited", found, r.account.catalog.Edited)
	}
}

func TestABuiltInFunctionThatBorrowsANameIsFound(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("ALTER FUNCTION initcap(text) RENAME TO shown", "ALTER FUNCTION pg_catalog.shown RENAME TO initcap")
	if got := r.findings(); got != "initcap shown" {
		t.Errorf("found %q", got)
	}
}
