package decode

import (
	"encoding/binary"

	"github.com/fanlight/fanlight/internal/entry"
)

// The messages that protocol version 2 adds, to send a transaction in blocks before it commits.
// Blocks are decoded as they arrive. That is right only if they change nothing but rows of tables
// whose definitions stand until the commit, and have no subtransactions. The stand-in's are such.
const (
	messageStreamStart  = 'S'
	messageStreamStop   = 'E'
	messageStreamCommit = 'c'
	messageStreamAbort  = 'A'
)

// xidHeader is the length of a message's kind and a transaction ID.
const xidHeader = 5

// feedStream takes a message that starts a block, or ends a transaction that was sent in blocks.
func (d *Decoder) feedStream(message []byte) (*entry.Entry, error) {
	if len(message) <= xidHeader {
		return nil, errMalformed
	}
	xid, rest := binary.BigEndian.Uint32(message[1:]), message[xidHeader:]
	if first := rest[0] == 1; message[0] == messageStreamStart && first {
		d.early[xid] = &transaction{offer: d.tx.offer}
	}
	tx := d.early[xid]
	switch {
	case tx == nil:
		return nil, errMalformed
	case message[0] == messageStreamStart:
		d.block = tx
		return nil, nil
	case message[0] == messageStreamAbort && string(rest) != string(message[1:xidHeader]):
		return nil, errMalformed // It names a subtransaction.
	}
	delete(d.early, xid)
	if message[0] == messageStreamAbort {
		return nil, nil
	}
	e, err := d.commit(tx, xid, rest)
	if err == nil && e.Position <= d.head {
		e.Ops, e.Parts = nil, nil
	}
	return e, err
}

// feedBlock takes a message inside a block.
func (d *Decoder) feedBlock(message []byte) error {
	if message[0] == messageStreamStop {
		d.block.endChunk()
		d.block = nil
		return nil
	}
	if len(message) < xidHeader+changeHeader-1 {
		return errMalformed
	}
	d.plain = append(append(d.plain[:0], message[0]), message[xidHeader:]...)
	switch message[0] {
	case messageRelation:
		return d.describe(d.plain)
	case messageInsert, messageUpdate, messageDelete:
		rel, err := d.relation(binary.BigEndian.Uint32(d.plain[1:]))
		if err != nil || rel.own != "" {
			return errMalformed
		}
		return d.addChange(d.block, rel, d.plain)
	}
	return errMalformed
}
