package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// Wide commits come amid narrow ones, in batches, and some of them move what their users watch: a top
// three reads on, and a join finds another row. Each user still gets every step, and in order.
func TestWideCommitsAmidNarrowOnes(t *testing.T) {
	const users = 24
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			h := newHarness(t, time.Hour,
				"CREATE TABLE tags (id int PRIMARY KEY, name int)",
				"CREATE TABLE items (id int PRIMARY KEY, owner int, rank int, tag int, note int)",
				"GRANT SELECT ON items, tags TO authenticated",
				"INSERT INTO tags SELECT n, 0 FROM generate_series(0, 99) n",
				fmt.Sprintf("INSERT INTO items SELECT n, n %% %d, n, n %% 100, 0 FROM generate_series(0, %d) n", users, 30*users-1))
			h.engine.pace, h.engine.places = fewAreACrowd, []places{h.engine.places, crowdedPlaces()}[seed/2]
			h.engine.replace(newEpoch(h.engine, 1, h.db.Store, 1+int(seed%2)))
			var all []*watched
			watch := func(c *client, sql string) {
				w := &watched{client: c, id: c.subscribe(sql), query: sqlgen.Query{SQL: sql}}
				w.ask()
				all = append(all, w)
			}
			for n := range users {
				watch(h.connectUneven(user(n)), fmt.Sprintf("SELECT i.id, note, name FROM items i JOIN tags t ON t.id = tag WHERE owner = %d ORDER BY rank, i.id LIMIT 3", n))
			}
			for round := range 25 {
				var batch []entry.Commit
				for i := range 12 {
					statement := []string{
						fmt.Sprintf("UPDATE tags SET name = name + 1 WHERE id = %d", r.IntN(100)),
						fmt.Sprintf("UPDATE items SET note = note + 1 WHERE id = %d", r.IntN(30*users)),
						fmt.Sprintf("UPDATE items SET rank = %d WHERE id = %d", r.IntN(10*users), r.IntN(30*users)),
					}[r.IntN(3)]
					if i == round%3 || r.IntN(12) == 0 {
						statement = fmt.Sprintf("UPDATE items SET note = note + 1, tag = CASE WHEN owner %% 5 = %d THEN (tag + 1) %% 100 ELSE tag END", r.IntN(5))
					}
					batch = append(batch, h.db.Exec(statement)...)
					for _, w := range all {
						w.ask()
					}
				}
				h.engine.Advance(batch[:round%len(batch)])
				h.engine.Advance(batch[round%len(batch):])
				c := all[r.IntN(users)].client // It goes ahead, perhaps amid a wide commit.
				c.sync()
			}
			for _, w := range all {
				w.client.sync()
				w.answers = slices.CompactFunc(w.answers, func(a, b answer) bool { return a.position == b.position })
				w.check(t)
			}
			if wide := testutil.ToFloat64(h.engine.metrics.wideCommits); wide < 10 {
				t.Errorf("only %v commits were wide", wide)
			}
		})
	}
}

// uneven is a connection at which a few steps are slow, so that users drift apart.
type uneven struct{ *sink }

func (h *harness) connectUneven(who delivery.Identity) *client {
	return h.connectThrough(who, func(s *sink) delivery.Sink { return uneven{s} })
}

func (u uneven) Step(step *delivery.Step) {
	if rand.IntN(40) == 0 {
		time.Sleep(rand.N(5 * time.Millisecond))
	}
	u.sink.Step(step)
}
