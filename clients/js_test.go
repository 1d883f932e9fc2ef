// Package clients runs the TypeScript client's own tests. Those that it shares with the Go client are
// in the package conformance.
package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

var program = &testkit.Command{Root: ".."}

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

// startCluster starts a stand-in and one node, and returns a user's token too.
func startCluster(t *testing.T) (*local.Cluster, string) {
	cluster := startNodes(t, local.Config{Nodes: 1}, nil)
	token, err := auth.Sign(cluster.JWTSecret, map[string]any{"sub": "ann", "role": "authenticated"})
	testkit.Check(t, err)
	return cluster, token
}

func startNodes(t *testing.T, config local.Config, env map[string]string) *local.Cluster {
	config.Binary = program.Path(t)
	cluster, err := local.Start(t.Context(), config)
	testkit.Check(t, err)
	t.Cleanup(func() { testkit.Check(t, cluster.Close()) })
	testkit.Check(t, cluster.StartNodes(t.Context(), env))
	testkit.Check(t, cluster.WaitReady(t.Context()))
	return cluster
}

// runTests runs the compiled tests of one folder.
func runTests(t *testing.T, folder string) {
	files, err := filepath.Glob(filepath.Join(jstest.Build(t), "dist", folder, "*.test.js"))
	if err != nil || len(files) == 0 {
		t.Fatalf("no tests in %s: %v", folder, err)
	}
	output := jstest.Run(t, append([]string{"node", "--enable-source-maps", "--test", "--test-reporter=spec", "--test-timeout=180000"}, files...)...)
	if t.Log(output); !regexp.MustCompile(`pass [1-9]`).MatchString(output) {
		t.Error("no test passed")
	}
}

func TestTypeScript(t *testing.T) { runTests(t, "test") }

func TestTypeScriptOnACluster(t *testing.T) {
	jstest.Require(t)
	cluster, token := startCluster(t)
	t.Setenv("FANLIGHT_URL", cluster.Nodes[0].URL)
	t.Setenv("FANLIGHT_TOKEN", token)
	t.Setenv("OWNER_URL", cluster.DB)
	runTests(t, "test/cluster")
}

func TestATestClusterLeavesItsDatabasesTablesAlone(t *testing.T) {
	t.Parallel()
	jstest.Build(t)
	db := pgtest.Start(t).NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE todos (id int PRIMARY KEY)")
	jstest.Run(t, "node", "--input-type=module", "--eval", fmt.Sprintf(`import { startFanlight } from "@fanlight/client/testing";
		await (await startFanlight({ db: %q, command: %q })).stop()`, db, program.Path(t)))
	var tables string
	testkit.Check(t, pgtest.Connect(t, db).QueryRow(t.Context(), "SELECT string_agg(tablename, ',') FROM pg_tables WHERE schemaname = 'public'").Scan(&tables))
	if tables != "todos" {
		t.Errorf("the database has %s", tables)
	}
}

// servePage bundles a script, and gives a function that opens it in a browser as a user of a cluster.
func servePage(t *testing.T, source string) func(*testing.T, *local.Cluster, string) *browsertest.Page {
	site := serveScript(t, source)
	return func(t *testing.T, cluster *local.Cluster, token string) *browsertest.Page {
		return browsertest.Open(t, site+"?"+url.Values{"url": {cluster.Nodes[0].URL}, "token": {token}}.Encode())
	}
}

// serveScript bundles a script, and gives the URL of a page that runs it.
func serveScript(t *testing.T, source string) string {
	jstest.Build(t)
	script := jstest.Run(t, "node_modules/.bin/esbuild", source, "--bundle", "--minify", "--log-level=error")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Only an isolated page gets a fine clock.
		w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		w.Header().Set("Cross-Origin-Embedder-Policy", "require-corp")
		if r.URL.Path == "/page.js" {
			fmt.Fprint(w, script)
		} else {
			fmt.Fprint(w, `<!doctype html><body><script src="page.js"></script>`)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}
