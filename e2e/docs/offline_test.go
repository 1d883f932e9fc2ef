package docs

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// runOfflineExample follows the guide with an installed command, a copy of the example's folder, and a client for npm install.
func runOfflineExample(t *testing.T, binary, example, client string) {
	requirePrograms(t, "psql", "openssl", "curl")
	page := browsertest.Open(t, "about:blank")
	guide, sh := doctest.Open(t, "docs/guide/offline.md"), doctest.NewShell(t, binary)
	sh.Replace("git+https://github.com/fanlight/fanlight", "'"+client+"'")
	sh.Replace("fanlight dev", "fanlight dev --port 0 --nodes 2")
	site := relocate(t, sh, "127.0.0.1:8000")
	sh.Run(fmt.Sprintf("cp -R %q/. .", example))
	sh.Run(guide.Take("npm install"))
	sh.Run(guide.Take("fanlight dev"))
	var cluster local.Cluster
	check(t, json.Unmarshal([]byte(printed(t, sh, `(?m)^\{"db".*\}$`)), &cluster))
	sh.Replace("ws://127.0.0.1:7400", cluster.Nodes[0].URL)
	for _, file := range []string{"package.json", "src/app.tsx"} {
		given, err := os.ReadFile(filepath.Join(sh.Dir, file))
		check(t, err)
		// The page's server says which process it is, so that it can be stopped.
		text := strings.Replace(sh.Adapt(string(given)), `"esbuild src`, `"echo $$ >server.pid; exec esbuild src`, 1)
		writeFiles(t, sh.Dir, map[string]string{file: text})
	}
	sh.Run("npm run check")
	sh.Run(guide.Take("npm start"))
	ann := printed(t, sh, `(?m)^ey\S+$`)
	bob := matches(sh.Run(`fanlight token --jwt-secret "$SECRET" --sub bob`), `(?m)^(ey\S+)$`)[0]
	waitListening(t, site, true)
	page.Navigate("http://" + site)
	page.Type("input", ann+"\r")
	page.WaitText("ul.live", "Bank vault alarm")
	page.Eval("navigator.serviceWorker.ready.then(() => {})", nil)
	waitSaved(t, page, "Bank vault alarm", true)

	t.Log("Neither the page's server nor any node can be reached.")
	sh.Run(`kill -9 "$(cat server.pid)"`)
	waitListening(t, site, false)
	for _, node := range cluster.Nodes {
		sh.Run(fmt.Sprint("kill -9 ", node.PID))
		waitListening(t, strings.TrimPrefix(node.URL, "ws://"), false)
	}
	sh.Run(guide.Take("UPDATE jobs"))
	const history = time.Second
	passed := time.After(history + 6*time.Second) // A node allows 5 seconds more than its history.
	reopenAs := func(token string) {
		page.Eval(fmt.Sprintf("localStorage.setItem('token', %q)", token), nil)
		page.Navigate("about:blank")
		page.Navigate("http://" + site)
	}
	reopenAs(bob)
	page.WaitText("p", "still trying to connect")
	if got := page.Texts("li"); len(got) > 0 {
		t.Errorf("another user sees %q", got)
	}
	reopenAs(ann)
	page.WaitText("ul.stale", "Bank vault alarm")
	page.Screenshot("offline-example")

	t.Log("Past the history, one step brings the present rows.")
	<-passed
	pgtest.Exec(t, cluster.DB, "INSERT INTO jobs (owner, title) VALUES ('ann', 'Cut fibre')")
	page.Eval(`window.lists = []; new MutationObserver(() => lists.push([...document.querySelectorAll("li")].map((e) => e.innerText).join()))
		.observe(document.querySelector("ul"), { childList: true })`, nil)
	for _, node := range cluster.Nodes {
		for name, value := range node.Env {
			sh.Set(name, value)
		}
		sh.Start(fmt.Sprintf("'%s' --history %s", strings.Join(node.Command, "' '"), history))
	}
	page.WaitText("ul.live", "Cut fibre")
	var lists []string
	if page.Eval("lists", &lists); !slices.Equal(lists, []string{"Burst pipe,Cut fibre"}) {
		t.Errorf("the page showed the lists %q", lists)
	}
	if resets := sh.Run("curl -s " + cluster.Nodes[0].Admin + "/metrics | grep resets_total"); len(matches(resets, `"(expired|history)"\} [1-9]`)) == 0 {
		t.Errorf("the page was not past the history:\n%s", resets)
	}
	waitSaved(t, page, "Bank vault alarm", false)
	page.Click("button")
	page.WaitText("button", "Sign in")
	waitSaved(t, page, "Burst pipe", false)
}

func waitListening(t *testing.T, address string, want bool) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprintf("%s listening: %t", address, want), func() bool {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return (err == nil) == want
	})
}

func waitSaved(t *testing.T, page *browsertest.Page, text string, want bool) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprintf("IndexedDB having %q: %t", text, want), func() bool {
		var saved string
		page.Eval(`new Promise((resolve) => indexedDB.open("fanlight").onsuccess = ({ target }) =>
			target.result.transaction("fanlight").objectStore("fanlight").getAll().onsuccess = ({ target }) => resolve(target.result.join()))`, &saved)
		return strings.Contains(saved, text) == want
	})
}

func TestThePackageAtTheRootIsTheClient(t *testing.T) {
	manifest := func(path string) (fields map[string]any) {
		check(t, json.Unmarshal([]byte(strings.ReplaceAll(readFile(t, path), "clients/js/", "")), &fields))
		for _, own := range []string{"description", "scripts", "devDependencies"} {
			delete(fields, own)
		}
		return fields
	}
	if diff := cmp.Diff(manifest("clients/js/package.json"), manifest("package.json")); diff != "" {
		t.Errorf("package.json differs from the client's:\n%s", diff)
	}
}
