package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Policies move between claims that are often equal, so that windows outlive migrations, and refreshes follow.
func TestRandomMigrationsAndRefreshesLeaveAFreshResult(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 4))
			policy := func() string {
				return fmt.Sprintf(`ALTER POLICY own ON notes USING (author = (auth.jwt() ->> '%c')::int)`, 'a'+r.IntN(2))
			}
			claims := func() string { return fmt.Sprintf(`"a": %d, "b": %d`, r.IntN(2), r.IntN(2)) }
			h := newNotes(t, time.Hour, `INSERT INTO notes SELECT n, n % 2, n % 3 FROM generate_series(2, 12) n`, policy())
			clients := []*client{h.connect(ann(claims())), h.connect(ann(claims()))}
			for _, c := range clients {
				c.subscribe(myNotes)
				c.subscribe(`SELECT id FROM notes ORDER BY tier LIMIT 3`)
				c.subscribe(`SELECT sum(id) FROM notes`)
			}
			for range 100 {
				switch c := clients[r.IntN(len(clients))]; r.IntN(5) {
				case 0:
					h.commit(fmt.Sprintf(`UPDATE notes SET author = %d, tier = %d WHERE id = %d`, r.IntN(2), r.IntN(3), r.IntN(13)))
				case 1, 2:
					h.commit(policy())
				default:
					c.who = ann(claims())
					c.session.Reidentify(c.who)
				}
				for _, c := range clients {
					c.wantFreshResults()
				}
			}
		})
	}
}

// wantFreshResults waits until each result is the plain executor's for the present token.
func (c *client) wantFreshResults() {
	c.h.t.Helper()
	c.sync()
	for id, q := range c.queries {
		rows, err := c.h.db.Query(c.who.Role, c.who.Claims, q.SQL)
		testkit.Check(c.h.t, err)
		c.h.eventually(fmt.Sprintf("%s is right for %s", q.SQL, c.who.Claims), func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return slices.EqualFunc(c.results[id], rows, func(held string, row []*string) bool {
				return row[0] == nil && held == "NULL" || row[0] != nil && held == *row[0]
			})
		})
	}
}
