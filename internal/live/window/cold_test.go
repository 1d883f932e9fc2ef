package window

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// Windows that read from the disk, and wait for it, equal the plain executor over tables in memory.
func TestRandomQueriesOverColdRows(t *testing.T) {
	var diskReads [2]atomic.Int64
	t.Cleanup(func() {
		if random, board := diskReads[0].Load(), diskReads[1].Load(); *seeds > 1 && min(random, board) < 10*int64(*seeds) {
			t.Errorf("the disk was read only %d and %d times", random, board)
		}
	})
	eachSeed(t, func(t *testing.T, seed uint64, c *coverage) {
		g, r := sqlgen.New(seed), rand.New(rand.NewPCG(seed, 3))
		schema, maxBytes, nextUser := g.Schema(), int64(1), g.User
		queries := func() []sqlgen.Query { return append(g.Family(), g.Query()) }
		writes := func(int) []string { return g.Transaction() }
		if seed%2 == 1 {
			schema = append(slices.Clone(boardSchema),
				`INSERT INTO members SELECT u, g FROM generate_series(1, 2) u, generate_series(1, 3) g WHERE u <> g`,
				`INSERT INTO jobs SELECT n, 1 + n % 3, n * n % 23, nullif(n * 37 % 101, 0), n % 7 FROM generate_series(1, 900) n`)
			maxBytes, nextUser = 32<<10, func() sqlgen.User { return user(1 + r.IntN(2)) }
			queries = func() []sqlgen.Query { return []sqlgen.Query{{SQL: randomBoardQuery(r)}, {SQL: randomBoardQuery(r)}} }
			writes = func(step int) []string { return []string{randomBoardWrite(r, step), randomBoardWrite(r, 100+step)} }
		}
		h := newHarness(t, schema...)
		h.worker.wait = func(done <-chan struct{}) { <-done }
		if seed%3 != 0 {
			h.share(int(seed%3*4 - 3))
		}
		for step := 0; step < 24; step += 2 {
			tables := h.db.GoCold(maxBytes)
			h.pin = tables.PinHead()
			h.commit(writes(step)...)
			u := nextUser()
			for _, q := range queries() {
				c.open(h, u, q)
			}
			c.closeSome(h, r, 12)
			h.commit(writes(step + 1)...)
			diskReads[seed%2].Add(tables.Stats().DiskReads)
		}
		c.finish(h)
	})
}
