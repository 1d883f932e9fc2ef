package window

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// newArticles has 20 articles, whose body and document each take about so many bytes.
func newArticles(t testing.TB, bytes int) *harness {
	return newHarness(t,
		`CREATE TABLE articles (id int PRIMARY KEY, topic int, body text, doc jsonb, views int)`,
		`GRANT SELECT ON articles TO authenticated`,
		`ALTER TABLE articles ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY listed ON articles USING (topic < 9)`,
		fmt.Sprintf(`INSERT INTO articles SELECT n, n %% 3, repeat('b', %d), jsonb_build_object('a', repeat('d', %[1]d), 'title', 't' || n), 0
			FROM generate_series(1, 20) n`, bytes))
}

func TestUnreadWideColumnsCostNoMemory(t *testing.T) {
	useUsualThresholds(t)
	for _, sql := range []string{
		`SELECT id, views FROM articles ORDER BY id`,
		`SELECT id, views + 1 FROM articles ORDER BY views DESC LIMIT 5`,
		`SELECT a.id, b.views FROM articles a JOIN articles b ON b.topic = a.topic`,
		`SELECT id, rank() OVER (PARTITION BY topic ORDER BY views) FROM articles`,
		`SELECT id FROM articles WHERE topic IN (SELECT topic FROM articles WHERE views = 0)`,
	} {
		cost := func(bytes int) (charged, held int) {
			h := newArticles(t, bytes)
			h.config.HeldBytes = 256 << 10
			h.open(user(1), sql)
			h.commit(`UPDATE articles SET views = id % 2`)
			h.commit(`UPDATE articles SET body = body || '!'`, `UPDATE articles SET topic = 9 WHERE id = 2`)
			defer h.closeAll()
			return h.sets[user(1)].heldBytes, h.sets[user(1)].bytes
		}
		narrowCharged, narrowHeld := cost(1)
		if charged, held := cost(100_000); charged > narrowCharged || held > narrowHeld {
			t.Errorf("%s is charged %d bytes and holds %d, against %d and %d with narrow rows", sql, charged, held, narrowCharged, narrowHeld)
		}
	}
}

func TestAListCostsTheSameUnderAParentThatReadsMore(t *testing.T) {
	useUsualThresholds(t)
	const list = `SELECT id FROM articles WHERE topic = 1 ORDER BY id`
	alone := newArticles(t, 10_000).open(user(1), list).window.heldBytes
	h := newArticles(t, 10_000)
	h.open(user(1), `SELECT id, body FROM articles ORDER BY id`)
	if child := h.open(user(1), list).window; !child.IsChild() || child.heldBytes != alone {
		t.Errorf("it is charged %d bytes, and %d alone; a child: %v", child.heldBytes, alone, child.IsChild())
	}
}

// Windows that read different wide columns come and go, while those columns widen and narrow.
func TestRandomFamiliesOverWideRows(t *testing.T) {
	useUsualThresholds(t)
	eachSeed(t, func(t *testing.T, seed uint64, c *coverage) {
		r := rand.New(rand.NewPCG(seed, 3))
		pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
		h := newArticles(t, int(seed%2)*2000)
		for range 80 {
			c.open(h, user(1), sqlgen.Query{SQL: "SELECT " +
				pick("id", "views", "id, body", "id, doc", "doc ->> 'title', views", "length(body) + views, id", "*") + " FROM articles " +
				pick("", "WHERE topic = 1", "WHERE topic = 1 AND views > 1", "WHERE topic = 1 AND id > 5", "WHERE body < 'c'") +
				pick(" ORDER BY id", " ORDER BY id LIMIT 3", " ORDER BY views, id LIMIT 4", " ORDER BY body, id LIMIT 2")})
			c.closeSome(h, r, 6)
			text := fmt.Sprintf("repeat('%s', %s)", pick("a", "d"), pick("1", "1", "200", "2000", "70000"))
			h.commit(fmt.Sprintf("UPDATE articles SET %s WHERE id %% 7 = %d", pick("body = "+text, "body = body || 'x'",
				"doc = jsonb_build_object('a', "+text+", 'title', views)", "views = (views + id) % 5", "topic = "+pick("1", "2", "9")), r.IntN(7)))
		}
		c.finish(h)
	})
}

func TestAnExpressionIsNotComputedAgainWhileItsColumnsStay(t *testing.T) {
	useUsualThresholds(t)
	h := newArticles(t, 10_000)
	r := h.open(user(1), `SELECT doc ->> 'title', views + 1 FROM articles WHERE id = 1`)
	// Only an output that is taken from memory can show the mark.
	m := r.window.op.(*mapOp)
	for sample, known := range m.recall.known {
		marked := value.Row(strings.Replace(string(known.output), "t1", "t!", 1))
		m.recall.known[sample] = recalled{known.input, marked}
		r.window.rows.update(change{Old: known.output, New: marked})
		r.rows[0] = "t!|1"
	}
	for _, step := range [][2]string{{`views = 1`, "t!|2"}, {`doc = doc || '{"title": "new"}'`, "new|2"}} {
		h.apply(h.db.Exec(`UPDATE articles SET ` + step[0] + ` WHERE id = 1`)[0])
		r.want(t, step[1])
	}
	h.closeAll()
}

func TestTheNodeCountsABigRowOnce(t *testing.T) {
	useUsualThresholds(t)
	const users, tableBytes = 30, 20 * 200_000
	for _, sql := range []string{
		`SELECT id, doc FROM articles ORDER BY id`,
		`SELECT doc ->> 'title', views FROM articles ORDER BY id`,
		`SELECT doc ->> 'title', views FROM articles ORDER BY views, id LIMIT 15`,
	} {
		h := newArticles(t, 100_000)
		for u := range users {
			h.openUnchecked(sharedPlans{}, user(u), sql)
		}
		for _, write := range []string{`UPDATE articles SET views = id`, `UPDATE articles SET views = 0 WHERE id > 15`} {
			if counted := h.config.Memory.Used(memory.Windows); counted < tableBytes/2 || counted > 2*tableBytes {
				t.Errorf("%s: %d bytes are counted for rows of %d", sql, counted, tableBytes)
			}
			h.commit(write)
		}
		for u := range users {
			set := h.sets[user(u)]
			if u%2 == 0 {
				set.dropState()
			}
			for _, w := range set.windows {
				set.Close(w)
			}
		}
		h.closeAll()
	}
}

func BenchmarkChangeBesideAWideColumn(b *testing.B) {
	useUsualThresholds(b)
	for _, bytes := range []int{10, 10_000, 100_000} {
		for _, shown := range []string{"id", "doc ->> 'title'"} {
			b.Run(fmt.Sprint(shown, ", ", bytes), func(b *testing.B) {
				h, plans := newArticles(b, bytes), sharedPlans{}
				for u := range 100 {
					h.openUnchecked(plans, user(u), `SELECT views, `+shown+` FROM articles ORDER BY id`)
				}
				h.timeCommits(b, func(i int) string { return fmt.Sprint(`UPDATE articles SET views = views + 1 WHERE id = `, 1+i%20) })
				b.ReportMetric(float64(h.sets[user(0)].bytes), "bytes/user")
			})
		}
	}
}
