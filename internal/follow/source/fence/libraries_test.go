package fence

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// otherMinor gives one on the server's own side of the fixes of November 2026, or on the other.
func otherMinor(c *catalog.Catalog, alike bool) int {
	if fixed := catalog.November2026[c.Release]; c.Minor >= fixed != alike {
		return fixed - 2
	}
	return 99
}

// Each case makes the stored catalog one from before a change on the server.
func TestComputedColumnsAreComparedAgainUnderOtherLibraries(t *testing.T) {
	r := parallelRig(t)
	// The index has nodes compute the column in any version.
	r.exec(`CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1; ALTER FUNCTION same OWNER TO clerk; CREATE INDEX ON teams (same(id));
		ALTER TABLE teams ADD at timestamptz, ADD day date GENERATED ALWAYS AS ((at AT TIME ZONE 'Asia/Dubai')::date) STORED,
		ADD tail text GENERATED ALWAYS AS (right(id::text, 1)) STORED`)
	r.findings()
	now := r.account.catalog
	for _, c := range []struct {
		what              string
		before            func(*catalog.Catalog)
		restarted, copies bool
		mixed             []string
	}{
		{"nothing", func(*catalog.Catalog) {}, true, false, nil},
		{"glibc", func(c *catalog.Catalog) { c.Glibc = "2.17" }, true, true, nil},
		{"ICU", func(c *catalog.Catalog) { c.ICU = "58.0" }, true, true, nil},
		{"a minor release that changes nothing", func(c *catalog.Catalog) { c.Minor = otherMinor(c, true) }, true, false, nil},
		{"one that changes right", func(c *catalog.Catalog) { c.Minor = otherMinor(c, false) }, true, true, nil},
		{"math that it does not call", func(c *catalog.Catalog) { c.Samples = nil }, true, false, nil},
		{"another zone", func(c *catalog.Catalog) { c.Zones += "asia/tokyo 0\n" }, false, false, []string{"asia/tokyo"}},
		{"its zone", func(c *catalog.Catalog) { c.Zones += "asia/dubai 0\n" }, false, true, []string{"asia/dubai"}},
		{"its zone, with a restart", func(c *catalog.Catalog) { c.Zones += "asia/dubai 0\n" }, true, true, nil},
		{"a reload after that", func(c *catalog.Catalog) { c.MixedZones = []string{"asia/dubai"} }, false, false, []string{"asia/dubai"}},
		{"a restart after that", func(c *catalog.Catalog) { c.MixedZones = []string{"asia/dubai"} }, true, true, nil},
	} {
		old := now.Clone()
		c.before(old)
		noteLibraries(old)
		old.Stamp.LoadedMicros--
		if c.restarted {
			old.Stamp.Server.StartedMicros--
		}
		r.start(old)
		r.config.Head = afterAll // The stream has passed all that the stamp saw.
		r.tick()
		cat := r.account.catalog
		if copies := cat.TableNamed("public", "teams").Copying != 0; copies != c.copies || len(cat.Copying()) > 1 || !slices.Equal(cat.MixedZones, c.mixed) {
			t.Errorf("after a change of %s, %v are copied and %v are mixed", c.what, cat.Copying(), cat.MixedZones)
		}
	}

	// Release 0.2.0 noted no libraries, and served columns that it had not compared.
	old := now.Clone()
	old.Stamp.Rows[old.TableNamed("public", "teams").ID].Libraries, old.Stamp.Edition = "", 0
	r.start(old)
	if got := r.findings(); got != "+teams" {
		t.Errorf("after an upgrade, found %q", got)
	}
}

// Stored values have the digits of the processor that computed them.
func TestComputedSinesAreComparedAgainUnderOtherMath(t *testing.T) {
	r := parallelRig(t)
	r.exec(`CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1; ALTER FUNCTION same OWNER TO clerk; CREATE INDEX ON teams (same(id));
		ALTER TABLE teams ADD wave float8 GENERATED ALWAYS AS (sin(id)) STORED`)
	r.findings()
	old := r.account.catalog.Clone()
	old.Samples = map[string]string{"math.sin": "another"}
	noteLibraries(old)
	old.Stamp.Server.StartedMicros--
	r.start(old)
	r.config.Head = afterAll
	if r.tick(); r.account.catalog.TableNamed("public", "teams").Copying == 0 {
		t.Error("the table is not copied again")
	}
}

// Rows that were written meanwhile have words that the restored configuration does not give.
func TestComputedWordsAreComparedAgainAfterAConfigurationIsRestored(t *testing.T) {
	r := parallelRig(t)
	r.exec(`CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1; ALTER FUNCTION same OWNER TO clerk; CREATE INDEX ON teams (same(id));
		ALTER TABLE teams ADD motto text, ADD words tsvector GENERATED ALWAYS AS (to_tsvector('english', motto)) STORED`)
	r.findings()
	for _, sql := range []string{
		"ALTER TEXT SEARCH DICTIONARY english_stem (StopWords); ALTER TEXT SEARCH DICTIONARY english_stem (StopWords = 'english')",
		"ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR word; ALTER TEXT SEARCH CONFIGURATION english ADD MAPPING FOR word WITH english_stem",
	} {
		r.exec(sql)
		if got := r.findings(); !strings.Contains(got, "+teams") {
			t.Errorf("after %s, found %q", sql, got)
		}
	}
}

// The stored catalog has other rules than the server's files, as it does once those have been replaced.
func TestNewZoneFilesAreLearntAtAReload(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	old := r.account.catalog.Clone()
	old.Zones += "asia/dubai 0\n"
	old.Stamp.LoadedMicros--
	r.start(old)
	if r.tick(); r.doubts() != "everyone" || r.account.catalog.Zones != r.truth().Zones {
		t.Error("commits pass under the old rules")
	}
}

func TestAWriteDuringTheSurveyIsDoubtedOnlyForThoseWhoUseZones(t *testing.T) {
	r := parallelRig(t)
	old := r.account.catalog.Clone()
	old.Stamp.LoadedMicros--
	r.start(old)
	r.tickBeforeSurvey()
	if r.beat(afterAll); r.account.logged.Doubt != nil {
		t.Errorf("a heartbeat has the doubt %+v", r.account.logged.Doubt)
	}
	r.account.judgeZones(&decode.Commit{Entry: &entry.Entry{Ops: []entry.Op{{Kind: entry.Insert}}}})
	for _, reader := range []string{"the first", "the next"} {
		if r.beat(afterAll); !reflect.DeepEqual(r.account.logged.Doubt, catalog.DoubtOfZones()) {
			t.Fatalf("%s reader logs the doubt %+v", reader, r.account.logged.Doubt)
		}
		r.start(r.account.logged)
		r.tickBeforeSurvey()
		r.beat(afterAll)
	}
	r.tick()
	if r.beat(afterAll); r.account.logged.Doubt != nil {
		t.Errorf("the doubt %+v outlasts the survey", r.account.logged.Doubt)
	}
	r.start(r.account.logged)
	if r.tickBeforeSurvey(); r.account.survey != nil {
		t.Error("a later reader surveys again")
	}
}
