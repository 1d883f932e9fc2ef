package summary

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Sieve is the conjuncts of a scan that read no claim, where routes do not already test them all. It
// leaves out of a stretch the changes that none of its users needs to look at.
type Sieve struct {
	condition
	reads entry.ColumnSet
}

// NewSieve gives nil if there is nothing to sift by.
func NewSieve(scan *plan.Scan) *Sieve {
	s := &Sieve{condition: conditionOf(scan)}
	if len(s.filter) == 0 && !slices.ContainsFunc(s.where, func(e plan.Expr) bool { return !routed(scan, e) }) {
		return nil
	}
	s.reads = s.origins(withColumns(s.split, slices.Concat(s.where, s.filter)...))
	return s
}

// routed guesses whether a conjunct is one that the scan's probes restate.
func routed(scan *plan.Scan, e plan.Expr) bool {
	switch e.(type) {
	case *plan.Compare, *plan.In, *plan.Quantified:
	default:
		return false
	}
	columns := withColumns(nil, e)
	return len(columns) == 1 && !slices.ContainsFunc(scan.Probes, func(p plan.Probe) bool {
		return (p.Span == nil || p.Span.Column != columns[0]) && !slices.ContainsFunc(p.Keys, func(k plan.Key) bool { return k.Column == columns[0] })
	})
}

// A stretch is sifted in pieces of so many changes.
const pieceWords, pieceChanges = 16, 16 * 64

// piece has a bit for each change that is kept.
type piece [pieceWords]uint64

// Sifted is what a sieve keeps of a stretch.
type Sifted struct{ pieces []atomic.Pointer[piece] }

// Sift gives nil unless another scan has asked the same of the stretch, since one is better off by
// itself. It evaluates in env, which has the scan's arguments, whatever no other user has finished.
func (s *Sieve) Sift(stretch match.Stretch, env *plan.Env, caller Caller) (*Sifted, error) {
	b := s.bind(env.Args)
	if b.private {
		return nil, nil
	}
	sifted, _ := stretch.Shared(string(b.text), func() any {
		return &Sifted{pieces: make([]atomic.Pointer[piece], (stretch.Len()+pieceChanges-1)/pieceChanges)}
	}).(*Sifted)
	for i := 0; sifted != nil && i < len(sifted.pieces); i++ {
		if sifted.pieces[i].Load() != nil {
			continue
		}
		kept := s.siftPiece(stretch, i*pieceChanges, env)
		if err := env.Meter.Err(); err != nil { // It would have made the rows seem to fail.
			return nil, err
		}
		if kept == nil {
			return nil, nil
		}
		sifted.pieces[i].Store(kept)
		if err := caller.Worked(min(pieceChanges, stretch.Len()-i*pieceChanges), false); err != nil {
			return nil, err
		}
	}
	return sifted, nil
}

// siftPiece keeps the changes with a row that passes or fails. Of those with Dropped rows it keeps one
// for each different thing that a policy can see in them, so that its errors are still raised. It
// gives up once the caller has had its time.
func (s *Sieve) siftPiece(stretch match.Stretch, start int, env *plan.Env) *piece {
	var key []byte
	var values []value.Value
	kept, dropped := new(piece), map[string]bool{}
	matters := func(row value.Row, isNew bool) bool {
		if row == "" {
			return false
		}
		env.Row = s.scan.Derived.Extend(row)
		verdict := s.judge(env)
		if verdict != Dropped || !isNew { // An old row has met the policy before.
			return verdict == Passed || verdict == Failed
		}
		values = s.appendSplit(values[:0], env.Row)
		if key = value.AppendRow(key[:0], values); dropped[string(key)] {
			return false
		}
		dropped[string(key)] = true
		return true
	}
	for i := range min(pieceChanges, stretch.Len()-start) {
		if env.Meter.Overdue() {
			return nil
		}
		c := &stretch.Changes()[stretch.Number(start+i)]
		if same := c.Same.Covers(s.reads); matters(c.New, !same) || !same && matters(c.Old, false) {
			kept[i/64] |= 1 << (i % 64)
		}
	}
	return kept
}

// Len counts the changes that are kept.
func (s *Sifted) Len() (n int) {
	for i := range s.pieces {
		for _, word := range s.pieces[i].Load() {
			n += bits.OnesCount64(word)
		}
	}
	return n
}

// Kept yields the places in the stretch of the changes that are kept.
func (s *Sifted) Kept(yield func(int) bool) {
	for i := range s.pieces {
		for j, word := range s.pieces[i].Load() {
			for ; word != 0; word &= word - 1 {
				if !yield(i*pieceChanges + j*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
