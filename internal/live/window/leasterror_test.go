package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// The databases differ only in which hidden voter and salary go with each choice.
func TestAnErrorRanksNothingHidden(t *testing.T) {
	t.Parallel()
	views := []string{
		`SELECT choice FROM votes`,
		`SELECT choice FROM votes WHERE pay > 0`,
		`SELECT max(choice) AS choice FROM votes GROUP BY pay`,
		`SELECT DISTINCT ON (pay) choice FROM votes`,
		`SELECT choice FROM people JOIN votes ON voter = id`,
		`SELECT (SELECT choice FROM votes WHERE voter = id) AS choice FROM people`,
		`WITH RECURSIVE r AS (SELECT pay, choice FROM votes UNION SELECT pay, choice FROM r) SELECT choice FROM r`,
	}
	hazards := []string{`choice::int`, `CASE WHEN choice < 'd' THEN 1 / (length(choice) - 1) ELSE choice::int END`, `CASE choice WHEN 'a' THEN 1 WHEN 'b' THEN choice::int END`}
	forms := []string{
		`SELECT HAZARD FROM VIEW`,
		`SELECT 1 FROM VIEW WHERE HAZARD > 0`,
		`SELECT sum(HAZARD) FROM VIEW`,
		`SELECT sum(HAZARD) FROM (SELECT choice FROM VIEW GROUP BY choice) g`,
		`SELECT choice, sum(HAZARD) OVER (PARTITION BY choice) FROM VIEW`,
		`SELECT n FROM VIEW, generate_series(1, HAZARD) n`,
		`SELECT id FROM VIEW LEFT JOIN people ON id = HAZARD`,
		`SELECT (SELECT count(*) FROM people WHERE id < HAZARD) FROM VIEW`,
		`SELECT (SELECT HAZARD FROM VIEW WHERE choice < 'e')`,
		`SELECT choice FROM VIEW ORDER BY HAZARD, choice LIMIT 2`,
		`WITH RECURSIVE w AS (SELECT choice, 0 AS n FROM VIEW UNION SELECT choice, HAZARD FROM w) SELECT count(*) FROM w`,
	}
	random, outcomes := rand.New(rand.NewPCG(*firstSeed, 1)), map[string]string{}
	for range 4 {
		h := newHarness(t, `CREATE TABLE votes (voter int PRIMARY KEY, pay int, choice text)`, `CREATE TABLE people (id int PRIMARY KEY)`,
			`INSERT INTO people SELECT generate_series(1, 8)`, `GRANT SELECT ON people TO authenticated`)
		pay := random.Perm(8)
		for i, voter := range random.Perm(8) {
			h.commit(fmt.Sprintf(`INSERT INTO votes VALUES (%d, %d, '%c')`, 1+voter, 1+pay[i], 'a'+i))
		}
		for i, view := range views {
			h.commit(fmt.Sprintf(`CREATE VIEW v%d AS %s; GRANT SELECT ON v%[1]d TO authenticated`, i, view))
		}
		for i := range len(views) * len(forms) * len(hazards) {
			view, form, hazard := i%len(views), forms[i/len(views)%len(forms)], hazards[i/len(views)/len(forms)]
			sql := strings.NewReplacer("VIEW", fmt.Sprint("v", view), "HAZARD", hazard).Replace(form)
			got := fmt.Sprint(h.try(user(1), sqlgen.Query{SQL: sql}).err)
			if want, known := outcomes[sql]; known && got != want || got == "<nil>" {
				t.Errorf("%s over %s gives %s, and for other voters %s", sql, views[view], got, want)
			}
			outcomes[sql] = got
		}
	}
}

// A test for any row stops at the first, so whether it fails would tell which comes first.
func TestWhetherAnyHiddenRowPassesRanksNothing(t *testing.T) {
	h := newHarness(t, `CREATE TABLE votes (voter int PRIMARY KEY, choice int)`, `INSERT INTO votes SELECT n, n FROM generate_series(1, 400) n`,
		`CREATE VIEW ballots AS SELECT choice FROM votes`, `GRANT SELECT ON ballots TO authenticated`)
	const sql = `SELECT EXISTS (SELECT FROM ballots WHERE 1 / (choice - %d) < 9)`
	if !slices.ContainsFunc([]int{1, 2}, func(voter int) bool { return h.try(user(1), sqlgen.Query{SQL: fmt.Sprintf(sql, voter)}).err == nil }) {
		t.Error("the rows of the first voters are read first")
	}
	h.closeAll()
}
