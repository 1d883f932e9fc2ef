package chain

import (
	"encoding/binary"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// A body begins with its entries' receipts. Entries are found from the body's end, so release 0.3.0 stores and relays
// that list without seeing it. Its own reader writes none, and those entries' receipts are not known.
//
// The list is receiptsMark, with which no entry begins. Then each entry that has receipts or lacks some has its position,
// 1 if it lacks some, and a field of IDs. A zero ends it.
const receiptsMark = 0

const idBytes = len(receipt.ID{})

func appendReceipts(dst []byte, entries []*entry.Entry) []byte {
	dst = append(dst, receiptsMark)
	for _, e := range entries {
		var missing byte
		if e.ReceiptsMissing {
			missing = 1
		} else if len(e.Receipts) == 0 {
			continue
		}
		dst = append(binary.AppendUvarint(dst, uint64(e.Position)), missing)
		dst = binary.AppendUvarint(dst, uint64(idBytes*len(e.Receipts)))
		for i := range e.Receipts {
			dst = append(dst, e.Receipts[i][:]...)
		}
	}
	return append(dst, 0)
}

// readReceipts gives entries their receipts from what is before them in a body. That may list entries which were cut off.
// It returns what follows the list.
func readReceipts(front []byte, entries []*entry.Entry) ([]byte, error) {
	if len(front) == 0 || front[0] != receiptsMark {
		for _, e := range entries {
			e.ReceiptsMissing = true
		}
		return nil, nil
	}
	d := decoder{rest: front[1:]}
	for position := lsn.Position(d.number()); position != 0 && !d.failed; position = lsn.Position(d.number()) {
		missing, ids := d.number() == 1, d.field()
		for len(entries) > 0 && entries[0].Position < position {
			entries = entries[1:]
		}
		if d.failed = d.failed || len(ids)%idBytes != 0; d.failed || len(entries) == 0 || entries[0].Position != position {
			continue
		}
		entries[0].ReceiptsMissing = missing
		for id := range slices.Chunk(ids, idBytes) {
			entries[0].Receipts = append(entries[0].Receipts, receipt.ID(id))
		}
	}
	if d.failed {
		return nil, ErrMalformed
	}
	return d.rest, nil
}
