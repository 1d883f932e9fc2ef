package physical

import (
	"bytes"
	"slices"
)

// A temporary table has rows in the same catalogs as any other, and no answer depends on them. This file tells a transaction
// that leaves those catalogs as they were, apart from such rows. Whatever it cannot read counts as a change.

// The OIDs of catalogs.
const (
	pgType, pgAttribute, pgClass, pgAttrdef, pgConstraint = 1247, 1249, 1259, 2604, 2606
	pgDepend, pgIndex, pgNamespace, pgRewrite             = 2608, 2610, 2615, 2618
)

// TemporaryCatalogs lists those in which a witness can tell the rows of temporary relations.
var TemporaryCatalogs = []uint32{pgType, pgAttribute, pgClass, pgAttrdef, pgConstraint, pgDepend, pgIndex, pgNamespace, pgRewrite}

const (
	// Most of those rows start with an OID and a name. A relation's persistence is four bytes further from 18 on.
	afterName, persistenceAt, laterPersistenceSince = 4 + 64, 114, 0xD118
	// maxWrittenRows bounds the rows that are kept of one transaction, and maxTemporaryRows those of all temporary relations.
	maxWrittenRows, maxTemporaryRows = 1 << 12, 1 << 17

	// A page's line pointers follow its header, and a row's header says at rowLengthAt how long it is.
	pageHeader, rowLengthAt = 24, 22
)

// rowPlace is where a version of a catalog's row is.
type rowPlace struct {
	database, file, page uint32
	line                 uint16
}

// object is a row of a catalog, by their OIDs.
type object struct{ catalog, id uint32 }

// catalogRow says what a row describes, and what that belongs to. Either may be zero.
type catalogRow struct {
	is, of object
	// temporary is set if the row is known to be a temporary relation's.
	temporary bool
}

func readCatalogRow(catalog uint32, data []byte, version uint16) (row catalogRow) {
	oidAt := func(offset int) uint32 {
		if len(data) < offset+4 {
			return 0
		}
		return order.Uint32(data[offset:])
	}
	own := object{catalog, oidAt(0)}
	switch catalog {
	case pgClass:
		at := persistenceAt
		if version >= laterPersistenceSince {
			at += 4
		}
		return catalogRow{own, object{pgNamespace, oidAt(afterName)}, len(data) > at && data[at] == 't'}
	case pgNamespace: // A session's first temporary table may come with two.
		name := data[min(4, len(data)):]
		return catalogRow{is: own, temporary: bytes.HasPrefix(name, []byte("pg_temp_")) || bytes.HasPrefix(name, []byte("pg_toast_temp_"))}
	case pgType, pgConstraint:
		return catalogRow{is: own, of: object{pgNamespace, oidAt(afterName)}}
	case pgAttribute, pgIndex:
		return catalogRow{of: object{pgClass, oidAt(0)}}
	case pgAttrdef:
		return catalogRow{is: own, of: object{pgClass, oidAt(4)}}
	case pgRewrite:
		return catalogRow{is: own, of: object{pgClass, oidAt(afterName)}}
	case pgDepend:
		return catalogRow{of: object{oidAt(0), oidAt(4)}}
	}
	return row
}

// catalogWriter is an open transaction that has written to a catalog.
type catalogWriter struct {
	// matters is set once it is known to have changed one of interest.
	matters bool
	// files lists those of interest that it has written.
	files []uint32
	edits rowEdits
	// added has its new rows of those, and is nil if they are too many. A row leaves only if no rollback to a savepoint can bring it back.
	added map[rowPlace]addedRow
	// deleted lists older temporary rows that are surely gone if it commits.
	deleted []rowPlace
	// unread lists those whose record is yet to come, and replaced is the last row that it has deleted.
	unread   []rowPlace
	replaced catalogRow
}

// addedRow has the transaction or subtransaction that added it.
type addedRow struct {
	catalogRow
	by uint32
}

// catalogWriters follows the rows that transactions write to the catalogs.
type catalogWriters struct {
	interest Interest
	open     map[uint32]*catalogWriter
	// reading has the writers with unread rows, by the ID that their next record bears.
	reading map[uint32]*catalogWriter
	// temporary has committed rows of temporary relations, and some that were such and are gone.
	temporary map[rowPlace]catalogRow
}

func newCatalogWriters(interest Interest) catalogWriters {
	return catalogWriters{interest, map[uint32]*catalogWriter{}, map[uint32]*catalogWriter{}, map[rowPlace]catalogRow{}}
}

// note takes a write, and the transaction or subtransaction that made it.
func (all *catalogWriters) note(write CatalogWrite, by uint32) {
	w := all.open[write.Transaction]
	if w == nil {
		w = &catalogWriter{added: map[rowPlace]addedRow{}}
		all.open[write.Transaction] = w
	}
	place := rowPlace{write.Database, write.File, write.page, write.line}
	if all.interest.covers(write) {
		if w.edits.note(place, write.adds, by); !slices.Contains(w.files, write.File) {
			w.files = append(w.files, write.File)
		}
	}
	old, wasTemporary := all.temporary[place]
	if write.adds { // A row that was there has been deleted, or rolled back.
		delete(all.temporary, place)
		for _, other := range all.open {
			delete(other.added, place)
		}
	}
	own, isOwn := w.added[place]
	switch {
	case w.added == nil || !all.interest.covers(write):
	case len(w.added) > maxWrittenRows:
		w.added, w.matters = nil, true
	case write.adds:
		w.added[place], w.unread, all.reading[by] = addedRow{by: by}, append(w.unread, place), w
	case isOwn:
		w.replaced = own.catalogRow
		if by == own.by || by == write.Transaction {
			delete(w.added, place)
		}
	default:
		w.replaced, w.matters = old, w.matters || !wasTemporary
		if wasTemporary && by == write.Transaction {
			w.deleted = append(w.deleted, place)
		}
	}
}

// awaits reports whether a record may have unread rows.
func (all *catalogWriters) awaits(r record) bool {
	if len(all.reading) == 0 || all.reading[r.transaction()] == nil {
		return false
	}
	kind := r[kindAt] & kindMask
	return r[managerAt] == secondHeapManager && kind == insertManyKind ||
		r[managerAt] == heapManager && (kind == insertKind || kind == updateKind || kind == updateInPageKind)
}

// read takes such a record. An update may log only a part of the row, and none makes a temporary relation's row another's.
func (all *catalogWriters) read(r record, version uint16) {
	w := all.reading[r.transaction()]
	delete(all.reading, r.transaction())
	places, b := w.unread, r.body()
	w.unread = nil
	updates := r[managerAt] == heapManager && r[kindAt]&kindMask != insertKind
	for i, data := range b.insertedRows(places, r[managerAt] == secondHeapManager) {
		added, found := w.added[places[i]]
		if !found || b.data.short || b.database != places[i].database || b.file.Number != places[i].file {
			continue
		}
		catalog, edit := all.interest.CatalogsByFile[b.file.Number], w.edits.added(places[i], len(places)-1-i)
		if !updates {
			added.catalogRow, edit.Subject = readCatalogRow(catalog, data, version), subjectOf(catalog, data, version)
		} else {
			edit.Updates, edit.Kept = true, b.keptBytes()
		}
		if updates && catalog != pgNamespace { // A schema can be renamed.
			added.catalogRow = w.replaced
		}
		w.added[places[i]] = added
	}
}

// insertedRows gives the data of the rows at some places, which are all that an insert has. It is nil for one that cannot be read.
func (b *body) insertedRows(places []rowPlace, many bool) [][]byte {
	rows, logged := make([][]byte, len(places)), fields{rest: b.pageData}
	for i, place := range places {
		if len(b.pageData) == 0 {
			rows[i] = b.image.row(place.line)
			continue
		}
		length := len(logged.rest) - rowHeader
		if many {
			logged.take((len(b.pageData) - len(logged.rest)) % 2)
			length = int(logged.number(2))
		}
		// The log has the end of a row's header, and the rest of the row.
		if row := logged.take(rowHeader + length); len(row) >= rowHeader {
			rows[i] = afterHeader(row[rowHeader-1:])
		}
	}
	if logged.short || len(logged.rest) > 0 {
		clear(rows)
	}
	return rows
}

// afterHeader takes a row from rowLengthAt on.
func afterHeader(row []byte) []byte {
	if len(row) == 0 || int(row[0]) <= rowLengthAt || int(row[0])-rowLengthAt > len(row) {
		return nil
	}
	return row[int(row[0])-rowLengthAt:]
}

// pageImage is a page without its hole, which lies between the line pointers and the rows. It is nil if the image is compressed.
type pageImage []byte

func (page pageImage) row(line uint16) []byte {
	at := pageHeader + 4*(int(line)-1)
	if line == 0 || at+4 > len(page) {
		return nil
	}
	pointer := order.Uint32(page[at:])
	start, length := int(pointer&0x7FFF)-(PageBytes-len(page)), int(pointer>>17)
	if start < at+4 || length <= rowLengthAt || start+length > len(page) {
		return nil
	}
	return afterHeader(page[start+rowLengthAt : start+length])
}

// end gives a transaction that has ended, if it wrote to any catalog.
func (all *catalogWriters) end(e *Ending) *catalogWriter {
	if len(all.open) == 0 {
		return nil
	}
	for id := range e.Transactions {
		delete(all.reading, id)
	}
	w := all.open[e.Transaction]
	if w == nil {
		return nil
	}
	delete(all.open, e.Transaction)
	if len(all.temporary) > maxTemporaryRows {
		clear(all.temporary)
	}
	if e.Committed {
		for _, place := range w.deleted {
			delete(all.temporary, place)
		}
	}
	temporary := w.temporaryObjects()
	for place, row := range w.added {
		if row.temporary = row.temporary || temporary[row.of]; !row.temporary {
			w.matters = true
		} else if e.Committed {
			all.temporary[place] = row.catalogRow
		}
	}
	return w
}

// temporaryObjects finds the temporary relations among the added rows, their schemas, and what belongs to either.
func (w *catalogWriter) temporaryObjects() map[object]bool {
	found := map[object]bool{}
	for _, row := range w.added {
		if row.temporary && row.is.catalog == pgClass {
			found[row.is], found[row.of] = true, true
		}
	}
	for _, row := range w.added {
		if found[row.of] && row.is.id != 0 {
			found[row.is] = true
		}
	}
	return found
}
