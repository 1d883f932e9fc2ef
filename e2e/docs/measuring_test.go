package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// requirePrograms skips the test if a program that its samples call is missing. Under CI it fails instead.
func requirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, name := range programs {
		testkit.Need(t, name)
	}
}

// listTests checks a sample of go test commands without running the suite's own tests a second
// time: each must build, accept its flags, and select a test.
func listTests(t *testing.T, sh *doctest.Shell, code string) {
	t.Helper()
	for line := range strings.Lines(code) {
		command, _, _ := strings.Cut(strings.TrimSpace(line), " #")
		listing := regexp.MustCompile(`-(run|bench) `).ReplaceAllString(command, "-list ")
		if listing == command {
			listing += " -list ."
		}
		if out := sh.Run("(" + inRoot(listing) + ")"); !regexp.MustCompile(`(?m)^(Test|Benchmark)`).MatchString(out) {
			t.Errorf("%s selects no test:\n%s", command, out)
		}
	}
}

// shrink gives a benchmark the smallest size and two seconds.
func shrink(code string) string {
	code = regexp.MustCompile(`--size \w+`).ReplaceAllString(code, "--size small")
	return regexp.MustCompile(`-duration \w+`).ReplaceAllString(code, "-duration 2s")
}

func benchShell(t *testing.T) *doctest.Shell {
	sh := newShell(t)
	check(t, os.Symlink(filepath.Join(doctest.Root(), "workloads"), filepath.Join(sh.Dir, "workloads")))
	return sh
}

func TestBenchPage(t *testing.T) {
	page, sh := doctest.Open(t, "docs/internals/bench.md"), benchShell(t)
	worker, driver, _ := strings.Cut(page.Take("bench-worker"), "\n\n")
	requirePrograms(t, "jq")
	sh.Replace("2s --json", "2s --json --timeline timeline.jsonl")
	for _, code := range page.TakeAll("fanlight bench") {
		sh.Run(shrink(code))
	}
	sh.Replace("p99_ms > 50", "p99_ms > 0")
	if out := sh.Run(page.Take("jq")); !strings.Contains(out, `"second"`) || strings.Contains(out, `"worst_node":null`) {
		t.Errorf("the timeline gave:\n%s", out)
	}

	cluster := startDemo(t, sh)
	sh.Set("DB", cluster.DB)
	sh.Set("URLS", strings.Join(cluster.URLs(), ","))
	sh.Set("ADMINS", cluster.Nodes[0].Admin+","+cluster.Nodes[1].Admin)
	sh.Set("SECRET", cluster.JWTSecret)
	sh.Replace(" :7500", " "+relocate(t, sh, "driver:7500"))
	sh.Replace("SECRET=…", "SECRET="+local.NewSecret())
	sh.Replace("--workers 20", "--workers 1")
	worker, _, _ = strings.Cut(worker, " #")
	sh.Start(worker)
	sh.Run(shrink(driver))
}

func TestPerformancePage(t *testing.T) {
	page, sh := doctest.Open(t, "docs/performance.md"), benchShell(t)
	for _, code := range page.TakeAll("go test") {
		listTests(t, sh, code)
	}
	for _, code := range page.TakeAll("fanlight bench") {
		sh.Run(shrink(code))
	}
}

func TestGuaranteesPage(t *testing.T) {
	page, sh := doctest.Open(t, "docs/reference/guarantees.md"), newShell(t)
	cluster := startDemo(t, sh)
	sh.Set("OWNER_URL", cluster.DB)
	sh.Set("SECRET", cluster.JWTSecret)
	checker := "'" + filepath.Join(sh.Dir, "faults.test") + "'"
	sh.Replace("./faults.test", checker)
	sh.Replace("faults.test", checker)
	if out := sh.Run(inRoot(shrink(page.Take("RunningCluster")))); !strings.Contains(out, "--- PASS") {
		t.Errorf("the checker did not run:\n%s", out)
	}
	for _, code := range page.TakeAll("go test") {
		listTests(t, sh, code)
	}
}

func TestCostTestPage(t *testing.T) {
	page, sh := doctest.Open(t, "docs/internals/cost-test.md"), newShell(t)
	command, _, _ := strings.Cut(page.Take("unmet.txt"), " | ")
	listTests(t, sh, command)
	listTests(t, sh, page.Take("go test"))
}
