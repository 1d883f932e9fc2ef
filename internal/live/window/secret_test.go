package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Where the user may not read the key, rows are ordered by a hash of it, or by columns that updates change.
func TestRowsWithASecretKeyStayInOrder(t *testing.T) {
	for _, key := range []string{"ADD PRIMARY KEY (voter)", "REPLICA IDENTITY FULL"} {
		h := newHarness(t, `CREATE TABLE ballots (voter int, choice text, ward int, weight int)`, `ALTER TABLE ballots `+key,
			`INSERT INTO ballots SELECT n, chr(97 + n % 5), n % 3, n % 4 FROM generate_series(1, 60) n`,
			`CREATE VIEW shares AS SELECT 12 / (weight + 1) AS share, ward, upper(choice) AS choice FROM ballots`,
			`GRANT SELECT (choice, ward) ON ballots TO authenticated`, `GRANT SELECT ON shares TO authenticated`)
		for _, from := range []string{"ballots", "shares"} {
			for _, form := range []string{
				`SELECT choice FROM %s`,
				`SELECT choice, ward FROM %s LIMIT 4`,
				`SELECT choice FROM %s ORDER BY ward DESC LIMIT 5`,
				`SELECT choice FROM %s ORDER BY ward DESC LIMIT 5 OFFSET 5`,
				`SELECT ward FROM %s ORDER BY ward DESC LIMIT 9`,
				`SELECT choice FROM %s WHERE ward = 1 LIMIT 3`,
				`SELECT a.choice, b.ward FROM %s a JOIN ballots b ON b.choice = lower(a.choice) ORDER BY a.ward LIMIT 6`,
				`SELECT ward, string_agg(choice, '') FROM %s GROUP BY ward`,
				`SELECT choice, rank() OVER w, row_number() OVER w FROM %s WINDOW w AS (ORDER BY ward) LIMIT 7`,
			} {
				h.open(user(1), fmt.Sprintf(form, from))
			}
		}
		h.open(user(1), `SELECT share FROM shares ORDER BY ward LIMIT 5`)
		r := rand.New(rand.NewPCG(1, 1))
		for step := range 60 {
			voter := 1 + r.IntN(60)
			h.commit([]string{
				fmt.Sprintf(`UPDATE ballots SET choice = chr(%d) WHERE voter = %d`, 97+r.IntN(6), voter),
				fmt.Sprintf(`UPDATE ballots SET ward = %d, weight = %d WHERE voter %% 9 = %d`, r.IntN(3), r.IntN(4), voter%9),
				fmt.Sprintf(`UPDATE ballots SET voter = %d WHERE voter = %d`, 100+step, voter),
				fmt.Sprintf(`DELETE FROM ballots WHERE voter = %d`, voter),
				fmt.Sprintf(`INSERT INTO ballots VALUES (%d, 'a', %d, 0)`, -step, r.IntN(3)),
			}[r.IntN(5)])
		}
		h.closeAll()
	}
}
