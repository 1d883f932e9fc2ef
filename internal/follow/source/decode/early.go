package decode

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// The messages that protocol version 2 adds, to send a transaction in blocks before it commits.
const (
	messageStreamStart  = 'S'
	messageStreamStop   = 'E'
	messageStreamCommit = 'c'
	messageStreamAbort  = 'A'
)

// xidHeader is the length of a message's kind and a transaction ID.
const xidHeader = 5

// earlyChunkBytes takes the place of chunkBytes while an early transaction is in memory. The tables then prepare for a
// block while it arrives, and the commits that follow it wait only for its last piece.
const earlyChunkBytes = 32 << 10

// earlyTransaction is one that is being sent before its commit. Its entry is the same as if it had
// been sent whole.
type earlyTransaction struct {
	transaction
	// began is the position of its first change.
	began lsn.Position
	// size covers all changes, and starts has what it was before each subtransaction's first message.
	size   extent
	starts map[uint32]extent
	lastID uint32
	// receiptsAt has the number of changes before each receipt. PostgreSQL does not say which subtransaction's one is.
	receiptsAt []int
	// receiptsFrom becomes Omissions.ReceiptsFrom.
	receiptsFrom lsn.Position
	blockStart   blockStart
	// tally is that of the last message with a heartbeat's prefix.
	tally Tally
}

type extent struct {
	// beats counts those of the changes that have a heartbeat's prefix.
	bytes, changes, beats int
	digest                uint64
}

// sentFrom takes an unknown start to be before any migration.
func (t *earlyTransaction) sentFrom() lsn.Position { return max(t.began, 1) }

// takeBack drops a subtransaction's changes and receipts. All that follow them are from subtransactions of that one.
func (t *earlyTransaction) takeBack(id uint32) {
	if start, ok := t.starts[id]; ok {
		t.keep(start.changes)
		maps.DeleteFunc(t.starts, func(_ uint32, at extent) bool { return at.bytes >= start.bytes })
		t.size, t.digest, t.lastID = start, start.digest, 0
	}
	// A receipt between the last change that stays and the first that went may be on either side of the savepoint.
	kept, unsure := slices.BinarySearch(t.receiptsAt, t.size.changes)
	t.receiptsAt, t.receipts = t.receiptsAt[:kept], receipts{t.receipts.ids[:kept], t.receipts.missing || unsure}
}

// EarlyBytes is about the memory of the transactions that have not ended, as of their last blocks.
func (d *Decoder) EarlyBytes() int { return d.earlyBytes }

// OpenBytes is the size of all messages of the transactions that have not ended.
func (d *Decoder) OpenBytes() int { return d.tx.bytes + d.earlySent }

// Arriving gives the transaction whose block is arriving, with its Commit.SentFrom and its size so far.
// The size is zero between blocks, and while it has no changes.
func (d *Decoder) Arriving() (transaction uint32, sentFrom lsn.Position, bytes int) {
	if d.block == nil || d.block.size.changes == 0 {
		return 0, 0, 0
	}
	return d.block.id, d.block.sentFrom(), d.block.size.bytes
}

// These are about the memory for a receipt, a subtransaction's start, and a run on a shelf.
const receiptBytes, startBytes, runBytes = 24, 64, 384

func (d *Decoder) countEarlyBytes() {
	d.earlyBytes, d.earlySent = 0, 0
	for _, tx := range d.early {
		d.earlyBytes += tx.heldBytes + receiptBytes*len(tx.receiptsAt) + startBytes*len(tx.starts) + runBytes*len(tx.runs)
		d.earlySent += tx.bytes
	}
}

// feedStream takes a message that starts a block, or ends a transaction that was sent in blocks.
func (d *Decoder) feedStream(message []byte) (*Commit, error) {
	if len(message) <= xidHeader {
		return nil, errMalformed
	}
	id, rest := binary.BigEndian.Uint32(message[1:]), message[xidHeader:]
	if first := rest[0] == 1; message[0] == messageStreamStart && first {
		d.early[id] = &earlyTransaction{
			transaction: transaction{id: id, offer: d.offer, shelving: d.tx.shelving, digests: d.tx.digests, relations: map[uint32]*relation{}},
			began:       d.sentFrom, starts: map[uint32]extent{},
		}
		d.open = slices.Collect(maps.Keys(d.early))
	}
	tx := d.early[id]
	switch {
	case tx == nil && message[0] == messageStreamAbort:
		return nil, nil // PostgreSQL also says so of some that it has not sent.
	case tx == nil, message[0] == messageStreamAbort && len(rest) < 4:
		return nil, errMalformed
	case message[0] == messageStreamStart:
		d.block, tx.blockStart = tx, blockStart{d.sentFrom, len(tx.receiptsAt)}
		tx.dormant = d.rival != nil && d.rival.Drafts(id)
		if d.earlyBytes > crowdShare*tx.maxHeldBytes {
			tx.startShelf()
		}
		return nil, nil
	}
	defer d.countEarlyBytes()
	if message[0] == messageStreamAbort && binary.BigEndian.Uint32(rest) != id {
		tx.takeBack(binary.BigEndian.Uint32(rest))
		return nil, nil
	}
	delete(d.early, id)
	d.open = slices.Collect(maps.Keys(d.early))
	if message[0] == messageStreamCommit {
		d.committed.take(&tx.receipts)
	}
	// One without changes would not have been sent at its commit, and all readers must agree on that.
	if message[0] == messageStreamAbort || tx.size.changes == 0 {
		return nil, nil
	}
	tx.repeated = d.rival != nil && len(rest) >= commitBytes && d.rival.Passed(lsn.Position(binary.BigEndian.Uint64(rest[1:])))
	c, err := d.commit(&tx.transaction, rest)
	if c != nil && !tx.repeated {
		c.SentFrom = tx.sentFrom()
	}
	return c, err
}

// feedBlock takes a message inside a block.
func (d *Decoder) feedBlock(message []byte) error {
	tx := d.block
	switch {
	case message[0] == messageStreamStop:
		d.block = nil
		tx.noteBlock(d.sentFrom)
		tx.endRun(d.catalog.Load())
		d.countEarlyBytes()
		return nil
	case message[0] == messageOrigin:
		// It is written together with the first block's start, and only the last message of a write has a position.
		tx.began = cmp.Or(tx.began, d.sentFrom)
		return d.add(&tx.transaction, message)
	case message[0] == messageType:
		return d.add(&tx.transaction, message)
	case len(message) < xidHeader:
		return errMalformed
	}
	if id := binary.BigEndian.Uint32(message[1:]); id != tx.lastID {
		if _, ok := tx.starts[id]; !ok {
			tx.starts[id] = tx.size
		}
		tx.lastID = id
	}
	// For a moment its end is the message as it would have been sent at the commit. A copy could be huge.
	plain := message[xidHeader-1:]
	last := plain[0]
	plain[0] = message[0]
	err := d.add(&tx.transaction, plain)
	if message[0] == messageLogical && tx.count > tx.size.changes {
		_, text := readMessage(string(plain[:min(len(plain), headBytes)]))
		tx.tally, tx.size.beats = Tally{}, tx.size.beats+1
		tx.tally.read(text)
	}
	plain[0] = last
	tx.size = extent{tx.size.bytes + len(message), tx.count, tx.size.beats, tx.digest}
	if len(tx.receipts.ids) > len(tx.receiptsAt) {
		tx.receiptsAt = append(tx.receiptsAt, tx.count)
	}
	if tx.shelf == nil && len(tx.messages) >= earlyChunkBytes {
		tx.endRun(d.catalog.Load())
	}
	return err
}
