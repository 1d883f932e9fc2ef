package window

import (
	"fmt"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// crowd has users work at once, as on a node: each goes on for one pause in turn, unless it waits.
type crowd struct {
	// waits has what each user that is at work waits for, which is nil after a mere pause.
	waits   map[int]<-chan struct{}
	resume  []chan struct{}
	stopped chan struct{}
	// peak is the most that the node's windows really held, with what the work had made.
	peak int
	// frugal says that the collector had little headroom at some time.
	frugal bool
}

func isFrugal() bool {
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64() == memory.FrugalPercent
}

func (h *harness) together(sets []*Set, kind Kind, work func(user int, job Job)) *crowd {
	c := &crowd{waits: map[int]<-chan struct{}{}, stopped: make(chan struct{})}
	var all sync.WaitGroup
	for u := range sets {
		resume := make(chan struct{})
		c.resume, c.waits[u] = append(c.resume, resume), nil
		wait := func(done <-chan struct{}) {
			c.waits[u] = done
			c.stopped <- struct{}{}
			<-resume
		}
		job := h.job(kind)
		job.Worker = &testWorker{pause: func() { wait(nil) }, wait: wait}
		all.Go(func() {
			<-resume
			work(u, job)
			delete(c.waits, u)
			c.stopped <- struct{}{}
		})
	}
	for len(c.waits) > 0 {
		moved := false
		for u := range sets {
			if done, working := c.waits[u]; working && isOver(done) {
				c.resume[u] <- struct{}{}
				<-c.stopped
				moved = true
			}
		}
		if !moved {
			h.t.Fatal("all work is waiting")
		}
		bytes := 0
		for _, set := range sets {
			bytes += set.bytes
		}
		c.peak, c.frugal = max(c.peak, bytes), c.frugal || isFrugal()
	}
	all.Wait()
	return c
}

func isOver(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return done == nil
	}
}

// newWide has no policy, and rows of 200 bytes.
func newWide(t *testing.T, rows, users int) (*harness, []*Set) {
	h := newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, x int, body text)`, `GRANT SELECT ON t TO authenticated`, addWide(1, rows))
	sets := make([]*Set, users)
	for u := range sets {
		sets[u] = h.router.newSet(h.config)
		h.sets[user(u)] = sets[u]
	}
	return h, sets
}

func addWide(from, to int) string {
	return fmt.Sprintf(`INSERT INTO t SELECT n, n, repeat('x', 200) FROM generate_series(%d, %d) n`, from, to)
}

// advanceTogether applies a commit, and counts the windows that it ends.
func (h *harness) advanceTogether(sets []*Set, statement string) (c *crowd, ended int) {
	commit := h.db.Exec(statement)[0]
	h.pin.Advance(commit.Position)
	h.router.Route(&commit)
	c = h.together(sets, Commit, func(u int, job Job) {
		for _, o := range sets[u].Advance(new(Pass), job) {
			if o.Err != nil && !IsRefusal(o.Err) {
				h.t.Error(o.Err)
			} else if o.Err != nil {
				ended++
			}
		}
	})
	return c, ended
}

func TestOneCommitForManyUsersStaysWithinTheNodesBound(t *testing.T) {
	h, sets := newWide(t, 0, 150)
	h.config.NodeBytes = 24 << 20
	for u := range sets {
		h.open(user(u), `SELECT * FROM t`)
	}
	c, ended := h.advanceTogether(sets, addWide(1, 4000))
	if c.peak > 2*h.config.NodeBytes || len(sets)-ended < 10 {
		t.Errorf("the windows held %d MiB, and %d of %d are left", c.peak>>20, len(sets)-ended, len(sets))
	}
	if !c.frugal || isFrugal() {
		t.Errorf("the collector was frugal meanwhile: %v, and still is: %v", c.frugal, isFrugal())
	}
	h.closeAll()
}

func TestStartsThatFitTogetherAreAllServedAtOnce(t *testing.T) {
	h, sets := newWide(t, 6000, 40)
	spec, err := h.spec(user(0), sqlgen.Query{SQL: `SELECT id, body FROM t ORDER BY abs(x - 100), id LIMIT 3`})
	if err != nil {
		t.Fatal(err)
	}
	w, err := sets[0].Open(&h.pass, h.job(Start), spec)
	if err != nil {
		t.Fatal(err)
	}
	h.config.NodeBytes = 2 * len(sets) * sets[0].bytes
	sets[0].Close(w)
	failures := make([]error, len(sets))
	h.together(sets, Start, func(u int, job Job) { _, failures[u] = sets[u].Open(new(Pass), job, spec) })
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		t.Fatalf("%d of %d starts failed, the first with %v", len(failures), len(sets), failures[0])
	}
}

func TestABulkUpdateEndsNoWindowOnANodeThatIsHalfFull(t *testing.T) {
	h, sets := newWide(t, 6000, 40)
	for u := range sets {
		h.open(user(u), `SELECT id, body FROM t ORDER BY abs(x - 100), id LIMIT 3`)
	}
	h.config.NodeBytes = 3 * int(h.config.Memory.Used(memory.Windows)) / 2
	if _, ended := h.advanceTogether(sets, `UPDATE t SET x = x + 1`); ended > 0 || h.config.Counts.Rebuilds.Load() > 0 {
		t.Errorf("%d of %d windows were ended, after %d rebuilds", ended, len(sets), h.config.Counts.Rebuilds.Load())
	}
	h.closeAll()
}

func TestNoWorkHoldsItsPlaceByComputing(t *testing.T) {
	h, sets := newWide(t, 0, 1)
	h.config.NodeBytes = 1 << 30
	var line []*Pass
	for admitted := true; admitted; {
		if len(line) > 4096 {
			t.Fatal("the line never fills")
		}
		p := new(Pass)
		p.enter(sets[0], h.job(Start))
		p.own.made = memory.CostlyBytes
		line, admitted = append(line, p), p.own.proceed(&p.job) == nil
	}
	for range reservedPauses {
		line[0].paused()
		line[1].paused()
	}
	if last := line[len(line)-1]; last.own.proceed(&last.job) != nil {
		t.Error("work that makes nothing kept its place")
	}
}

func TestRoutesCannotTakeTheNodeForOneUser(t *testing.T) {
	h, _ := newWide(t, 0, 1)
	h.config.NodeBytes, h.config.HeldBytes = 16<<20, 1<<20
	var err error
	for n := 0; err == nil && n < 100; n++ {
		err = h.try(user(0), sqlgen.Query{SQL: `SELECT id FROM t WHERE id = ANY ($1::int[]) AND x = ANY ($1::int[])`, Params: []*string{new(numbersFrom(64*n, 64))}}).err
	}
	if bytes := h.config.Memory.Used(memory.Windows); !IsRefusal(err) || bytes > 5<<20 {
		t.Errorf("the user holds %d bytes, and got error %v", bytes, err)
	}
	h.closeAll()
}

func numbersFrom(first, count int) string {
	numbers := make([]string, count)
	for i := range numbers {
		numbers[i] = fmt.Sprint(first + i)
	}
	return "{" + strings.Join(numbers, ",") + "}"
}

func TestOneUsersSetsCannotTakeTheNodeTogether(t *testing.T) {
	h, sets := newWide(t, 2000, 40)
	h.config.NodeBytes, h.config.HeldBytes = 32<<20, 2<<20
	served := 0
	for u, set := range sets[1:] {
		set.User = "ann"
		if h.try(user(u+1), sqlgen.Query{SQL: `SELECT * FROM t`}).err == nil {
			served++
		}
	}
	if bytes := h.config.Memory.Used(memory.Windows); served < 5 || bytes > 10<<20 {
		t.Errorf("%d of the user's sets hold %d bytes", served, bytes)
	}
	h.open(user(0), `SELECT * FROM t`)
	if h.closeAll(); h.config.Memory.UsedBy(memory.Windows, memory.PayerOf("ann")) != 0 {
		t.Error("the user is still charged")
	}
}

func TestVisitorsHoldUpNoUser(t *testing.T) {
	h, sets := newWide(t, 3000, 2)
	h.config.NodeBytes, sets[0].User = 256<<20, "ann"
	for _, kind := range []Kind{Start, Commit} {
		for range 200 {
			var visitor Pass
			visitor.enter(sets[1], h.job(kind))
			visitor.own.made = 16 << 20
			_ = visitor.own.proceed(&visitor.job)
		}
	}
	h.open(user(0), `SELECT * FROM t`)
	if _, ended := h.advanceTogether(sets[:1], `UPDATE t SET x = x + 1`); ended > 0 {
		t.Error("the user lost its query")
	}
}
