package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// operate starts the demo, with the shell set up as the operators' pages say.
func operate(t *testing.T) (*doctest.Shell, local.Cluster) {
	testkit.Need(t, "curl")
	sh := newShell(t)
	cluster := startDemo(t, sh)
	sh.Replace("http://127.0.0.1:7400", strings.Replace(cluster.Nodes[0].URL, "ws", "http", 1))
	sh.Replace("http://127.0.0.1:7401", cluster.Nodes[0].Admin)
	sh.Set("FANLIGHT_JWT_SECRET", cluster.JWTSecret)
	sh.Set("DATABASE_URL", cluster.DB)
	return sh, cluster
}

func wantPrinted(t *testing.T, output string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(output, part) {
			t.Errorf("want %q in:\n%s", part, output)
		}
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(doctest.Root(), path))
	check(t, err)
	return string(text)
}

func matches(text, pattern string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestCurlPage(t *testing.T) {
	t.Parallel()
	sh, _ := operate(t)
	page := doctest.Open(t, "docs/guide/curl.md")
	sh.Start(page.Take("curl -N"))
	sh.WaitOutput(`"reason":"initial","columns":["count"]`)
	sh.WaitOutput("event: update\ndata: {\"event\":\"update\"")
	sh.Start("TOKEN=$(fanlight token --sub 10)\n" + page.Take("--json"))
	sh.WaitOutput(`{"query":1,"reason":"initial","columns":[{"name":"n","type":"integer"}],"rows":[["7"]]}`)
	sh.WaitOutput(`"edits":[[0,0,0,{"0":"`)
}

func TestMonitoringPage(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "jq")
	testkit.Need(t, "promtool")
	page := doctest.Open(t, "docs/operations/monitoring.md")
	sh, cluster := operate(t)
	wantPrinted(t, sh.Run(page.Take("fanlight status")), "reader", "true")
	wantPrinted(t, sh.Run(page.Take("fanlight explain")), "Result: 10 rows", "public.jobs where region_id = 1 and status = open", "Window:", "Cost:")
	wantPrinted(t, sh.Run(page.Take("fanlight inspect")), "No node has such a connection")
	wantPrinted(t, sh.Run(page.Take("pprof")), "Type: cpu")
	writeFiles(t, sh.Dir, map[string]string{"prometheus.yml": page.Take("scrape_configs"), "alerts.yml": readFile(t, "deploy/alerts.yml"), "admin-password": "x"})
	wantPrinted(t, sh.Run("promtool check config prometheus.yml"), "rules found")

	// The alerts and the list of metrics name only what a node has, and the list leaves nothing out.
	metrics := sh.Run("curl -sf " + cluster.Nodes[0].Admin + "/metrics | tee metrics")
	sh.Run("grep -E '^(# [A-Z]+ )?fanlight_' metrics | promtool check metrics")
	checkGrafanaQueries(t, sh, metrics)
	served := append(matches(metrics, `# TYPE (\w+)`), "fanlight_reload_failed", "fanlight_keys_trusted_seconds", "fanlight_certificate_expiry_timestamp_seconds", "fanlight_allowed_queries")
	listed := readFile(t, "docs/reference/node.md")
	for _, name := range matches(readFile(t, "deploy/alerts.yml")+readFile(t, "docs/operations/runbook.md")+listed, `\b((?:fanlight|process)_\w+)`) {
		if !slices.Contains(served, strings.TrimSuffix(name, "_bucket")) {
			t.Errorf("a node has no metric %s", name)
		}
	}
	for _, name := range served {
		if strings.HasPrefix(name, "fanlight_") && !strings.Contains(listed, "`"+name+"`") {
			t.Errorf("docs/reference/node.md lacks the metric %s", name)
		}
	}
}

func TestEachAlertFiresAndIsInTheRunbook(t *testing.T) {
	t.Parallel()
	alerts := matches(readFile(t, "deploy/alerts.yml"), `- alert: (\w+)`)
	if sections := matches(readFile(t, "docs/operations/runbook.md"), `### (\w+)`); !slices.Equal(alerts, sections) {
		t.Errorf("the alerts are %v, and the runbook has %v", alerts, sections)
	}
	const cases = "e2e/docs/testdata/alerts_test.yml"
	for _, alert := range alerts {
		wantPrinted(t, readFile(t, cases), `alertname="`+alert+`"`)
	}
	newShell(t).Run(testkit.Need(t, "promtool") + " test rules '" + filepath.Join(doctest.Root(), cases) + "'")
}

func TestSecurityPage(t *testing.T) {
	t.Parallel()
	sh, cluster := operate(t)
	page := doctest.Open(t, "docs/operations/security.md")
	sh.Set("FANLIGHT_ADMIN", cluster.Nodes[0].Admin)
	// It fails while one of two nodes is out of touch, as on a busy machine.
	wantPrinted(t, sh.Run("until (\n"+page.Take("fanlight revoke")+"\n); do sleep 0.1; done"), "sub=42  any", "is undone")
	sh.Run("unset FANLIGHT_ADMIN")
	wantPrinted(t, sh.Run(page.Take("queries")), "supported  queries/board.sql:2")

	// The nodes of another demo take the list from the shell.
	sh.Run(`fanlight dev --port 0 --nodes 1 --json >second.json &
		until [ -s second.json ]; do kill -0 $!; sleep 0.1; done
		url=$(grep -o 'ws://[0-9.:]*' second.json)
		token=$(fanlight token --sub 10 --jwt-secret "$(sed 's/.*"jwt_secret":"\([^"]*\)".*/\1/' second.json)")
		fanlight watch --json --url "$url" --token "$token" --param 1 -- "$(cat queries/board.sql)" &
		! fanlight watch --json --url "$url" --token "$token" 'SELECT id FROM jobs LIMIT 1'`)
	sh.WaitOutput(`"code":"42501"`)
	sh.WaitOutput(`"columns":["id","title"]`)
}
