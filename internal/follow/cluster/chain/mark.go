// Package chain links the primary's commits into batches that can be relayed and stored. Each batch
// names the commit before it and carries a running hash, so a gap or a fork is always seen.
package chain

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Mark is a place in a chain. Equal marks have equal commits before them.
//
// A commit is identified by its position and its timestamp. The position alone is not enough,
// because a primary that is restored to its past uses the same positions again. The rows are left
// out so that a new reader can recognise a commit without the catalog of that time.
//
// The hash also covers which reader put doubts or copies into which commits. Two readers' accounts of
// the same commits are each right, but a chain that starts with one and ends with the other may not be.
type Mark struct {
	Position lsn.Position
	// CommitMicros is the timestamp of the commit at Position. It is zero at an origin.
	CommitMicros int64
	Hash         uint64
}

// Origin is the mark of a history's first copy.
func Origin(history lsn.History, position lsn.Position) Mark {
	return Mark{Position: position, Hash: uint64(history)}
}

// IsOrigin reports whether no commit comes before the mark.
func (m Mark) IsOrigin() bool { return m.CommitMicros == 0 }

func (m Mark) next(item Item) Mark {
	var buffer [24]byte
	binary.LittleEndian.PutUint64(buffer[:], m.Hash^item.reader)
	binary.LittleEndian.PutUint64(buffer[8:], uint64(item.Position))
	binary.LittleEndian.PutUint64(buffer[16:], uint64(item.CommitMicros))
	return Mark{item.Position, item.CommitMicros, xxhash.Sum64(buffer[:])}
}

// Proof says that a position covers every commit that the primary had made at some moment.
type Proof struct {
	History  lsn.History
	Position lsn.Position
	// At is that moment, on the clock of the node that holds the proof.
	At time.Duration
}
