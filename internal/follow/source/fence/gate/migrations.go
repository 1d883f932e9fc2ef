package gate

import (
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A migration counts from its place in the log. But one that writes no published row is not in the stream, and stirs no
// probe until it has ended, which may be much later, as beside a synchronous standby. So any transaction that was running
// when a commit was logged may be a migration that lies before it.

// possibleMigration is a transaction that may be running.
type possibleMigration struct {
	// harmless is a position up to which it has logged no change that is neither known nor in doubt.
	harmless lsn.Position
	// heldAt is when it was first found to hold up commits past that, the last of which is at heldUp. It is zero until then.
	heldAt time.Time
	heldUp lsn.Position
	// doubted is set if it was last excused with a doubt. Otherwise it has no commit record before harmless, or none that matters until it ends.
	doubted bool
	// givenUp is set if that doubt was worth a wait, so that nothing is gained by waiting again.
	givenUp bool
	// ticks counts those that have listed it, and waitedTicks is how many had when it last waited for a lock.
	ticks, waitedTicks int
	// searched is how far the catalogs last had to excuse it, or zero.
	searched lsn.Position
}

// lingerTicks is more than an ordinary transaction outlasts, unless the primary is short of cores.
const lingerTicks = 3

// PossibleMigrations has those that one session has seen. It is told of each of that session's ticks, also between two gates.
type PossibleMigrations struct {
	byID map[uint32]possibleMigration
	// last is the last tick or glance, and listed the end of the log at the last tick.
	last   Activity
	listed lsn.Position
}

// NewPossibleMigrations knows of none.
func NewPossibleMigrations() *PossibleMigrations {
	return &PossibleMigrations{byID: map[uint32]possibleMigration{}}
}

// noteGlance completes a glance. It forgets nobody, since one that is visible may not have ended.
func (p *PossibleMigrations) noteGlance(a *Activity) {
	for id := p.last.Next; int32(id-a.Next) < 0; id++ {
		if _, known := p.byID[id]; !known {
			p.byID[id] = possibleMigration{harmless: p.last.Written}
		}
	}
	a.complete, p.last = p.completeUpTo(a), *a
}

// NoteTick completes a tick.
func (p *PossibleMigrations) NoteTick(a *Activity) {
	running := make(map[uint32]possibleMigration, len(a.Running))
	for _, id := range a.Running {
		m, known := p.byID[id]
		switch {
		case known:
		case int32(id-p.last.Next) >= 0:
			m.harmless = p.last.Written
		default: // It had its ID, and not yet its lock.
			m.harmless = p.listed
		}
		m.ticks++
		running[id] = m
	}
	p.byID, p.listed = running, a.Written
	a.complete, p.last = p.completeUpTo(a), *a
}

// completeUpTo gives an activity's complete.
func (p *PossibleMigrations) completeUpTo(a *Activity) lsn.Position {
	complete := min(a.Written, p.earliest(a.Running))
	for id := a.UnseenFrom; a.UnseenFrom != 0 && int32(id-a.Next) < 0; id++ {
		complete = min(complete, p.byID[id].harmless)
	}
	return complete
}

// lingers leaves out the time that a transaction has waited. Once it is woken, it ends as soon as any other.
func (p *PossibleMigrations) lingers(id uint32) bool {
	return p.byID[id].ticks-p.byID[id].waitedTicks >= lingerTicks
}

func (p *PossibleMigrations) isOld(id uint32) bool { return p.byID[id].ticks >= lingerTicks }

// noteWait takes a transaction that waits for a lock at a tick.
func (p *PossibleMigrations) noteWait(t *Tick, id uint32) {
	p.extend(t.Written, id)
	m := p.byID[id]
	m.waitedTicks = m.ticks
	p.byID[id] = m
}

// allSearched reports whether the catalogs have excused each transaction of a tick at its own position.
func (p *PossibleMigrations) allSearched(a *Activity) bool {
	return !slices.ContainsFunc(a.Running, func(id uint32) bool { return p.byID[id].searched < a.Written })
}

// MarkHarmless takes transactions that hold up no commit up to a position.
func (p *PossibleMigrations) MarkHarmless(upTo lsn.Position, ids ...uint32) {
	for _, id := range ids {
		was := p.byID[id]
		p.byID[id] = possibleMigration{harmless: upTo, ticks: was.ticks, waitedTicks: was.waitedTicks, searched: was.searched}
	}
}

// Excuse is what a search of the catalogs has come to.
type Excuse uint8

const (
	// Unchanged is for transactions that have changed nothing on which an answer could depend.
	Unchanged Excuse = iota
	// Unreached is for those whose changes are in doubt, and reach no reader.
	Unreached
	// GivenUp is for those whose changes are in doubt although they do.
	GivenUp
)

// MarkSearched is MarkHarmless for those that the catalogs have excused.
func (p *PossibleMigrations) MarkSearched(upTo lsn.Position, excuse Excuse, ids ...uint32) {
	for _, id := range ids {
		p.MarkHarmless(upTo, id)
		m := p.byID[id]
		m.doubted, m.givenUp, m.searched = excuse != Unchanged, excuse == GivenUp, upTo
		p.byID[id] = m
	}
}

// extend is MarkHarmless for what a witness, the stream or a tick says, which may be old news, or too little for the commits that wait.
func (p *PossibleMigrations) extend(upTo lsn.Position, id uint32) {
	switch m := p.byID[id]; {
	case upTo <= m.harmless:
	case upTo < m.heldUp:
		m.harmless, m.doubted, m.givenUp = upTo, false, false
		p.byID[id] = m
	default:
		p.MarkHarmless(upTo, id)
	}
}

// forgetDoubts is for a new gate, whose head may lie before them.
func (p *PossibleMigrations) forgetDoubts() {
	for id, m := range p.byID {
		if m.doubted {
			p.byID[id] = possibleMigration{}
		}
	}
}

// earliest is the least position up to which all of some transactions are harmless.
func (p *PossibleMigrations) earliest(ids []uint32) lsn.Position {
	least := lsn.Position(math.MaxUint64)
	for _, id := range ids {
		least = min(least, p.byID[id].harmless)
	}
	return least
}

// Before lists those of some transactions that may have logged a change before a position.
func (p *PossibleMigrations) Before(position lsn.Position, ids []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return p.byID[id].harmless >= position })
}

// HoldUp is what is known of some transactions that hold up commits.
type HoldUp struct {
	// Longest is the most time that one has done so.
	Longest time.Duration
	// These are set if any has been excused before by a search of the catalogs, and if that has given up on it.
	GivenUp, Searched bool
}

// NoteHoldUp takes transactions that hold up the commit at a position.
func (p *PossibleMigrations) NoteHoldUp(position lsn.Position, ids []uint32, now time.Time) (h HoldUp) {
	for _, id := range ids {
		m := p.byID[id]
		if m.heldAt.IsZero() {
			m.heldAt, m.heldUp = now, position
		}
		p.byID[id], h = m, HoldUp{max(h.Longest, now.Sub(m.heldAt)), h.GivenUp || m.givenUp, h.Searched || m.searched != 0}
	}
	return h
}
