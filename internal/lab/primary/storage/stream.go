package storage

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Stream reads the commits after a slot's position. Confirm may be called beside the other methods.
type Stream struct {
	slots  *Slots
	slot   *Slot
	reader transactionReader
	// start is the position at or before which commits are left out.
	start   lsn.Position
	catalog *catalog.Catalog
	// blocksSent has the open transactions that NextBlocks has taken up.
	blocksSent map[*Ahead]int

	// spans covers what was read from the slot's Restart on. The slots' mutex guards it.
	spans []span
}

// span is a stretch of log, from one commit's end to another's, in which a stream can begin
// anywhere: its catalog is one, and each of its transactions is a single record.
type span struct {
	from, to lsn.Position
	catalog  *catalog.Catalog
}

// Stream takes a slot for a session, and reads what follows both start and the confirmed position.
func (s *Slots) Stream(name string, start lsn.Position, session int32) (*Stream, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, err := s.available(name, session)
	if err != nil {
		return nil, err
	}
	if slot.Lost {
		return nil, lostError(slot)
	}
	slot.Holder = session
	s.streams.Add(1)
	return &Stream{
		slots: s, slot: slot, reader: transactionReader{records: s.storage.log.Read(slot.Restart)},
		start: max(start, slot.Confirmed), catalog: slot.Catalog, spans: []span{{slot.Restart, slot.Restart, slot.Catalog}},
		blocksSent: map[*Ahead]int{},
	}, nil
}

func lostError(slot *Slot) error {
	return sqlerr.New("55000", "can no longer access replication slot %q: it retained more log than the cap allows", slot.Name)
}

// Grown returns a channel that is closed when the log grows. Take it before calling Next.
func (s *Stream) Grown() <-chan struct{} { return s.slots.storage.log.Grown() }

// Next writes the messages of the next commit, and returns its position, or io.EOF while there is
// none. What it leaves in the encoder follows all that it passed to send.
func (s *Stream) Next(e *pgoutput.Encoder, send func([]byte) error) (lsn.Position, error) {
	for {
		tx, err := s.reader.next()
		if err != nil {
			return 0, cmp.Or(s.passed(nil), err)
		}
		e.Reset(tx.position, tx.micros, s.catalog)
		if err := s.followCatalog(&tx); err != nil {
			return 0, err
		}
		if err := s.passed(&tx); err != nil {
			return 0, err
		}
		if tx.position > s.start {
			return tx.position, s.encode(&tx, e, send)
		}
	}
}

func (s *Stream) followCatalog(tx *transaction) error {
	for i := 0; tx.setsCatalog && i < len(tx.parts); i++ {
		ops, err := decodePart(tx.parts[i])
		if err != nil {
			return err
		}
		for _, op := range ops {
			s.catalog = cmp.Or(op.Catalog, s.catalog)
		}
	}
	return nil
}

func (s *Stream) encode(tx *transaction, e *pgoutput.Encoder, send func([]byte) error) error {
	if xid, rest, found := s.restOf(tx.position); found {
		for _, b := range rest {
			e.Bytes = append(e.Bytes, b.messages...)
			if err := send(e.Take()); err != nil {
				return err
			}
		}
		if len(tx.messages) > 0 {
			if err := e.Block(xid, false, nil, tx.messages...); err != nil {
				return err
			}
		}
		e.StreamCommit(xid)
		return nil
	}
	e.Begin()
	for i, part := range tx.parts {
		ops, err := decodePart(part)
		if err = cmp.Or(err, e.Ops(ops)); err == nil && i < len(tx.parts)-1 {
			err = send(e.Take())
		}
		if err != nil {
			return err
		}
	}
	e.Messages(tx.messages)
	e.Commit()
	return nil
}

// passed notes that the stream has read a transaction, if any. It fails if the slot is lost.
func (s *Stream) passed(tx *transaction) error {
	s.slots.mu.Lock()
	defer s.slots.mu.Unlock()
	switch {
	case s.slot.Lost:
		return lostError(s.slot)
	case tx == nil:
		return nil
	case tx.setsCatalog || len(tx.parts) > 1:
		s.spans = append(s.spans, span{tx.position, tx.position, s.catalog})
	default:
		s.spans[len(s.spans)-1].to = tx.position
	}
	s.moveRestart()
	return nil
}

// Position is the last commit that Next gave or left out.
func (s *Stream) Position() lsn.Position {
	s.slots.mu.Lock()
	defer s.slots.mu.Unlock()
	return s.spans[len(s.spans)-1].to
}

// Confirm lets the slot move up to a position.
func (s *Stream) Confirm(position lsn.Position) {
	position = min(position, s.slots.storage.Position())
	s.slots.mu.Lock()
	defer s.slots.mu.Unlock()
	s.slot.Confirmed = max(s.slot.Confirmed, position)
	s.moveRestart()
}

func (s *Stream) moveRestart() {
	for len(s.spans) > 1 && s.spans[1].from <= s.slot.Confirmed {
		s.spans = s.spans[1:]
	}
	if !s.slot.Lost {
		s.slot.Restart, s.slot.Catalog = min(s.slot.Confirmed, s.spans[0].to), s.spans[0].catalog
	}
}

// Close gives the slot back.
func (s *Stream) Close() {
	s.reader.records.Close()
	s.slots.streams.Add(-1)
	s.slots.mu.Lock()
	defer s.slots.mu.Unlock()
	if !s.slot.Temporary {
		s.slot.Holder = 0
	}
}
