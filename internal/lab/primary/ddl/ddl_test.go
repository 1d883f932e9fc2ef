package ddl

import (
	"maps"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func build(t *testing.T, script string) *catalog.Catalog {
	t.Helper()
	cat, err := Build(script)
	if err != nil {
		t.Fatal(err)
	}
	return cat
}

func TestPolicyKeepsItsMeaning(t *testing.T) {
	const schema = `CREATE TABLE jobs (id int, region int); CREATE TABLE members (area int, id int);
		CREATE POLICY p ON jobs USING (EXISTS (SELECT id FROM members m WHERE area = region) AND id IN (SELECT id FROM members ORDER BY id));`
	for change, want := range map[string]string{
		`ALTER TABLE members ADD region int`: `EXISTS (SELECT m.id FROM members m WHERE m.area = jobs.region) AND jobs.id IN (SELECT members.id FROM members ORDER BY id)`,
		`ALTER TABLE jobs RENAME id TO n`:    `EXISTS (SELECT m.id FROM members m WHERE m.area = jobs.region) AND jobs.n IN (SELECT members.id FROM members ORDER BY id)`,
		`ALTER TABLE members RENAME id TO n`: `EXISTS (SELECT m.n AS id FROM members m WHERE m.area = jobs.region) AND jobs.id IN (SELECT members.n AS id FROM members ORDER BY id)`,
		`ALTER TABLE members RENAME TO crew`: `EXISTS (SELECT m.id FROM crew m WHERE m.area = jobs.region) AND jobs.id IN (SELECT crew.id FROM crew ORDER BY id)`,
	} {
		if got := build(t, schema+change).TableNamed("public", "jobs").Policies[0].Using; got != want {
			t.Errorf("after %s:\n got %s\nwant %s", change, got, want)
		}
	}
}

func TestTableIDsAreNotUsedAgain(t *testing.T) {
	const create = "CREATE TABLE t (id int);"
	if first, second := build(t, create), build(t, create+"DROP TABLE t;"+create); first.TableNamed("public", "t").ID == second.TableNamed("public", "t").ID {
		t.Error("a table that was made again has its old ID")
	}
}

func TestMappedSettingsAreReadWhateverTheirLineEnds(t *testing.T) {
	got := build(t, "COMMENT ON SCHEMA fanlight IS '\r\n  a.b= c \r\n \r\n\ta.d=e f\rg.*=*\r\n'").SettingClaims
	if want := map[string]string{"a.b": "c", "a.d": "e f", "g.*": "*"}; !maps.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRefusalsNameTheConstruct(t *testing.T) {
	for script, want := range map[string]string{
		"CREATE TABLE p (id int) PARTITION BY LIST (id)":                    "partitioning",
		"CREATE FUNCTION f() RETURNS int SET a.b FROM CURRENT RETURN 1":     "FROM CURRENT",
		"CREATE TEMP TABLE t (id int)":                                      "TEMPORARY",
		"CREATE TRIGGER x AFTER INSERT ON t EXECUTE FUNCTION f()":           "CREATE TRIGGER",
		"CREATE TABLE t (id int, EXCLUDE (id WITH =))":                      "EXCLUSION",
		"CREATE TABLE t (id int); ALTER TABLE t INHERIT u":                  "INHERIT",
		"CREATE TABLE t (id int); GRANT ALL ON t TO anon WITH GRANT OPTION": "GRANT OPTION",
		"CREATE TABLE t (id numeric PRIMARY KEY, up int REFERENCES t)":      "conversion",
		"DROP TABLE fanlight.control":                                       "built into",
	} {
		if _, err := Build(script); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error that names %s", script, err, want)
		}
	}
}
