package docs

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// waitReady waits for the node at the default admin address.
const waitReady = "curl --silent --fail --retry 180 --retry-delay 1 --retry-connrefused http://127.0.0.1:7401/readyz"

func TestPostgresGuide(t *testing.T) {
	t.Parallel()
	server, page, sh := barePostgres(t), doctest.Open(t, "docs/guide/postgres.md"), newShell(t)
	check(t, os.Symlink(filepath.Join(doctest.Root(), "workloads"), filepath.Join(sh.Dir, "workloads")))
	relocateDefaults(t, sh)
	sh.Set("OWNER_URL", server.URL())
	sh.Run(page.Take("wal_level"))
	server.Restart(t)
	sh.Run(page.Take("fanlight setup"))
	sh.Run(page.Take("CREATE TABLE"))
	sh.Start(page.Take("fanlight watch"))
	sh.Run(waitReady)
	sh.Run(page.Take("INSERT"))
	if sh.WaitOutput("Hello"); strings.Contains(sh.Output(), "Private") {
		t.Errorf("Ann saw Bob's row:\n%s", sh.Output())
	}
	listTests(t, sh, page.Take("go test"))
}

// preparedPostgres gives the URL that nodes log in with.
func preparedPostgres(t *testing.T, sh *doctest.Shell) string {
	requirePrograms(t, "openssl", "curl")
	sh.Set("OWNER_URL", pgtest.Start(t).URL())
	return strings.TrimSpace(sh.Run(`fanlight setup --db "$OWNER_URL" 2>/dev/null`))
}

func TestNodePage(t *testing.T) {
	t.Parallel()
	page, sh := doctest.Open(t, "docs/reference/node.md"), newShell(t)
	sh.Set("ENGINE_URL", preparedPostgres(t, sh))
	relocateDefaults(t, sh)
	relocate(t, sh, "127.0.0.1:7410", "127.0.0.1:7411", "127.0.0.1:7412")
	keys := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"keys":[]}`) }))
	t.Cleanup(keys.Close)
	issuers := regexp.MustCompile(`https://[a-z.]+/keys`).ReplaceAllString(page.Take("sub-prefix"), keys.URL)
	writeFiles(t, sh.Dir, map[string]string{"issuers.json": issuers})
	sh.Set("FANLIGHT_ISSUERS", "issuers.json")
	sh.Run(page.Take("data/b"))
	sh.Run(waitReady)
}

func TestClusterPage(t *testing.T) {
	t.Parallel()
	page, sh := doctest.Open(t, "docs/operations/cluster.md"), newShell(t)
	sh.Replace("postgres://…", "'"+preparedPostgres(t, sh)+"'")
	sh.Replace("SECRET=…", "SECRET="+local.NewSecret())
	sh.Replace("/var/lib/fanlight", "data")
	relocateDefaults(t, sh)
	relocate(t, sh, "10.0.0.1:7402", "10.0.0.2:7402")
	sh.Start(page.Take("fanlight node"))
	sh.Run(waitReady)
	listTests(t, sh, page.Take("go test"))
}

func TestStandInPage(t *testing.T) {
	t.Parallel()
	page, sh := doctest.Open(t, "docs/reference/stand-in.md"), newShell(t)
	requirePrograms(t, "psql", "curl")
	sh.Set("PASSWORD", local.NewSecret())
	address := relocate(t, sh, "127.0.0.1:5432")
	sh.Set("FANLIGHT_PRIMARY_LISTEN", address)
	relocateDefaults(t, sh)
	sh.Replace("…", "--dir data/node --jwt-secret $PASSWORD --cluster-secret $PASSWORD")

	// Each line is for a terminal of its own.
	lines := strings.Split(strings.TrimSpace(page.Take("fanlight primary")), "\n")
	primary, psql, node := lines[0], lines[1], lines[2]
	sh.Start(primary)
	testkit.Eventually(t, "the stand-in answers", func() bool { return strings.Contains(sh.Run(psql+" -c 'SELECT 6 * 7' || true"), "42") })
	sh.Start(node)
	sh.Run(waitReady)

	sh.Run(psql + " -qAt -c 'CREATE TABLE t (n int)' -c 'SELECT pg_current_wal_lsn()' -c 'INSERT INTO t VALUES (1)' >position")
	position, err := os.ReadFile(filepath.Join(sh.Dir, "position"))
	check(t, err)
	sh.Replace("0/10A3F48", strings.TrimSpace(string(position)))
	if out := sh.Run(psql + " -qAt -v ON_ERROR_STOP=1 <<'SQL'\n" + page.Take("as_of") + "SELECT 'rows: ' || count(*) FROM t;\nSQL"); !strings.Contains(out, "rows: 0") {
		t.Errorf("reading the past gave:\n%s", out)
	}
}
