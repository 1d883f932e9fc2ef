package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAListedQueryGetsItsIndexOfALargeTableAhead(t *testing.T) {
	t.Parallel()
	const built = "building an index ahead"
	dir, cluster := t.TempDir(), startDatabase(t, local.Config{Nodes: 1})
	write := func(name, text string) { check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	pgtest.Exec(t, cluster.DB, `CREATE TABLE visits (id int PRIMARY KEY, customer int, note text); GRANT SELECT ON visits TO authenticated;
		INSERT INTO visits SELECT i, i % 3000, repeat('x', 400) FROM generate_series(1, 6000) i`)
	write("first.sql", "-- @name first\nSELECT id, note FROM visits WHERE customer = 7 ORDER BY id")
	check(t, cluster.StartNodes(bounded(t), map[string]string{"FANLIGHT_ALLOWED_QUERIES": dir, "FANLIGHT_MAX_TABLES_MIB": "1"}))
	check(t, cluster.WaitReady(bounded(t)))
	waitForLog(t, cluster.Nodes[0], built, 1)

	write("second.sql", "SELECT id FROM visits WHERE note = $1")
	waitForLog(t, cluster.Nodes[0], built, 2)
	c := connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, "ann")})
	if result := firstResult(t, c, "@first"); result.Err != nil || len(result.Rows) != 2 {
		t.Errorf("it gave %+v", result)
	}
}
