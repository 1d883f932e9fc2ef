package decode

import (
	"cmp"
	"encoding/binary"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// wideBlockBytes is less log than 4,096 changes take.
const wideBlockBytes = 16 << 10

// Omissions is what a commit may hold although it was rolled back.
//
// PostgreSQL 15 to 18 omit the rollback of a subtransaction if they have sent over 4,096 of its changes early
// from their disk. Those may all be of tables that are not published.
type Omissions struct {
	Transaction uint32
	// Subtransactions are those with messages. The caller must ask how they ended.
	Subtransactions []uint32
	// ReceiptsFrom, unless zero, is the start of the first block that has a receipt and room for so many changes.
	// A receipt does not name its subtransaction.
	ReceiptsFrom lsn.Position
	// OnlyBeat is set if nothing but a message with a heartbeat's prefix would make an entry of it. That does not
	// name its subtransaction either, so it may have been rolled back unless it is the cluster's own.
	OnlyBeat *Tally
}

// Vet takes a message of PostgreSQL's before Feed does, with the position that it came with. The result is empty
// unless that is the commit of a transaction which was sent early.
func (d *Decoder) Vet(message []byte, position lsn.Position) (o Omissions) {
	d.sentFrom = position
	if len(message) < xidHeader || message[0] != messageStreamCommit {
		return o
	}
	o.Transaction = binary.BigEndian.Uint32(message[1:])
	if tx := d.early[o.Transaction]; tx != nil {
		o.ReceiptsFrom = tx.receiptsFrom
		if tx.size.beats > 0 && tx.size.beats == tx.size.changes {
			o.OnlyBeat = &tx.tally
		}
		for id := range tx.starts {
			if id != o.Transaction {
				o.Subtransactions = append(o.Subtransactions, id)
			}
		}
	}
	return o
}

// blockStart is the state of a transaction before its newest block.
type blockStart struct {
	position lsn.Position
	receipts int
}

// noteBlock takes the position of a block's last change.
func (t *earlyTransaction) noteBlock(end lsn.Position) {
	if start := max(t.blockStart.position, t.sentFrom()); len(t.receiptsAt) > t.blockStart.receipts && end >= start+wideBlockBytes {
		t.receiptsFrom = cmp.Or(t.receiptsFrom, start)
	}
}
