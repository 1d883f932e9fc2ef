package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// taggedSchema has posts that a membership shows, and tags and authors that have policies of their own.
var taggedSchema = []string{
	`CREATE TABLE members (user_id int, forum int, PRIMARY KEY (user_id, forum))`,
	`CREATE TABLE authors (id int PRIMARY KEY, name text, hidden bool)`,
	`CREATE TABLE posts (id int PRIMARY KEY, forum int, author int, at int, price numeric)`,
	`CREATE TABLE tags (post int, tag int, PRIMARY KEY (post, tag))`,
	`CREATE INDEX ON posts (at)`, `CREATE INDEX ON posts (author)`, `CREATE INDEX ON tags (tag)`,
	`GRANT SELECT ON members, authors, posts, tags TO authenticated`,
	`ALTER TABLE authors ENABLE ROW LEVEL SECURITY`, `ALTER TABLE posts ENABLE ROW LEVEL SECURITY`, `ALTER TABLE tags ENABLE ROW LEVEL SECURITY`,
	`CREATE POLICY shown ON authors USING (NOT hidden)`,
	`CREATE POLICY member ON posts USING (forum IN (SELECT forum FROM members WHERE user_id = (auth.jwt() ->> 'sub')::int))`,
	`CREATE POLICY post ON tags USING (EXISTS (SELECT FROM posts WHERE id = post))`,
	`INSERT INTO members SELECT u, f FROM generate_series(1, 2) u, generate_series(0, 3) f WHERE u <> f`,
}

func newTaggedPosts(t testing.TB, posts int) *harness {
	return newHarness(t, append(slices.Clone(taggedSchema),
		fmt.Sprintf(`INSERT INTO authors SELECT n, 'a' || n %% 7, n %% 9 = 0 FROM generate_series(1, %d) n`, posts/5),
		fmt.Sprintf(`INSERT INTO posts SELECT n, n %% 4, nullif(n * n %% %d, 0), n * 37 %% 1009, n %% 5 * 0.5 FROM generate_series(1, %d) n`, posts/5+1, posts),
		fmt.Sprintf(`INSERT INTO tags SELECT n, t FROM generate_series(1, %d) n, generate_series(2, 5) t WHERE n %% (t * t - 1) = 0`, posts))...)
}

func randomForumQuery(r *rand.Rand) string {
	tag, limit := 2+r.IntN(4), fmt.Sprint(" LIMIT ", pick(r, 1, 5, 20), pick(r, "", "", " OFFSET 3"))
	test := pick(r, "", "NOT ", "p.at < 50 OR ") + pick(r,
		fmt.Sprintf("EXISTS (SELECT FROM tags WHERE post = p.id AND tag = %d)", tag),
		fmt.Sprintf("p.id IN (SELECT post FROM tags WHERE tag >= %d)", tag),
		"(SELECT count(*) FROM tags WHERE post = p.id) > 1",
		"(SELECT name FROM authors WHERE id = p.author) = 'a1'",
		"EXISTS (SELECT FROM posts o JOIN tags ON post = o.id WHERE o.author = p.author AND tag = 5)")
	totals := pick(r, "count(*)", "count(p.id)", "sum(p.at)", "sum(p.price)", "max(p.at)", "avg(p.price)", "count(DISTINCT p.at)") + " AS n, count(p.at)"
	return pick(r,
		"SELECT id FROM posts p WHERE "+test+" ORDER BY at DESC, id"+limit,
		"SELECT id, at FROM posts p WHERE "+test,
		"SELECT forum, count(*), sum(at) FROM posts p WHERE "+test+" GROUP BY forum",
		"SELECT id FROM authors a WHERE (SELECT count(*) FROM posts p WHERE author = a.id AND ("+test+")) > 1",
		fmt.Sprintf("SELECT p.id FROM posts p JOIN tags ON post = p.id WHERE tag = %d ORDER BY at, id", tag)+limit,
		"SELECT p.id, name FROM posts p JOIN authors a ON a.id = author WHERE name < 'a2' ORDER BY at, p.id"+limit,
		"SELECT a.id, name, "+totals+" FROM posts p JOIN authors a ON a.id = author GROUP BY a.id ORDER BY n"+pick(r, " DESC", "")+pick(r, "", ", a.id", ", name")+limit,
		"SELECT name, "+totals+" FROM posts p "+pick(r, "", "LEFT ")+"JOIN authors a ON a.id = author GROUP BY name"+pick(r, "", ", forum", ", author", ", at > 500"),
		"SELECT a.id, "+totals+" FROM authors a LEFT JOIN posts p ON a.id = author AND at > 300 GROUP BY a.id"+pick(r, "", " HAVING count(p.id) > 1"),
		"SELECT "+totals+" FROM posts p JOIN "+pick(r, "authors a ON a.id = author WHERE name = 'a3'", "members m USING (forum) WHERE user_id = 2"),
	)
}

func randomForumWrite(r *rand.Rand) string {
	some := fmt.Sprintf(" %% %d = %d", pick(r, 7, 50, 200), r.IntN(7))
	member := fmt.Sprintf("(%d, %d)", 1+r.IntN(2), r.IntN(4))
	return pick(r,
		fmt.Sprintf("INSERT INTO tags SELECT id, %d FROM posts WHERE id%s ON CONFLICT DO NOTHING", 2+r.IntN(4), some),
		"DELETE FROM tags WHERE post"+some,
		fmt.Sprintf("UPDATE posts SET at = (at + %d) %% 1009 WHERE id%s", r.IntN(1009), some),
		"UPDATE posts SET forum = (forum + 1) % 4 WHERE id"+some,
		fmt.Sprintf("UPDATE posts SET author = %d, price = price * 1.0 WHERE id%s", r.IntN(70), some),
		"UPDATE authors SET hidden = NOT hidden WHERE id"+some,
		fmt.Sprintf("UPDATE authors SET name = 'a%d' WHERE id%s", r.IntN(4), some),
		fmt.Sprintf("DELETE FROM posts WHERE id = %d", r.IntN(300)),
		fmt.Sprintf("INSERT INTO posts VALUES (%d, 0, %d, %d, 1) ON CONFLICT DO NOTHING", r.IntN(400), r.IntN(70), pick(r, 0, 1008)),
		pick(r, "INSERT INTO members VALUES "+member+" ON CONFLICT DO NOTHING", "DELETE FROM members WHERE (user_id, forum) = "+member),
	)
}

// Here scans test hundreds of rows and have hundreds of keys, and joins are grouped. Several tables
// change in each commit.
func TestRandomTestsKeysAndGroups(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, h := rand.New(rand.NewPCG(seed, 3)), newTaggedPosts(t, 300)
			h.config.AlwaysChoose = seed%2 == 0
			if seed%3 == 0 {
				h.share(16)
			}
			for range 30 {
				h.forced = r.IntN(5)
				if q := h.try(user(1+r.IntN(2)), sqlgen.Query{SQL: randomForumQuery(r)}); q.err != nil {
					t.Fatalf("%s: %v", q, q.err)
				}
				if len(h.held) > 8 {
					h.close(h.held[r.IntN(len(h.held))])
				}
				h.commit(randomForumWrite(r), randomForumWrite(r), randomForumWrite(r))
			}
			new(coverage).finish(h)
		})
	}
}

func TestWhatAWindowKeepsAndReadsAgain(t *testing.T) {
	useUsualThresholds(t)
	const posts = 6000
	for _, c := range []struct {
		sql, write string
		mostKiB    int
	}{
		{`SELECT p.id FROM posts p JOIN tags ON post = p.id WHERE tag = 5 ORDER BY at, id LIMIT 20`, `INSERT INTO tags VALUES (4, 5)`, 192},
		{`SELECT id FROM posts p WHERE NOT EXISTS (SELECT FROM authors WHERE id = author) ORDER BY at, id LIMIT 20`, `INSERT INTO authors VALUES (-1, '', false)`, 96},
		{`SELECT count(*) FROM posts p WHERE at < 100 AND EXISTS (SELECT FROM tags WHERE post = p.id AND tag = 5)`, `INSERT INTO tags VALUES (28, 5)`, 192},
		{`SELECT a.id, name, count(*) n FROM posts JOIN authors a ON a.id = author GROUP BY a.id ORDER BY n DESC, a.id LIMIT 10`, `UPDATE authors SET name = 'b' WHERE id = 1`, 128},
	} {
		h := newTaggedPosts(t, posts)
		h.open(user(1), c.sql)
		if kib := h.sets[user(1)].Bytes() >> 10; kib > c.mostKiB {
			t.Errorf("%s keeps %d KiB", c.sql, kib)
		}
		before := h.pass.LookedAt()
		if h.commit(c.write); h.pass.LookedAt()-before > 60 {
			t.Errorf("%s looks at %d rows for %s", c.sql, h.pass.LookedAt()-before, c.write)
		}
		h.closeAll()
	}
}
