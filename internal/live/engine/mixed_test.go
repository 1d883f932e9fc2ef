package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// Wide commits, foreseen commits and trimmed rows meet subscribes, resumes, refreshes and migrations. The table has
// a wide key, and wide columns that are 64 apart.
func TestEveryStepOfWideCommitsToWideRowsUnderChurn(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/3, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newMixture(t, seed).run(t)
		})
	}
}

const mixtureUsers, mixtureRows = 8, 280

type mixture struct {
	*harness
	r               *rand.Rand
	online, offline []*client
	all             []*watched
	added           int // columns
}

func newMixture(t *testing.T, seed uint64) *mixture {
	var fillers strings.Builder
	for column := 8; column < 70; column++ {
		fmt.Fprintf(&fillers, "f%d int, ", column)
	}
	m := &mixture{r: rand.New(rand.NewPCG(seed, 9)), harness: newHarness(t, time.Hour,
		"CREATE TABLE teams (member int PRIMARY KEY, team int, about text)",
		"CREATE TABLE pages (slug text PRIMARY KEY, id int, team int, rank int, views int, parent int, a text, b text, "+fillers.String()+"c text, d text)",
		"GRANT SELECT ON pages, teams TO authenticated",
		"ALTER TABLE pages ENABLE ROW LEVEL SECURITY",
		"CREATE POLICY own ON pages USING (team IN (SELECT team FROM teams WHERE member = (auth.jwt() ->> 'sub')::int) OR length(d) > 60000)",
		fmt.Sprintf("INSERT INTO teams SELECT n, n, repeat('t', 200) FROM generate_series(0, %d) n", mixtureUsers-1),
		fmt.Sprintf(`INSERT INTO pages (slug, id, team, rank, views, parent, a, b, c, d)
			SELECT n || repeat('s', n %% 3 * 70), n, n %% %d, n, 0, n / 16, repeat('a', n %% 200), 'b', repeat('c', n %% 2 * 1100), 'd'
			FROM generate_series(0, %d) n`, mixtureUsers, mixtureRows-1))}
	m.engine.pace = []pace{everyCommitIsWide, fewAreACrowd, {crowded: 2, wide: 6, visitsPerWorker: 3, visitTime: time.Hour, serveTime: maxUnflushed, cohortTime: time.Hour}}[seed%3]
	m.engine.replace(newEpoch(m.engine, 1, m.db.Store, 1))
	for n := range mixtureUsers + 2 { // Two users have two connections.
		m.online = append(m.online, m.connectUneven(themed(fmt.Sprint(n%mixtureUsers), 0)))
	}
	return m
}

// themed has a claim that no query reads.
func themed(subject string, theme int) delivery.Identity {
	who := identity(fmt.Sprintf(`{"sub": "%s", "theme": %d}`, subject, theme))
	who.Subject = subject
	return who
}

func (m *mixture) pick(choices ...string) string { return choices[m.r.IntN(len(choices))] }

func (m *mixture) query() string {
	if m.r.IntN(4) == 0 {
		return m.pick(
			"SELECT p.id, md5(q.a) FROM pages p JOIN pages q ON q.id = p.parent ORDER BY p.rank, p.id LIMIT 5",
			"SELECT id, (SELECT max(length(b)) FROM pages q WHERE q.parent = p.parent) FROM pages p WHERE id < 60 ORDER BY id",
			"SELECT count(*), sum(views), sum(length(c)) FROM pages WHERE views % 2 = 0",
			"SELECT id, length(about) FROM pages JOIN teams USING (team) WHERE id < 40 ORDER BY id, member",
			"SELECT md5(b), count(*) FROM pages GROUP BY b ORDER BY 1")
	}
	return "SELECT " + m.pick("id", "views", "id, a", "id, b", "c", "length(a) + views, md5(c)", "left(d, 3), length(b), views", "slug") +
		" FROM pages " + m.pick("", "WHERE rank < 150", "WHERE rank < 150 AND views > 1", "WHERE parent = 1", "WHERE b < 'c'", "WHERE c LIKE '%cc%'") +
		m.pick(" ORDER BY id", " ORDER BY id LIMIT 4", " ORDER BY rank, id LIMIT 3", " ORDER BY a DESC, id LIMIT 3", " ORDER BY length(c) DESC, id LIMIT 2")
}

func (m *mixture) write() string {
	r := m.r
	switch r.IntN(12) {
	case 0, 1, 2:
		return "UPDATE pages SET " + m.pick("views = views + id % 3 + 1", "rank = (rank * 7 + 13) % 281", "views = views + 1, team = (team + id) % 8", "a = a || 'x'")
	case 3:
		return fmt.Sprintf("UPDATE teams SET team = %d, about = about || 'x' WHERE member = %d", r.IntN(mixtureUsers), r.IntN(mixtureUsers))
	case 4:
		return fmt.Sprintf("UPDATE pages SET slug = slug || repeat('k', 60), views = views + 1 WHERE id %% 9 = %d", r.IntN(9))
	}
	return fmt.Sprintf("UPDATE pages SET %s = repeat('%s', %s) WHERE id < 24 AND id %% 5 = %d",
		m.pick("a", "b", "c", "d"), m.pick("a", "c", "z"), m.pick("1", "126", "127", "128", "1100", "33000", "65200", "66000"), r.IntN(5))
}

// advance passes on commits that were foreseen in part, and wrongly in part.
func (m *mixture) advance(commits []entry.Commit) {
	for i, c := range commits {
		if len(c.Changes) == mixtureRows {
			guesses := slices.DeleteFunc(slices.Clone(c.Changes), func(entry.TableChange) bool { return m.r.IntN(10) == 0 })
			guesses[0].New = guesses[1].New
			m.engine.Foresee(guesses)
		}
		m.engine.Advance(commits[i : i+1])
	}
}

func (m *mixture) act(round int) {
	i := m.r.IntN(len(m.online))
	switch c, luck := m.online[i], m.r.IntN(8); {
	case luck < 3 || round == 0:
		// Behind a late pool a subscribe waits for a heartbeat, and here there are none. The users of wide commits stay late.
		m.eventually("narrow commits are on time", func() bool { return m.engine.current.Load().lagUpTo(rankNarrow) == 0 })
		sql := m.query()
		w := &watched{client: c, id: c.subscribe(sql), query: sqlgen.Query{SQL: sql}}
		w.ask()
		m.all = append(m.all, w)
	case luck == 3:
		c.who = themed(c.who.Subject, m.r.IntN(2))
		c.session.Reidentify(c.who)
		c.onRunner(func(*runner, *session) {})
	case luck == 4 && len(m.online) > mixtureUsers/2:
		c.disconnect()
		m.online, m.offline = slices.Delete(m.online, i, i+1), append(m.offline, c)
	case luck < 7 && len(m.offline) > 0:
		m.offline[0].resume()
		m.online, m.offline = append(m.online, m.offline[0]), m.offline[1:]
	default:
		c.session.Await(m.db.Store.Head())
	}
}

func (m *mixture) run(t *testing.T) {
	for range 14 {
		m.act(0)
	}
	for round := 1; round <= 6; round++ {
		var commits []entry.Commit
		for range 4 {
			statement := m.write()
			if m.r.IntN(16) == 0 {
				m.added++
				statement = fmt.Sprintf("ALTER TABLE pages ADD e%d text%s", m.added, m.pick("", " DEFAULT '"+strings.Repeat("e", 130)+"'"))
			}
			commits = append(commits, m.db.Exec(statement)...)
			for _, w := range m.all {
				w.ask()
			}
		}
		m.advance(commits)
		for range 4 {
			m.act(round)
		}
	}
	for _, c := range m.offline {
		c.resume()
	}
	for _, c := range slices.Concat(m.online, m.offline) {
		c.sync()
		c.disconnect()
	}
	for _, w := range m.all {
		w.answers = slices.CompactFunc(w.answers, func(a, b answer) bool { return a.position == b.position })
		w.check(t)
	}
	m.eventually("no window is left", func() bool { return m.windows() == 0 })
	m.eventually("no memory is counted", func() bool { return m.engine.windows.Memory.Used(memory.Windows) == 0 })
}
