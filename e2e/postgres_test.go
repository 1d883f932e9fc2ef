package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// comparison holds live results from a cluster on PostgreSQL, which is also their judge.
type comparison struct {
	t        *testing.T
	cluster  *local.Cluster
	watchers map[*watcher]sqlgen.User
	// unwatched is set if no node was connected for a moment since the last step.
	unwatched bool
}

func newComparison(t *testing.T, db, schema string) *comparison {
	c := &comparison{t: t, cluster: startDatabase(t, local.Config{Nodes: 2, DB: db}), watchers: map[*watcher]sqlgen.User{}}
	pgtest.Exec(t, db, schema)
	startNodes(t, c.cluster)
	return c
}

func (c *comparison) watch(user sqlgen.User, query sqlgen.Query) {
	var claims map[string]any
	check(c.t, json.Unmarshal([]byte(user.Claims), &claims))
	url := c.cluster.Nodes[len(c.watchers)%len(c.cluster.Nodes)].URL
	w := &watcher{ordered: query.Ordered}
	w.client = connect(c.t, client.Config{URLs: []string{url}, Token: sign(c.t, c.cluster.JWTSecret, claims), OnEvent: recordDeliveries})
	w.query = client.Query{SQL: query.SQL, Tag: w}
	for _, param := range query.Params {
		cell := client.Null
		if param != nil {
			cell = client.Text(*param)
		}
		w.query.Params = append(w.query.Params, cell)
	}
	c.watchers[w] = user
}

// step commits sql, and checks all that was delivered against what PostgreSQL now gives each user.
func (c *comparison) step(sql string) {
	c.t.Helper()
	pgtest.Exec(c.t, c.cluster.DB, sql)
	at := position(c.t, c.cluster.DB)
	conn, err := pgx.Connect(c.t.Context(), c.cluster.DB)
	check(c.t, err)
	defer conn.Close(c.t.Context())
	mayReset := c.unwatched || migrates(sql)
	c.unwatched = false
	var checks sync.WaitGroup
	for w, user := range c.watchers {
		expected := c.ask(conn, user, w.query)
		checks.Go(func() {
			if err := w.check(c.t, at, expected, mayReset); err != nil {
				c.t.Errorf("after %s\n%s as %s: %v", sql, w.query.SQL, user.Claims, err)
			}
		})
	}
	if checks.Wait(); c.t.Failed() {
		c.t.FailNow()
	}
}

// ask gives PostgreSQL's answer in the form that a case has it.
func (c *comparison) ask(conn *pgx.Conn, user sqlgen.User, query client.Query) json.RawMessage {
	_, err := conn.Exec(c.t.Context(), "SELECT set_config('role', $1, false), set_config('request.jwt.claims', $2, false)", user.Role, user.Claims)
	check(c.t, err)
	params := make([][]byte, len(query.Params))
	for i, param := range query.Params {
		if !param.Null {
			params[i] = []byte(param.Text)
		}
	}
	result := conn.PgConn().ExecParams(c.t.Context(), query.SQL, params, nil, nil, nil).Read()
	if refusal, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return fmt.Appendf(nil, `{"error": %q}`, refusal.Code)
	}
	check(c.t, result.Err)
	rows := make([][]*string, len(result.Rows))
	for i, row := range result.Rows {
		rows[i] = make([]*string, len(row))
		for j, cell := range row {
			if cell != nil {
				rows[i][j] = new(string(cell))
			}
		}
	}
	answer, err := json.Marshal(rows)
	check(c.t, err)
	return answer
}

// The script is a schema, queries with one on each line, and then steps.
func TestApplicationOnPostgreSQL(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/application.sql")
	check(t, err)
	parts := strings.Split(string(script), "\n-- step\n")
	schema, queries, _ := strings.Cut(parts[0], "\n-- queries\n")
	server := pgtest.Start(t)
	c := newComparison(t, server.URL(), schema)
	for sql := range strings.Lines(queries) {
		for _, claims := range []string{
			`{"role": "authenticated", "sub": "00000000-0000-0000-0000-000000000001", "email": "ANN@example.com", "app": {"level": 2}}`,
			`{"role": "authenticated", "sub": "00000000-0000-0000-0000-000000000002"}`,
		} {
			c.watch(sqlgen.User{Role: "authenticated", Claims: claims}, sqlgen.Query{SQL: sql, Ordered: strings.Contains(sql, "ORDER BY")})
		}
	}
	c.step("")
	for i, sql := range parts[1:] {
		if i%8 == 7 {
			server.Restart(t)
			c.unwatched = true
			c.step("")
		}
		c.step(sql)
	}
}

// Here the nodes get policies, views and functions as PostgreSQL prints them, not as they were written.
func TestGeneratedMigrationsOnPostgreSQL(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := sqlgen.New(seed).FitRelease(releaseOf(t, server.URL()))
			c := newComparison(t, server.NewDatabase(t), strings.Join(g.Schema(), ";"))
			for range 20 {
				c.watch(g.User(), g.Query())
			}
			c.step("")
			for range 10 {
				c.step(strings.Join(g.Transaction(), ";"))
				c.step(strings.Join(slices.Concat(g.Transaction(), g.Migration(), g.Transaction()), ";"))
			}
		})
	}
}

func releaseOf(t *testing.T, url string) (release int) {
	check(t, pgtest.Connect(t, url).QueryRow(t.Context(), "SELECT current_setting('server_version_num')::int / 10000").Scan(&release))
	return release
}
