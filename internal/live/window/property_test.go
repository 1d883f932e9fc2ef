package window

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the property tests")
	seeds     = flag.Uint64("seeds", 12, "how many seeds they run")
)

// coverage shows that a property test exercised what it is for.
type coverage struct {
	steps, children, adopted, orphans atomic.Int64
}

func eachSeed(t *testing.T, run func(t *testing.T, seed uint64, c *coverage)) {
	var c coverage
	t.Cleanup(func() {
		t.Logf("%d steps; %d children, %d adopted by a later parent, %d that outlived theirs",
			c.steps.Load(), c.children.Load(), c.adopted.Load(), c.orphans.Load())
		if *seeds > 1 && min(c.steps.Load(), c.children.Load(), c.adopted.Load(), c.orphans.Load()) == 0 {
			t.Error("one of those never happened")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed, &c)
		})
	}
}

// open opens a window, and notes how the family changed.
func (c *coverage) open(h *harness, u sqlgen.User, q sqlgen.Query) {
	before := h.config.Counts.ChildWindows.Load()
	r := h.try(u, q)
	switch {
	case r.err != nil && sqlerr.From(r.err).Code == sqlerr.FeatureNotSupported:
	case r.err != nil:
		h.check(r)
	case r.window.IsChild():
		c.children.Add(1)
	case h.config.Counts.ChildWindows.Load() > before:
		c.adopted.Add(1)
	}
}

func (c *coverage) closeSome(h *harness, r *rand.Rand, keep int) {
	for len(h.held) > keep {
		victim := h.held[r.IntN(len(h.held))]
		if taps := victim.window.taps; len(taps) > 0 && !taps[0].inherits && len(taps[0].source.taps) > 1 {
			c.orphans.Add(1)
		}
		h.close(victim)
	}
}

func (c *coverage) finish(h *harness) {
	if rebuilds := h.config.Counts.Rebuilds.Load(); rebuilds > 0 {
		h.fail("%d commits were not applied incrementally", rebuilds)
	}
	h.closeAll()
	c.steps.Add(int64(h.steps))
}

// Every window equals the plain executor after every commit, for any schema, policy and query.
func TestRandomQueries(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, c *coverage) {
		followRandomQueries(t, seed, seed%4 == 1, c)
		if seed%8 == 5 { // No other run has a node's own configuration.
			followRandomQueries(t, seed, false, c)
		}
	})
}

func followRandomQueries(t *testing.T, seed uint64, cramped bool, c *coverage) {
	g, r := sqlgen.New(seed), rand.New(rand.NewPCG(seed, 0))
	h := newHarness(t, g.Schema()...)
	h.config.Inherit = seed%4 != 3
	if seed%3 != 0 {
		h.share(int(seed%3*4 - 3))
	}
	h.config.AlwaysChoose, h.config.AlwaysCramped = seed%2 == 0, cramped
	for step := range 50 {
		u := g.User()
		queries := []sqlgen.Query{g.Query()}
		if step%3 == 0 {
			queries = g.Family()
		}
		for _, q := range queries {
			c.open(h, u, q)
		}
		c.closeSome(h, r, 24)
		h.commit(g.Transaction()...)
	}
	c.finish(h)
}

// The random schemas have small tables. Here limits are far shorter than their ranges, and access
// to hundreds of rows comes and goes, so parents are extended, trimmed, clipped and left.
func TestRandomFamiliesOverLongRanges(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, c *coverage) {
		r := rand.New(rand.NewPCG(seed, 1))
		h := newHarness(t, append(slices.Clone(boardSchema),
			`INSERT INTO members SELECT u, g FROM generate_series(1, 2) u, generate_series(1, 3) g WHERE u <> g`,
			`INSERT INTO jobs SELECT n, 1 + n % 3, n * n % 23, nullif(n * 37 % 101, 0), n % 7 FROM generate_series(1, 900) n`)...)
		if seed%2 == 1 {
			h.share(200)
		}
		for step := range 60 {
			for range 2 {
				c.open(h, user(1+r.IntN(2)), sqlgen.Query{SQL: randomBoardQuery(r)})
			}
			c.closeSome(h, r, 16)
			h.commit(randomBoardWrite(r, step), randomBoardWrite(r, 100+step))
		}
		c.finish(h)
	})
}

// Many users watch the same ranges, so wide commits come in stretches that they share.
func TestRandomCrowds(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, c *coverage) {
		r := rand.New(rand.NewPCG(seed, 2))
		h := newHarness(t, append(slices.Clone(boardSchema),
			`INSERT INTO members SELECT u, g FROM generate_series(1, 12) u, generate_series(1, 3) g WHERE u <> g`,
			`INSERT INTO jobs SELECT n, 1 + n % 3, n * n % 23, nullif(n * 37 % 101, 0), n % 7 FROM generate_series(1, 900) n`)...)
		if seed%2 == 1 {
			h.share(16)
		}
		for step := range 16 {
			q := sqlgen.Query{SQL: randomBoardQuery(r)}
			for u := range 12 {
				c.open(h, user(1+u), q)
			}
			c.closeSome(h, r, 48)
			h.commit(randomBoardWrite(r, step), randomBoardWrite(r, 100+step))
		}
		c.finish(h)
	})
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func randomBoardQuery(r *rand.Rand) string {
	where := []string{pick(r, "true", "region = 1", "region = 1", "region = 3", "region IN (1, 3)")}
	for range r.IntN(3) {
		where = append(where, pick(r, fmt.Sprint("kind = ", r.IntN(23)), fmt.Sprint("kind <= ", r.IntN(23)),
			fmt.Sprint("score > ", r.IntN(100)), "kind <> 4", "score IS NOT NULL", "id % 5 = 0"))
	}
	from := " FROM jobs WHERE " + strings.Join(where, " AND ")
	order := " ORDER BY " + pick(r, "score DESC, id DESC", "score DESC, id DESC", "id", "region, score NULLS FIRST, id", "kind, score + 1, id")
	limit := fmt.Sprint(" LIMIT ", pick(r, 0, 1, 3, 10, 40), pick(r, "", "", " OFFSET 7"))
	return pick(r,
		"SELECT id, score"+from+order+limit,
		"SELECT kind"+from+order+limit,
		"SELECT id, note"+from+order,
		"SELECT kind, count(*), max(score)"+from+" GROUP BY kind",
		"SELECT id, (SELECT count(*) FROM members WHERE members.region = jobs.note)"+from+order+limit,
	)
}

func randomBoardWrite(r *rand.Rand, n int) string {
	some := fmt.Sprintf("id %% %d = %d", pick(r, 3, 17, 200), r.IntN(3))
	member := fmt.Sprintf("(%d, %d)", 1+r.IntN(2), 1+r.IntN(3))
	return pick(r,
		fmt.Sprintf("UPDATE jobs SET score = (score + %d) %% 101 WHERE %s", r.IntN(101), some),
		fmt.Sprintf("UPDATE jobs SET kind = %d WHERE %s AND score > 80", r.IntN(23), some),
		"UPDATE jobs SET note = (note + 1) % 7 WHERE "+some,
		"UPDATE jobs SET region = 1 + region % 3 WHERE "+some,
		fmt.Sprintf("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY %s LIMIT %d)", pick(r, "score DESC", "id"), r.IntN(60)),
		fmt.Sprintf("INSERT INTO jobs SELECT %d * n, 1 + n %% 3, n %% 11, %d, 0 FROM generate_series(%d, %d) n",
			pick(r, 1, -1), r.IntN(120), 1000*(n+1), 1000*(n+1)+pick(r, 0, 5, 200)),
		"INSERT INTO members VALUES "+member+" ON CONFLICT DO NOTHING",
		"DELETE FROM members WHERE (user_id, region) = "+member,
	)
}
