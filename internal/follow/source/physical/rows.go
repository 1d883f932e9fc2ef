package physical

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// This file reads the records that logical decoding turns into changes, as PostgreSQL's decode.c does.

const (
	heapManager, messageManager = 10, 21
	// The kinds of the first heap manager, and one of the second's.
	insertKind, deleteKind, updateKind, truncateKind, updateInPageKind, confirmKind = 0x00, 0x10, 0x20, 0x30, 0x40, 0x50
	insertManyKind                                                                  = 0x50

	// Each kind has its own flags.
	insertsLast, insertsOnTrial, insertsRow = 1 << 1, 1 << 2, 1 << 3
	updatesOldRow, updatesNewRow            = 1<<2 | 1<<3, 1 << 4
	deletesOldRow, deletesOnTrial           = 1<<1 | 1<<2, 1 << 3

	// rowHeader is the length of a logged row's header.
	rowHeader = 5
	// maxRowRecord bounds the records with rows that are read.
	maxRowRecord = 16 << 20
)

// Action is what a Write does.
type Action uint8

// INSERT ... ON CONFLICT first tries a row, and then confirms or withdraws it.
const (
	Insert Action = iota
	Update
	Delete
	Try
	Confirm
	Withdraw
)

// Write is a change to one row of any relation.
type Write struct {
	// Transaction may be a subtransaction.
	Transaction uint32
	At          lsn.Position
	File        File
	Action      Action
	// Old and New are nil if the log lacks them.
	Old, New []byte
	// More is set if further rows were inserted together with it. The large values of them all precede the first.
	More bool
}

// Arrival says when some log was sent, on the server's clock, and when it was read.
type Arrival struct{ SentAt, ReadAt time.Time }

// Scribe is told what the log has for one database, in order. It must not keep what it is shown, and must not wait.
type Scribe interface {
	Write(*Write)
	// Message takes a logical message that is part of a transaction, and the end of its record.
	Message(transaction uint32, end lsn.Position, prefix, text []byte)
	// Illegible says that a transaction, of any database, has made a change that is not shown.
	Illegible(transaction uint32)
	WroteCatalog(CatalogWrite)
	// End is also told of other databases' rollbacks.
	End(*Ending)
	// Pause follows each piece of the log, once the witness has testified to it. All records up to a position have been shown.
	Pause(lsn.Position, Arrival)
	// Close is called last.
	Close()
}

// isPublishable reports whether logical decoding may make a change of a record.
func (r record) isPublishable() bool {
	switch kind := r[kindAt] & kindMask; r[managerAt] {
	case heapManager:
		return kind <= confirmKind
	case secondHeapManager:
		return kind == insertManyKind
	}
	return r[managerAt] == messageManager
}

// dictate shows the scribe such a record.
func (f *changeFinder) dictate(r record, end lsn.Position) {
	legible := f.keepsWhole(r)
	if legible {
		b := r.body()
		f.write = Write{Transaction: r.transaction(), At: f.start, File: b.file}
		switch kind := r[kindAt] & kindMask; {
		case r[managerAt] == messageManager:
			f.dictateMessage(&b.data, end)
		case r[managerAt] == heapManager && kind == truncateKind:
			legible = false
		case b.database != f.interest.Database:
		case r[managerAt] == secondHeapManager:
			legible = f.dictateInserts(&b)
		case f.write.read(kind, &b):
			f.interest.Scribe.Write(&f.write)
		}
		legible = legible && !b.data.short
	}
	if !legible {
		f.interest.Scribe.Illegible(r.transaction())
	}
}

// read reports whether a record of the first heap manager is a change.
func (w *Write) read(kind byte, b *body) bool {
	data := &b.data
	switch kind {
	case insertKind:
		data.take(2)
		flags := data.number(1)
		if w.Action, w.New = Insert, b.pageData; flags&insertsOnTrial != 0 {
			w.Action = Try
		}
		return flags&insertsRow != 0
	case confirmKind:
		w.Action = Confirm
	case deleteKind:
		data.take(7)
		flags := data.number(1)
		if w.Action = Delete; flags&deletesOnTrial != 0 {
			w.Action = Withdraw
		} else if flags&deletesOldRow != 0 {
			w.Old = data.rest
		}
	case updateKind, updateInPageKind:
		data.take(7)
		flags := data.number(1)
		data.take(6)
		if w.Action = Update; flags&updatesNewRow != 0 {
			w.New = b.pageData
		}
		if flags&updatesOldRow != 0 {
			w.Old = data.rest
		}
	}
	return true
}

// dictateInserts reports whether the rows fill their record.
func (f *changeFinder) dictateInserts(b *body) bool {
	flags := b.data.number(2) & 0xFF // A byte of padding follows them.
	if flags&insertsRow == 0 {
		return true
	}
	rows := fields{rest: b.pageData}
	for left := b.data.number(2); left > 0; left-- {
		rows.take((len(b.pageData) - len(rows.rest)) % 2)
		f.write.New, f.write.More = rows.take(rowHeader+int(rows.number(2))), left > 1 || flags&insertsLast == 0
		f.interest.Scribe.Write(&f.write)
	}
	return !rows.short && len(rows.rest) == 0
}

func (f *changeFinder) dictateMessage(data *fields, end lsn.Position) {
	database, transactional := uint32(data.number(4)), data.number(4)&0xFF != 0
	prefixBytes, textBytes := uint32(data.number(8)), uint32(data.number(8))
	prefix, text := data.take(int(prefixBytes)), data.take(int(textBytes))
	if database == f.interest.Database && transactional && len(prefix) > 0 {
		f.interest.Scribe.Message(f.write.Transaction, end, prefix[:len(prefix)-1], text)
	}
}
