package source

import (
	"slices"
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
