package decode

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Rival gets commits from Drafts too, and usually before a Decoder does.
type Rival interface {
	// Passed reports whether it has had the commit whose record starts at a position. The decoder then gives a Commit with only
	// the transaction, the positions, the time and the digest, which is valid until the next message.
	Passed(recordAt lsn.Position) bool
	// Drafts reports whether a large draft has a transaction. Its blocks are then not decoded before they are needed.
	Drafts(transaction uint32) bool
}

// Race gives the decoder a rival. It precedes Feed.
func (d *Decoder) Race(rival Rival) {
	d.rival, d.tx.digests, d.repeat.Entry = rival, true, new(entry.Entry)
}

// MakeDigests has each Commit get one, also without a rival. It precedes Feed.
func (d *Decoder) MakeDigests() { d.tx.digests = true }

func nextDigest(digest uint64, rel *relation, message []byte) uint64 {
	const odd = 0x9E3779B97F4A7C15
	return (bits.RotateLeft64(digest, 29) ^ rel.digest ^ xxhash.Sum64(message)) * odd
}

func (rel *relation) describedDigest() uint64 {
	flag := func(set bool) byte {
		if set {
			return 1
		}
		return 0
	}
	text := []byte{flag(rel.sendsOldRows)}
	for _, c := range rel.columns {
		text = binary.BigEndian.AppendUint32(append(append(text, c.name...), 0, flag(c.inKey)), c.typ)
	}
	return xxhash.Sum64(text)
}
