package docs

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestTheTechniciansAppWorksOffline(t *testing.T) {
	t.Parallel()
	sh, readme := newShell(t), doctest.Open(t, "clients/js/example/README.md")
	readme.Take("npm run build") // Build does that.
	sh.Replace("fanlight dev", "fanlight dev --port 0 --nodes 1")
	sh.Replace("| node dist/example/server.js", fmt.Sprintf(`| tee cluster.json | (cd %q; echo "server $BASHPID"; exec node dist/example/server.js)`, jstest.Build(t)))
	sh.Start(readme.Take("fanlight dev"))
	site := strings.TrimPrefix(printed(t, sh, `Open http://\S+`), "Open ")
	server, err := strconv.Atoi(strings.TrimPrefix(printed(t, sh, `server \d+`), "server "))
	check(t, err)
	var cluster local.Cluster
	sh.Run("cat cluster.json")
	check(t, json.Unmarshal([]byte(printed(t, sh, `(?m)^\{"db".*\}$`)), &cluster))
	signal := func(signal syscall.Signal) {
		check(t, syscall.Kill(server, signal))
		check(t, syscall.Kill(cluster.Nodes[0].PID, signal))
	}

	page := browsertest.Open(t, site)
	page.Type("input", "eve\r")
	page.WaitText("[role=alert]", "no such user")
	page.Type("input", "Ann \r")
	page.WaitText("h1", "Jobs of ann")
	page.WaitText("ul.live", "Cut fibre")
	page.Eval("navigator.serviceWorker.ready.then(() => {})", nil)
	testkit.Eventually(t, "every address is saved", func() (saved bool) {
		page.Eval(`new Promise((resolve) => indexedDB.open("fanlight").onsuccess = ({ target }) =>
			target.result.transaction("fanlight").objectStore("fanlight").getAll().onsuccess = ({ target }) =>
				resolve(["Mill", "Bank", "Hill"].every((street) => target.result.join().includes(street))))`, &saved)
		return saved
	})

	signal(syscall.SIGSTOP)
	t.Cleanup(func() { signal(syscall.SIGCONT) })
	pgtest.Exec(t, cluster.DB, "UPDATE jobs SET owner = 'bob' WHERE title = 'Vault alarm'")
	page.Navigate(site + "/?again")
	page.Click("ul.stale li:last-child button")
	page.WaitText("address", "9 Hill Road")
	for _, title := range []string{"Burst pipe", "Vault alarm"} {
		// Each is a double tap, whose second half meets the next job.
		page.WaitFor(`!!document.querySelector("[name=finish][aria-disabled=false]")`)
		page.Eval(fmt.Sprintf(`new Promise((resolve) => {
			const list = document.querySelector("ul"), tap = () => list.querySelector("[name=finish]").click();
			new MutationObserver((_, observer) => list.innerText.includes(%q) || resolve(observer.disconnect(), tap())).observe(list, { childList: true });
			tap();
		})`, title), nil)
	}
	page.WaitText("p", "Waiting to be sent: 2.")

	signal(syscall.SIGCONT)
	page.WaitText("[role=alert]", "Vault alarm: This job is no longer yours.")
	page.WaitText("p", "The list is live. Waiting to be sent: 0.")
	var done []string
	check(t, pgtest.Connect(t, cluster.DB).QueryRow(t.Context(), "SELECT array_agg(title) FROM jobs WHERE done").Scan(&done))
	if !slices.Equal(done, []string{"Burst pipe"}) || len(page.Texts("li")) != 1 {
		t.Errorf("%q are done, and the page has %q", done, page.Texts("li"))
	}
	other := page.NewTab(site)
	other.WaitText("ul", "Cut fibre")
	other.Click("button[name=out]")
	other.WaitText("button", "Sign in")
	page.WaitText("[role=alert]", "the user has signed out")
}
