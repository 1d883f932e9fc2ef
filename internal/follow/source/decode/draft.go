package decode

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Table is what a Relation message says of one of PostgreSQL's tables.
type Table struct{ relation relation }

// NewTable makes one without columns.
func NewTable(id catalog.TableID, sendsOldRows bool) *Table {
	t := &Table{relation{table: id, sendsOldRows: sendsOldRows}}
	t.relation.digest = t.relation.describedDigest()
	return t
}

// AddColumn adds the next column that is sent.
func (t *Table) AddColumn(name string, typ uint32, inKey bool) {
	t.relation.columns = append(t.relation.columns, sentColumn{name, typ, inKey})
	t.relation.digest = t.relation.describedDigest()
}

// Draft collects a transaction or a subtransaction from messages that were not sent, but made as PostgreSQL would.
// It gives the commit that a Decoder would, and its runs are decoded and offered in the same way. It keeps all in memory.
type Draft struct {
	decoder *Decoder
	tx      transaction
	// positions has one for each change.
	positions []lsn.Position
}

// NewDraft may be called beside Feed, and so may a draft's methods.
func (d *Decoder) NewDraft() *Draft {
	return &Draft{decoder: d, tx: transaction{offer: d.offer, digests: true}}
}

// Bytes is the size of its messages.
func (d *Draft) Bytes() int { return d.tx.bytes }

// Large reports whether it is being decoded in the background.
func (d *Draft) Large() bool { return d.tx.workers != nil }

// Empty reports whether its commit would make no entry.
func (d *Draft) Empty() bool { return d.tx.count == 0 }

// HasReceipts reports whether it has any.
func (d *Draft) HasReceipts() bool { return len(d.tx.receipts.ids) > 0 }

// Change takes an Insert, Update or Delete message, which it does not keep.
func (d *Draft) Change(at lsn.Position, table *Table, message []byte) {
	d.add(at, &table.relation, message)
}

func (d *Draft) add(at lsn.Position, rel *relation, message []byte) {
	cat := d.decoder.catalog.Load()
	d.positions = append(d.positions, at)
	if d.tx.add(rel, message, cat); d.Large() && len(d.tx.messages) >= earlyChunkBytes {
		d.tx.endRun(cat)
	}
}

// Heeds reports whether logical messages with a prefix matter.
func Heeds(prefix []byte) bool {
	return string(prefix) == BeatPrefix || string(prefix) == receipt.Prefix
}

// Message takes a logical message, whose record ends at a position.
func (d *Draft) Message(end lsn.Position, prefix, text []byte) {
	message := append(append(binary.BigEndian.AppendUint64([]byte{messageLogical, 1}, uint64(end)), prefix...), 0)
	message = append(binary.BigEndian.AppendUint32(message, uint32(len(text))), text...)
	if d.decoder.addMessage(&d.tx, message); d.tx.count > len(d.positions) {
		d.positions = append(d.positions, end-1) // The next record may start there.
	}
}

// Join makes one draft of a transaction's and its subtransactions', which are used up. At most one may have receipts.
func Join(drafts []*Draft) *Draft {
	type placed struct {
		at       lsn.Position
		relation *relation
		message  string
	}
	var all []placed
	joined := drafts[0].decoder.NewDraft()
	for _, d := range drafts {
		d.tx.cut(&run{})
		positions := d.positions
		for _, r := range d.tx.runs {
			start := 0
			for i, c := range r.changes {
				all, start = append(all, placed{positions[i], c.relation, r.messages[start:c.end]}), c.end
			}
			positions = positions[len(r.changes):]
		}
		joined.tx.receipts.take(&d.tx.receipts)
	}
	slices.SortStableFunc(all, func(a, b placed) int { return cmp.Compare(a.at, b.at) })
	var message []byte
	for _, c := range all {
		message = append(message[:0], c.message...)
		joined.add(c.at, c.relation, message)
	}
	return joined
}

// Commit leaves the draft empty, for another transaction. The time is on Unix's scale.
func (d *Draft) Commit(transaction uint32, recordAt, end lsn.Position, micros int64) (*Commit, error) {
	cat := d.decoder.catalog.Load()
	d.tx.id, d.positions = transaction, d.positions[:0]
	c := d.tx.finish(cat)
	d.tx.receipts.giveTo(c.Entry)
	c.RecordAt, c.Position, c.CommitMicros = recordAt, end, micros
	_, err := c.resolve(cat)
	return c, err
}
