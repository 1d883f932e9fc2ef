package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The messages of pgoutput's protocol version 1.
const (
	messageBegin    = 'B'
	messageCommit   = 'C'
	messageRelation = 'R'
	messageInsert   = 'I'
	messageUpdate   = 'U'
	messageDelete   = 'D'
	messageTruncate = 'T'
	messageType     = 'Y'
	messageOrigin   = 'O'
	messageLogical  = 'M'
)

// changeHeader is the length of a change's kind and relation ID.
const changeHeader = 5

// commitBytes is the length of a commit's fields: flags, the record's start, its end, and the time.
const commitBytes = 25

// Decoder builds commits from a stream of pgoutput messages.
type Decoder struct {
	head  lsn.Position
	offer func(*entry.Part)
	// catalog is what rows are decoded under. The stand-in's log has each new one. On PostgreSQL it
	// is a guess, since the catalog may have changed unseen.
	catalog   atomic.Pointer[catalog.Catalog]
	relations map[uint32]*relation
	// described has the last two relations that were described since a change.
	described [2]*relation

	// tx is the transaction that is being read, if begun is set.
	tx    transaction
	begun bool

	// committed has the receipts of the commits since the last entry.
	committed receipts

	// early has the transactions that are being sent before their commits, by ID. Inside a block of
	// one, block is that one.
	early map[uint32]*earlyTransaction
	block *earlyTransaction
	// open lists the keys of early.
	open []uint32
	// earlyBytes is the memory that they take, and earlySent the size of their messages.
	earlyBytes, earlySent int
	// sentFrom is the position that Vet was last given.
	sentFrom lsn.Position

	// rival is nil if there is none. repeat stands for each commit that it has passed on already.
	rival  Rival
	repeat Commit
}

// NewDecoder decodes the commits after head, where cat was the catalog. The stream may begin
// earlier. Entries up to head have no Ops, because the catalog of their time is not known.
// Unless offer is nil, large entries have Parts, and it gets each as soon as it is made.
func NewDecoder(head lsn.Position, cat *catalog.Catalog, offer func(*entry.Part)) *Decoder {
	d := &Decoder{head: head, offer: offer, relations: map[uint32]*relation{}, tx: transaction{offer: offer}, early: map[uint32]*earlyTransaction{}}
	d.Expect(cat)
	return d
}

// Expect gives the catalog that later commits will probably be resolved under. Any goroutine may call it.
func (d *Decoder) Expect(cat *catalog.Catalog) { d.catalog.Store(cat) }

// Feed takes the next message, which it does not keep, and returns a commit if that was its end.
// After an error the Decoder must not be used.
func (d *Decoder) Feed(message []byte) (*Commit, error) {
	if len(message) == 0 {
		return nil, errMalformed
	}
	if d.block != nil {
		return nil, d.feedBlock(message)
	}
	switch message[0] {
	case messageStreamStart, messageStreamCommit, messageStreamAbort:
		return d.feedStream(message)
	case messageBegin:
		return nil, d.begin(message)
	case messageCommit:
		d.committed.take(&d.tx.receipts)
		d.begun = false
		if !d.tx.matters && d.catalog.Load().OnPostgreSQL() {
			return nil, nil
		}
		return d.commit(&d.tx, message[1:])
	}
	return nil, d.add(&d.tx, message)
}

// Amid reports whether more of a transaction or a block is sure to follow at once.
func (d *Decoder) Amid() bool { return d.block != nil || d.begun }

// begin reads where the commit record starts, which is before head exactly if it ends by then.
func (d *Decoder) begin(message []byte) error {
	// The fields are the record's start, the time, and the transaction's ID.
	if len(message) < 21 {
		return errMalformed
	}
	d.begun, d.tx.matters, d.tx.replicated = true, false, false
	d.tx.id = binary.BigEndian.Uint32(message[17:])
	recordAt := lsn.Position(binary.BigEndian.Uint64(message[1:]))
	d.tx.known, d.tx.repeated = recordAt < d.head, d.rival != nil && d.rival.Passed(recordAt)
	return nil
}

// add takes a message from inside a transaction.
func (d *Decoder) add(tx *transaction, message []byte) error {
	switch message[0] {
	case messageInsert, messageUpdate, messageDelete:
		if len(message) < changeHeader {
			return errMalformed
		}
		id := binary.BigEndian.Uint32(message[1:])
		if first := d.described[0]; first != nil && first.table == catalog.TableID(id) {
			first.standsFor = d.described[1].table
		}
		return d.addChange(tx, id, message)
	case messageTruncate:
		return d.truncate(tx, message)
	case messageRelation:
		r := reader{rest: string(message[1:])}
		id, rel := readRelation(&r, d.catalog.Load().OnPostgreSQL())
		d.described = [2]*relation{d.described[1], rel}
		// Others may use it meanwhile. PostgreSQL describes a table again after DDL, also if that is undone.
		d.relations[id] = rel
		if tx.relations != nil {
			tx.relations[id] = rel
		}
		return r.err
	case messageOrigin:
		tx.replicated = true
		return nil
	case messageLogical:
		d.addMessage(tx, message)
		return nil
	case messageType:
		return nil
	}
	return fmt.Errorf("%w: kind %q", errMalformed, message[0])
}

func (d *Decoder) addChange(tx *transaction, id uint32, message []byte) error {
	d.described = [2]*relation{}
	rel := tx.relations[id]
	if rel == nil {
		rel = d.relations[id]
	}
	if rel == nil {
		return fmt.Errorf("%w: relation %d was not described", errMalformed, id)
	}
	tx.matters = true
	if !tx.known || rel.own == controlTable {
		tx.add(rel, message, d.catalog.Load())
	} else if tx.digests {
		tx.digest = nextDigest(tx.digest, rel, message)
	}
	return nil
}

// truncate adds a change without a message for each table.
func (d *Decoder) truncate(tx *transaction, message []byte) error {
	r := reader{rest: string(message[1:])}
	count := r.number(4)
	r.byte() // options
	for ; count > 0 && r.err == nil; count-- {
		if err := d.addChange(tx, uint32(r.number(4)), nil); err != nil {
			return errors.Join(err, r.err)
		}
	}
	return r.err
}

func (d *Decoder) commit(tx *transaction, fields []byte) (*Commit, error) {
	if len(fields) < commitBytes {
		return nil, errMalformed
	}
	cat, c := d.catalog.Load(), &d.repeat
	if tx.repeated {
		c.Transaction, c.Digest, tx.digest = tx.id, tx.digest, 0
	} else {
		c = tx.finish(cat)
	}
	d.committed.giveTo(c.Entry)
	c.Open = d.open
	c.RecordAt = lsn.Position(binary.BigEndian.Uint64(fields[1:]))
	c.Position = lsn.Position(binary.BigEndian.Uint64(fields[9:]))
	c.CommitMicros = int64(binary.BigEndian.Uint64(fields[17:])) + value.EpochSeconds*value.Second
	if tx.repeated {
		return c, nil
	}
	if c.Position <= d.head {
		c.keepOnlyBeats()
	}
	after, err := c.resolve(cat)
	if after != cat {
		d.Expect(after)
	}
	return c, err
}
