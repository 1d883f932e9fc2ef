package host

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
)

// releasedScript takes the paths of a release's source and of the package ws.
const releasedScript = `import { createClient } from %q;
import WebSocket from %q;
const [urls, token, sql] = process.argv.slice(2);
createClient({ url: urls.split(","), token, WebSocket }).subscribe({ sql, params: [] })
  .onChange(({ rows }) => console.log(JSON.stringify({ rows: rows.map((row) => Object.values(row).map(String)) })));`

// watchWithTypeScript is watch with the library of the release that a binary was built from.
func (s *site) watchWithTypeScript(binary, query string) (await func(rows string)) {
	dir := s.t.TempDir()
	source, bundle := filepath.Join(dir, "watch.js"), filepath.Join(dir, "watch.cjs")
	script := fmt.Sprintf(releasedScript, filepath.Join(filepath.Dir(binary), "clients/js/src/index.ts"), filepath.Join(jstest.Build(s.t), "node_modules/ws/wrapper.mjs"))
	check(s.t, os.WriteFile(source, []byte(script), 0o600))
	jstest.Run(s.t, "node_modules/.bin/esbuild", source, "--bundle", "--platform=node", "--log-level=error", "--outfile="+bundle)
	return s.follow("node", bundle, strings.Join(s.cluster.URLs(), ","), s.token(), query)
}

// The stand-in and the nodes get the new binary and keep their directories. The release's own clients stay connected.
func TestAnUpgradeOfTheStandInAndItsNodes(t *testing.T) {
	t.Parallel()
	for _, released := range []string{eventTriggers, leaseInARow, logicalLogOnly} {
		t.Run(released[:7], func(t *testing.T) {
			t.Parallel()
			old := buildReleased(t, released)
			t.Run("stopped, with watch", func(t *testing.T) { upgradeStandIn(t, old, (*local.Process).Stop, (*site).watch) })
			t.Run("killed, with TypeScript", func(t *testing.T) {
				jstest.Require(t)
				upgradeStandIn(t, old, (*local.Process).Kill, (*site).watchWithTypeScript)
			})
		})
	}
}

func upgradeStandIn(t *testing.T, old string, stop func(*local.Process), watch func(s *site, binary, query string) func(string)) {
	cluster, err := local.Start(bounded(t), local.Config{Binary: old, Nodes: 2, Dir: t.TempDir()})
	check(t, err)
	db, _, _ := strings.Cut(cluster.DB, "?")
	s := &site{t: t, owner: db, admin: db, binary: program.Path(t), cluster: cluster}
	t.Cleanup(s.close)
	s.sql(baseSchema + `ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (body <> 'secret');
		CREATE TABLE bulk (id int PRIMARY KEY, body text); INSERT INTO bulk SELECT i, md5(i::text) FROM generate_series(1, 20000) i; GRANT SELECT ON bulk TO authenticated`)
	check(t, cluster.StartNodes(bounded(t), nil))
	check(t, cluster.WaitReady(bounded(t)))
	const bulkQuery = "SELECT count(*), md5(string_agg(body, '' ORDER BY id)) FROM bulk"
	await, bulk := watch(s, old, notesQuery), s.view(bulkQuery)
	s.sql("CHECKPOINT")
	s.sql("INSERT INTO notes VALUES (2, 'before'), (3, 'secret'); DELETE FROM bulk WHERE id % 100 = 0")
	await("1 first; 2 before")
	bulk.agree()
	stored := s.answer(bulkQuery)

	for _, node := range cluster.Nodes {
		stop(&node.Process)
	}
	stop(cluster.Primary)
	cluster.Primary.Command[0] = s.binary
	check(t, cluster.Primary.Start())
	check(t, cluster.Primary.WaitReady(bounded(t)))
	if got := s.answer(bulkQuery); got != stored {
		t.Errorf("the rows give %q, and gave %q", got, stored)
	}
	s.sql("INSERT INTO notes VALUES (4, 'meanwhile')")
	s.startNodes()
	await("1 first; 2 before; 4 meanwhile")
	s.sql("UPDATE notes SET body = 'after' WHERE id = 3; DELETE FROM bulk WHERE id % 100 = 1")
	await("1 first; 2 before; 3 after; 4 meanwhile")
	bulk.agree()
}
