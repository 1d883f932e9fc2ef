package applications

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// patience bounds an application's run. It is far more than one needs on a busy machine.
const patience = 5 * time.Minute

// refused has the SQLSTATE of each query and policy that Fanlight refuses, by application. It must accept all others.
var refused = map[string]map[string]string{"supabase": {}, "postgrest": {}, "postgraphile": {}}

var program = &testkit.Command{Root: "../.."}

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

func TestApplicationsRunAsTheyAre(t *testing.T) {
	for name := range refused {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app, db, binary := load(t, name), pgtest.Start(t).NewDatabase(t), program.Path(t)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			pgtest.Exec(t, db, app.read(t, "schema.sql"))
			pgtest.Exec(t, db, app.read(t, "seed.sql"))
			setup := []string{"setup", "--db", db}
			for _, setting := range app.Settings {
				setup = append(setup, "--setting", setting)
			}
			if output, err := exec.CommandContext(ctx, binary, setup...).CombinedOutput(); err != nil {
				t.Fatalf("setup failed with %v:\n%s", err, output)
			}
			codes := checkVerdicts(ctx, t, app, db)
			compareAnswers(ctx, t, app, startCluster(ctx, t, app, db), codes)
		})
	}
}

// checkVerdicts runs fanlight check, and returns the SQLSTATE of all that it refuses.
func checkVerdicts(ctx context.Context, t *testing.T, app *application, db string) map[string]string {
	command := exec.CommandContext(ctx, program.Path(t), "check", "--json", "--db", db,
		"--role", app.Role, "--roles", app.roles(), filepath.Join(root, app.name, "queries.sql"))
	command.Stderr = t.Output()
	output, exit := command.Output()
	type verdict struct{ Status, Code, Message, Table, Policy string }
	var report struct{ Queries, Policies []verdict }
	if err := json.Unmarshal(output, &report); err != nil || len(report.Queries) != len(app.queries) || len(report.Policies) == 0 {
		t.Fatalf("check ended with %v, and printed no verdicts for %d queries:\n%s", exit, len(app.queries), output)
	}
	codes := map[string]string{}
	accepts := func(name string, v verdict) bool {
		if v.Status != "supported" {
			codes[name] = v.Code
			t.Logf("%s is %s: %s", name, v.Status, v.Message)
		}
		return v.Status == "supported"
	}
	tables, lost, queries := map[string]bool{}, map[string]bool{}, 0
	for _, v := range report.Policies {
		if tables[v.Table] = true; !accepts(v.Policy+" on "+v.Table, v) {
			lost[v.Table] = true
		}
	}
	for i, v := range report.Queries {
		if accepts(app.queries[i].name, v) {
			queries++
		}
	}
	t.Logf("check accepts the policies of %d of %d tables, and %d of %d queries", len(tables)-len(lost), len(tables), queries, len(app.queries))
	if !maps.Equal(codes, refused[app.name]) {
		t.Errorf("check refuses %v, want %v", codes, refused[app.name])
	}
	return codes
}

func startCluster(ctx context.Context, t *testing.T, app *application, db string) *local.Cluster {
	cluster, err := local.Start(ctx, local.Config{Binary: program.Path(t), Nodes: 1, DB: db})
	testkit.Check(t, err)
	t.Cleanup(func() {
		if log, err := os.ReadFile(cluster.Nodes[0].Log); t.Failed() && err == nil {
			t.Logf("the node's log:\n%s", log)
		}
		testkit.Check(t, cluster.Close())
	})
	testkit.Check(t, cluster.StartNodes(ctx, map[string]string{"FANLIGHT_ROLES": app.roles()}))
	testkit.Check(t, cluster.WaitReady(ctx))
	return cluster
}

// openScreens gives each user a connection, with every query on it.
func openScreens(t *testing.T, app *application, cluster *local.Cluster) (screens []*screen) {
	for _, user := range slices.Sorted(maps.Keys(app.Users)) {
		token, err := auth.Sign(cluster.JWTSecret, app.Users[user])
		testkit.Check(t, err)
		c, err := client.New(client.Config{URLs: cluster.URLs(), Token: token})
		testkit.Check(t, err)
		t.Cleanup(c.Close)
		for _, query := range app.queries {
			screens = append(screens, &screen{user: user, query: query, client: c})
		}
	}
	return screens
}

// compareAnswers checks every screen after the seed and after each write. A query that check refused may fail with that SQLSTATE.
func compareAnswers(ctx context.Context, t *testing.T, app *application, cluster *local.Cluster, refusals map[string]string) {
	screens, conn := openScreens(t, app, cluster), pgtest.Connect(t, cluster.DB).PgConn()
	last, answered, wrong := map[*screen]answer{}, map[string]bool{}, map[string]bool{}
	var equal, changed, different int
	for _, write := range slices.Concat([]section{{name: "the seed"}}, app.writes) {
		pgtest.Exec(t, cluster.DB, write.sql)
		position, err := audit.CurrentPosition(ctx, cluster.DB)
		testkit.Check(t, err)
		moved := false
		for _, s := range screens {
			got, want := s.at(ctx, t, position), ask(ctx, t, conn, app.Users[s.user], s.query)
			before, seen := last[s]
			last[s], moved = want, moved || !before.equal(want)
			answered[s.query.name] = answered[s.query.name] || want.code == ""
			switch {
			case got.equal(want):
				if equal++; seen && !before.equal(want) {
					changed++
				}
			case got.code != "" && got.code == refusals[s.query.name]:
			default:
				if different++; !wrong[s.query.name] {
					t.Errorf("%s as %s, after %s:\n got %v\nwant %v", s.query.name, s.user, write.name, got, want)
				}
				wrong[s.query.name] = true
			}
		}
		if !moved {
			t.Errorf("the write %q changes no answer, so it tests nothing", write.name)
		}
	}
	for _, s := range screens[:len(app.queries)] {
		if !answered[s.query.name] {
			t.Errorf("PostgreSQL never answers %s, so it tests nothing: %v", s.query.name, last[s])
		}
	}
	t.Logf("%d live answers equal PostgreSQL's, of which %d had just changed, and %d differ", equal, changed, different)
}
