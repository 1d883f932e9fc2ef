package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// printed finds what a command said of itself, such as the port that it picked.
func printed(t *testing.T, sh *doctest.Shell, pattern string) string {
	t.Helper()
	var found string
	testkit.Eventually(t, "the output "+pattern, func() bool {
		found = regexp.MustCompile(pattern).FindString(sh.Output())
		return found != ""
	})
	return found
}

// barePostgres starts a server that lacks the prelude's functions.
func barePostgres(t *testing.T) *pgtest.Server {
	requirePrograms(t, "psql", "openssl", "curl")
	server := pgtest.Start(t)
	pgtest.Exec(t, server.URL(), "DROP SCHEMA auth CASCADE")
	return server
}

func TestReactGuide(t *testing.T) {
	t.Parallel()
	jstest.Require(t)
	server, guide, sh := barePostgres(t), doctest.Open(t, "docs/guide/react.md"), newClone(t)
	page := browsertest.Open(t, "about:blank")
	sh.Replace("postgres://postgres@localhost/app", "'"+server.URL()+"'")
	sh.Replace("npm run dev", "npm run dev -- --port 0")
	sh.Set("FANLIGHT_PORT", "0")
	started := time.Now()

	sh.Run(guide.Take("go install"))
	sh.Run(guide.Take("wal_level"))
	server.Restart(t)
	sh.Run(guide.Take("fanlight dev"))
	sh.WaitOutput("Fanlight is running")
	sh.Replace("ws://127.0.0.1:7400", printed(t, sh, `ws://[\d.:]+`))
	sh.Run(guide.Take("CREATE TABLE"))
	sh.Run(guide.Take("npm create"))
	check(t, os.WriteFile(filepath.Join(sh.Dir, "todos", "src", "App.tsx"), []byte(sh.Adapt(guide.Take("useLiveQuery"))), 0o644))
	sh.Run(guide.Take("npm run dev"))
	page.Navigate(printed(t, sh, `http://localhost:\d+/`))
	page.WaitText("h2", "My list is live")
	sh.Run(guide.Take("Buy milk"))
	page.WaitText("ul", "Buy milk")
	if got := page.Texts("li"); !slices.Equal(got, []string{"Try Fanlight", "Buy milk"}) {
		t.Errorf("the list is %q", got)
	}
	t.Logf("the steps took %s", time.Since(started).Round(time.Second))
	page.Screenshot("guide")

	// This checks the package's types under Vite's own settings.
	sh.Run("npm run build")
	sh.Run(guide.Take("kill"))
	conn := pgtest.Connect(t, server.URL())
	testkit.Eventually(t, "the slot is removed", func() (gone bool) {
		check(t, conn.QueryRow(t.Context(), "SELECT count(*) = 0 FROM pg_replication_slots").Scan(&gone))
		return gone
	})
}
