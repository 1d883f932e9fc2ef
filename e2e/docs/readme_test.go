package docs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestReadme(t *testing.T) {
	t.Parallel()
	readme := doctest.Open(t, "README.md")
	samples := map[string]string{}
	for _, words := range []string{"go run", ".ci/test", "go install", "CREATE POLICY", "useLiveQuery"} {
		samples[words] = readme.Take(words)
	}

	// This sample runs this very test, so CI runs it in its place.
	if script, err := os.ReadFile(filepath.Join(doctest.Root(), ".ci", "run")); !strings.Contains(string(script), samples[".ci/test"]) {
		t.Errorf(".ci/run lacks the README's test command (%v)", err)
	}

	t.Run("the demo", func(t *testing.T) {
		sh := newShell(t)
		sh.Set("FANLIGHT_PORT", "0")
		sh.Start(inRoot(samples["go run"])).WaitOutput("Open the demo")
		address := strings.Fields(printed(t, sh, `Open the demo:\s+\S+`))[3]
		browsertest.Open(t, address).WaitText("#board", "Service call")
	})
	t.Run("your own PostgreSQL", func(t *testing.T) {
		db, sh := barePostgres(t).URL(), newShell(t)
		sh.Set("FANLIGHT_PORT", "0")
		sh.Set("GOBIN", sh.Dir)
		sh.Replace("postgres://postgres@localhost/app", "'"+db+"'")
		sh.Start(`PATH="$GOBIN:$PATH"; ` + inRoot(samples["go install"])).WaitOutput("Fanlight is running")
	})
	t.Run("React", func(t *testing.T) {
		sh := newShell(t)
		cluster := startDemo(t, sh)
		pgtest.Exec(t, cluster.DB, samples["CREATE POLICY"])
		page := openProgram(t, sh, &cluster, `
			import { createClient, sql } from "@fanlight/client";
			import { FanlightProvider, useLiveQuery } from "@fanlight/client/react";
			const client = createClient({ url: "ws://a:7400", token: async () => (await fetch("/api/token")).text() });
			const app = <FanlightProvider client={client}><Jobs region={1} /></FanlightProvider>;
			`+samples["useLiveQuery"])
		page.WaitText("ul.live", "Service call")
	})
}

func TestGoGuide(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	cluster := startDemo(t, sh)
	pgtest.Exec(t, cluster.DB, "INSERT INTO region_members VALUES (10, 7, 'dispatcher', true)")
	writeFiles(t, sh.Dir, map[string]string{"main.go": `package main
		import ("fmt"; "os"; "github.com/fanlight/fanlight/client")
		func main() { panic(run(os.Getenv("TOKEN"))) }
		func run(jwt string) error {
		` + sh.Adapt(doctest.Open(t, "docs/guide/go.md").Take("client.New")) + "}"})
	sh.Set("TOKEN", dispatcherToken(t, &cluster))
	sh.Start(inRoot("go run '" + filepath.Join(sh.Dir, "main.go") + "'"))
	printed(t, sh, `live \[\[.*Service call`)
}

func TestEachPageWithSamplesHasATest(t *testing.T) {
	var tests strings.Builder
	pages := []string{"README.md"}
	for path, text := range readSource(t) {
		if strings.HasSuffix(path, "_test.go") {
			tests.WriteString(text)
		}
		if strings.HasPrefix(path, "docs/") && strings.HasSuffix(path, ".md") {
			pages = append(pages, path)
		}
	}
	for _, page := range pages {
		if len(doctest.Samples(t, page)) > 0 && !strings.Contains(tests.String(), `doctest.Open(t, "`+page+`")`) {
			t.Errorf("no test runs the samples of %s: add one to e2e/docs", page)
		}
	}
}
