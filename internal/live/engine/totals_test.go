package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/live/summary"
)

// Many users do a summary's work between them, while some resume in its past and its table is emptied.
func TestEveryStepOfSharedTotals(t *testing.T) {
	for name, limits := range map[string]summary.Limits{
		"shared": {MinRows: 64, MaxBytes: 64 << 20}, "short of memory": {MinRows: 64, MaxBytes: 120 << 10}, "unshared": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			watchTotals(t, limits, rand.New(rand.NewPCG(*firstSeed, 7)))
		})
	}
}

func watchTotals(t *testing.T, limits summary.Limits, r *rand.Rand) {
	const fill = `INSERT INTO t SELECT n, n % 2, n % 3, n FROM generate_series(1, 3000) n`
	h := newHarness(t, time.Hour, `CREATE TABLE t (id int PRIMARY KEY, tenant int, kind int, x int)`, `GRANT SELECT ON t TO authenticated`,
		`ALTER TABLE t ENABLE ROW LEVEL SECURITY`, `CREATE POLICY own ON t USING (tenant = (auth.jwt() ->> 'sub')::int % 2)`, fill)
	h.engine.config.Summaries = limits
	h.engine.Install(1, h.db.Store)
	var online, offline []*client
	var all []*watched
	most := 0
	for step := range 60 {
		if step < 40 {
			c, q := h.connect(user(step)), sqlgen.Query{SQL: `SELECT kind, count(*), sum(x), max(x) FROM t GROUP BY kind`}
			if step%3 == 0 {
				q.SQL = fmt.Sprint(`SELECT sum(x) FROM t WHERE x > `, 100*step)
			}
			w := &watched{client: c, id: c.subscribe(q.SQL), query: q}
			w.ask()
			online, all = append(online, c), append(all, w)
		}
		if i := r.IntN(len(online)); len(online) > 1 && r.IntN(2) == 0 {
			online[i].disconnect()
			offline = append(offline, online[i])
			online = slices.Delete(online, i, i+1)
		} else if len(offline) > 4 {
			offline[0].resume()
			online, offline = append(online, offline[0]), offline[1:]
		}
		switch {
		case step%25 == 24:
			h.commit(`TRUNCATE t`, fill)
		case step%10 == 5:
			h.commit(fmt.Sprintf(`CREATE TABLE other%d (id int PRIMARY KEY)`, step), `UPDATE t SET x = x - 1 WHERE id < 9`)
		default:
			h.commit(fmt.Sprintf(`UPDATE t SET x = x + 150, tenant = (tenant + %d) %% 2 WHERE id %% %d = 0`, r.IntN(2), []int{1, 7, 999}[r.IntN(3)]))
		}
		for _, w := range all {
			w.ask()
		}
		count, _ := h.engine.summaries()
		most = max(most, count)
	}
	for _, c := range offline {
		c.resume()
	}
	for _, w := range all {
		w.client.sync()
		w.client.disconnect()
		w.check(t)
	}
	if most > 0 != (limits.MaxBytes > 0) {
		t.Errorf("there were up to %d summaries", most)
	}
}
