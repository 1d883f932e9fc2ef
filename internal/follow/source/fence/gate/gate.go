// Package gate decides when a commit may pass the fence. Commits, answers and the time go in, and questions and cleared
// commits come out. It has no sockets, clocks or goroutines.
//
// A commit is cleared once it is visible, and rounds have answered for each change to the catalog that is logged before
// it, and for each reload of the configuration before it was made. There are three proofs, and any one is enough:
//
//   - A round. Its tick answers for the transactions that had ended, and each other one must be shown harmless: see migrations.go.
//   - A census, by which all that have ended since a calm round are known: see census.go.
//   - The witness, by which the physical log has no other change before the commit: see witness.go.
//
// The last two need a glance. schedule.go says when to ask for what, and nothing but speed depends on that.
package gate

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

// Config says where a gate starts.
type Config struct {
	// Commits up to Head have passed an earlier gate. HeadInDoubt is set if the catalog there has a doubt.
	// Otherwise no migration was in the log there without having ended.
	Head        lsn.Position
	HeadInDoubt bool
	// PageBytes is the size of the log's pages.
	PageBytes lsn.Position
	// Witness is set if the gate may ask for one.
	Witness bool
}

// Tick has the list of locks, and a snapshot from before that. The probes were asked after both.
type Tick struct {
	Activity
	Snapshot Snapshot
	// Waiting lists the running transactions that waited for a lock, and so had logged no commit.
	Waiting []uint32
	// Inserted is the end of the log after the probes.
	Inserted lsn.Position
	// WitnessedTo, if set, is where the witness was. The probes may have missed a later change, so the round answers for none.
	WitnessedTo lsn.Position
}

// Glance is the part of a tick that nothing else can stand in for. It reads no catalog.
type Glance struct {
	Activity
	Snapshot Snapshot
	// Inserted is the end of the log after the snapshot, with what is not yet written.
	Inserted lsn.Position
	// RolledBack lists those of a question's Ended that were.
	RolledBack []uint32
	// Took is the time since it was asked for.
	Took time.Duration
}

// Chores is what rounds have left to ask about, apart from changes to the catalog.
type Chores struct {
	// AfterEachCommit is set while any commit may write a table that is not yet published, or needs a round's probes for another reason.
	AfterEachCommit bool
	// AfterEachEnding is set while a round waits for some transactions to end, and Soon while it waits for anything else.
	AfterEachEnding, Soon bool
	// Counts is set while rounds follow the number of some catalogs' dead rows, and CountsEndings while that takes one after
	// each ending. Both only keep ticks from raising needless alarms, so they can wait while the witness clears the writes.
	Counts, CountsEndings bool
}

// Gate holds commits until they are cleared. It is for one goroutine.
type Gate struct {
	config     Config
	migrations *PossibleMigrations
	chores     Chores

	// held has arrived and not been released. The first cleared of those may pass.
	held      []*decode.Commit
	heldBytes int
	cleared   int

	// answered is the tick of the last round that succeeded. calm is too, if that was the last round and needed no look.
	answered, calm *Tick
	// unanswered is set from the start of a round until one has succeeded.
	unanswered bool
	// blocked counts the rounds since the last that cleared a commit, and awaited all answers that one must wait for a transaction.
	blocked int
	awaited uint64
	// lingers is set while a transaction outlasts ticks, and suspects lists those that last did.
	lingers  bool
	suspects []uint32
	// blockers counts those that held up the first commit at the last round, if it has not passed since.
	blockers int

	counting counting
	witness  witness
	schedule
}

// New makes a gate that asks for a round first.
func New(config Config, migrations *PossibleMigrations) *Gate {
	migrations.forgetDoubts()
	return &Gate{config: config, migrations: migrations, schedule: schedule{roundOwed: true, tickPace: rate.NewLimiter(rate.Every(tickEvery), tickBurst)}}
}

// Hold takes the next commits of the stream.
func (g *Gate) Hold(commits []*decode.Commit, now time.Time) {
	if len(commits) == 0 {
		return
	}
	if len(g.waiting()) == 0 {
		g.noteProgress(now)
	}
	for _, c := range commits {
		g.held, g.heldBytes = append(g.held, c), g.heldBytes+c.Bytes()
		g.migrations.MarkHarmless(math.MaxUint64, c.Transaction) // It holds up the commits after it in its turn.
		for _, id := range c.Open {
			g.migrations.extend(c.Position, id)
		}
		if c.Writes() {
			g.writtenAt = now
		}
	}
	g.arrived, g.arrivedAt, g.counting.arrivals = g.Needed(), now, g.counting.arrivals+len(commits)
	if g.counting.census != nil {
		g.enrol(commits)
	}
}

// Held gives the commits that have not been released. The slice is valid until the next Hold or Release.
func (g *Gate) Held() []*decode.Commit { return g.held }

// HeldBytes is their size.
func (g *Gate) HeldBytes() int { return g.heldBytes }

// Needed is the position of the last of them, or zero.
func (g *Gate) Needed() lsn.Position {
	if len(g.held) == 0 {
		return 0
	}
	return g.held[len(g.held)-1].Position
}

// Awaited counts the database's answers that a commit must wait for a transaction to end.
func (g *Gate) Awaited() uint64 { return g.awaited }

// SetChores replaces them.
func (g *Gate) SetChores(chores Chores) { g.chores = chores }

// Cleared counts the held commits that may pass. What a proof shows depends on what was in the log, and not on what the
// sender had sent, so it also holds for commits that arrive later.
func (g *Gate) Cleared(now time.Time) int {
	before := g.cleared
	if waiting := g.waiting(); len(waiting) > 0 && g.calm != nil && waiting[0].Position <= g.calm.Written {
		g.applyTestimony(g.calm)
	}
	g.excuseInCensus()
	for _, c := range g.waiting() {
		if g.witnessClears(c) {
			g.witness.cleared, g.witness.proven = g.witness.cleared+1, true
			delete(g.migrations.byID, c.Transaction) // The next tick may be far off.
		} else if !g.censusClears(c) && (g.calm == nil || !g.clears(&g.calm.Activity, c)) {
			break
		}
		g.cleared++
	}
	if g.cleared > before {
		g.noteProgress(now)
	}
	return g.cleared
}

func (g *Gate) censusClears(c *decode.Commit) bool {
	return g.counting.census != nil && g.mayCount() && g.clears(&g.counting.census.counted, c)
}

// Release recycles the first n held commits, so only their entries may be used afterwards.
func (g *Gate) Release(n int) {
	for _, c := range g.held[:n] {
		g.heldBytes -= c.Bytes()
		c.Recycle()
	}
	g.held, g.cleared = slices.Delete(g.held, 0, n), max(0, g.cleared-n)
}

func (g *Gate) waiting() []*decode.Commit { return g.held[g.cleared:] }

func (g *Gate) noteProgress(now time.Time) {
	g.progressAt, g.blocked, g.blockers, g.counting.idleGlances = now, 0, 0, 0
}

// Glanced takes the answer to the oldest glance in flight. It is nil if that failed, or found that the server has reloaded.
func (g *Gate) Glanced(glance *Glance) {
	g.inFlight--
	if glance == nil {
		g.roundOwed = true
	}
	if g.roundOwed { // A later glance cannot make up for one that failed.
		return
	}
	if g.roundTrip == 0 || glance.Took < g.roundTrip {
		g.roundTrip = glance.Took
	}
	if waiting := g.waiting(); len(waiting) > 0 && glance.Runs(waiting[0].Transaction) {
		g.awaited++
	}
	if g.counting.census != nil {
		g.count(glance)
	}
	switch {
	case !g.witnessVouches():
	case g.witness.seesElder(glance.Activity):
		g.roundOwed = true
	default:
		g.witness.noteGlance(glance)
	}
}

// BeginRound comes before a round's tick. No glance is in flight, and no commit is taken until the round has ended.
// A round that fails ends with no call.
func (g *Gate) BeginRound(now time.Time) {
	g.endCensus(now)
	g.calm, g.unanswered, g.roundOwed, g.roundAt = nil, true, false, now
	g.witness.seen, g.witness.settled, g.witness.unsettled = nil, nil, nil
}

// Suspects lists the transactions that hold up commits at a round's tick, if one of them has outlasted some ticks and
// neither its wait nor the witness speaks for it. The round then tries to mark them as harmless or doubted.
func (g *Gate) Suspects(t *Tick) []uint32 {
	if len(g.held) == 0 {
		return nil
	}
	g.applyTestimony(t)
	for _, id := range t.Waiting {
		g.migrations.noteWait(t, id)
	}
	suspects := slices.DeleteFunc(g.migrations.Before(g.Needed(), t.Running), g.witnessWillTell)
	g.lingers = slices.ContainsFunc(suspects, g.migrations.lingers) || slices.ContainsFunc(g.suspects, t.Runs)
	if g.lingers {
		g.suspects = slices.DeleteFunc(slices.Clone(suspects), func(id uint32) bool { return !g.migrations.lingers(id) })
	}
	if g.blockersThinOut(suspects) || !slices.ContainsFunc(suspects, g.migrations.lingers) {
		return nil
	}
	return suspects
}

// blockersThinOut reports whether fewer hold up the first commit than at the last round. The hundreds who have waited for a bulk update's
// rows end sooner than a search would, and nothing passes during one.
func (g *Gate) blockersThinOut(suspects []uint32) bool {
	before := g.blockers
	if waiting := g.waiting(); len(waiting) > 0 {
		g.blockers = len(g.migrations.Before(waiting[0].Position, suspects))
	}
	return g.blockers < before
}

// EndRound takes the tick of a round that has answered for all that it found. That is calm if it needed no look.
// Otherwise the tick clears only the commits that are held now, since a doubt may end with the last of those.
//
// It reports whether the log should be moved on, because the first commit may be waiting at its end.
func (g *Gate) EndRound(t *Tick, calm bool, now time.Time) (moveLog bool) {
	g.answered, g.unanswered, g.roundTook, g.roundAt = t, false, now.Sub(g.roundAt), now
	if t.WitnessedTo != 0 {
		t.Written = min(t.Written, t.WitnessedTo)
	}
	g.witness.forgetAnswered(t)
	g.witness.forgetElders(t)
	g.applyTestimony(t)
	if calm {
		g.calm = t
	}
	switch {
	case calm && t.WitnessedTo == 0:
		g.beginCensus(t, now)
	case calm:
		g.witness.awaitSettling(&Glance{Snapshot: t.Snapshot, Inserted: t.Inserted})
	}
	waiting := g.waiting()
	n := slices.IndexFunc(waiting, func(c *decode.Commit) bool { return c.Position > g.config.Head && !g.clears(&t.Activity, c) })
	if n < 0 {
		n = len(waiting)
	}
	if n > 0 || len(waiting) == 0 {
		g.cleared += n
		g.noteProgress(now)
		return false
	}
	if len(t.Running) > 0 {
		g.awaited++
	}
	g.blocked++
	return g.blocked == 2 && !t.Runs(waiting[0].Transaction) || g.blocked%100 == 0
}
