package source

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/builtin/vectorsum"
)

func TestTheCatalogTellsTheBuildOfPGVector(t *testing.T) {
	t.Parallel()
	server := pgtest.StartWithExtensions(t)
	const create = "CREATE EXTENSION IF NOT EXISTS vector"
	for _, before := range []string{create, "SELECT"} {
		m := follow(t, server.NewDatabase(t), before)
		m.exec(create)
		const sql = "SELECT '[0.1,0.7,0.3,0.9,1.1,0.2,0.6]'::vector <=> '[0.3,0.2,0.8,0.1,0.7,1.3,0.9]'"
		wantEqual(t, sql, outcome(m.answer(sql)), outcome(m.databaseAnswer(sql)))
		if sample := m.catalog().Sample("vector"); sample == "" || slices.Contains(vectorsum.BuildOf(sample)[vectorsum.Distance][:], nil) {
			t.Errorf("after %s, the sample %q tells no build", before, sample)
		}
	}
}

// Another function of the library stands for another build. The scripts in testdata/answers/installed have the real one.
func TestTheCatalogTellsTheBuildOfPostGIS(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.StartWithExtensions(t).NewDatabase(t), "SELECT")
	m.exec(`CREATE EXTENSION IF NOT EXISTS postgis;
		CREATE OR REPLACE FUNCTION st_distance(geom1 geometry, geom2 geometry) RETURNS float8 LANGUAGE c IMMUTABLE STRICT AS '$libdir/postgis-3', 'LWGEOM_azimuth'`)
	const sql = "SELECT 'POINT(0 0)'::geometry <-> 'POINT(0.3 0.7)'::geometry"
	if rows, err := m.answer(sql); err == nil || !strings.Contains(err.Error(), "--accept math") {
		t.Errorf("got %v, %v, want a refusal of the build", rows, err)
	}
}
