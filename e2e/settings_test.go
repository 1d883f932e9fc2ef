package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// watched is an event of fanlight watch --json.
type watched struct {
	Event, Code, Message string
	Rows                 json.RawMessage
}

// watchFrom starts to watch a query as of every commit so far.
func watchFrom(t *testing.T, cluster *local.Cluster, node int, claims map[string]any, args ...string) *process {
	t.Helper()
	return fanlight(t, append([]string{"watch", "--json", "--url", cluster.Nodes[node].URL, "--token", sign(t, cluster.JWTSecret, claims),
		"--after", position(t, cluster.DB).String()}, args...)...)
}

// outcome waits for the next result or error.
func (p *process) outcome(t *testing.T) (e watched) {
	t.Helper()
	for e.Rows == nil && e.Event != "error" {
		p.next(t, &e)
	}
	return e
}

func (p *process) wantRows(t *testing.T, rows string) {
	t.Helper()
	if got := p.outcome(t); string(got.Rows) != rows {
		t.Fatalf("%v got %s %s %s, want %s", p.Args, got.Event, got.Rows, got.Message, rows)
	}
}

func TestAPerRequestSettingIsRefusedUntilItIsMapped(t *testing.T) {
	for name, database := range map[string]func(*testing.T) string{
		"stand-in":   func(*testing.T) string { return "" },
		"PostgreSQL": func(t *testing.T) string { return pgtest.Start(t).URL() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startDatabase(t, local.Config{Nodes: 2, DB: database(t)})
			pgtest.Exec(t, cluster.DB, `CREATE TABLE orders (id int PRIMARY KEY, tenant text); GRANT SELECT ON orders TO authenticated;
				INSERT INTO orders VALUES (1, 'north'), (2, 'south'); ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
				CREATE POLICY own ON orders USING (tenant = coalesce(current_setting('app.tenant_id', true), tenant))`)
			startNodes(t, cluster)
			const query, mapping = "SELECT id FROM orders ORDER BY id", "app.tenant_id=/org/id"
			member := func(org string) map[string]any {
				return map[string]any{"sub": "ann", "role": "authenticated", "org": map[string]any{"id": org}}
			}
			if got := watchFrom(t, cluster, 0, member("north"), query).outcome(t); got.Code != "0A000" || !strings.Contains(got.Message, "--setting app.tenant_id=") {
				t.Errorf("got %+v, want a refusal that says how to map the setting", got)
			}
			fanlight(t, "check", "--db", cluster.DB, query).exits(t, 1)
			fanlight(t, "check", "--db", cluster.DB, "--setting", mapping, query).exits(t, 0)

			fanlight(t, "setup", "--db", cluster.DB, "--setting", mapping).exits(t, 0)
			fanlight(t, "setup", "--db", cluster.DB).exits(t, 0) // It keeps the list, and so does a run with the other one.
			fanlight(t, "setup", "--db", cluster.DB, "--fixed-setting", "app.region").exits(t, 0)
			fanlight(t, "setup", "--db", cluster.DB, "--fixed-setting", "app.tenant_id").exits(t, 1)
			fanlight(t, "setup", "--db", cluster.DB, "--setting", "app.region=region").exits(t, 1)
			fanlight(t, "check", "--db", cluster.DB, query).exits(t, 0)
			var explanation struct{ Arguments []string }
			fanlight(t, "explain", "--json", "--db", cluster.DB, "--token", sign(t, cluster.JWTSecret, member("north")), query).next(t, &explanation)
			if !slices.Contains(explanation.Arguments, "north") {
				t.Errorf("the plan's arguments are %q, without the claim", explanation.Arguments)
			}
			north := watchFrom(t, cluster, 0, member("north"), query)
			north.wantRows(t, `[["1"]]`)
			for node := range cluster.Nodes {
				watchFrom(t, cluster, node, member("south"), query).wantRows(t, `[["2"]]`)
			}

			fanlight(t, "setup", "--db", cluster.DB, "--setting", "none").exits(t, 0)
			if got := north.outcome(t); got.Code != "0A000" {
				t.Errorf("got %+v without the mapping, want a refusal", got)
			}
		})
	}
}

func TestADefaultIsNoTenantUntilItIsDeclaredFixed(t *testing.T) {
	t.Parallel()
	cluster := startDatabase(t, local.Config{Nodes: 1, DB: pgtest.Start(t).URL()})
	pgtest.Exec(t, cluster.DB, `CREATE TABLE orders (id int PRIMARY KEY, tenant text); GRANT SELECT ON orders TO authenticated;
		INSERT INTO orders VALUES (1, 'north'), (2, 'south'); ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON orders USING (tenant = current_setting('app.tenant', true))`)
	fanlight(t, "setup", "--db", cluster.DB, "--setting", "app.tenant=org").exits(t, 0)
	startNodes(t, cluster)
	const query = "SELECT id FROM orders"
	member, visitor := map[string]any{"role": "authenticated", "org": "south"}, map[string]any{"role": "authenticated", "org": nil}
	wantRefusal := func(p *process, words string) {
		t.Helper()
		if got := p.outcome(t); got.Code != "0A000" || !strings.Contains(got.Message, words) {
			t.Errorf("got %s %s %s, want a refusal with %q", got.Event, got.Rows, got.Message, words)
		}
	}
	earlier := watchFrom(t, cluster, 0, visitor, query)
	earlier.wantRows(t, `[]`)

	pgtest.Exec(t, cluster.DB, "ALTER DATABASE postgres SET app.tenant = 'north'")
	wantRefusal(earlier, "app.tenant")
	wantRefusal(watchFrom(t, cluster, 0, visitor, query), "lacks the claim")
	south := watchFrom(t, cluster, 0, member, query)
	south.wantRows(t, `[["2"]]`)

	fanlight(t, "setup", "--db", cluster.DB, "--setting", "none").exits(t, 0)
	wantRefusal(south, "--fixed-setting app.tenant")
	fanlight(t, "check", "--db", cluster.DB).exits(t, 1)
	fanlight(t, "check", "--db", cluster.DB, "--fixed-setting", "app.tenant").exits(t, 0)

	fanlight(t, "setup", "--db", cluster.DB, "--fixed-setting", "app.tenant").exits(t, 0)
	anyone := watchFrom(t, cluster, 0, visitor, query)
	anyone.wantRows(t, `[["1"]]`)
	fanlight(t, "setup", "--db", cluster.DB, "--fixed-setting", "none").exits(t, 0)
	wantRefusal(anyone, "--fixed-setting app.tenant")
}

func TestResultsFollowAChangeOfTheTimeZone(t *testing.T) {
	t.Parallel()
	cluster := startDatabase(t, local.Config{Nodes: 1, DB: pgtest.Start(t).URL()})
	pgtest.Exec(t, cluster.DB, `CREATE TABLE visits (id int PRIMARY KEY, at timestamptz); GRANT SELECT ON visits TO authenticated;
		INSERT INTO visits VALUES (1, '2030-03-31 10:00+00'), (2, '2030-03-31 18:00+00'); ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'`)
	startNodes(t, cluster)
	ann := map[string]any{"sub": "ann", "role": "authenticated"}
	// The parameter is in the database's zone, and a timestamptz on the wire in UTC.
	visits := watchFrom(t, cluster, 0, ann, "--param", "2030-04-01 00:00", "SELECT at, at::date FROM visits WHERE at >= $1 ORDER BY id")
	visits.wantRows(t, `[["2030-03-31 18:00:00+00","2030-04-01"]]`)
	pgtest.Exec(t, cluster.DB, "ALTER ROLE authenticated SET TimeZone = 'Pacific/Kiritimati'")
	visits.wantRows(t, `[["2030-03-31 10:00:00+00","2030-04-01"],["2030-03-31 18:00:00+00","2030-04-01"]]`)
}
