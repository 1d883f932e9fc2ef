package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

var wordSchema = []string{
	`CREATE TYPE stage AS ENUM ('todo', 'doing', 'done')`,
	`CREATE TABLE words (id int PRIMARY KEY, team int NOT NULL, word text COLLATE "en-US-x-icu", stage stage, a int, b int, note int)`,
	`CREATE TABLE members (user_id int, team int, PRIMARY KEY (user_id, team))`,
	`GRANT SELECT ON words, members TO authenticated`,
	`ALTER TABLE words ENABLE ROW LEVEL SECURITY`,
	`CREATE POLICY member ON words USING (team IN (SELECT team FROM members WHERE user_id = (auth.jwt() ->> 'sub')::int))`,
	`INSERT INTO members VALUES (1, 0), (1, 1)`,
	`INSERT INTO words SELECT n, n % 3, (ARRAY['a', 'É', 'B'])[1 + n / 3 % 3] || n % 500, (ARRAY['todo', 'doing', 'done'])[1 + n % 4]::stage,
		nullif(n % 50, 7), n % 11, 0 FROM generate_series(1, 2000) n`,
}

// plainly wraps the table so that no condition, order or limit reaches its scan.
const plainly = `WITH words AS (SELECT * FROM words LIMIT 100000) `

// Queries whose plans take a short cut are compared with ones that cannot, while the store builds
// indexes for them.
func TestShortCutsGiveThePlainAnswer(t *testing.T) {
	queries := []string{
		`SELECT id, note FROM words ORDER BY word, id LIMIT 5`,
		`SELECT id, note FROM words WHERE a > 10 ORDER BY word, id LIMIT 3`,
		`SELECT id, note FROM words WHERE team = 1 AND (word, id) < ('b2', 5) ORDER BY word DESC, id DESC LIMIT 5`,
		`SELECT id, note FROM words ORDER BY stage DESC, a - b, id LIMIT 5`,
		`SELECT id, note FROM words WHERE lower(word) = 'b7' ORDER BY id`,
		`SELECT id, note FROM words WHERE word ILIKE 'é1%' ORDER BY id`,
		`SELECT id, note FROM words WHERE word LIKE 'a2%' AND a IS NULL ORDER BY id`,
		`SELECT id, note FROM words WHERE a + b = 12 ORDER BY id`,
		`SELECT id, note FROM words WHERE team = 0 AND word ~ '1$' ORDER BY id`,
		`SELECT id, note FROM words WHERE team = 0 AND word ~ '1$' AND b > 3 ORDER BY id`,
		`SELECT id, note FROM words WHERE team = 0 AND word ~ '2$' ORDER BY id`,
		`SELECT m.team, (SELECT sum(note) FROM words WHERE a - b = m.team) FROM members m ORDER BY 1`,
		`SELECT id, note, count(*) OVER () FROM words ORDER BY a, id LIMIT 5`,
		`SELECT id, note, rank() OVER (ORDER BY a DESC) FROM words ORDER BY 3, id LIMIT 30`,
		`SELECT * FROM (SELECT id, note, dense_rank() OVER (PARTITION BY b ORDER BY a) r FROM words) w WHERE r <= 2 ORDER BY id`,
		`SELECT w.id, w.note, count(m.team) FROM words w LEFT JOIN members m ON m.team = w.b GROUP BY w.id, w.note, w.a ORDER BY w.a, w.id LIMIT 5`,
		`SELECT DISTINCT w.id, w.note FROM words w JOIN members m ON m.team = w.b ORDER BY w.id DESC LIMIT 5`,
		`SELECT DISTINCT ON (b) id, note FROM words ORDER BY b, a, id`,
		`SELECT id, note, sum(b) OVER (ORDER BY a) FROM words WHERE b = 3 ORDER BY id`,
		`SELECT id, note, lag(id) OVER (), last_value(id) OVER (), rank() OVER () FROM (SELECT * FROM words ORDER BY a DESC, id LIMIT 9) w`,
		`(SELECT id, note FROM words WHERE a = 1 AND b = 3 ORDER BY word) UNION ALL (SELECT id, note FROM words ORDER BY a DESC) LIMIT 30`,
	}
	h, r := newHarness(t, wordSchema...), rand.New(rand.NewPCG(*firstSeed, 1))
	var quick []*held
	for _, sql := range queries {
		quick = append(quick, h.open(user(1), sql))
	}
	for step := range 60 {
		rows := fmt.Sprintf(" WHERE id %% 40 = %d", r.IntN(40))
		writes := []string{
			`UPDATE words SET note = note + 1` + rows,
			fmt.Sprintf(`UPDATE words SET word = %s`, []string{"'b7'", "'é11'", "'a21'", "'0'", "NULL", "upper(word)"}[r.IntN(6)]) + rows,
			fmt.Sprintf(`UPDATE words SET a = nullif(%d, 3), stage = 'done'`, r.IntN(13)) + rows,
			`DELETE FROM words WHERE id IN (SELECT id FROM words ORDER BY word LIMIT 12)`,
			`INSERT INTO members VALUES (1, 2) ON CONFLICT DO NOTHING`,
			`DELETE FROM members WHERE team > 1`,
		}
		h.commit(writes[step%len(writes)], writes[r.IntN(len(writes))])
		for i, sql := range queries {
			plain, err := h.db.Query("authenticated", user(1).Claims, plainly+sql)
			if err != nil {
				t.Fatal(err)
			}
			var want []string
			for _, cells := range plain {
				want = append(want, cellsText(cells))
			}
			quick[i].want(t, want...)
		}
	}
	if h.db.Store.Stats().AutomaticIndexes == 0 || h.config.Counts.Rebuilds.Load() > 0 {
		t.Errorf("want indexes built, and every commit applied incrementally: %+v", h.db.Store.Stats())
	}
	h.closeAll()
}

func TestASubqueryMayGrowTooLongToGiveKeysAndShrinkAgain(t *testing.T) {
	h := newHarness(t, `CREATE TABLE posts (id int PRIMARY KEY)`, `CREATE TABLE tags (post int PRIMARY KEY, name text)`,
		`GRANT SELECT ON posts, tags TO authenticated`, `INSERT INTO posts SELECT generate_series(1, 3000)`, `INSERT INTO tags VALUES (5, 'x')`)
	r := h.open(user(1), `SELECT id FROM posts WHERE id IN (SELECT post FROM tags WHERE name = 'x') ORDER BY id DESC LIMIT 2`)
	if h.commit(`DELETE FROM posts WHERE id = 3000`); h.touched != 0 {
		t.Error("a post without the tag reached the user")
	}
	h.commit(`INSERT INTO tags SELECT generate_series(10, 1500), 'x'`)
	r.want(t, "1500", "1499")
	h.commit(`INSERT INTO tags VALUES (2000, 'x')`)
	r.want(t, "2000", "1500")
	h.commit(`UPDATE tags SET name = 'y' WHERE post > 10`)
	r.want(t, "10", "5")
}

func TestADerivedProbeIsNotWokenByOtherRows(t *testing.T) {
	h := newHarness(t, wordSchema...)
	equal := h.open(user(1), `SELECT id FROM words WHERE lower(word) = 'new'`)
	h.open(user(1), `SELECT id FROM words WHERE word ILIKE 'ne%' AND a IS NULL`)
	if h.commit(`UPDATE words SET word = 'Old' WHERE id BETWEEN 10 AND 50`); h.touched != 0 {
		t.Error("a commit that changes neither result reached the user")
	}
	h.commit(`UPDATE words SET word = 'NEW' WHERE id = 3`)
	equal.want(t, "3")
}

func TestARowWhoseSortKeyFailsEndsOnlyThoseWhoSeeIt(t *testing.T) {
	h := newHarness(t, wordSchema...)
	r := h.open(user(1), `SELECT id FROM words ORDER BY a - b DESC NULLS LAST, id LIMIT 1`)
	h.commit(`INSERT INTO words VALUES (0, 2, 'hidden', NULL, -2147483648, 1, 0)`)
	r.want(t, "99")
	if h.commit(`UPDATE words SET team = 1 WHERE id = 0`); r.err == nil {
		t.Error("the overflow was not raised")
	}
}
