package transcript

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/tuple"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// openShare is how many times maxHeldBytes all drafts may take together.
	openShare = 2
	// maxDrafts bounds the open transactions and subtransactions. Past it, all are left to the stream.
	maxDrafts = 1 << 14
	// maxSpare bounds the small drafts that are kept for use again, and spareBytes is the size of the largest.
	maxSpare, spareBytes = 256, 4 << 10
	// maxAge is how far before the newest ID the floor may lie. Much further, and they would compare the other way.
	maxAge = 1 << 30
	// A scribe leads once it has left no commit to the stream for steadyFor.
	steadyFor = time.Second
)

// draft is what one transaction or subtransaction has written so far.
type draft struct {
	// Draft is nil if something could not be transcribed.
	*decode.Draft
	apart tuple.Apart
	// tried is the message of a row that is yet to be confirmed.
	tried []byte
	// bytes is its share of the scribe's openBytes. drafted is set if the merge has been told that it is large.
	bytes   int
	drafted bool
}

// Scribe is a physical.Scribe that gives a merge commits. It takes a transaction only if it has seen all of it,
// under a description that has held from before its first record until its commit.
type Scribe struct {
	merge    *Merge
	decoder  *decode.Decoder
	surveyor *surveyor
	stop     func()
	changes  changes
	// A transaction that outgrows maxHeldBytes is left to the logical stream, which keeps the rest on disk.
	maxHeldBytes int

	// tables is nil while no description holds. Transactions from floor on have written nothing before this one came.
	tables *tables
	floor  uint32
	// newest is the highest ID that has written, if heard is set.
	newest uint32
	heard  bool

	drafts    map[uint32]*draft
	openBytes int
	spare     []*draft
	// after is the end of the last commit that may make an entry.
	after lsn.Position
	ready []transcribed
	// left is set if a commit was left to the stream since the last pause, and leftAt is the last pause with that.
	left   bool
	leftAt time.Time

	message []byte
	parts   []*decode.Draft
}

// NewScribe makes one for a witness whose first position is in the past. Its commits are those of a decoder.
func NewScribe(ctx context.Context, merge *Merge, decoder *decode.Decoder, ask Ask, maxHeldBytes int) *Scribe {
	s := newScribe(merge, decoder, ask, maxHeldBytes)
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() { s.surveyor.run(ctx); close(ended) }()
	s.stop = func() { cancel(); <-ended }
	return s
}

func newScribe(merge *Merge, decoder *decode.Decoder, ask Ask, maxHeldBytes int) *Scribe {
	return &Scribe{
		merge: merge, decoder: decoder, surveyor: &surveyor{ask: ask, wanted: make(chan struct{}, 1)},
		changes: changes{writers: map[uint32]bool{}}, drafts: map[uint32]*draft{}, maxHeldBytes: maxHeldBytes,
	}
}

// Close is physical.Scribe's, as are the other methods.
func (s *Scribe) Close() {
	s.stop()
	s.giveUp()
}

// giveUp leaves all open transactions to the stream, and any others until the next description.
func (s *Scribe) giveUp() {
	for id := range s.drafts {
		s.drop(id)
	}
	s.tables = nil
	s.merge.led.Store(false)
	s.surveyor.want()
}

// admits notes that a transaction has written, and reports whether it may yet be transcribed.
func (s *Scribe) admits(id uint32) bool {
	if !s.heard || precedes(s.newest, id) {
		s.newest, s.heard = id, true
	}
	if len(s.drafts) >= maxDrafts {
		s.giveUp()
	}
	return s.tables != nil && s.tables.Listed && !precedes(id, s.floor)
}

func (s *Scribe) draftOf(id uint32) *draft {
	d := s.drafts[id]
	if d != nil {
		return d
	}
	if n := len(s.spare) - 1; n >= 0 {
		d, s.spare = s.spare[n], s.spare[:n]
	} else {
		d = &draft{Draft: s.decoder.NewDraft()}
	}
	s.drafts[id] = d
	return d
}

// drop forgets a draft, and leaves what the stream has of it to that.
func (s *Scribe) drop(id uint32) {
	if d := s.drafts[id]; d != nil {
		s.openBytes -= d.bytes
		if d.drafted {
			s.merge.setDrafted(id, false)
		}
		delete(s.drafts, id)
	}
}

func (s *Scribe) spoil(id uint32) {
	s.drop(id)
	s.drafts[id] = &draft{}
}

func (s *Scribe) grow(id uint32, d *draft, bytes int) {
	d.bytes, s.openBytes = d.bytes+bytes, s.openBytes+bytes
	switch {
	case d.bytes > s.maxHeldBytes || s.openBytes > openShare*s.maxHeldBytes:
		s.spoil(id)
	case d.Large() && !d.drafted:
		d.drafted = true
		s.merge.setDrafted(id, true)
	}
}

// Illegible leaves a transaction to the stream.
func (s *Scribe) Illegible(id uint32) {
	if id != 0 && s.admits(id) {
		s.spoil(id)
	}
}

// Message keeps only Fanlight's own.
func (s *Scribe) Message(id uint32, end lsn.Position, prefix, text []byte) {
	if !s.admits(id) || !decode.Heeds(prefix) {
		return
	}
	if d := s.draftOf(id); d.Draft != nil {
		d.Message(end, prefix, text)
		s.grow(id, d, len(prefix)+len(text))
	}
}

// Write ignores any file that the description lacks. Only a change that outdates it can give such a file to a published table.
func (s *Scribe) Write(w *physical.Write) {
	if !s.admits(w.Transaction) {
		return
	}
	t := s.tables.byFile[w.File]
	if t == nil || t.toast && w.Action != physical.Insert {
		return
	}
	d := s.draftOf(w.Transaction)
	if d.Draft == nil {
		return
	}
	if before := d.Bytes(); t.plain && s.transcribe(d, t, w) {
		s.grow(w.Transaction, d, max(d.Bytes()-before, len(d.tried), len(w.New)))
	} else {
		s.spoil(w.Transaction)
	}
}

func (s *Scribe) transcribe(d *draft, t *table, w *physical.Write) bool {
	trying := len(d.tried) > 0
	switch {
	case w.Action == physical.Confirm && trying:
		d.Change(w.At, t.described, d.tried)
		fallthrough
	case w.Action == physical.Withdraw || w.Action == physical.Confirm:
		d.tried = d.tried[:0]
		return trying
	case trying:
		return false
	case t.toast:
		if d.apart == nil {
			d.apart = tuple.Apart{}
		}
		return d.apart.Add(w.New)
	}
	var ok bool
	switch s.message, ok = t.appendChange(s.message[:0], w, d.apart); {
	case !ok:
	case w.Action == physical.Try:
		d.tried = append(d.tried, s.message...)
	default:
		d.Change(w.At, t.described, s.message)
	}
	if !w.More {
		d.apart = nil
	}
	return ok
}

// appendChange makes an Insert, Update or Delete message.
func (t *table) appendChange(dst []byte, w *physical.Write, apart tuple.Apart) (_ []byte, ok bool) {
	kind := [...]byte{physical.Insert: 'I', physical.Try: 'I', physical.Update: 'U', physical.Delete: 'D'}[w.Action]
	dst, ok = binary.BigEndian.AppendUint32(append(dst, kind), t.id), true
	if w.Old != nil || w.Action == physical.Delete {
		dst, ok = tuple.Append(append(dst, t.oldTag), w.Old, t.columns, nil)
	}
	if ok && w.Action != physical.Delete {
		dst, ok = tuple.Append(append(dst, 'N'), w.New, t.columns, apart)
	}
	return dst, ok
}

// WroteCatalog only takes note, since no other transaction can tell before this one commits.
func (s *Scribe) WroteCatalog(w physical.CatalogWrite) { s.changes.noteWrite(w) }

// End takes the subtransactions that a commit lists. Any others were rolled back.
func (s *Scribe) End(e *physical.Ending) {
	if c := s.changes.noteEnd(e); c != nil && s.tables != nil && s.tables.outdatedBy(*c) {
		s.giveUp()
	}
	if e.Committed && !e.Foreign {
		s.commit(e)
	}
	for id := range e.Transactions {
		s.drop(id)
	}
}

func (s *Scribe) commit(e *physical.Ending) {
	sure, receipts := s.admits(e.Transaction) && !e.Replicated && !s.surveyor.awaitsStandbys.Load(), 0
	s.parts = s.parts[:0]
	defer func() { clear(s.parts) }()
	var last *draft
	for id := range e.Transactions {
		switch d := s.drafts[id]; {
		case d == nil:
		case d.Draft == nil || len(d.tried) > 0:
			sure = false
		default:
			s.parts, last = append(s.parts, d.Draft), d
			if d.HasReceipts() {
				receipts++
			}
		}
	}
	empty := !slices.ContainsFunc(s.parts, func(d *decode.Draft) bool { return !d.Empty() })
	if sure && empty && receipts == 0 {
		return
	}
	// The receipt of a commit without an entry goes with the next entry, which the stream then brings.
	after := s.after
	s.after = e.End
	if !sure || empty || receipts > 1 {
		s.left = true
		return
	}
	if s.merge.Passed(e.Start) {
		return
	}
	whole := last.Draft
	if len(s.parts) > 1 {
		whole = decode.Join(s.parts)
	}
	c, err := whole.Commit(e.Transaction, e.Start, e.End, e.Micros+value.EpochSeconds*value.Second)
	if err != nil {
		return // The stream will fail on it too.
	}
	s.ready = append(s.ready, transcribed{Commit: c, after: after})
	if d := s.drafts[e.Transaction]; d != nil {
		d.drafted = false // The stream's blocks stay undecoded, until the merge has its commit.
	}
	if len(s.parts) == 1 && last.bytes <= spareBytes && len(s.spare) < maxSpare {
		s.openBytes -= last.bytes
		last.bytes, last.apart, s.spare = 0, nil, append(s.spare, last)
	}
}

// Pause passes the commits on, and takes up a new description.
func (s *Scribe) Pause(to lsn.Position, arrival physical.Arrival) {
	if len(s.ready) > 0 {
		for i := range s.ready {
			s.ready[i].arrival = arrival
		}
		s.merge.take(s.ready)
		clear(s.ready)
		s.ready = s.ready[:0]
	}
	if s.left || s.tables == nil {
		s.left, s.leftAt = false, arrival.ReadAt
	}
	s.merge.led.Store(arrival.ReadAt.Sub(s.leftAt) >= steadyFor)
	if s.tables != nil && s.heard && precedes(s.floor, s.newest-maxAge) {
		s.floor = s.newest - maxAge
	}
	seen := s.surveyor.seen.Swap(nil) // Any description from before it has been found by now.
	switch found := s.surveyor.found.Swap(nil); {
	case found == nil:
	case !s.changes.hold(found):
		s.surveyor.want()
	case s.tables == nil:
		s.tables, s.floor, s.after = found, found.Next, to
		if s.heard && !precedes(s.newest, s.floor) {
			s.floor = s.newest + 1
		}
	}
	if seen != nil {
		s.changes.forget(*seen)
	}
}
