package decode

import (
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// maxReceipts bounds those of one entry. Any login can send them.
const maxReceipts = 1 << 16

// receipts collects the IDs of one transaction, or of those that wait for an entry.
//
// A commit with a receipt and no published change makes no entry, because readers of all releases must agree on
// which commits do. Its receipt goes with the next entry, and a client's wait brings a heartbeat forward.
type receipts struct {
	ids     []receipt.ID
	missing bool
}

func (r *receipts) add(ids ...receipt.ID) {
	room := maxReceipts - len(r.ids)
	r.ids, r.missing = append(r.ids, ids[:min(len(ids), room)]...), r.missing || len(ids) > room
}

// take empties other into r.
func (r *receipts) take(other *receipts) {
	if len(r.ids) == 0 {
		r.ids = other.ids
	} else {
		r.add(other.ids...)
	}
	r.missing, *other = r.missing || other.missing, receipts{}
}

// giveTo empties r into an entry.
func (r *receipts) giveTo(e *entry.Entry) {
	e.Receipts, e.ReceiptsMissing, *r = r.ids, r.missing, receipts{}
}
