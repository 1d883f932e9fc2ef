package e2e

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestBadRequestsFailClearlyAndHarmNobody(t *testing.T) {
	cluster := startCluster(t, 1)
	pgtest.Exec(t, cluster.DB, `
		CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0);
		GRANT SELECT ON tally TO authenticated;
		CREATE TABLE secrets (id int PRIMARY KEY)`)
	const goodSQL = "SELECT n FROM tally"
	good, ready := userToken(t, cluster.JWTSecret, "1"), position(t, cluster.DB)
	bystander := connect(t, client.Config{URLs: cluster.URLs(), Token: good})
	tally := bystander.Subscribe(client.Query{SQL: goodSQL, After: ready})

	expired := sign(t, cluster.JWTSecret, map[string]any{"role": "authenticated", "exp": time.Now().Add(-time.Hour).Unix()})
	for i, bad := range []struct{ name, token, sql, code, mentions string }{
		{"a syntax error", good, "SELEC 1", "42601", "SELEC"},
		{"a missing table", good, "SELECT * FROM nowhere", "42P01", "nowhere"},
		{"a missing column", good, "SELECT nothing FROM tally", "42703", "nothing"},
		{"a table without a grant", good, "SELECT * FROM secrets", "42501", "secrets"},
		{"a write", good, "DELETE FROM tally", "", ""},
		{"two statements", good, "SELECT 1; SELECT 2", "", "statement"},
		{"a volatile function", good, "SELECT random()", "0A000", "random"},
		{"too much SQL", good, "SELECT 1 -- " + strings.Repeat("x", 64<<10), "54000", ""},
		{"a token that is no JWT", "nonsense", goodSQL, "28000", "token"},
		{"a token with another secret", userToken(t, local.NewSecret(), "1"), goodSQL, "28000", "signature"},
		{"an expired token", expired, goodSQL, "28000", "expired"},
		{"a role that may not be claimed", sign(t, cluster.JWTSecret, map[string]any{"role": "postgres"}), goodSQL, "", "postgres"},
	} {
		t.Run(bad.name, func(t *testing.T) {
			// A bad query comes on the bystander's own connection.
			c := bystander
			if bad.token != good {
				c = connect(t, client.Config{URLs: cluster.URLs(), Token: bad.token})
			}
			_, err := c.Subscribe(client.Query{SQL: bad.sql, After: ready}).Wait(bounded(t))
			failure, ok := errors.AsType[*client.Error](err)
			if !ok || len(failure.Code) != 5 || !strings.HasPrefix(failure.Code, bad.code) || !strings.Contains(failure.Message, bad.mentions) {
				t.Errorf("got %#v, want SQLSTATE %q and a mention of %q", err, bad.code, bad.mentions)
			}

			pgtest.Exec(t, cluster.DB, fmt.Sprint("UPDATE tally SET n = ", i+1))
			check(t, bystander.WaitFor(bounded(t), position(t, cluster.DB)))
			result, err := tally.Wait(bounded(t))
			if err != nil || len(result.Rows) != 1 || result.Rows[0][0].Text != fmt.Sprint(i+1) {
				t.Errorf("the bystander holds %v, %v, want %d", result.Rows, err, i+1)
			}
		})
	}
}

func TestCommandsThatCannotStartSayWhy(t *testing.T) {
	cluster := startDatabase(t, local.Config{Nodes: 1})
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = taken.Close() })
	_, port, err := net.SplitHostPort(taken.Addr().String())
	check(t, err)
	// The address of a database that has gone.
	gone := startDatabase(t, local.Config{Nodes: 1})
	gone.Primary.Kill()

	const free, inUse, refused = "127.0.0.1:0", "address already in use", "connection refused"
	node := func(db, listen string) []string {
		return []string{"node", "--dir", t.TempDir(), "--db", db, "--listen", listen, "--admin", free, "--peer", free, "--jwt-secret", cluster.JWTSecret, "--cluster-secret", local.NewSecret()}
	}
	bench := []string{"bench", "--workload", "../workloads/tallyhouse"}
	for name, c := range map[string]struct {
		args []string
		says string
	}{
		"dev on a port in use":        {[]string{"dev", "--port", port}, inUse},
		"primary on a port in use":    {[]string{"primary", "--dir", t.TempDir(), "--listen", taken.Addr().String(), "--password", "x"}, inUse},
		"node on a port in use":       {node(cluster.DB, taken.Addr().String()), inUse},
		"dev without its database":    {[]string{"dev", "--port", "0", "--db", gone.DB}, refused},
		"node without its database":   {node(gone.DB, free), refused},
		"bench without its database":  {append(bench[:3:3], "--db", gone.DB), refused},
		"bench at a size that is not": {append(bench[:3:3], "--size", "huge"), "choose from archive, peak"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := fanlight(t, c.args...)
			p.exits(t, 1)
			if !strings.Contains(p.stderr.String(), c.says) {
				t.Errorf("it said %q, want a mention of %q", &p.stderr, c.says)
			}
		})
	}
}
