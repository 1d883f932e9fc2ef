package gate

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

var seeds = flag.Uint64("seeds", 200, "how many random histories the gate is tried on")

// conditions are those of the links and the sessions. Each fault has the chance that it strikes at one question.
type conditions struct {
	oneWay, jitter, senderLag time.Duration
	witness                   bool
	// The witness is lost, or stands still for up to longestStall.
	losses, stalls float64
	longestStall   time.Duration
	// The one that is at work at silentAt, if that is set, says no more.
	silentAt time.Duration
	// failures are of rounds and glances, and takeovers replace the gate.
	failures, takeovers float64
	// In the first unpublishedFor, each commit needs a round.
	unpublishedFor time.Duration
}

// world plays a fence around a gate, and judges each commit that passes by the primary's history.
type world struct {
	conditions
	*primary
	random     *rand.Rand
	now        time.Duration
	gate       *Gate
	migrations *PossibleMigrations

	// stream has the commits with the times of their arrival. The gate has had those before arrived, and passed those before passed.
	stream          []*transaction
	arrivals        []time.Duration
	arrived, passed int
	glances         []answer
	testimony       physical.Testimony
	// The witness is at work if it has a start, but says nothing new before witnessAt.
	witnessStart lsn.Position
	witnessAt    time.Duration

	// Rounds have answered for all commits that were visible at checkedAt.
	checkedAt time.Duration
	// A round that fails has still used up the sign of a reload.
	knownReloads, tickedReloads int
	// unanswered lists the other migrations, and doubted has how far some of those are in doubt.
	unanswered []*transaction
	// changing lists all migrations.
	changing []*transaction
	doubted  map[uint32]lsn.Position

	// delays are from a commit's arrival, or from when the news that it is visible could have come.
	delays                      []time.Duration
	rounds, searches, witnessed int
}

type answer struct {
	at      time.Duration
	glance  *Glance
	reloads int
}

var start = time.Unix(1e9, 0)

func newWorld(random *rand.Rand, mix traffic, c conditions) *world {
	w := &world{conditions: c, primary: newPrimary(random, mix), random: random, migrations: NewPossibleMigrations(), doubted: map[uint32]lsn.Position{}}
	var at time.Duration
	for _, t := range w.byPosition {
		if t.streamed {
			at = max(at, t.flushed+w.oneWay+upTo(random, w.senderLag))
			w.stream, w.arrivals = append(w.stream, t), append(w.arrivals, at)
		}
		if t.changes() {
			w.unanswered = append(w.unanswered, t)
		}
	}
	w.changing = slices.Clone(w.unanswered)
	w.migrations.NoteTick(&w.tick().Activity)
	w.takeOver()
	return w
}

func (w *world) clock() time.Time            { return start.Add(w.now) }
func (w *world) strikes(p float64) bool      { return w.random.Float64() < p }
func (w *world) moment() time.Duration       { return 1 + upTo(w.random, w.jitter) }
func (w *world) advance() time.Duration      { w.now += w.moment(); return w.now }
func (w *world) unpublished() bool           { return w.now < w.unpublishedFor }
func (w *world) hasWitness() bool            { return w.witnessStart != 0 }
func (w *world) inDoubt(id uint32) bool      { return w.doubted[id] >= w.head() }
func (w *world) position(i int) lsn.Position { return w.stream[i].position }

func (w *world) head() lsn.Position {
	if w.passed == 0 {
		return firstPosition
	}
	return w.position(w.passed - 1)
}

// takeOver starts a gate at the last commit that has passed, with or without the old session.
func (w *world) takeOver() {
	config := Config{Head: w.head(), PageBytes: physical.PageBytes, Witness: w.witness}
	config.HeadInDoubt = slices.ContainsFunc(w.unanswered, func(t *transaction) bool { return w.inDoubt(t.id) })
	if w.strikes(0.5) {
		w.migrations = NewPossibleMigrations()
		w.migrations.NoteTick(&w.tick().Activity)
	}
	for id := range w.doubted {
		w.doubted[id] = min(w.doubted[id], config.Head)
	}
	w.gate, w.arrived, w.glances, w.witnessStart = New(config, w.migrations), w.passed, nil, 0
}

// run ends when all commits have passed.
func (w *world) run() error {
	for w.passed < len(w.stream) {
		if w.now > w.arrivals[len(w.arrivals)-1]+2*time.Second {
			return fmt.Errorf("the commit at %s never passes", w.position(w.passed))
		}
		w.tellNews()
		if err := w.pass(); err != nil {
			return err
		}
		switch q := w.gate.Next(w.clock()); q.Kind {
		case Wait:
			if !q.Until.After(w.clock()) {
				return fmt.Errorf("the gate spins at %v", w.now)
			}
			w.now = min(q.Until.Sub(start), w.nextNews())
		case TakeGlance:
			if w.glance(q.Ended); len(w.glances) > MaxInFlight {
				return fmt.Errorf("%d glances are in flight", len(w.glances))
			}
		case MakeRound:
			if len(w.glances) > 0 {
				return fmt.Errorf("a round begins beside %d glances", len(w.glances))
			}
			w.round()
		case CallWitness:
			w.callWitness(q.From)
		case DismissWitness:
			w.loseWitness()
		}
		w.misbehave()
	}
	return nil
}

func (w *world) misbehave() {
	switch {
	case w.silentAt != 0 && w.now >= w.silentAt:
		w.silentAt, w.witnessAt, w.witnessed = 0, never, 0
	case w.strikes(w.takeovers):
		w.takeOver()
	case w.hasWitness() && w.strikes(w.losses):
		w.loseWitness()
	case w.strikes(w.stalls):
		w.witnessAt = max(w.witnessAt, w.now+upTo(w.random, w.longestStall))
	}
}

// callWitness sometimes starts it later than was asked, as inside a long record.
func (w *world) callWitness(from lsn.Position) {
	w.witnessStart, w.witnessAt, w.testimony = max(firstPosition, from-from%recordRoom), w.now+4*w.oneWay+upTo(w.random, 5*time.Millisecond), physical.Testimony{}
	if w.losses > 0 && w.strikes(0.5) {
		w.witnessStart += recordRoom * lsn.Position(w.random.IntN(60))
	}
}

func (w *world) loseWitness() {
	w.witnessStart = 0
	w.gate.LoseWitness(w.clock())
}

func (w *world) tellNews() {
	var commits []*decode.Commit
	for ; w.arrived < len(w.stream) && w.arrivals[w.arrived] <= w.now; w.arrived++ {
		c := w.stream[w.arrived].commit()
		c.Open = w.sentEarlyAt(w.stream[w.arrived])
		commits = append(commits, c)
	}
	w.gate.Hold(commits, w.clock())
	for ; len(w.glances) > 0 && w.glances[0].at <= w.now; w.glances = w.glances[1:] {
		if a := w.glances[0]; a.reloads != w.tickedReloads || w.strikes(w.failures) {
			w.gate.Glanced(nil)
		} else {
			w.gate.Glanced(a.glance)
		}
	}
	w.hearWitness()
}

func (w *world) hearWitness() {
	if to := w.written(w.now - w.oneWay); w.hasWitness() && w.now >= w.witnessAt && to >= w.witnessStart {
		w.testimony = physical.Testimony{From: w.witnessStart, To: to, Changes: w.changesBetween(w.witnessStart, max(w.witnessStart, w.testimony.To), to)}
		w.gate.Testify(w.testimony)
	}
}

func (w *world) nextNews() time.Duration {
	at := never
	if w.arrived < len(w.stream) {
		at = w.arrivals[w.arrived]
	}
	if len(w.glances) > 0 {
		at = min(at, w.glances[0].at)
	}
	if w.hasWitness() && w.witnessAt > w.now {
		at = min(at, w.witnessAt)
	}
	return at
}

func (w *world) glance(ended []uint32) {
	at := w.now + w.oneWay
	if len(w.glances) > 0 {
		at = max(at, w.glances[len(w.glances)-1].at-w.oneWay)
	}
	step := func() time.Duration { at += w.moment(); return at }
	written, g := w.written(step()), &Glance{Snapshot: w.snapshot(step())}
	g.Activity = g.Snapshot.Activity(written)
	reloads := w.reloadsBy(step())
	g.Next, g.Inserted = w.next(step()), w.inserted(step())
	g.RolledBack = slices.DeleteFunc(ended, func(id uint32) bool { return !w.transaction(id).rolledBack })
	g.Took = at + w.oneWay - w.now
	w.glances = append(w.glances, answer{at + w.oneWay, g, reloads})
}

func (w *world) tick() *Tick {
	w.now += w.oneWay
	t := &Tick{Snapshot: w.snapshot(w.advance())}
	t.Written = w.written(w.advance())
	t.Running = w.locks(w.advance())
	t.Waiting = slices.DeleteFunc(slices.Clone(t.Running), func(id uint32) bool { return w.transaction(id).waitsUntil <= w.now })
	t.Next = w.next(w.advance())
	return t
}

// round finds the migrations that have told the sessions by the time of its probes, and no others.
func (w *world) round() {
	w.gate.BeginRound(w.clock())
	w.rounds++
	t := w.tick()
	w.migrations.NoteTick(&t.Activity)
	probedAt := w.advance()
	w.now, w.tickedReloads = w.now+w.oneWay, w.reloadsBy(probedAt)
	if w.strikes(w.failures) {
		return
	}
	before, reloads := len(w.unanswered), w.knownReloads
	w.unanswered = slices.DeleteFunc(w.unanswered, func(t *transaction) bool { return t.ended <= probedAt })
	w.checkedAt, w.knownReloads = probedAt, w.reloadsBy(probedAt)
	calm := len(w.unanswered) == before && w.knownReloads == reloads
	if !calm {
		w.now += 10*w.oneWay + upTo(w.random, 10*time.Millisecond)
	}
	w.hearWitness()
	w.excuse(t, w.gate.Suspects(t))
	w.gate.SetChores(Chores{AfterEachCommit: w.unpublished()})
	w.gate.EndRound(t, calm, w.clock())
}

// excuse stands for the searches of the sessions, the catalogs and the log.
func (w *world) excuse(t *Tick, suspects []uint32) {
	if h := w.migrations.NoteHoldUp(w.gate.Needed(), suspects, w.clock()); h.Longest < 10*time.Millisecond && !h.Searched {
		return
	}
	w.searches++
	w.now += 2 * w.oneWay
	for _, id := range suspects {
		if suspect := w.transaction(id); !suspect.changes() || suspect.newName && suspect.visible > w.now || suspect.logged > w.now && !w.strikes(w.failures) {
			w.migrations.MarkSearched(t.Written, Unchanged, id)
		} else {
			w.migrations.MarkSearched(t.Written, GivenUp, id)
			w.doubted[id] = t.Written
		}
	}
}

func (w *world) pass() error {
	n := w.gate.Cleared(w.clock())
	w.witnessed += w.gate.TakeWitnessed()
	for _, c := range w.gate.Held()[:n] {
		t := w.stream[w.passed]
		if err := w.judge(t); err != nil || c.Position != t.position {
			return fmt.Errorf("at %v, the commit at %s passes for that at %s: %w", w.now, c.Position, t.position, err)
		}
		w.delays, w.passed = append(w.delays, w.now-max(w.arrivals[w.passed], t.visible+w.oneWay)), w.passed+1
	}
	w.gate.Release(n)
	if err := w.judgeHistory(); err != nil {
		return err
	}
	if s := w.gate.TakeSettled(); s != nil {
		seen := s.Activity(0)
		if i := slices.IndexFunc(w.unanswered, func(t *transaction) bool { return !seen.Runs(t.id) }); i >= 0 {
			return fmt.Errorf("a settled snapshot sees the migration at %s", w.unanswered[i].position)
		}
	}
	return nil
}

// judgeHistory asks about a recent migration, if the witness has read past it.
func (w *world) judgeHistory() error {
	history, to := w.gate.History()
	read, _ := slices.BinarySearchFunc(w.changing, to+1, func(t *transaction, at lsn.Position) int { return cmp.Compare(t.position, at) })
	if read == 0 {
		return nil
	}
	m := w.changing[read-1-int(w.now)%min(read, 4)]
	if history.Harmless(m.id) || history.OnlyChangeAfter(m.position-1, m.position, 0) {
		return fmt.Errorf("the history lacks the migration at %s", m.position)
	}
	return nil
}

func (w *world) judge(t *transaction) error {
	for _, m := range w.unanswered {
		if m.position <= t.position && (m == t || w.doubted[m.id] < t.position && (!m.newName || m.ended < t.logged)) {
			return fmt.Errorf("the migration at %s is neither known nor in doubt", m.position)
		}
	}
	switch {
	case t.visible > w.now-w.oneWay:
		return fmt.Errorf("it is visible only at %v", t.visible)
	case w.reloadsBy(t.logged) > w.knownReloads:
		return fmt.Errorf("a reload before %v is not known", t.logged)
	case t.logged < w.unpublishedFor && w.unpublished() && t.visible > w.checkedAt:
		return fmt.Errorf("no round has followed it since %v", t.visible)
	}
	return nil
}

// quantile leaves out the first fifth of the commits, during which the witness starts.
func (w *world) quantile(q float64) time.Duration {
	delays := slices.Sorted(slices.Values(w.delays[len(w.delays)/5:]))
	return delays[int(q*float64(len(delays)-1))]
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func TestNoCommitPassesAChangeThatIsNeitherKnownNorInDoubt(t *testing.T) {
	t.Parallel()
	const us, ms = time.Microsecond, time.Millisecond
	var commits, witnessed int
	for seed := range *seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		every := oneOf(r, 200*us, 300*us, ms, 10*ms)
		w := newWorld(r, traffic{
			every: every, lasts: min(2500*every, 4*time.Second), reloads: oneOf(r, 0, 0, 10),
			migrations: oneOf(r, 0.002, 0.01, 0.05), unstreamed: oneOf(r, 0, 0, 0.2), lingering: oneOf(r, 0, 0.002, 0.02),
			heldUp: oneOf(r, 0, 0.005), rollbacks: oneOf(r, 0, 0.05), unsynced: oneOf(r, 0, 0.5, 1), explained: float64(seed%3) / 2,
		}, conditions{
			oneWay: oneOf(r, 20*us, 20*us, 500*us, 4*ms), jitter: oneOf(r, 10*us, 300*us), senderLag: oneOf(r, 100*us, 2*ms, 30*ms),
			witness: seed%4 != 0, losses: oneOf(r, 0, 0.002), stalls: oneOf(r, 0, 0.01), longestStall: oneOf(r, 5*ms, 50*ms, 5*time.Second),
			failures: oneOf(r, 0, 0.02, 0.2), takeovers: oneOf(r, 0, 0.005), unpublishedFor: oneOf(r, 0, 0, 200*ms),
		})
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		commits, witnessed = commits+w.passed, witnessed+w.witnessed
	}
	if t.Logf("the witness cleared %d commits of %d", witnessed, commits); witnessed < commits/10 {
		t.Error("that is too few to test it")
	}
}

func TestTheWitnessLetsCommitsPassOpenTransactionsInHalfARoundTrip(t *testing.T) {
	t.Parallel()
	const us, ms = time.Microsecond, time.Millisecond
	for _, c := range []struct{ every, oneWay, most time.Duration }{
		{100 * us, 50 * us, ms}, {20 * ms, 50 * us, ms}, {200 * us, 4 * ms, 2 * ms}, {20 * ms, 4 * ms, 2 * ms}, {20 * ms, 40 * ms, 11 * ms},
	} {
		mix := traffic{every: c.every, lasts: min(5000*c.every, 4*time.Second), unstreamed: 0.2, lingering: 0.02, rollbacks: 0.05}
		w := newWorld(rand.New(rand.NewPCG(1, 0)), mix, conditions{oneWay: c.oneWay, jitter: 10 * us, senderLag: 100 * us, witness: true})
		if err := w.run(); err != nil {
			t.Fatal(err)
		}
		w.delays = w.delays[len(w.delays)/2:] // Until then, each that was open when the witness started ends with a round.
		if delay := w.quantile(0.98); delay > c.most || w.searches > 1 || w.rounds > 20 {
			t.Errorf("%+v: commits wait for up to %v, with %d rounds and %d searches", c, delay, w.rounds, w.searches)
		}
	}
}

func TestAWitnessThatFallsSilentCostsOneShortWait(t *testing.T) {
	t.Parallel()
	mix := traffic{every: time.Millisecond, lasts: 5 * time.Second}
	w := newWorld(rand.New(rand.NewPCG(1, 0)), mix, conditions{oneWay: 50 * time.Microsecond, witness: true, silentAt: mix.lasts / 4})
	if err := w.run(); err != nil {
		t.Fatal(err)
	}
	if w.quantile(0.99) > 2*tickEvery || w.quantile(1) > lateAfter+2*tickEvery || w.witnessed < 100 {
		t.Errorf("commits wait for %v, or %v at worst, and the next witness clears %d", w.quantile(0.99), w.quantile(1), w.witnessed)
	}
}

func TestWithoutAWitnessNothingIsSearchedForThoseThatWaitOrAreSentEarly(t *testing.T) {
	t.Parallel()
	mix := traffic{every: 100 * time.Microsecond, lasts: time.Second, lingering: 0.005, explained: 1}
	w := newWorld(rand.New(rand.NewPCG(1, 0)), mix, conditions{oneWay: 50 * time.Microsecond, jitter: 10 * time.Microsecond})
	if err := w.run(); err != nil {
		t.Fatal(err)
	}
	if delay := w.quantile(0.99); delay > 3*tickEvery || w.searches > 0 {
		t.Errorf("commits wait for up to %v, with %d searches", delay, w.searches)
	}
}
