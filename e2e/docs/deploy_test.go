package docs

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
)

// checkGrafanaQueries has Prometheus's own engine run each query on a node's series, and wants an answer.
func checkGrafanaQueries(t *testing.T, sh *doctest.Shell, metrics string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(readFile(t, "deploy/grafana.json")), &dashboard))
	var series, queries []map[string]any
	for _, match := range regexp.MustCompile(`(?m)^(\w+)(?:\{(.*)\})? \S+$`).FindAllStringSubmatch(metrics, -1) {
		series = append(series, map[string]any{"series": fmt.Sprintf(`%s{job="fanlight",instance="a",%s}`, match[1], match[2]), "values": "1+1x5"})
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.NewReplacer("$job", "fanlight", "$__rate_interval", "4m").Replace(target.Expr)
			queries = append(queries, map[string]any{"expr": "absent((" + query + ") >= 0)", "eval_time": "5m"})
		}
	}
	if len(queries) < len(dashboard.Panels) || len(queries) == 0 {
		t.Errorf("%d panels have %d queries", len(dashboard.Panels), len(queries))
	}
	cases, err := json.Marshal(map[string]any{"tests": []any{map[string]any{"interval": "1m", "input_series": series, "promql_expr_test": queries}}})
	check(t, err)
	writeFiles(t, sh.Dir, map[string]string{"grafana_test.yml": string(cases)})
	sh.Run("promtool test rules grafana_test.yml")
}

func TestAReleaseNeedsOneVersionEverywhere(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.Set("ROOT", doctest.Root())
	sh.Run(`(cd "$ROOT" && tar -cf - deploy cmd/fanlight/main.go package.json clients/js/package.json) | tar -xf -
		echo '## Unreleased' >CHANGELOG.md`)
	wantPrinted(t, sh.Run("! deploy/release.sh out"), "the changelog does not begin with")
	wantPrinted(t, sh.Run("echo 'version: 0.0.1' >deploy/helm/Chart.yaml; ! deploy/release.sh out"), "Chart.yaml does not have the version")
}

// No test builds the image.
func TestTheImageBringsTheLocalesThatNodesOrderBy(t *testing.T) {
	stages := strings.Split(readFile(t, "deploy/Dockerfile"), "\nFROM ")
	if last := stages[len(stages)-1]; !regexp.MustCompile(`(?m)^RUN .*apt-get install .*\blocales-all\b`).MatchString(last) {
		t.Errorf("the last stage is\n%s", last)
	}
}
