package physical

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// This file reads the two sorts of record that matter to any witness. PostgreSQL's xact.h and heapam_xlog.h define them.

const (
	transactionManager, secondHeapManager = 1, 9
	kindMask                              = 0x70
	// The transaction manager's kinds, and the bit beside them for a record that has flags.
	commitKind, abortKind, commitPreparedKind, abortPreparedKind, hasFlags = 0x00, 0x20, 0x30, 0x40, 0x80
	// catalogWriteKind is logged, for logical decoding, with each row that is added to a catalog, changed or deleted.
	catalogWriteKind = 0x70
	noCommand        = 1<<32 - 1

	// The flags say which parts follow the time.
	hasDatabase, hasSubtransactions, hasFiles, hasInvalidations, hasPreparedID, hasOrigin, hasStatistics = 1 << 0, 1 << 1, 1 << 2, 1 << 3, 1 << 4, 1 << 5, 1 << 8
	// An invalidation starts with its kind. These are for a whole catalog, a relation, and how a relation is published.
	// Those from zero on are for a cached row. A database follows the kind.
	invalidationBytes, staleCatalog, staleRelation, stalePublishing = 16, -1, -2, -6

	// wideStatisticsSince is the version of the log from which a dropped statistic takes 16 bytes, and not 12.
	wideStatisticsSince = 0xD117
)

// checkedVersions are those of PostgreSQL 15 to 18.
var checkedVersions = []uint16{0xD110, 0xD113, 0xD116, 0xD118}

func (r record) endsTransaction() bool {
	kind := r[kindAt] & kindMask
	return r[managerAt] == transactionManager && (kind == commitKind || kind == abortKind || kind == commitPreparedKind || kind == abortPreparedKind)
}

func (r record) writesCatalog() bool {
	return r[managerAt] == secondHeapManager && r[kindAt]&kindMask == catalogWriteKind
}

// Ending is how a transaction has ended. Only a rollback can be a subtransaction's.
type Ending struct {
	Transaction uint32
	Committed   bool
	// Replicated is set if it came from another server, whose time it then has.
	Replicated bool
	// Foreign is set for a commit in a database that is of no interest.
	Foreign bool
	// Micros is the time, on PostgreSQL's scale.
	Micros int64
	// Its record lies between Start and End.
	Start, End lsn.Position

	database uint32
	// invalidates is set if sessions must forget something that they have read from the catalogs.
	invalidates                    bool
	subtransactions, invalidations []byte
}

// Transactions gives its own ID, and those of the subtransactions that end with it.
func (e *Ending) Transactions(yield func(uint32) bool) {
	more := yield(e.Transaction)
	for at := 0; more && at < len(e.subtransactions); at += 4 {
		more = yield(order.Uint32(e.subtransactions[at:]))
	}
}

// Stale lists the relations that sessions must describe again. Zero stands for all of them.
func (e *Ending) Stale() (relations []uint32) {
	for message := range slices.Chunk(e.invalidations, invalidationBytes) {
		switch int8(message[0]) {
		case staleRelation, stalePublishing:
			relations = append(relations, order.Uint32(message[8:]))
		case staleCatalog:
			relations = append(relations, 0)
		}
	}
	return relations
}

// staleShared reports whether sessions must forget a cached row of a catalog that all databases share. Each write to a role's does that.
func (e *Ending) staleShared() bool {
	for message := range slices.Chunk(e.invalidations, invalidationBytes) {
		if int8(message[0]) >= staleCatalog && order.Uint32(message[4:]) == 0 {
			return true
		}
	}
	return false
}

// ending reads a record that ends a transaction, in a version of the log.
func (r record) ending(version uint16) (Ending, error) {
	kind, body := r[kindAt]&kindMask, r.body()
	f := &body.data
	e := Ending{Transaction: r.transaction(), Committed: kind == commitKind || kind == commitPreparedKind, Micros: int64(f.number(8))}
	var flags uint64
	if r[kindAt]&hasFlags != 0 {
		flags = f.number(4)
	}
	list := func(flag uint64, itemBytes int) []byte {
		if flags&flag == 0 {
			return nil
		}
		return f.take(int(f.number(4)) * itemBytes)
	}
	if flags&hasDatabase != 0 {
		e.database = uint32(f.number(8)) // The tablespace follows it.
	}
	e.subtransactions = list(hasSubtransactions, 4)
	list(hasFiles, 12)
	if version >= wideStatisticsSince {
		list(hasStatistics, 16)
	} else {
		list(hasStatistics, 12)
	}
	e.invalidations = list(hasInvalidations, invalidationBytes)
	e.invalidates, e.Replicated = flags&hasInvalidations != 0, flags&hasOrigin != 0 || body.hasOrigin
	if kind == commitPreparedKind || kind == abortPreparedKind {
		e.Transaction = 0
		if flags&hasPreparedID != 0 {
			e.Transaction = uint32(f.number(4))
		}
	}
	if f.short || e.Transaction == 0 {
		return e, errMalformed
	}
	return e, nil
}

// CatalogWrite is a transaction's, even if a subtransaction made it.
type CatalogWrite struct {
	Transaction uint32
	// Database is zero for a catalog that all share.
	Database, File uint32
	// It adds the version of a row at a line of a page, or else deletes that.
	adds bool
	page uint32
	line uint16
}

func (r record) catalogWrite() (CatalogWrite, error) {
	f := r.body().data
	w := CatalogWrite{Transaction: uint32(f.number(4))}
	f.take(4) // the command that added it
	w.adds = f.number(4) == noCommand
	f.take(4 + 4) // both commands as one, and the tablespace
	w.Database, w.File = uint32(f.number(4)), uint32(f.number(4))
	w.page, w.line = uint32(f.number(2)<<16|f.number(2)), uint16(f.number(2))
	if f.short {
		return w, errMalformed
	}
	return w, nil
}
