package docs

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestPeersPage(t *testing.T) {
	page, sh := doctest.Open(t, "docs/internals/peers.md"), newShell(t)
	code := page.Take("peers/run")
	requirePrograms(t, "taskset", "initdb")
	// The directories of t.TempDir are closed to PostgreSQL's account.
	dir, err := os.MkdirTemp("", "peers-page") //nolint:usetesting
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	check(t, os.Chmod(dir, 0o755))
	port := func(sample string) string {
		_, port, err := net.SplitHostPort(relocate(t, sh, sample))
		check(t, err)
		return port
	}
	var allowed []string
	for _, core := range testkit.Cores() {
		allowed = append(allowed, strconv.Itoa(core))
	}
	cores := strings.Join(allowed, ",")
	sh.Run(fmt.Sprintf("export PEERS_DIR=%q PEERS_PORT=%s PEERS_DATABASE_CORES=%s PEERS_HARNESS_CORES=%s", dir, port("localhost:15432"), cores, cores))
	small := "--size small --users 20 --cores " + allowed[0] + " --warm-up 1s --duration 2s --patience 1m --port " + port("localhost:15440")
	out := sh.Run(inRoot(regexp.MustCompile(`--users \S+`).ReplaceAllString(code, small)))
	if strings.Count(out, " subs=48 ") != 2 || strings.Count(out, " behind=0 ") != 2 {
		t.Errorf("the comparison printed:\n%s", out)
	}
}
