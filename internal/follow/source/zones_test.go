package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestTheCatalogHasTheDatabasesZones(t *testing.T) {
	t.Parallel()
	m := followAndSurvey(t, pgtest.Start(t).URL(), "CREATE TABLE places (zone text PRIMARY KEY); GRANT SELECT ON places TO authenticated")
	surveyed := must(zones.Survey(t.Context(), pgtest.Connect(t, m.ownerURL)))(t)
	// Releases and builds of the rules disagree on these.
	const query = `SELECT zone, timestamptz '1930-06-01 12:00+00' AT TIME ZONE zone, timestamptz '2027-12-01 12:00+00' AT TIME ZONE zone FROM places`
	for _, change := range []string{
		"INSERT INTO places VALUES ('Europe/Amsterdam'), ('America/Vancouver'), ('Africa/Casablanca')",
		"ALTER TABLE places ADD note text",
		"SELECT pg_reload_conf(), pg_sleep(0.3); INSERT INTO places VALUES ('Africa/Accra')",
	} {
		m.exec(change)
		wantEqual(t, "after "+change, outcome(m.answer(query)), outcome(m.databaseAnswer(query)))
		wantEqual(t, "the zones after "+change, m.catalog().Zones, surveyed)
	}
}
