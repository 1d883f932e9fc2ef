package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/fanlight/fanlight/internal/lab/demo"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const (
	demoSQL  = "SELECT id, title, skill, priority, price FROM jobs WHERE region_id = $1 AND status = 'open' ORDER BY created_at DESC LIMIT 10"
	notesSQL = "CREATE TABLE notes (id int PRIMARY KEY, author text, body text); GRANT SELECT ON notes TO authenticated; " +
		"ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (author = auth.jwt() ->> 'sub')"
)

type devCommand struct {
	Nodes int `default:"3" help:"How many nodes to start."`
	// Empty keeps the demo's tables out of the database. It is off so that a first run has something to show. Turn it on
	// for a database of your own. It gains nothing that was measured, and has no journal entry.
	Empty     bool   `help:"Leave out the demo and its tables. A database that has tables of your own needs this."`
	DB        string `placeholder:"URL" env:"FANLIGHT_DEV_DB" help:"Use this PostgreSQL, as its owner, in place of a stand-in, and run setup on it."`
	Dir       string `placeholder:"DIR" env:"FANLIGHT_DEV_DIR" help:"Keep the data, the logs and the secrets here. By default they are removed at the end."`
	Port      int    `default:"7400" help:"The first node's port. The others follow it, and 0 picks free ones."`
	JWTSecret string `name:"jwt-secret" placeholder:"SECRET" env:"FANLIGHT_DEV_JWT_SECRET" help:"The secret that verifies tokens, of 32 bytes or more. By default it is a random one."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool `help:"Print one line of JSON when everything is ready."`
}

func (*devCommand) Help() string {
	return `Each process listens on loopback. SIGINT, SIGTERM or SIGHUP stops them all. One that dies stays dead.
The demo is a web page, 8 ports above the first node's.

Examples:

  fanlight dev
  fanlight dev --empty --nodes 1 --dir .fanlight
  fanlight dev --db postgres://postgres@localhost/app --empty --port 0 --json`
}

// Validate implements kong's hook. The nodes would refuse the secret too, but only after the setup.
func (c *devCommand) Validate() error { return checkSecret("jwt-secret", c.JWTSecret) }

func (c *devCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	// Closing the terminal must not leave a slot behind. Under nohup it should not stop anything.
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	cluster, err := local.Start(ctx, local.Config{Binary: binary, Nodes: c.Nodes, DB: c.DB, Dir: c.Dir, Port: c.Port, JWTSecret: c.JWTSecret})
	if err != nil {
		return unlessStopped(ctx, err)
	}
	err = errors.Join(unlessStopped(ctx, c.serve(ctx, cluster)), cluster.Close())
	if cluster.LeavesSetup() {
		slog.Warn("the database keeps its setup, whose slot holds log: fanlight setup --undo removes it")
	}
	return err
}

// unlessStopped drops an error once ctx has ended. Being told to stop is no failure, even while starting.
func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *devCommand) serve(ctx context.Context, cluster *local.Cluster) error {
	if c.Empty {
		// The database gets only the roles and functions that policies use.
		if err := workload.Prelude(ctx, cluster.DB); err != nil {
			return err
		}
		return c.serveLoaded(ctx, cluster, "", func() error { return nil })
	}
	app, err := demo.Load(ctx, cluster)
	if err != nil {
		return err
	}
	defer app.Close()
	return c.serveLoaded(ctx, cluster, app.URL, app.Start)
}

func (c *devCommand) serveLoaded(ctx context.Context, cluster *local.Cluster, demoURL string, startDemo func() error) error {
	if err := cluster.StartNodes(ctx, nil); err != nil {
		return err
	}
	if err := cluster.WaitReady(ctx); err != nil {
		return err
	}
	// Once the demo runs, it may start a node again. So the processes are read before that.
	local.OnExit(ctx, cluster.Processes(), func(p *local.Process) { slog.Warn("a process ended, and stays dead", "name", p.Name, "log", p.Log) })
	var greeting bytes.Buffer
	if err := c.greet(&greeting, cluster, demoURL); err != nil {
		return err
	}
	if err := startDemo(); err != nil {
		return err
	}
	if _, err := greeting.WriteTo(os.Stdout); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func (c *devCommand) greet(to io.Writer, cluster *local.Cluster, demoURL string) error {
	if !c.JSON {
		return c.printAdvice(to, cluster, demoURL)
	}
	return json.NewEncoder(to).Encode(struct {
		*local.Cluster
		Demo string `json:"demo,omitempty"`
	}{cluster, demoURL})
}

func (c *devCommand) printAdvice(to io.Writer, cluster *local.Cluster, demoURL string) error {
	// In the demo, user 10 is a dispatcher in region 1.
	token, err := auth.Sign(cluster.JWTSecret, map[string]any{"sub": "10", "role": "authenticated"})
	if err != nil {
		return err
	}
	var b strings.Builder
	fmt.Fprintf(&b, "Fanlight is running. Ctrl-C stops it.\n\n")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(&b, "  node      %s, clients %s, admin %s, pid %d\n", node.Address(), node.URL, node.Admin, node.PID)
	}
	fmt.Fprintf(&b, "  dashboard %s\n  database  %s\n  secret    %s\n  logs      %s\n", cluster.Nodes[0].Admin, cluster.DB, cluster.JWTSecret, cluster.Dir)
	psql := func(sql string) string { return fmt.Sprintf("psql %s -c %s", shellQuote(cluster.DB), shellQuote(sql)) }
	program := shellQuote(cluster.Nodes[0].Command[0])
	watch := fmt.Sprintf("%s watch --url %s --token %s", program, strings.Join(cluster.URLs(), ","), token)
	advise := func(text, command string) { fmt.Fprintf(&b, "\n%s\n\n  %s\n", text, command) }
	if c.Empty {
		advise("Make a table on which each user may read only their own rows:", psql(notesSQL))
		advise("Watch it as user 10:", watch+" 'SELECT * FROM notes ORDER BY id'")
		advise("Write to it, and see only the first row arrive:", psql("INSERT INTO notes VALUES (1, '10', 'Hello'), (2, '11', 'Private')"))
	} else {
		advise("Open the demo:", demoURL)
		advise("Or watch a dispatcher's open jobs here:", watch+" --param 1 "+shellQuote(demoSQL))
		advise("Take that dispatcher's access away, and give it back:", psql("UPDATE region_members SET active = NOT active WHERE user_id = 10"))
	}
	advise("Kill the node that serves it, and see it carry on from another:", fmt.Sprint("kill -9 ", cluster.Nodes[0].PID))
	advise("Sign a token for another user:", fmt.Sprintf("%s token --jwt-secret %s --sub 11", program, shellQuote(cluster.JWTSecret)))
	_, err = io.WriteString(to, b.String())
	return err
}

// shellQuote makes text one word of a shell command, in the kind of quotes that it does not use.
func shellQuote(text string) string {
	if !strings.Contains(text, "'") {
		return "'" + text + "'"
	}
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, `$`, `\$`, "`", "\\`").Replace(text) + `"`
}
