package e2e

import (
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// lettersSchema is the application of the tests of what operators do. Every value starts with
// "private", so a test can tell if one shows where it must not.
const lettersSchema = `
	CREATE TABLE members (team text, who text, PRIMARY KEY (who, team));
	CREATE TABLE letters (id int PRIMARY KEY, team text NOT NULL, body text, urgent bool NOT NULL DEFAULT false);
	CREATE INDEX ON letters (team, id);
	CREATE TABLE drafts (id int PRIMARY KEY);
	GRANT SELECT ON members, letters, drafts TO authenticated;
	ALTER TABLE letters ENABLE ROW LEVEL SECURITY;
	ALTER TABLE drafts ENABLE ROW LEVEL SECURITY;
	CREATE POLICY of_my_teams ON letters USING (team IN (SELECT team FROM members WHERE who = auth.jwt() ->> 'sub'));
	INSERT INTO members VALUES ('private-red', 'private-ann'), ('private-blue', 'private-ann'), ('private-blue', 'private-bob');
	INSERT INTO letters VALUES (1, 'private-red', 'private-one', true), (2, 'private-blue', 'private-two', false), (3, 'private-green', 'private-three', true)`

const allLetters = "SELECT id, body FROM letters ORDER BY id"

// startLetters starts a cluster with lettersSchema, and env added to the nodes' environment.
func startLetters(t *testing.T, config local.Config, env map[string]string) *local.Cluster {
	t.Helper()
	cluster := startDatabase(t, config)
	pgtest.Exec(t, cluster.DB, lettersSchema)
	check(t, cluster.StartNodes(bounded(t), env))
	check(t, cluster.WaitReady(bounded(t)))
	return cluster
}

// firstResult subscribes, and waits for the rows or an error.
func firstResult(t *testing.T, c *client.Client, sql string) client.Result {
	t.Helper()
	subscription := c.Subscribe(client.Query{SQL: sql})
	testkit.Eventually(t, "a first result", func() bool { return subscription.Result().State != client.Loading })
	return subscription.Result()
}

func get(t *testing.T, url string, change ...func(*http.Request)) (code int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, url, nil)
	check(t, err)
	for _, f := range change {
		f(request)
	}
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, string(text)
}

// output runs fanlight to its end, and gives all that it printed.
func output(t *testing.T, code int, args ...string) string {
	t.Helper()
	command := exec.CommandContext(bounded(t), binary(t), args...)
	text, _ := command.CombinedOutput()
	if got := command.ProcessState.ExitCode(); got != code {
		t.Fatalf("%q exited with %d, want %d:\n%s", args, got, code, text)
	}
	return string(text)
}

func wantParts(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("want %q in:\n%s", part, text)
		}
	}
}

func waitForMetric(t *testing.T, node *local.Node, line string) {
	t.Helper()
	testkit.Eventually(t, line, func() bool {
		_, metrics := get(t, node.Admin+"/metrics")
		return strings.Contains(metrics, "\n"+line+"\n")
	})
}
