// Package encode writes the engine's steps as the protocol's records.
//
// Rows may hold columns that the user must not see, such as sort keys. Every cell that this package
// writes is reached through an Output list, and a change that shows in no listed column is left out.
package encode

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// Signer makes the cursors that go with resets.
type Signer interface {
	// Cursor is empty for a subscription that is gone, whose reset is then left out.
	Cursor(reset *delivery.Reset, step *delivery.Step) string
}

// Encoder writes the records of one connection, in order. It mirrors protocol.Decoder.
type Encoder struct {
	// History, Position and CommitMicros start as they were in the hello.
	History      lsn.History
	Position     lsn.Position
	CommitMicros int64
	// Summaries has what the client held when it resumed, by subscription. They count only until its first step or progress.
	Summaries map[uint32]*protocol.Summary
	// Begun has what arrived of first results before a connection broke. Each counts until its subscription's first reset.
	Begun map[uint32]*protocol.Summary
}

// AppendStep appends a step, or nothing if the client would see no change. It counts the results
// that the step delivers, and allocates only for resets and ends, or to grow dst. Of a large step it
// leaves most for later.
func (e *Encoder) AppendStep(dst []byte, step *delivery.Step, signer Signer) (out []byte, later []Later, delivered int, err error) {
	if step.History == e.History && step.Position < e.Position {
		return dst, nil, 0, fmt.Errorf("a step at %s follows position %s", step.Position, e.Position)
	}
	before, start := *e, len(dst)
	e.Summaries = nil
	dst = e.appendStepHeader(dst, step)
	items, end := len(dst), start+promptBytes
	var left leftOut
	for i := range step.Updates {
		update := &step.Updates[i]
		size, shown := len(dst), false
		if dst, shown = left.appendEdits(appendItem(dst, protocol.ItemUpdate, update.ID), update, end-size); shown {
			dst = append(dst, protocol.EndOfList)
			delivered++
		} else {
			dst = dst[:size]
		}
	}
	for i := range step.Resets {
		reset := &step.Resets[i]
		if cursor := signer.Cursor(reset, step); cursor != "" {
			dst = left.appendReset(dst, reset, cursor, cmp.Or(before.Summaries[reset.ID], e.Begun[reset.ID]), end)
			delivered++
		}
		delete(e.Begun, reset.ID)
	}
	for _, end := range step.Ends {
		delete(e.Begun, end.ID)
		dst = protocol.AppendError(appendItem(dst, protocol.ItemEnd, end.ID), protocol.NewError(end.Err.Code, end.Err.Message, end.RetryAfter))
	}
	for _, id := range step.Stale {
		dst = appendItem(dst, protocol.ItemStale, id)
	}
	if len(dst) == items {
		*e = before
		return dst[:start], nil, 0, nil
	}
	return append(dst, protocol.EndOfList), left.list, delivered, nil
}

func (e *Encoder) appendStepHeader(dst []byte, step *delivery.Step) []byte {
	var flags byte
	if step.Replayed {
		flags |= protocol.StepReplayed
	}
	if step.First != 0 {
		flags |= protocol.StepMerged
	}
	dst = append(e.appendHistory(dst, step.History), byte(protocol.RecordStep), flags)
	dst = e.appendPosition(dst, step.Position)
	if step.First != 0 {
		dst = binary.AppendUvarint(dst, uint64(step.Position-step.First))
	}
	return e.appendTime(dst, step.CommitMicros)
}

// AppendProgress says that every result holds at a position, which covered every commit when the
// node's clock read freshAsOf. A client that is already past the position stays where it is.
func (e *Encoder) AppendProgress(dst []byte, history lsn.History, position lsn.Position, commitMicros int64, freshAsOf time.Duration) []byte {
	e.Summaries = nil
	dst = append(e.appendHistory(dst, history), byte(protocol.RecordProgress))
	if position < e.Position {
		position, commitMicros = e.Position, e.CommitMicros
	}
	dst = e.appendTime(e.appendPosition(dst, position), commitMicros)
	return binary.AppendUvarint(dst, uint64(max(freshAsOf.Milliseconds(), 0)))
}

func (e *Encoder) appendHistory(dst []byte, history lsn.History) []byte {
	if history == e.History {
		return dst
	}
	e.History, e.Position = history, 0
	return binary.LittleEndian.AppendUint64(append(dst, byte(protocol.RecordHistory)), uint64(history))
}

func (e *Encoder) appendPosition(dst []byte, position lsn.Position) []byte {
	dst = binary.AppendUvarint(dst, uint64(position-e.Position))
	e.Position = position
	return dst
}

func (e *Encoder) appendTime(dst []byte, commitMicros int64) []byte {
	dst = binary.AppendVarint(dst, commitMicros-e.CommitMicros)
	e.CommitMicros = commitMicros
	return dst
}

func appendItem(dst []byte, kind protocol.ItemKind, id uint32) []byte {
	return binary.AppendUvarint(append(dst, byte(kind)), uint64(id))
}
