package decode

import (
	"encoding/binary"
	"errors"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// ErrOutdated means that PostgreSQL may print a transaction's later rows as their tables and types were
// before a migration. It would not if it sent the transaction at its commit.
var ErrOutdated = errors.New("a large transaction that was open during a migration has rolled back to a savepoint")

// Vet takes a message of PostgreSQL's before Feed does, with the position that it came with. It covers
// two faults of PostgreSQL 15 to 18 in sending a transaction before its commit.
//
// It omits the rollback of a subtransaction whose changes it has sent from its disk. So for a commit,
// Vet gives the subtransactions that it holds messages of, and the caller must ask how they ended.
//
// When it finds a subtransaction rolled back while it sends a block, it drops the rest of that block,
// and with it the notice of another session's migration. Vet gives ErrOutdated if that may have happened.
func (d *Decoder) Vet(message []byte, position lsn.Position) (unsure []uint32, err error) {
	d.sentFrom = position
	if len(message) < xidHeader+4 || message[0] != messageStreamCommit && message[0] != messageStreamAbort {
		return nil, nil
	}
	id := binary.BigEndian.Uint32(message[1:])
	switch tx := d.early[id]; {
	case tx == nil:
	case message[0] == messageStreamCommit:
		for other := range tx.starts {
			if other != id {
				unsure = append(unsure, other)
			}
		}
	case binary.BigEndian.Uint32(message[xidHeader:]) != id && tx.began < d.migrated:
		return nil, ErrOutdated
	}
	return unsure, nil
}
