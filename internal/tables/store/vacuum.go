package store

import (
	"cmp"
	"log/slog"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// A round of vacuum is due after roundOps ops or roundMicros of commit time.
	roundOps    = 256
	roundMicros = 10_000
	// A commit counts as at least one op for each opBytes of rows that it supersedes. Otherwise wide
	// rows would fill slabs faster than rounds empty them.
	opBytes = 256
	// A round answers for at most this fraction of the ops that earlier rounds have left. Beside many small commits it takes
	// less, so that a large transaction's work is spread over about spreadMicros, and not over the commits that wait behind it.
	roundShare   = 16
	spreadMicros = 1_000_000
	// roundMargin is how much more a round may free than its ops can have left behind.
	roundMargin = 4
	// A commit time that is this far before the last one is a clock that was set back, rather than
	// two commits out of order.
	setBackMicros = 1_000_000
	// pastOpBytes is about what the history keeps for an op, beside its old row.
	pastOpBytes = 64
	// Past packedOps, the log of commits keeps a commit's changes as they are, at listedOpBytes more.
	packedOps, listedOpBytes = 6144, int(unsafe.Sizeof(entry.TableChange{}))
	// One commit of the history counts for at most this fraction of Options.MaxPastBytes, since it had to fit anyway.
	leastCommits = 4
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
	// began is its first reading. Marks from before that have zero.
	began int64
	// recent has the commits after the horizon, and base is the last one before those.
	recent queue[mark]
	base   mark

	// bytes adds up what the commits have superseded, if there is a maxBytes. floor is where that bound
	// last made the history begin.
	bytes, maxBytes int64
	floor           lsn.Position
	warnings        rate.Sometimes
	// lastLarge is the last commit that replaced more than its part in leastCommits.
	lastLarge lsn.Position

	// newOps counts those since the last round, and owedOps what rounds have left.
	newOps, owedOps int
	lastRound       int64
}

type mark struct {
	position                  lsn.Position
	elapsed, nowMicros, bytes int64
}

// last is the newest commit that passes a test, which all older ones must pass too.
func (h *history) last(test func(mark) bool) mark {
	if m, found := h.recent.last(test); found {
		return m
	}
	return h.base
}

// at is the last commit up to a position.
func (h *history) at(position lsn.Position) mark {
	return h.last(func(m mark) bool { return m.position <= position })
}

// firstInTime is the commit that was current when the retained time began.
func (h *history) firstInTime() mark {
	return h.last(func(m mark) bool { return h.elapsed-m.elapsed >= h.retainMicros })
}

// retained is firstInTime, or a later commit if the rows that were replaced since then take too much memory.
func (h *history) retained() lsn.Position {
	first := h.firstInTime()
	if h.bytes-first.bytes > h.maxBytes {
		first = h.last(func(m mark) bool { return h.bytes-m.bytes > h.maxBytes })
		h.floor, h.warnings.Interval = first.position, time.Minute
		h.warnings.Do(func() {
			slog.Warn("replaced rows take too much memory, so clients can resume for less than --history",
				"kept", h.since(first), "mib", h.maxBytes>>20)
		})
	}
	return first.position
}

// bytesBetween is what the commits after one position have left for the history, up to another.
func (h *history) bytesBetween(from, to lsn.Position) int64 { return h.at(to).bytes - h.at(from).bytes }

// shortened reports whether memory is short, so that the history is not kept for retainMicros.
func (h *history) shortened() bool { return h.floor != 0 && h.floor >= h.base.position }

// lengthMicros is retainMicros, or less while memory is short.
func (h *history) lengthMicros() int64 {
	if !h.shortened() {
		return h.retainMicros
	}
	return min(h.retainMicros, h.since(h.at(h.floor)).Microseconds())
}

// since is the time from a mark to the last commit, as far as the clock has run.
func (h *history) since(m mark) time.Duration {
	return time.Duration(h.elapsed-max(m.elapsed, h.began)) * time.Microsecond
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

// movesClock reports whether a commit's time takes the place of the last.
func movesClock(e *entry.Entry, lastMicros int64) bool {
	step := e.CommitMicros - lastMicros
	return !e.Replicated && (step > 0 || step < -setBackMicros)
}

func (h *history) record(e *entry.Entry, nowMicros int64, ops int, bytes int64) {
	if movesClock(e, h.lastMicros) {
		h.elapsed, h.lastMicros = h.elapsed+max(e.CommitMicros-h.lastMicros, 0), e.CommitMicros
		h.began = cmp.Or(h.began, h.elapsed)
	}
	h.bytes += h.weightOfReplaced(e.Position, bytes)
	h.recent.push(mark{e.Position, h.elapsed, nowMicros, h.bytes})
	h.newOps += 1 + ops
}

// weightOfReplaced is what the rows that a commit has replaced count for. No commit ends the history by itself: its readers need time.
func (h *history) weightOfReplaced(at lsn.Position, bytes int64) int64 {
	share := h.maxBytes / leastCommits
	if bytes <= share {
		return bytes
	}
	follows := h.lastLarge > h.firstInTime().position
	h.lastLarge = at
	if follows {
		return min(bytes, threeQuarters(h.maxBytes))
	}
	return share
}

// weightOfArrival is what the rows that one commit has brought in count for. Like replaced ones, they leave their readers
// some history, unless a few such commits would not fit.
func (h *history) weightOfArrival(bytes int64) int64 {
	return min(arrivalWeight*bytes, max(h.maxBytes/2, arrivalWeight/2*bytes), h.maxBytes)
}

// weightOfRewrite is what one counts for. The history keeps the old tables on the disk, and must not hold many.
func (h *history) weightOfRewrite() int64 { return h.maxBytes / 2 }

// prefersMemory reports whether a rewrite would leave the history little room, where a commit of so many bytes would not.
func (h *history) prefersMemory(bytes int64) bool {
	room := threeQuarters(h.maxBytes) - (h.bytes - h.firstInTime().bytes)
	return h.weightOfRewrite() > room && arrivalWeight*bytes <= room
}

// round gives the number of ops that a round of vacuum is to answer for, or 0 if none is due.
func (h *history) round() (ops int) {
	micros := min(h.elapsed-h.lastRound, spreadMicros)
	if h.newOps < roundOps && micros < roundMicros {
		return 0
	}
	paced := h.newOps + int(int64(h.owedOps)*micros/spreadMicros)
	ops = roundOps + min(h.owedOps/roundShare, paced)
	if h.shortened() { // Work that is put off would keep memory.
		ops = roundOps + h.newOps + h.owedOps
	}
	h.newOps, h.owedOps, h.lastRound = 0, max(0, h.owedOps+h.newOps-ops), h.elapsed
	return ops
}

// vacuum moves the horizon after a commit, and frees a bounded part of what lies behind it.
func (s *Store) vacuum(e *entry.Entry, commitOps, changes int) {
	s.history.bytes += s.history.weightOfArrival(s.tx.arrivedBytes)
	bytes := s.tx.supersededBytes - s.tx.sharedBytes + s.tx.wastedBytes + s.tx.ops*pastOpBytes
	if changes > packedOps {
		bytes += changes * listedOpBytes
	}
	s.history.record(e, s.NowMicros(), commitOps, int64(bytes))
	ops := s.history.round()
	if ops == 0 {
		return
	}
	s.retireReplaced(ops)
	s.moveHorizon()
	s.history.forget(s.horizon)
	newest := s.schema.Load()
	newest.at(s.oldest).older.Store(nil)
	for _, v := range newest.views {
		v.vacuum(s.horizon, roundMargin*ops)
	}
	s.compact(newest, ops)
	s.weigh(newest, ops)
	if seconds := s.history.elapsed / 1e6; seconds != s.seconds.Load() {
		s.seconds.Store(seconds)
		s.dropIdleIndexes(unusedSeconds, unusedFiledSeconds)
		if seconds-s.tx.stage.usedAt > stagedSeconds {
			s.tx.stage.drop(s.Head())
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
	oldest, horizon := s.history.retained(), s.savedAt()
	s.retained.Store(uint64(oldest))
	s.nextHorizon = horizon
	for pin := range s.pins {
		if pin.own {
			horizon = min(horizon, pin.Position())
		} else {
			oldest = min(oldest, pin.Position())
		}
	}
	s.oldest, s.nextHorizon, s.horizon = oldest, min(s.nextHorizon, oldest), min(horizon, oldest)
}

// savedAt is the position of the partial tables in the image, or tree.Live if there are none.
func (s *Store) savedAt() lsn.Position {
	position := tree.Live
	if s.disk.inUse.Load() {
		for _, v := range s.schema.Load().views {
			if p := v.partial.Load(); p != nil {
				position = p.floor(position)
			}
		}
	}
	return position
}

func (t *table) vacuum(horizon lsn.Position, budget int) {
	for range budget {
		r, found := t.retired.popIf(func(r retirement) bool { return r.at <= horizon })
		if !found {
			break
		}
		if t.versions.give(r.version); r.slot != none {
			t.freeSlot(r.slot)
		}
	}
	t.slabs.release(horizon)
	t.versions.shrink()
	t.slots.shrink()
	for _, ix := range t.indexList() {
		ix.tree.Sweep(horizon, budget)
	}
}

func (t *table) freeSlot(slot uint32) {
	if p := t.partial.Load(); p != nil {
		p.marks.at(slot).Store(unused)
		p.bare.remove(slot)
	}
	t.slots.give(slot)
}
