package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestAnUnseenConfigurationBearsOnlyOnWhatItCouldAnswerOtherwise(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec(`CREATE TABLE early.diary (); CREATE FUNCTION early.lower(int) RETURNS int RETURN 1;
		CREATE FUNCTION mode_of() RETURNS text STABLE RETURN current_setting('app.mode', true);
		CREATE FUNCTION careful() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 2; END';
		CREATE FUNCTION strict_one() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''no''; END';
		CREATE POLICY own ON notes USING (a = auth.jwt() ->> 'sub' OR b = auth.uid()::text)`, "ALTER DATABASE THIS SET IntervalStyle = iso_8601")
	r.findings()
	exposed, err := readExposed(t.Context(), r.watch.conn)
	check(t, err)
	for query, want := range map[string]bool{
		"SELECT * FROM notes JOIN teams USING (id) WHERE upper(a) LIKE $1 AND id > 1": false,
		"SELECT strict_one(), (id * interval '1 day')::text FROM teams":               false,
		"SELECT id FROM diary":                  true,
		"SELECT lower(a) FROM notes":            true,
		"SELECT at::timestamptz FROM notes":     true,
		"SELECT (id::float8)::text FROM teams":  true,
		"SELECT id FROM notes WHERE a = NULL":   true,
		`SELECT id FROM notes WHERE a = 'a\\b'`: true,
		"SELECT mode_of()":                      true,
		"SELECT careful()":                      true,
	} {
		view, reads := r.account.catalog.Recording()
		if _, err := planner.Live(view, "authenticated", query); exposed.Touches(reads) != want || err != nil && !want {
			t.Errorf("%s is exposed: %v, with the error %v", query, !want, err)
		}
	}
}

// The round that notices the reload ends while the survey cannot.
func TestTheZonesAreSurveyedBesideTheCommits(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	truth := r.account.catalog.Zones
	r.account.catalog.Zones = "europe/paris 0 1 0\n"
	r.exec("SELECT pg_reload_conf()")
	blocker := pgtest.Connect(t, r.url)
	_, err := blocker.Exec(t.Context(), "BEGIN; LOCK TABLE pg_timezone_names")
	check(t, err)
	testkit.Eventually(t, "the reload", func() bool { r.findings(); return r.account.catalog.Stamp.ZoneWork == catalog.ZonesToSurvey })
	for range 2 {
		if r.account.judgeZones(&decode.Commit{Entry: &entry.Entry{}}); r.findings() != "" {
			t.Error("a commit without rows raised a doubt")
		}
		if r.account.judgeZones(&decode.Commit{Entry: &entry.Entry{Ops: []entry.Op{{Kind: entry.Insert}}}}); r.findings() != "timezone" {
			t.Error("rows raised no doubt")
		}
		r.start(r.account.catalog) // The next fence goes on with the survey.
		r.findings()
	}
	_, err = blocker.Exec(t.Context(), "COMMIT")
	check(t, err)
	testkit.Eventually(t, "the new rules to be doubted", func() bool { return r.findings() == "everyone" })
	if cat := r.account.catalog; cat.Zones != truth || cat.Doubt != nil {
		t.Errorf("the doubt is %+v, and the rules are\n%s", cat.Doubt, cat.Zones)
	}
}
