package decode

import (
	"encoding/binary"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Vet takes a message of PostgreSQL's before Feed does, with the position that it came with.
//
// PostgreSQL 15 to 18 omit the rollback of a subtransaction whose changes they have sent early from their
// disk. So for a commit, Vet gives the subtransactions that it holds messages of, and the caller must ask
// how they ended.
func (d *Decoder) Vet(message []byte, position lsn.Position) (unsure []uint32) {
	d.sentFrom = position
	if len(message) < xidHeader || message[0] != messageStreamCommit {
		return nil
	}
	id := binary.BigEndian.Uint32(message[1:])
	if tx := d.early[id]; tx != nil {
		for other := range tx.starts {
			if other != id {
				unsure = append(unsure, other)
			}
		}
	}
	return unsure
}
