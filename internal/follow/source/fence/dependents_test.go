package fence

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (r *rig) wantTruth() {
	r.t.Helper()
	if d := catalog.Changes(withoutMarks(r.truth()), withoutMarks(r.account.catalog)); d != nil {
		r.t.Errorf("the catalog is wrong in %+v", d)
	}
}

// Each step changes descriptions that do not have the name of what it changes.
func TestDescriptionsFollowWhatTheyDependOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec(`CREATE TABLE members (legacy int, person int, team int PRIMARY KEY);
		CREATE FUNCTION mine() RETURNS SETOF members LANGUAGE sql AS 'SELECT * FROM public.members';
		CREATE POLICY by_team ON diary USING (id IN (SELECT team FROM mine()));
		CREATE TYPE core AS (org int); CREATE TYPE layer AS (inside core); CREATE TYPE shell AS (outside layer);
		CREATE FUNCTION me(OUT who shell, OUT n int) LANGUAGE sql AS 'SELECT NULL::public.shell, 1';
		CREATE VIEW orgs AS SELECT ((((me()).who).outside).inside).org;
		CREATE TYPE rank AS ENUM ('admin'); CREATE DOMAIN given AS rank;
		CREATE POLICY ranked ON visits USING (cardinality('{admin}'::given[]) > yr);
		CREATE FUNCTION plain(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1); ALTER FUNCTION plain OWNER TO barred;
		CREATE TABLE tags (id int PRIMARY KEY, tag text, loud text GENERATED ALWAYS AS (upper(tag)) STORED); CREATE INDEX ON tags (plain(tag));
		CREATE SEQUENCE tickets; CREATE POLICY numbered ON teams USING (id <> 'tickets'::regclass::int)`)
	r.findings()
	for _, step := range []string{
		"ALTER TABLE members ADD invited int", "ALTER TABLE members DROP legacy", "ALTER TYPE core RENAME ATTRIBUTE org TO firm",
		"ALTER TYPE rank RENAME VALUE 'admin' TO 'chief'", "ALTER ROLE barred SUPERUSER", "ALTER FUNCTION plain OWNER TO clerk",
		"ALTER SEQUENCE tickets RENAME TO turns",
	} {
		r.exec(step)
		r.findings()
		r.wantTruth()
	}
}

func TestANameThatPassedDuringTheFirstDescriptionIsPutRight(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	conn := r.connect()
	_, err := conn.Exec(t.Context(), "SET search_path = pg_catalog;"+beginLook+"; SELECT")
	check(t, err)
	r.exec("ALTER FUNCTION shown RENAME TO passing")
	cat, err := describeAll(t.Context(), conn, surveyOnce, nil)
	check(t, err)
	r.exec("ALTER FUNCTION passing RENAME TO shown")
	r.start(cat)
	r.findings()
	r.wantTruth()
}

func TestRowsAreCopiedAgainIfTheLogMayHaveAPassingSpelling(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	const tone = "CREATE TYPE tone AS ENUM ('low', 'high'); ALTER TABLE notes ADD tone tone"
	for _, c := range [][]string{
		{"notes tone", tone},
		{"notes tone +notes", tone + "; INSERT INTO notes (id, tone) VALUES (1, 'low'); ALTER TYPE tone RENAME VALUE 'low' TO 'deep'"},
		{"mood notes +notes +diary", "ALTER TABLE notes ADD mood mood; INSERT INTO notes (id, mood) VALUES (1, 'sad')", "ALTER TYPE mood RENAME VALUE 'sad' TO 'low'"},
		{"mood +diary", "ALTER TYPE mood ADD VALUE 'glad'", "ALTER TYPE mood RENAME VALUE 'glad' TO 'merry'"},
		{"duo notes +notes", "CREATE TYPE duo AS (x int, y int); ALTER TABLE notes ADD duo duo", "ALTER TYPE duo DROP ATTRIBUTE x"},
	} {
		t.Run(c[len(c)-1], func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.exec(c[1:]...)
			if got := r.findings(); got != c[0] {
				t.Errorf("found %q, want %q", got, c[0])
			}
		})
	}
}

func TestAPassingPolicyOnAnUnloggedParentIsFound(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	// From version 18 no statement makes one.
	r.exec("UPDATE pg_class SET relpersistence = 'u' WHERE relname = 'visits'")
	r.findings()
	if r.exec("CREATE POLICY bar ON visits USING (false)", "DROP POLICY bar ON visits"); r.findings() != "visits" {
		t.Error("the policy went unnoticed")
	}
}

func TestRolesHaveTheRightsThatPostgreSQLGivesThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("CREATE ROLE fanlight_admin REPLICATION IN ROLE staff", "ALTER ROLE barred NOINHERIT", "ALTER DATABASE THIS OWNER TO barred",
		"GRANT pg_write_all_data TO auditor")
	r.findings()
	cat := r.account.catalog
	early := cat.Schemas[slices.IndexFunc(cat.Schemas, func(s *catalog.Schema) bool { return s.Name == "early" })]
	for _, role := range []string{"fanlight_admin", "barred", "auditor"} {
		var want, got [3]bool
		check(t, r.owner.QueryRow(t.Context(), "SELECT pg_has_role($1, 'staff', 'USAGE'), pg_has_role($1, 'pg_database_owner', 'USAGE'),"+
			"has_schema_privilege($1, 'early', 'USAGE')", role).Scan(&want[0], &want[1], &want[2]))
		a := cat.Authority(role)
		if got = [3]bool{a.Has("staff"), a.Has(databaseOwner), a.May("USAGE", &early.Object)}; got != want {
			t.Errorf("%s has %v, want %v", role, got, want)
		}
	}
}

func TestTheServersOwnCollationsAreFollowed(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	for _, c := range [][2]string{{"ucs_basic", "ALTER COLLATION ucs_basic RENAME TO plain"}, {"de-x-icu", `DROP COLLATION "de-x-icu"`}} {
		if r.account.catalog.LacksBuiltinCollation(c[0]) {
			t.Fatalf("%s is missing at first", c[0])
		}
		if r.exec(c[1]); r.findings() != "everyone" || !r.account.catalog.LacksBuiltinCollation(c[0]) {
			t.Errorf("%s went unnoticed", c[1])
		}
		r.findings()
	}
	if r.account.catalog.CollationNamed("pg_catalog", "plain") == nil {
		t.Error("the new name is not described")
	}
}

func TestATableWithAnotherAccessMethodIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec(`CREATE FUNCTION columnar(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
		CREATE ACCESS METHOD columnar TYPE TABLE HANDLER columnar; CREATE TABLE facts (id int) USING columnar; GRANT SELECT ON facts TO anon`)
	r.findings()
	if why := r.account.catalog.TableNamed("public", "facts").Unsupported; !strings.Contains(why, "access method") {
		t.Errorf("the reason is %q", why)
	}
}

func TestAnotherServersSettingsAreReadWhateverItsClockSays(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	old := r.account.catalog.Clone()
	old.Stamp.Server.StartedMicros++
	old.Stamp.LoadedMicros += 3600e6
	old.Settings["bytea_output"] = catalog.Setting{Value: "escape"}
	if r.start(old); !strings.Contains(r.findings(), "bytea_output") {
		t.Error("the old server's setting is trusted")
	}
	r.wantTruth()
}

func TestNewZoneFilesAreLearntWithoutAReload(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		offset int64
		since  time.Duration
	}{"another present time": {offset: 5}, "another past, when a survey is due": {offset: 4, since: zonesEvery}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, pgtest.Start(t), true)
			old := r.account.catalog.Clone()
			old.Zones += "asia/dubai " + value.ZonePatch("asia/dubai", []value.ZonePeriod{{Offset: c.offset * 3600, Abbreviation: "+04"}}) + "\n"
			r.start(old)
			r.config.Lookout.surveyedAt.Store(new(time.Now().Add(-c.since)))
			r.findings()
			check(t, r.checkZones(t.Context()))
			r.findings()
			r.account.catalog.MixedZones = nil // A fresh description cannot know of the change.
			r.wantTruth()
		})
	}
}
