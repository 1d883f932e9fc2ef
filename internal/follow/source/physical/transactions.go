package physical

// This file reads the two sorts of record that matter. PostgreSQL's xact.h and heapam_xlog.h define them.

const (
	transactionManager, secondHeapManager = 1, 9
	kindMask                              = 0x70
	// The transaction manager's kinds, and the bit beside them for a record that has flags.
	commitKind, abortKind, commitPreparedKind, abortPreparedKind, hasFlags = 0x00, 0x20, 0x30, 0x40, 0x80
	// catalogWriteKind is logged, for logical decoding, with each row that is added to a catalog, changed or deleted.
	catalogWriteKind = 0x70

	// Tags lie between a record's header and its data. One of the last two ends them.
	topTransactionTag, originTag, longDataTag, shortDataTag = 252, 253, 254, 255

	// The flags say which parts follow the time.
	hasDatabase, hasSubtransactions, hasFiles, hasInvalidations, hasPreparedID, hasStatistics = 1 << 0, 1 << 1, 1 << 2, 1 << 3, 1 << 4, 1 << 8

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

func (r record) keptWhole() bool { return r.endsTransaction() || r.writesCatalog() }

// fields reads a record's bytes in order. Past their end it gives zeros, and is short.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) skip(n int) {
	f.short = f.short || n > len(f.rest)
	f.rest = f.rest[min(n, len(f.rest)):]
}

func (f *fields) number() (n uint32) {
	if len(f.rest) >= 4 {
		n = order.Uint32(f.rest)
	}
	f.skip(4)
	return n
}

// data gives that of a record which names no page.
func (r record) data() fields {
	f := fields{rest: r[recordHeader:]}
	for len(f.rest) > 0 {
		switch f.rest[0] {
		case topTransactionTag:
			f.skip(1 + 4)
		case originTag:
			f.skip(1 + 2)
		case longDataTag:
			f.skip(1 + 4)
			return f
		case shortDataTag:
			f.skip(1 + 1)
			return f
		default:
			return fields{short: true}
		}
	}
	return f
}

// outcome is how a transaction has ended. Only a rollback can be a subtransaction's.
type outcome struct {
	transaction uint32
	committed   bool
	// invalidates is set if sessions must forget something that they have read from the catalogs.
	invalidates bool
}

// outcome reads a record that ends a transaction, in a version of the log.
func (r record) outcome(version uint16) (outcome, error) {
	kind, f := r[kindAt]&kindMask, r.data()
	f.skip(8) // the time
	var flags uint32
	if r[kindAt]&hasFlags != 0 {
		flags = f.number()
	}
	o := outcome{r.transaction(), kind == commitKind || kind == commitPreparedKind, flags&hasInvalidations != 0}
	if kind == commitPreparedKind || kind == abortPreparedKind {
		o.transaction = f.preparedID(flags, version)
	}
	if f.short || o.transaction == 0 {
		return o, errMalformed
	}
	return o, nil
}

// preparedID passes over the lists that come before it. It is zero if there is none.
func (f *fields) preparedID(flags uint32, version uint16) uint32 {
	if flags&hasDatabase != 0 {
		f.skip(8)
	}
	statisticBytes := 12
	if version >= wideStatisticsSince {
		statisticBytes = 16
	}
	for _, list := range []struct {
		flag      uint32
		itemBytes int
	}{{hasSubtransactions, 4}, {hasFiles, 12}, {hasStatistics, statisticBytes}, {hasInvalidations, 16}} {
		if flags&list.flag != 0 {
			f.skip(int(f.number()) * list.itemBytes)
		}
	}
	if flags&hasPreparedID == 0 {
		return 0
	}
	return f.number()
}

// catalogWrite is a transaction's, even if a subtransaction made it.
type catalogWrite struct {
	transaction uint32
	// database is zero for a catalog that all share.
	database, file uint32
}

func (r record) catalogWrite() (catalogWrite, error) {
	f := r.data()
	w := catalogWrite{transaction: f.number()}
	f.skip(3*4 + 4) // the commands, and the tablespace
	w.database, w.file = f.number(), f.number()
	if f.short {
		return w, errMalformed
	}
	return w, nil
}
