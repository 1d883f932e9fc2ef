package txn

import (
	"github.com/fanlight/fanlight/internal/lab/primary/storage"
)

// sendAhead lets streams have the transaction's changes, whenever there are enough for a block.
func (tx *Tx) sendAhead() {
	if len(tx.writes.Ops()) < storage.BlockOps {
		return
	}
	if tx.ahead == nil {
		tx.ahead = tx.storage.StartAhead()
	}
	if tx.checkAhead(); !tx.ahead.Withdrawn() && len(tx.writes.Ops())-tx.ahead.Ops() >= storage.BlockOps {
		tx.ahead.Add(tx.writes.Logged(tx.ahead.Ops(), tx.storage.Catalog()))
	}
}

// checkAhead withdraws the blocks unless they are the start of a transaction that only changes the
// rows of users' tables. A reader can decode those before it knows their place in the log.
func (tx *Tx) checkAhead() {
	if tx.ahead != nil && (tx.reshaped || tx.wroteBuiltIn || len(tx.writes.Ops()) < tx.ahead.Ops()) {
		tx.ahead.Withdraw()
	}
}
