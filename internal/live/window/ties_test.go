package window

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The harness compares each plan's rows with the first plan's.
func TestEachPlanBreaksAWindowsTiesAlike(t *testing.T) {
	h := newHarness(t, `CREATE TABLE teams (id int PRIMARY KEY, name text, active boolean)`,
		`CREATE TABLE players (id int PRIMARY KEY, team int, league text, nick text, score int)`,
		`GRANT SELECT ON teams, players TO authenticated`,
		`INSERT INTO teams SELECT n, 'team ' || n, true FROM generate_series(1, 8) n`,
		`INSERT INTO players SELECT n, 7 - n, 'a', 'player ' || n, 10 + n / 5 FROM generate_series(1, 6) n`)
	const from = ` FROM teams t JOIN players p ON p.team = t.id WHERE t.active AND p.league = 'a' WINDOW w AS (ORDER BY p.score DESC)`
	for _, sql := range []string{
		`SELECT t.name, p.id, p.nick, rank() OVER w, row_number() OVER w` + from + ` ORDER BY 5`,
		`SELECT t.name, p.nick, sum(p.id) OVER (w ROWS UNBOUNDED PRECEDING), first_value(p.nick) OVER w` + from,
		`SELECT * FROM (SELECT t.name, p.nick, dense_rank() OVER w AS place, row_number() OVER w` + from + `) r WHERE place <= 1`,
	} {
		spec, err := h.spec(user(1), sqlgen.Query{SQL: sql})
		testkit.Check(t, err)
		plans := len(spec.Query.Plans())
		if plans < 2 {
			t.Fatalf("there is only one plan for %s", sql)
		}
		for h.forced = 1; h.forced <= plans; h.forced++ {
			h.open(user(1), sql)
		}
	}
	h.commit(`UPDATE players SET nick = 'player 9' WHERE id = 1`)
	h.closeAll()
}
