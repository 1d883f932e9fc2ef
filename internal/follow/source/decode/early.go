package decode

import (
	"encoding/binary"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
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

// earlyTransaction is one that is being sent before its commit.
//
// Its blocks are decoded as they arrive, on the guess that it only changes rows, under the present
// catalog, and takes nothing back. The messages are kept too. If the guess fails, they are decoded at
// the commit as any other transaction's are, so the entry is the same however it was sent.
type earlyTransaction struct {
	// guess is nil once it has failed.
	guess   *transaction
	catalog *catalog.Catalog
	// began is the position of its first change.
	began lsn.Position
	// pages holds the messages without their IDs, each after its length.
	pages [][]byte
	// size covers all messages, and starts has what it was before each subtransaction's first.
	size   extent
	starts map[uint32]extent
	lastID uint32
}

type extent struct{ bytes, changes int }

// keep returns the message as it would have been sent at the commit.
func (t *earlyTransaction) keep(message []byte) []byte {
	if id := binary.BigEndian.Uint32(message[1:]); id != t.lastID {
		if _, ok := t.starts[id]; !ok {
			t.starts[id] = t.size
		}
		t.lastID = id
	}
	// The length takes the room of the ID.
	if n := len(t.pages); n == 0 || cap(t.pages[n-1])-len(t.pages[n-1]) < len(message) {
		t.pages = append(t.pages, make([]byte, 0, max(len(message), min(t.size.bytes, chunkBytes))))
	}
	page := &t.pages[len(t.pages)-1]
	*page = binary.BigEndian.AppendUint32(*page, uint32(len(message)-4))
	start := len(*page)
	*page = append(append(*page, message[0]), message[xidHeader:]...)
	t.size.bytes += len(message)
	return (*page)[start:]
}

// takeBack drops a subtransaction's messages. All that follow them are from subtransactions of that one.
func (t *earlyTransaction) takeBack(id uint32) {
	start, ok := t.starts[id]
	if !ok {
		return
	}
	for excess := t.size.bytes - start.bytes; excess > 0; {
		last := len(t.pages) - 1
		cut := min(excess, len(t.pages[last]))
		if t.pages[last], excess = t.pages[last][:len(t.pages[last])-cut], excess-cut; len(t.pages[last]) == 0 {
			t.pages = slices.Delete(t.pages, last, last+1)
		}
	}
	for other, at := range t.starts {
		if at.bytes >= start.bytes {
			delete(t.starts, other)
		}
	}
	t.size, t.guess, t.lastID = start, nil, 0
}

// EarlyBytes is the size of the messages that are kept of transactions that have not ended.
func (d *Decoder) EarlyBytes() int { return d.earlyBytes }

// feedStream takes a message that starts a block, or ends a transaction that was sent in blocks.
func (d *Decoder) feedStream(message []byte) (*entry.Entry, error) {
	if len(message) <= xidHeader {
		return nil, errMalformed
	}
	id, rest := binary.BigEndian.Uint32(message[1:]), message[xidHeader:]
	if first := rest[0] == 1; message[0] == messageStreamStart && first {
		d.early[id] = &earlyTransaction{guess: &transaction{offer: d.tx.offer}, catalog: d.catalog, began: d.sentFrom, starts: map[uint32]extent{}}
	}
	tx := d.early[id]
	switch {
	case tx == nil && message[0] == messageStreamAbort:
		return nil, nil // PostgreSQL also says so of some that it has not sent.
	case tx == nil, message[0] == messageStreamAbort && len(rest) < 4:
		return nil, errMalformed
	case message[0] == messageStreamStart:
		d.block = tx
		return nil, nil
	}
	d.earlyBytes -= tx.size.bytes
	if message[0] == messageStreamAbort && binary.BigEndian.Uint32(rest) != id {
		tx.takeBack(binary.BigEndian.Uint32(rest))
		d.earlyBytes += tx.size.bytes
		return nil, nil
	}
	delete(d.early, id)
	// One without changes would not have been sent at its commit, and all readers must agree on that.
	if message[0] == messageStreamAbort || tx.size.changes == 0 {
		return nil, nil
	}
	return d.commitEarly(tx, id, rest)
}

func (d *Decoder) commitEarly(tx *earlyTransaction, id uint32, fields []byte) (*entry.Entry, error) {
	if len(fields) < commitBytes {
		return nil, errMalformed
	}
	d.known = lsn.Position(binary.BigEndian.Uint64(fields[9:])) <= d.head
	if tx.guess != nil && tx.catalog == d.catalog && !d.known {
		return d.commit(tx.guess, id, fields)
	}
	for i, page := range tx.pages {
		for tx.pages[i] = nil; len(page) > 0; {
			end := 4 + binary.BigEndian.Uint32(page)
			if _, err := d.Feed(page[4:end]); err != nil {
				return nil, err
			}
			page = page[end:]
		}
	}
	return d.commit(&d.tx, id, fields)
}

// feedBlock takes a message inside a block.
func (d *Decoder) feedBlock(message []byte) error {
	tx := d.block
	switch {
	case message[0] == messageStreamStop:
		if d.block = nil; tx.guess != nil {
			tx.guess.endChunk()
		}
		return nil
	case message[0] == messageOrigin, message[0] == messageType:
		return nil
	case len(message) < xidHeader+changeHeader-1:
		return errMalformed
	}
	d.earlyBytes += len(message)
	switch message = tx.keep(message); message[0] {
	case messageRelation:
		// Others may use it meanwhile. PostgreSQL describes a table again after DDL, also if that is undone.
		return d.describe(message)
	case messageInsert, messageUpdate, messageDelete:
		if rel := d.relations[binary.BigEndian.Uint32(message[1:])]; tx.guess != nil &&
			(rel == nil || rel.own != "" || tx.catalog != d.catalog || d.addChange(tx.guess, rel, message) != nil) {
			tx.guess = nil
		}
	case messageTruncate:
		tx.guess = nil
	default:
		return errMalformed
	}
	tx.size.changes++
	return nil
}
