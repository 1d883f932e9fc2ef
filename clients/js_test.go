// Package clients runs the TypeScript client's own tests. Those that it shares with the Go client are
// in the package conformance.
package clients

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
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
	cluster, err := local.Start(t.Context(), local.Config{Binary: program.Path(t), Nodes: 1})
	testkit.Check(t, err)
	t.Cleanup(func() { testkit.Check(t, cluster.Close()) })
	testkit.Check(t, cluster.StartNodes(t.Context(), nil))
	testkit.Check(t, cluster.WaitReady(t.Context()))
	token, err := auth.Sign(cluster.JWTSecret, map[string]any{"sub": "ann", "role": "authenticated"})
	testkit.Check(t, err)
	return cluster, token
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
