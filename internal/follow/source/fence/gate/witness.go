package gate

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

// The physical log has every commit, so a witness that follows it knows where a catalog may have changed. Up to the first change
// that no round has answered for, a commit waits for no other transaction. It needs only a glance that sees it, which also shows
// that the server has not reloaded. A witness that is missing or behind proves nothing, so the other proofs take over by themselves.
const (
	// A witness is late once it has been behind the stream for lateAfter, and is dismissed after hopelessAfter.
	lateAfter, hopelessAfter = 10 * time.Millisecond, 3 * time.Second
	// The next comes after firstRest, which doubles up to longestRest unless the last has served for as long.
	firstRest, longestRest = 250 * time.Millisecond, time.Minute
	// farthestBack bounds the old log that a new witness reads, to learn about the transactions that are open.
	farthestBack = 16 << 20
	// maxUnsettled bounds the glances that wait for the witness to pass them.
	maxUnsettled = 64
)

// witness is what the gate knows of the present one.
type witness struct {
	// calledAt is zero while there is none, and the next is not called before restUntil.
	calledAt, restUntil time.Time
	rest                time.Duration

	// changes lists those that end after from and by to, and that no round has answered for. from is zero until the first testimony.
	from, to lsn.Position
	changes  []physical.Change
	history  *History
	// joined is set once rounds have answered for all changes up to from, apart from those that the stream has.
	// proven is set once it has cleared a commit, which comes after those.
	joined, proven bool
	// elder lists the transactions that were running when it was joined, and at the last round. It has seen all of later ones.
	// An elder may have logged a change before from, if that matters only once it has ended, as a new name does. So its end
	// takes a round. elderEnding is set if the last round's snapshot saw one that still had its lock.
	elder       []uint32
	elderEnding bool

	// chased is a position that the stream had at chasedAt, and the witness has yet to reach. It is zero if there is none.
	chased   lsn.Position
	chasedAt time.Time
	late     bool

	// seen is the last glance since the last round began.
	seen *Glance
	// settled is a snapshot that sees no change which rounds have not answered for. Those in unsettled may turn out to be such.
	settled   *Snapshot
	unsettled []*Glance
	// cleared counts commits until TakeWitnessed.
	cleared int
}

// Testify takes the next testimony of the witness that the gate has asked for.
func (g *Gate) Testify(t physical.Testimony) {
	w := &g.witness
	w.from, w.to, w.history = t.From, t.To, w.history.after(t)
	for _, c := range t.Changes {
		partlySeen := !w.joined || slices.Contains(w.elder, c.Transaction)
		if partlySeen {
			c.Files = nil
		}
		if !c.Inert || partlySeen {
			w.changes = append(w.changes, c)
		}
	}
	if g.answered != nil && len(t.Changes) > 0 {
		w.forgetAnswered(g.answered)
	}
	if !w.joined && g.calm != nil {
		g.applyTestimony(g.calm)
	}
	w.settle()
}

// LoseWitness says that it has ended. What it has shown of running transactions stays known.
func (g *Gate) LoseWitness(now time.Time) {
	w := &g.witness
	if g.calm != nil {
		g.applyTestimony(g.calm)
	}
	rest := min(max(2*w.rest, firstRest), longestRest)
	if w.proven && !w.late && now.Sub(w.calledAt) >= w.rest {
		rest = firstRest
	}
	*w = witness{restUntil: now.Add(rest), rest: rest, cleared: w.cleared}
}

// Logged reports whether the witness has seen a transaction commit a change.
func (g *Gate) Logged(transaction uint32) bool { return g.witness.changeBy(transaction) >= 0 }

// Unanswered lists the changes that no round has answered for. If the witness keeps up, it also gives the position up to which those are all.
func (g *Gate) Unanswered() (changes []physical.Change, upTo lsn.Position) {
	w := &g.witness
	if w.joined && w.proven && !w.late {
		upTo = w.to
	}
	return w.changes, upTo
}

// WitnessIsLate reports whether it is too far behind the stream to be waited for.
func (g *Gate) WitnessIsLate() bool { return g.witness.late }

// TakeWitnessed counts the commits that the witness has cleared since the last call.
func (g *Gate) TakeWitnessed() (n int) {
	n, g.witness.cleared = g.witness.cleared, 0
	return n
}

// TakeSettled gives a snapshot, newer than the last tick's, up to which rounds have answered for all changes. It is nil if there is no new one.
func (g *Gate) TakeSettled() (s *Snapshot) {
	s, g.witness.settled = g.witness.settled, nil
	return s
}

// AwaitedOfWitness is the position whose testimony would let a commit pass, or zero.
func (g *Gate) AwaitedOfWitness() lsn.Position {
	if waiting := g.waiting(); len(waiting) > 0 && waiting[0].Position > g.witness.to {
		return waiting[0].Position
	}
	return 0
}

func (w *witness) changeBy(transaction uint32) int {
	return slices.IndexFunc(w.changes, func(c physical.Change) bool { return c.Transaction == transaction })
}

// unchangedUpTo reports whether no change that it has listed, and no round has answered for, ends by a position.
func (w *witness) unchangedUpTo(position lsn.Position) bool {
	return len(w.changes) == 0 || position < w.changes[0].End
}

// forgetAnswered drops the changes that had wholly ended before a tick's probes.
func (w *witness) forgetAnswered(t *Tick) {
	w.changes = slices.DeleteFunc(w.changes, func(c physical.Change) bool { return c.End <= t.Written && !t.Runs(c.Transaction) })
}

// forgetElders drops those that had wholly ended at the latest tick.
func (w *witness) forgetElders(t *Tick) {
	w.elder = slices.DeleteFunc(w.elder, func(id uint32) bool { return !t.Runs(id) })
	w.elderEnding = w.seesElder(t.Snapshot.Activity(0))
}

// EldersSeenBy lists those that have their locks at a round's tick, though its snapshot takes them for ended.
func (g *Gate) EldersSeenBy(t *Tick) []uint32 {
	snapshot := t.Snapshot.Activity(0)
	return slices.DeleteFunc(slices.Clone(g.witness.elder), func(id uint32) bool { return snapshot.Runs(id) || !t.Runs(id) })
}

// ForgetUncommitted takes those of them that have not committed. They are subtransactions, or rolled back.
func (g *Gate) ForgetUncommitted(ids []uint32) {
	g.witness.elder = slices.DeleteFunc(g.witness.elder, func(id uint32) bool { return slices.Contains(ids, id) })
}

// seesElder reports whether a snapshot takes one for ended. It does so for a subtransaction from the start.
func (w *witness) seesElder(snapshot Activity) bool {
	return slices.ContainsFunc(w.elder, func(id uint32) bool { return !snapshot.Runs(id) })
}

func (w *witness) noteGlance(glance *Glance) {
	w.seen = glance
	w.awaitSettling(glance)
}

func (w *witness) awaitSettling(glance *Glance) {
	if w.proven && len(w.unsettled) < maxUnsettled {
		w.unsettled = append(w.unsettled, glance)
		w.settle()
	}
}

// settle relies on a transaction's commit being in the log before a snapshot sees it.
func (w *witness) settle() {
	for len(w.unsettled) > 0 && w.unsettled[0].Inserted <= w.to && w.unchangedUpTo(w.unsettled[0].Inserted) {
		w.settled, w.unsettled = &w.unsettled[0].Snapshot, w.unsettled[1:]
	}
}

// UncommittedUpTo is a position up to which some running transactions are known to have logged no commit that matters.
func (g *Gate) UncommittedUpTo(transactions ...uint32) (known lsn.Position) {
	if !slices.ContainsFunc(transactions, func(id uint32) bool { return g.migrations.byID[id].doubted }) {
		known = g.migrations.earliest(transactions)
	}
	if !g.config.HeadInDoubt {
		known = max(known, g.config.Head)
	}
	return known
}

// witnessCovers reports whether a running transaction's commit, if that matters and is logged, lies where the witness would see it.
func (g *Gate) witnessCovers(transaction uint32) bool {
	w := &g.witness
	return w.joined || w.from != 0 && g.UncommittedUpTo(transaction) >= w.from
}

// witnessWillTell reports whether a running transaction holds up commits only until the next testimony.
func (g *Gate) witnessWillTell(transaction uint32) bool {
	return !g.witness.late && g.witnessCovers(transaction) && !g.Logged(transaction)
}

// applyTestimony marks the running transactions of an answered tick as harmless, as far as the witness shows, and moves its complete on.
func (g *Gate) applyTestimony(t *Tick) {
	w, all := &g.witness, true
	for _, id := range t.Running {
		if !g.witnessCovers(id) {
			all = false
		} else if i := w.changeBy(id); i >= 0 {
			g.migrations.extend(w.changes[i].End-1, id)
		} else {
			g.migrations.extend(w.to, id)
		}
	}
	w.history = w.history.seeing(t)
	if !w.joined && all && w.from != 0 && w.from <= t.Written {
		w.joined, w.elder = true, slices.Clone(t.Running)
		w.forgetElders(t)
	}
	t.complete = g.migrations.completeUpTo(&t.Activity)
}

// witnessVouches reports whether the catalog is as the last round found it, up to the witness's first change.
func (g *Gate) witnessVouches() bool {
	return g.witness.joined && !g.unanswered && !g.witness.elderEnding && !g.chores.AfterEachCommit
}

// witnessServes reports whether it is also worth waiting for.
func (g *Gate) witnessServes() bool { return g.witnessVouches() && !g.witness.late }

// withinWitness reports whether a commit needs no round, as far as the witness has seen.
func (g *Gate) withinWitness(c *decode.Commit) bool {
	return c.Position > g.witness.from && g.witness.unchangedUpTo(c.Position)
}

func (g *Gate) witnessClears(c *decode.Commit) bool {
	w := &g.witness
	return g.witnessVouches() && g.withinWitness(c) && c.Position <= w.to && w.seen != nil && !w.seen.Runs(c.Transaction)
}

// tendWitness calls one if there is none, and finds out whether it keeps up with the stream.
func (g *Gate) tendWitness(now time.Time) Question {
	w := &g.witness
	if w.calledAt.IsZero() {
		if !g.config.Witness || g.answered == nil || now.Before(w.restUntil) {
			return Question{}
		}
		w.calledAt = now
		return Question{Kind: CallWitness, From: g.witnessStart()}
	}
	if w.from == 0 { // Its login has a limit of its own.
		return Question{}
	}
	if w.chased != 0 && w.chased <= w.to {
		w.chased, w.late = 0, w.late && now.Sub(w.chasedAt) >= lateAfter
	}
	switch {
	case g.arrived <= w.to:
		w.late = false
	case w.chased == 0:
		w.chased, w.chasedAt = g.arrived, now
	case now.Sub(w.chasedAt) >= hopelessAfter:
		w.late = true
		return Question{Kind: DismissWitness}
	case now.Sub(w.chasedAt) >= lateAfter:
		w.late = true
	}
	return Question{}
}

// witnessStart is early enough for the transactions that are running, where that is not too far back.
func (g *Gate) witnessStart() lsn.Position {
	t := g.answered
	start := t.Written
	for _, id := range t.Running {
		if known := g.UncommittedUpTo(id); known != 0 && known < start && t.Written-known <= farthestBack {
			start = known
		}
	}
	return start
}
