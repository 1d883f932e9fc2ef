package physical

import (
	"bytes"
	"slices"
)

// The log names each version of a catalog's row that a transaction adds or deletes. This file keeps those of a commit.

// The OIDs of more catalogs.
const pgProc, pgAuthMembers, pgInherits, pgPolicy = 1255, 1261, 2611, 3256

// SubjectCatalogs lists those whose new rows have a Subject.
var SubjectCatalogs = []uint32{pgClass, pgType, pgProc, pgAuthMembers, pgInherits, pgPolicy}

// Subject says what a row is about. It is zero if that is not known.
type Subject struct {
	// Name is that of a relation, a type or a function.
	Name string
	// Owner is the table of a policy, the parent of an heir, or the member of a role.
	Owner uint32
}

const (
	// maxRowEdits bounds those of one transaction.
	maxRowEdits = 1 << 12
	// An update within a page leaves out the start of the row that it has not changed, and says so in its flags.
	updateFlagsAt, keepsStart = 7, 1 << 5
	// numberedMembersSince is the version of the log from which a membership starts with an OID.
	numberedMembersSince = 0xD113
)

// CatalogFile is one of the database's own, or one that all databases share.
type CatalogFile struct {
	Shared bool
	Number uint32
}

// RowPlace is where a version of a catalog's row is.
type RowPlace struct {
	File CatalogFile
	Page uint32
	Line uint16
}

// RowEdit adds a version of a row, or else deletes one. An update does both, the deletion first.
type RowEdit struct {
	At   RowPlace
	Adds bool
	// Updates is set if an added version is known to follow the one that the edit before it deleted.
	Updates bool
	// Kept counts the bytes at its start that it has from that one, after which one differs. It is zero if that is not known.
	Kept uint16
	// Subject is known at most for an insert.
	Subject Subject

	// by is the transaction or subtransaction that made it.
	by uint32
}

// rowEdits are those of an open transaction, in order. They leave out columns and dependencies, which are most of them.
type rowEdits struct {
	list    []RowEdit
	tooMany bool
}

func (p rowPlace) exported() RowPlace {
	return RowPlace{CatalogFile{p.database == 0, p.file}, p.page, p.line}
}

func (e *rowEdits) note(place rowPlace, adds bool, by uint32) {
	switch {
	case e.tooMany || place.file == pgAttribute || place.file == pgDepend:
	case len(e.list) == maxRowEdits:
		*e = rowEdits{tooMany: true}
	default:
		e.list = append(e.list, RowEdit{At: place.exported(), Adds: adds, by: by})
	}
}

// added gives the edit that is some way before the last, if that added a version at a place. Otherwise it gives a spare one.
func (e *rowEdits) added(place rowPlace, fromLast int) *RowEdit {
	if i := len(e.list) - 1 - fromLast; i >= 0 && e.list[i].Adds && e.list[i].At == place.exported() {
		return &e.list[i]
	}
	return &RowEdit{}
}

// committed leaves out those of savepoints that were rolled back. It is nil only if they are too many.
func (e *rowEdits) committed(end *Ending) []RowEdit {
	if e.tooMany {
		return nil
	}
	ids := slices.Sorted(end.Transactions)
	return append([]RowEdit{}, slices.DeleteFunc(e.list, func(edit RowEdit) bool {
		_, found := slices.BinarySearch(ids, edit.by)
		return !found
	})...)
}

// keptBytes takes the body of an update.
func (b *body) keptBytes() uint16 {
	if data := b.data.rest; len(data) <= updateFlagsAt || data[updateFlagsAt]&keepsStart == 0 || len(b.pageData) < 2 {
		return 0
	}
	return order.Uint16(b.pageData)
}

// subjectOf takes the data of a new row.
func subjectOf(catalog uint32, data []byte, version uint16) Subject {
	ownerAt := func(offset int) Subject {
		if len(data) < offset+4 {
			return Subject{}
		}
		return Subject{Owner: order.Uint32(data[offset:])}
	}
	switch catalog {
	case pgClass, pgType, pgProc:
		if len(data) >= afterName {
			name, _, _ := bytes.Cut(data[4:afterName], []byte{0})
			return Subject{Name: string(name)}
		}
	case pgPolicy:
		return ownerAt(afterName)
	case pgInherits:
		return ownerAt(4)
	case pgAuthMembers:
		if version >= numberedMembersSince {
			return ownerAt(8)
		}
		return ownerAt(4)
	}
	return Subject{}
}
