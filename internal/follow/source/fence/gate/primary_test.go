package gate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// never is later than any run.
const never = time.Hour

// transaction has the times of its whole life. It takes its ID, takes its lock, logs its end, becomes visible, and then
// tells the sessions and lets go.
type transaction struct {
	id                                    uint32
	begun, locked, logged, visible, ended time.Duration
	// A migration changes the catalog. A streamed one writes a published row, and a long record is no sign of either.
	migration, streamed, longRecord, rolledBack bool
	// inert is set if it wrote to an inert catalog at its end. A migration wrote to another when it had its lock.
	inert bool
	// newName is set for a migration that no answer depends on yet. That counts only from its end.
	newName bool
	// It waits for a lock from its start until waitsUntil. If early is set, the stream sends it before its end.
	waitsUntil time.Duration
	early      bool
	// position is the end of its last record. That is written at flushed, which is after it is visible if it is asynchronous.
	position lsn.Position
	flushed  time.Duration
}

func (t *transaction) changes() bool { return t.migration && !t.rolledBack }

// primary is a whole history, made in advance, which can be asked about any moment.
type primary struct {
	// byID and byPosition have the same transactions.
	byID, byPosition []*transaction
	early            []*transaction
	reloads          []time.Duration
}

// traffic says what a history has. The shares are of all transactions.
type traffic struct {
	every, lasts                                                   time.Duration
	migrations, unstreamed, lingering, heldUp, rollbacks, unsynced float64
	reloads                                                        int
	// explained is the share of those that linger which wait for a lock, or are sent early.
	explained float64
}

const (
	firstID       = math.MaxInt32 - 100
	firstPosition = 1 << 20
	// recordRoom keeps records clear of the ends of pages.
	recordRoom = 256
)

func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

func newPrimary(random *rand.Rand, mix traffic) *primary {
	p := &primary{}
	has := func(share float64) bool { return random.Float64() < share }
	for at := upTo(random, mix.every); at < mix.lasts; at += 1 + upTo(random, 2*mix.every) {
		t := &transaction{id: firstID + uint32(len(p.byID)), begun: at, locked: at + upTo(random, 100*time.Microsecond)}
		t.migration, t.streamed, t.rolledBack = has(mix.migrations), !has(mix.unstreamed), has(mix.rollbacks)
		t.streamed = t.streamed && !t.rolledBack && (!t.migration || has(0.5))
		t.newName = t.migration && has(0.3)
		t.longRecord = t.migration || has(mix.unstreamed/4)
		work, flush, standby, tell := time.Millisecond, 500*time.Microsecond, 100*time.Microsecond, 50*time.Microsecond
		if has(mix.lingering) {
			work = mix.lasts / 2
		}
		if has(mix.heldUp) || t.migration && has(0.3) {
			standby = 50 * time.Millisecond
		}
		if t.migration && has(0.3) {
			tell = 20 * time.Millisecond
		}
		t.logged = t.locked + 1 + upTo(random, work)
		if work > time.Millisecond && mix.explained > 0 && has(mix.explained) {
			if t.early = has(0.5); !t.early {
				t.waitsUntil = t.logged - upTo(random, time.Millisecond)
			} else {
				p.early = append(p.early, t)
			}
		}
		if has(mix.migrations) || t.migration && has(0.5) {
			t.inert, t.longRecord = true, true
		}
		t.flushed = t.logged + upTo(random, flush)
		t.visible = t.flushed + 1 + upTo(random, standby)
		if has(mix.unsynced) {
			t.visible, t.flushed = t.logged+1, t.logged+upTo(random, 20*time.Millisecond)
		}
		t.ended = t.visible + upTo(random, tell)
		p.byID = append(p.byID, t)
	}
	p.byPosition = slices.SortedStableFunc(slices.Values(p.byID), func(a, b *transaction) int { return cmp.Compare(a.logged, b.logged) })
	flushed := never
	for i, t := range slices.Backward(p.byPosition) { // A flush takes all that is before it.
		flushed = min(flushed, t.flushed)
		t.position, t.flushed = firstPosition+lsn.Position(i+1)*recordRoom, flushed
	}
	for range mix.reloads {
		p.reloads = append(p.reloads, upTo(random, mix.lasts))
	}
	return p
}

// countBy counts the transactions of a sorted list whose time has come.
func countBy(sorted []*transaction, at time.Duration, timeOf func(*transaction) time.Duration) int {
	n, _ := slices.BinarySearchFunc(sorted, at+1, func(t *transaction, at time.Duration) int { return cmp.Compare(timeOf(t), at) })
	return n
}

func (p *primary) begun(at time.Duration) []*transaction {
	return p.byID[:countBy(p.byID, at, func(t *transaction) time.Duration { return t.begun })]
}

func (p *primary) written(at time.Duration) lsn.Position {
	return firstPosition + recordRoom*lsn.Position(countBy(p.byPosition, at, func(t *transaction) time.Duration { return t.flushed }))
}

func (p *primary) inserted(at time.Duration) lsn.Position {
	return firstPosition + recordRoom*lsn.Position(countBy(p.byPosition, at, func(t *transaction) time.Duration { return t.logged }))
}

func (p *primary) next(at time.Duration) uint32 { return firstID + uint32(len(p.begun(at))) }

// snapshot lists no transaction that began after the last one to end.
func (p *primary) snapshot(at time.Duration) Snapshot {
	begun := p.begun(at)
	for len(begun) > 0 && begun[len(begun)-1].visible > at {
		begun = begun[:len(begun)-1]
	}
	s := Snapshot{Next: firstID + uint64(len(begun))}
	for _, t := range begun {
		if t.visible > at {
			s.Running = append(s.Running, t.id)
		}
	}
	return s
}

func (p *primary) locks(at time.Duration) (ids []uint32) {
	for _, t := range p.begun(at) {
		if t.locked <= at && at < t.ended {
			ids = append(ids, t.id)
		}
	}
	return ids
}

func (p *primary) reloadsBy(at time.Duration) (n int) {
	for _, reload := range p.reloads {
		if reload <= at {
			n++
		}
	}
	return n
}

func (p *primary) transaction(id uint32) *transaction { return p.byID[id-firstID] }

// changesBetween is for a witness that has seen nothing before start.
func (p *primary) changesBetween(start, from, to lsn.Position) (changes []physical.Change) {
	for _, t := range p.byPosition[(from-firstPosition)/recordRoom : (to-firstPosition)/recordRoom] {
		if !t.rolledBack && (t.migration || t.inert) {
			inert := t.inert && (!t.migration || p.inserted(t.locked) < start)
			changes = append(changes, physical.Change{End: t.position, Transaction: t.id, Inert: inert})
		}
	}
	return changes
}

func (t *transaction) commit() *decode.Commit {
	c := &decode.Commit{Transaction: t.id, RecordAt: t.position - 48, Entry: &entry.Entry{Position: t.position, Ops: []entry.Op{{Kind: entry.Insert}}}}
	if t.longRecord {
		c.RecordAt = t.position - 2*LeastChangingRecord
	}
	return c
}

// sentEarlyAt lists the transactions that the stream has begun to send, and has not ended, when it sends a commit.
func (p *primary) sentEarlyAt(commit *transaction) (ids []uint32) {
	for _, t := range p.early {
		if t.locked < commit.logged && commit.position < t.position {
			ids = append(ids, t.id)
		}
	}
	return ids
}
