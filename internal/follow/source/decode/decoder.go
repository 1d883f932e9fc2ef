package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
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
)

// changeHeader is the length of a change's kind and relation ID.
const changeHeader = 5

// commitBytes is the length of a commit's fields: flags, the record's start, its end, and the time.
const commitBytes = 25

// Decoder builds entries from a stream of pgoutput messages.
type Decoder struct {
	head      lsn.Position
	catalog   *catalog.Catalog
	relations map[uint32]*relation
	// committed is the catalog as of the last commit, and backlog says that it marks a table as being copied.
	committed *catalog.Catalog
	backlog   bool

	// These describe the transaction that is being read.
	id     uint32
	begun  bool
	known  bool // it ends at or before head
	copies bool // it is a step of a table's copy
	voids  bool // it voids a table's rows
	beat   entry.Beat
	tx     transaction

	// early has the transactions that are being sent before their commits, by ID. Inside a block of
	// one, block is that one.
	early      map[uint32]*earlyTransaction
	block      *earlyTransaction
	earlyBytes int
	// sentFrom is the position that Vet was last given. No migration has committed after migrated.
	sentFrom, migrated lsn.Position
}

// NewDecoder decodes the commits after head, where cat was the catalog. The stream may begin
// earlier. Entries up to head have no Ops, because the catalog of their time is not known.
// Unless offer is nil, large entries have Parts, and it gets each as soon as it is made.
func NewDecoder(head lsn.Position, cat *catalog.Catalog, offer func(*entry.Part)) *Decoder {
	return &Decoder{
		head: head, catalog: cat, committed: cat, backlog: len(cat.Copying()) > 0, relations: map[uint32]*relation{},
		tx: transaction{offer: offer}, early: map[uint32]*earlyTransaction{}, migrated: head,
	}
}

// Feed takes the next message, which it does not keep, and returns an entry if that was a commit.
// After an error the Decoder must not be used.
func (d *Decoder) Feed(message []byte) (*entry.Entry, error) {
	if len(message) == 0 {
		return nil, errMalformed
	}
	if d.block != nil {
		return nil, d.feedBlock(message)
	}
	switch message[0] {
	case messageStreamStart, messageStreamCommit, messageStreamAbort:
		return d.feedStream(message)
	case messageInsert, messageUpdate, messageDelete:
		return nil, d.change(message)
	case messageBegin:
		return nil, d.begin(message)
	case messageCommit:
		return d.commit(&d.tx, d.id, message[1:])
	case messageRelation:
		return nil, d.describe(message)
	case messageTruncate:
		return nil, d.truncate(message)
	case messageType, messageOrigin:
		return nil, nil
	}
	return nil, fmt.Errorf("%w: kind %q", errMalformed, message[0])
}

// Amid reports whether more of a transaction or a block is sure to follow at once.
func (d *Decoder) Amid() bool { return d.block != nil || d.begun }

func (d *Decoder) describe(message []byte) error {
	r := reader{rest: string(message[1:])}
	id, rel := readRelation(&r)
	d.relations[id] = rel
	return r.err
}

// begin reads where the commit record starts, which is before head exactly if it ends by then.
func (d *Decoder) begin(message []byte) error {
	// The fields are the record's start, the time, and the transaction's ID.
	if len(message) < 21 {
		return errMalformed
	}
	d.begun = true
	d.id = binary.BigEndian.Uint32(message[17:])
	d.known = lsn.Position(binary.BigEndian.Uint64(message[1:])) < d.head
	return nil
}

func (d *Decoder) commit(tx *transaction, id uint32, fields []byte) (*entry.Entry, error) {
	if len(fields) < commitBytes {
		return nil, errMalformed
	}
	ops, parts, err := tx.finish()
	if err != nil {
		return nil, err
	}
	e := &entry.Entry{
		Position:     lsn.Position(binary.BigEndian.Uint64(fields[9:])),
		CommitMicros: int64(binary.BigEndian.Uint64(fields[17:])) + value.EpochSeconds*value.Second,
		Ops:          ops,
		Beat:         d.beat,
		Parts:        parts,
	}
	changed := d.catalog != d.committed
	if (d.backlog || changed) && !d.copies {
		deferChanges(e, d.committed, id)
	}
	if changed {
		d.committed, d.backlog = d.catalog, len(d.catalog.Copying()) > 0
	}
	if changed || d.voids {
		d.migrated = e.Position
	}
	d.beat, d.begun, d.copies, d.voids = entry.Beat{}, false, false, false
	return e, nil
}

func (d *Decoder) relation(id uint32) (*relation, error) {
	if rel := d.relations[id]; rel != nil {
		return rel, nil
	}
	return nil, fmt.Errorf("%w: relation %d was not described", errMalformed, id)
}

func (d *Decoder) change(message []byte) error {
	if len(message) < changeHeader {
		return errMalformed
	}
	rel, err := d.relation(binary.BigEndian.Uint32(message[1:]))
	switch {
	case err != nil:
		return err
	case rel.own == controlTable:
		return d.setBeat(rel, message)
	case d.known:
		return nil
	case rel.own == catalogTable:
		return d.setCatalog(rel, message)
	case rel.own == resendTable && message[0] == messageInsert:
		return d.resend(rel, message)
	case rel.own != "":
		return nil
	}
	return d.addChange(&d.tx, rel, message)
}

func (d *Decoder) addChange(tx *transaction, rel *relation, message []byte) error {
	l, err := rel.layoutIn(d.catalog)
	if err == nil {
		tx.addChange(l, message)
	}
	return err
}

// setBeat reads a change to the control row. A change of its document repeats the last beat, which
// is sound: that beat was sent before this commit too.
func (d *Decoder) setBeat(rel *relation, message []byte) error {
	fields, err := rel.newFields(message)
	if err != nil || len(fields) == 0 {
		return err
	}
	term, termErr := strconv.ParseUint(fields["term"], 10, 64)
	number, numberErr := strconv.ParseUint(fields["beat"], 10, 64)
	if number > 0 {
		d.beat = entry.Beat{Term: term, Number: number}
	}
	return errors.Join(termErr, numberErr)
}

func (d *Decoder) setCatalog(rel *relation, message []byte) error {
	fields, err := rel.newFields(message)
	document, changed := fields["document"]
	if err != nil || !changed {
		return err
	}
	cat, err := Catalog(document)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDiverged, err)
	}
	d.catalog = cat
	d.tx.setCatalog(cat)
	return nil
}

// resend reads a step of a table's copy, a batch of its rows, or the notice that its old rows are void.
// That precedes the catalog for the new rows, so it may name a table that is not there yet.
func (d *Decoder) resend(rel *relation, message []byte) error {
	fields, err := rel.newFields(message)
	id, idErr := strconv.ParseUint(fields["table_id"], 10, 32)
	if err != nil || idErr != nil {
		return errMalformed
	}
	if ops, isStep := fields["ops"]; isStep {
		return d.copyStep(catalog.TableID(id), ops)
	}
	table, err := findTable(d.catalog, catalog.TableID(id))
	lines, hasRows := fields["lines"]
	switch {
	case err != nil && hasRows:
		return err
	case hasRows:
		d.tx.addRows(table, lines)
	case err == nil:
		d.voids = true
		d.tx.addOp(entry.Op{Kind: entry.Truncate, Table: table.ID})
	}
	return nil
}

func (d *Decoder) truncate(message []byte) error {
	r := reader{rest: string(message[1:])}
	count := r.number(4)
	r.byte() // options
	for ; count > 0 && !d.known; count-- {
		rel, err := d.relation(uint32(r.number(4)))
		switch {
		case err != nil || r.err != nil:
			return errors.Join(err, r.err)
		case rel.own == recopyTable:
			return fmt.Errorf("%w: the database asked for a new copy", ErrDiverged)
		case rel.own == "":
			d.tx.addOp(entry.Op{Kind: entry.Truncate, Table: rel.table})
		}
	}
	return r.err
}
