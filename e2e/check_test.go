package e2e

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestCheckAndExplainNeedNoCluster(t *testing.T) {
	for name, database := range map[string]func(*testing.T) string{
		"stand-in":   func(t *testing.T) string { return startDatabase(t, local.Config{Nodes: 1}).DB },
		"PostgreSQL": func(t *testing.T) string { return pgtest.Start(t, "wal_level=replica").URL() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := database(t)
			pgtest.Exec(t, db, `CREATE TABLE notes (id int PRIMARY KEY, author text); GRANT SELECT ON notes TO authenticated;
				ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (author = auth.jwt() ->> 'sub')`)
			const good = "SELECT id, author FROM notes"
			type verdict struct{ Status, Code string }
			supported, unsupported := verdict{Status: "supported"}, verdict{"refused", "0A000"}
			wantCheck := func(code int, want []verdict, args ...string) {
				t.Helper()
				var report struct{ Queries, Policies []verdict }
				p := fanlight(t, append([]string{"check", "--json", "--db", db}, args...)...)
				p.next(t, &report)
				p.exits(t, code)
				if got := slices.Concat(report.Queries, report.Policies); !slices.Equal(got, want) {
					t.Errorf("%q gave %v, want %v", args, got, want)
				}
			}
			wantCheck(0, []verdict{supported, supported}, good)
			wantCheck(1, []verdict{supported, unsupported, supported}, good, "SELECT random()")
			wantCheck(1, []verdict{{"refused", "42501"}, supported}, "--role", "anon", good)

			var explanation struct {
				Policies  []struct{ Name string }
				Arguments []string
			}
			p := fanlight(t, "explain", "--json", "--db", db, "--token", userToken(t, local.NewSecret(), "ann"), good)
			p.next(t, &explanation)
			p.exits(t, 0)
			if len(explanation.Policies) != 1 || explanation.Policies[0].Name != "own" || !slices.Equal(explanation.Arguments, []string{"ann"}) {
				t.Errorf("got %+v, want the policy own, with ann as its argument", explanation)
			}

			pgtest.Exec(t, db, "ALTER POLICY own ON notes USING (random() < 0.5)")
			wantCheck(1, []verdict{unsupported})
			wantCheck(0, []verdict{supported}, "--no-policies", "SELECT 1")
			fanlight(t, "explain", "--db", db, good).exits(t, 1)
		})
	}
}
