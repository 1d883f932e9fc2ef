package store

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
)

const (
	// A round of vacuum is due after roundOps ops or roundMicros of commit time.
	roundOps    = 256
	roundMicros = 10_000
	// A commit counts as at least one op for each opBytes of rows that it supersedes. Otherwise wide
	// rows would fill slabs faster than rounds empty them.
	opBytes = 256
	// A round answers for at least this fraction of the ops since earlier rounds, which spreads a
	// large transaction's work over the commits after it.
	roundShare = 16
	// roundMargin is how much more a round may free than its ops can have left behind.
	roundMargin = 4
	// A commit time that is this far before the last one is a clock that was set back, rather than
	// two commits out of order.
	setBackMicros = 1_000_000
	// A backlog that arrives at once would age the history by its whole span, and reset clients that have only
	// been waiting for it. So commit times count only as fast as real time passes, give or take maxCreditMicros,
	// and by opMicros more for each op. That bounds the extra history, at 1.2 million ops a minute.
	opMicros        = 50
	maxCreditMicros = 2_000_000
	// Superseded rows may take one part in wasteShare of what current ones do, and wasteBytes more.
	// With less, the rows of a busy table would be moved again and again just before they are replaced.
	wasteShare = 6
	wasteBytes = 16 << 20
)

// history knows which commits are within the retained time.
type history struct {
	retainMicros int64
	// elapsed is a clock that follows commit times and never runs backward.
	elapsed, lastMicros int64
	// clock may be nil. It read readAt at the last commit, which left creditMicros of real time unused.
	clock        func() time.Duration
	readAt       time.Duration
	creditMicros int64
	// recent has the commits after the horizon, and base is the last one before those.
	recent queue[mark]
	base   mark

	owedOps   int
	lastRound int64
}

type mark struct {
	position           lsn.Position
	elapsed, nowMicros int64
}

// last is the newest commit that passes a test, which all older ones must pass too.
func (h *history) last(test func(mark) bool) mark {
	if m, found := h.recent.last(test); found {
		return m
	}
	return h.base
}

// retained is the commit that was current when the retained time began.
func (h *history) retained() lsn.Position {
	return h.last(func(m mark) bool { return h.elapsed-m.elapsed >= h.retainMicros }).position
}

func (h *history) forget(horizon lsn.Position) {
	for {
		m, found := h.recent.popIf(func(m mark) bool { return m.position <= horizon })
		if !found {
			return
		}
		h.base = m
	}
}

func (h *history) record(e *entry.Entry, nowMicros int64, ops int) {
	if step := e.CommitMicros - h.lastMicros; !e.Replicated && (step > 0 || step < -setBackMicros) {
		h.elapsed, h.lastMicros = h.elapsed+h.allow(max(step, 0), ops), e.CommitMicros
	}
	h.recent.push(mark{e.Position, h.elapsed, nowMicros})
	h.owedOps += 1 + ops
}

// allow gives how much of a step in commit time counts.
func (h *history) allow(stepMicros int64, ops int) int64 {
	if h.clock == nil {
		return stepMicros
	}
	now := h.clock().Truncate(time.Microsecond)
	credit := h.creditMicros + (now - h.readAt).Microseconds() + int64(1+ops)*opMicros
	stepMicros = min(stepMicros, credit)
	h.readAt, h.creditMicros = now, min(credit-stepMicros, maxCreditMicros)
	return stepMicros
}

// round gives the number of ops that a round of vacuum is to answer for, or 0 if none is due.
func (h *history) round() (ops int) {
	if h.owedOps < roundOps && h.elapsed-h.lastRound < roundMicros {
		return 0
	}
	ops = max(roundOps, h.owedOps/roundShare)
	h.owedOps, h.lastRound = max(0, h.owedOps-ops), h.elapsed
	return ops
}

// vacuum moves the horizon after a commit, and frees a bounded part of what lies behind it.
func (s *Store) vacuum(e *entry.Entry, commitOps int) {
	s.history.record(e, s.NowMicros(), commitOps)
	ops := s.history.round()
	if ops == 0 {
		return
	}
	s.moveHorizon()
	s.history.forget(s.horizon)
	newest := s.schema.Load()
	oldest := newest
	for oldest.since > s.horizon {
		oldest = oldest.older.Load()
	}
	oldest.older.Store(nil)
	for _, v := range newest.views {
		v.vacuum(s.horizon, roundMargin*ops)
	}
	s.compact(newest, ops)
	if seconds := s.history.elapsed / 1e6; seconds != s.seconds.Load() {
		s.seconds.Store(seconds)
		s.dropIdleIndexes(unusedSeconds)
		if seconds-s.tx.stage.usedAt > stagedSeconds {
			s.tx.stage = stage{}
		}
	}
}

// compact evacuates the emptiest slabs of all tables while they waste too much: the bytes of one
// full slab for each round's worth of ops.
func (s *Store) compact(current *schema, ops int) {
	for budget := ops / roundOps * maxSlabBytes; budget > 0; {
		var kept, used int
		for _, v := range current.views {
			kept, used = kept+v.slabs.currentBytes, used+v.slabs.usedBytes
		}
		if used-kept <= kept/wasteShare+s.wasteBytes {
			return
		}
		var owner *table
		number, least := uint32(0), 1.0
		for _, v := range current.views {
			if n, share := v.slabs.emptiest(); share < least {
				owner, number, least = v.table, n, share
			}
		}
		if owner == nil {
			return
		}
		budget -= max(owner.slabs.usage[number].used, loneBytes) // Finding even a small one has a cost.
		owner.slabs.evacuate(number, s.Head(), func(version uint32, to place) { owner.versions.at(version).place.Store(uint64(to)) })
	}
}

func (s *Store) moveHorizon() {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	horizon := s.history.retained()
	for pin := range s.pins {
		horizon = min(horizon, pin.Position())
	}
	s.horizon = horizon
}

func (t *table) vacuum(horizon lsn.Position, budget int) {
	for range budget {
		r, found := t.retired.popIf(func(r retirement) bool { return r.at <= horizon })
		if !found {
			break
		}
		if t.versions.give(r.version); r.slot != none {
			t.slots.give(r.slot)
		}
	}
	t.slabs.release(horizon)
	for _, ix := range t.indexList() {
		ix.tree.Sweep(horizon, budget)
	}
}
