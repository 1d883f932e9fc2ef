package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func addJobs(from, to int) string {
	return fmt.Sprintf(`INSERT INTO jobs SELECT n, 1, n %% 4, n, 0 FROM generate_series(%d, %d) n`, from, to)
}

// growing keeps something for each job, and shows one row.
const growing = `SELECT max(repeat(id::text, 50)) FROM jobs`

// grow adds jobs a few at a time until a window ends. The executor has no limits, so it is not asked.
func (h *harness) grow(r *held) {
	h.t.Helper()
	for from := 1000; r.err == nil; from += 50 {
		if from > 50_000 {
			h.fail("%s never ends", r)
		}
		for _, c := range h.db.Exec(addJobs(from, from+49)) {
			h.apply(c)
		}
	}
	h.close(r)
}

func TestGrowthOverManyCommitsEndsOnlyTheWindowThatGrew(t *testing.T) {
	h := newBoard(t, 100)
	h.config.HeldBytes = 1 << 20
	for i := range 8 {
		h.open(user(1), topOf("", i+1))
	}
	h.open(user(1), `SELECT count(*) FROM jobs`)
	large := h.open(user(1), growing)
	if h.grow(large); IsRefusal(large.err) || !strings.Contains(large.err.Error(), "limit of 1 MiB") {
		t.Errorf("got error %v", large.err)
	}
	if h.commit(addJobs(-5, -1)); len(h.held) != 9 {
		t.Errorf("%d of the 9 other windows are left", len(h.held))
	}
	h.closeAll()
}

func TestChurnIsNoGrowth(t *testing.T) {
	h := newBoard(t, 300)
	for _, sql := range []string{
		growing, topOf("", 20), `SELECT id FROM jobs ORDER BY id`, `SELECT kind, rank() OVER (PARTITION BY kind ORDER BY id) FROM jobs`,
		`SELECT j.id, (SELECT count(*) FROM jobs WHERE id = j.note) FROM jobs j LEFT JOIN jobs k ON k.id = j.score`,
	} {
		h.open(user(1), sql)
	}
	set := h.sets[user(1)]
	held, bytes := set.heldBytes, set.bytes
	for range 5 {
		h.commit(`UPDATE jobs SET score = score + 1000, note = id, kind = id`)
		h.commit(`DELETE FROM jobs`, `DELETE FROM members`)
		h.commit(addJobs(1, 300), `INSERT INTO members VALUES (1, 1)`)
	}
	if set.heldBytes > held+held/20 || set.heldBytes < held-held/20 || set.bytes > bytes+bytes/10 || set.bytes < bytes-bytes/10 {
		t.Errorf("the same rows counted for %d and %d bytes, and now for %d and %d", held, bytes, set.heldBytes, set.bytes)
	}
	h.closeAll()
}

func TestAFullNodeRefusesLargeUsersFirstAndEndsNoSmallOne(t *testing.T) {
	h := newBoard(t, 1000)
	h.commit(`INSERT INTO members SELECT generate_series(3, 2000), 1`)
	h.config.NodeBytes = 4 << 20
	fill := func(first int, sql string) (last int) {
		for u := first; u < 2000; u++ {
			if r := h.try(user(u), sqlgen.Query{SQL: sql}); r.err != nil && IsRefusal(r.err) {
				return u
			} else if r.err != nil {
				t.Fatal(r.err)
			}
		}
		t.Fatal("nobody was refused")
		return 0
	}
	large := fill(1, growing)
	all := fill(large, `SELECT id FROM jobs WHERE id = 1`)
	if bytes := h.config.Memory.Used(memory.Windows); large < 5 || all < large+100 || bytes > 4<<20 {
		t.Errorf("%d large and %d small users hold %d bytes", large-1, all-large, bytes)
	}

	users := slices.Clone(h.held)
	for from := 1001; from < 1500; from += 50 {
		for _, c := range h.db.Exec(addJobs(from, from+49)) {
			h.apply(c)
		}
	}
	ended := 0
	for i, r := range users {
		if r.err != nil {
			ended++
			if i >= large-1 || !IsRefusal(r.err) {
				t.Errorf("user %d ended with %v", i+1, r.err)
			}
			h.close(r)
		}
	}
	if bytes := h.config.Memory.Used(memory.Windows); ended == 0 || ended > large/2 || bytes > 4<<20 {
		t.Errorf("%d of %d large users were ended, and the node holds %d bytes", ended, large-1, bytes)
	}
	h.commit(`UPDATE jobs SET score = 0 WHERE id = 1`)
	h.closeAll()
	h.open(user(1), growing)
}

func TestWhatTheRestOfTheNodeHoldsRefusesLargeUsersAndNoSmallOne(t *testing.T) {
	h := newBoard(t, 1000)
	h.commit(`INSERT INTO members SELECT generate_series(3, 20), 1`)
	h.config.NodeBytes = 4 << 20
	h.config.Memory.SetLimit(memory.Limit{Bytes: 8 << 20})
	h.config.Memory.Add(memory.Output, 0, 8<<20)
	refused := 1
	for ; h.try(user(refused), sqlgen.Query{SQL: growing}).err == nil; refused++ {
		if bytes := h.config.Memory.Used(memory.Windows); bytes > 600<<10 || refused == 20 {
			t.Fatalf("a full node gave %d users %d bytes", refused, bytes)
		}
	}
	h.open(user(refused), `SELECT id FROM jobs WHERE id = 1`)
	h.config.Memory.Add(memory.Output, 0, -8<<20)
	h.open(user(refused), growing)
	h.closeAll()
}

func TestANodeThatIsAllButFullRefusesAStartBeforeItsWork(t *testing.T) {
	h := newBoard(t, 1000)
	h.config.NodeBytes = 4 << 20
	h.config.Memory.Add(memory.Windows, 0, 4<<20-1000)
	if r := h.try(user(1), sqlgen.Query{SQL: growing}); !IsRefusal(r.err) || h.reads > 0 {
		t.Errorf("it got %v after %d reads", r.err, h.reads)
	}
	h.config.Memory.Add(memory.Windows, 0, 1000-4<<20)
	h.closeAll()
}

func TestLargeStartsDoNotAllRunAtOnce(t *testing.T) {
	h := newBoard(t, 300)
	h.config.HeldBytes, h.config.NodeBytes = 4<<20, 16<<20
	const crossJoin = `SELECT count(*) FROM jobs a, jobs b, jobs c`
	var second, small *held
	h.worker.pause = func() {
		if second == nil && h.config.Memory.Used(memory.Working) > 3<<20 {
			other := &harness{t: t, db: h.db, config: h.config, pin: h.pin, sets: map[sqlgen.User]*Set{}}
			second, small = other.try(user(2), sqlgen.Query{SQL: crossJoin}), other.open(user(2), topOf("", 3))
			other.close(small)
		}
	}
	if first := h.try(user(1), sqlgen.Query{SQL: crossJoin}); IsRefusal(first.err) || second == nil || !IsRefusal(second.err) {
		t.Errorf("the first got %v, and the second %+v", first.err, second)
	}
	h.closeAll()
}

func TestTheCountOfBytesIsNearTheHeap(t *testing.T) {
	for _, sql := range []string{
		topOf("", 10), `SELECT * FROM jobs`, growing, `SELECT id, count(*), min(score) FROM jobs GROUP BY id`,
		`SELECT a.id, b.score FROM jobs a JOIN jobs b ON b.id = a.score + 1`,
		`SELECT id, (SELECT max(kind) FROM jobs WHERE id = a.score + 1) FROM jobs a`,
		`SELECT id, rank() OVER (PARTITION BY kind ORDER BY score) FROM jobs`,
	} {
		h := newBoard(t, 300)
		h.commit(`INSERT INTO members SELECT generate_series(3, 200), 1`)
		spec, err := h.spec(user(1), sqlgen.Query{SQL: sql})
		if err != nil {
			t.Fatal(err)
		}
		var before int64
		for u := range 200 {
			if u == 1 {
				before = testkit.LiveBytes() - h.config.Memory.Used(memory.Windows)
			}
			h.sets[user(u+1)] = h.router.newSet(h.config)
			if spec.Args, err = spec.Query.Bind(nil, "authenticated", user(u+1).Claims, nil); err == nil {
				_, err = h.sets[user(u+1)].Open(&h.pass, h.job(Start), spec)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		used := testkit.LiveBytes() - before
		if counted := h.config.Memory.Used(memory.Windows); counted < used/2 || counted > used*2 {
			t.Errorf("%s: counted %d bytes of %d", sql, counted, used)
		}
		t.Log(h.config.Memory.Used(memory.Windows), used)
	}
}

func TestACrowdTakesNothingFromThoseWhoAreServed(t *testing.T) {
	h, r := newBoard(t, 1000), rand.New(rand.NewPCG(*firstSeed, 9))
	h.commit(`INSERT INTO members SELECT generate_series(3, 500), 1`)
	h.config.NodeBytes = 1 << 20
	small := func() string { return fmt.Sprint(`SELECT id FROM jobs WHERE id = `, 1+r.IntN(300)) }
	large, moving, newest := h.open(user(1), growing), h.open(user(2), small()), 2
	crowdIn := func() {
		for h.try(user(newest+1), sqlgen.Query{SQL: small()}).err == nil {
			newest++
		}
	}
	for range 20 {
		crowdIn()
		h.close(moving)
		crowdIn()
		moving = h.open(user(2), small())
	}

	// The rest of the node grows, which lowers the bound.
	h.config.Memory.SetLimit(memory.Limit{Bytes: h.config.Memory.Used(memory.Windows) * 9 / 10})
	for id := 1001; id < 1060; id += 20 {
		h.commit(addJobs(id, id+19))
	}
	if rebuilds := h.config.Counts.Rebuilds.Load(); large.err != nil || rebuilds > 0 {
		t.Fatalf("a user who grew by a fifteenth got %v, after %d rebuilds", large.err, rebuilds)
	}
	for _, c := range h.db.Exec(addJobs(2000, 2300)) {
		h.apply(c)
	}
	if !IsRefusal(large.err) {
		t.Errorf("a user who grew by a third got %v", large.err)
	}
	h.closeAll()
}
