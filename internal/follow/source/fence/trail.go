package fence

import (
	"slices"
	"strings"
	"unicode"

	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A dead row may be one that came and went. It may as well be uncommitted, rolled back, long gone, or that of something which the
// last look saw. Counts cannot tell those apart, but the physical log can: a row came and went only if one commit added it and another
// deleted it. This file follows the rows through the commits between two looks, and does no I/O. See journal/the-trail.md.

// namedBytes is the start of a row of pg_class, with its OID, name and schema. An update that keeps those makes no namesake.
const namedBytes = 4 + 64 + 4

// fileAt is where such a row has the number of its file. PostgreSQL changes nothing that bears on a query in the same update, as for TRUNCATE.
const fileAt = namedBytes + 4*4

// trail is what all commits between two looks did to the catalogs' rows. Further commits before or after only make it doubt more.
type trail struct {
	// passing has, by catalog, the subject of each row that came and went.
	passing map[string][]physical.Subject
	// added and deleted have the last such edit at each place. The slot keeps it from being used again while that matters.
	added, deleted map[physical.RowPlace]step
}

// step is a transaction's edit. For a deletion that is known to be part of an update, it has the edit that added the next version.
type step struct {
	by   uint32
	next *physical.RowEdit
}

// tenure is a row that a commit of the trail has added, with all its versions that have the same name.
type tenure struct {
	begunBy uint32
	subject physical.Subject
}

// newTrail takes the names of all catalogs by their present files. It gives nil if any edit is not known, or was in a file that has been replaced.
func newTrail(changes []physical.Change, catalogs map[physical.CatalogFile]string) *trail {
	t := &trail{passing: map[string][]physical.Subject{}, added: map[physical.RowPlace]step{}, deleted: map[physical.RowPlace]step{}}
	tenures := map[physical.RowPlace]tenure{}
	for _, c := range changes {
		if c.Edits == nil {
			return nil
		}
		for i, edit := range c.Edits {
			name, known := catalogs[edit.At.File]
			if !known {
				return nil
			}
			if edit.Adds {
				t.added[edit.At] = step{by: c.Transaction}
				if i == 0 || !keepsName(name, nextVersion(c.Edits[i-1:])) {
					tenures[edit.At] = tenure{c.Transaction, edit.Subject}
				}
				continue
			}
			next, ended := nextVersion(c.Edits[i:]), tenures[edit.At] // That is zero for a row from before the trail.
			t.deleted[edit.At] = step{c.Transaction, next}
			if keepsName(name, next) {
				tenures[next.At] = ended
			} else if ended.begunBy != 0 && ended.begunBy != c.Transaction {
				t.passing[name] = append(t.passing[name], ended.subject)
			}
		}
	}
	return t
}

// nextVersion gives the second of some edits, if the first two are known to be an update. It is nil otherwise.
func nextVersion(edits []physical.RowEdit) *physical.RowEdit {
	if len(edits) < 2 || edits[0].Adds || !edits[1].Updates || edits[0].At.File != edits[1].At.File {
		return nil
	}
	return &edits[1]
}

func keepsName(catalog string, next *physical.RowEdit) bool {
	return catalog == pgClass && next != nil && next.Kept >= namedBytes
}

// calm reports whether no row of a catalog came and went.
func (t *trail) calm(catalog string) bool { return len(t.passing[catalog]) == 0 }

// complete adds what the trail knows to a row's history.
func (t *trail) complete(h *rowHistory) {
	if !h.old.At.Valid || !h.now.At.Valid {
		return
	}
	shared := slices.ContainsFunc(systemCatalogs, func(c *systemCatalog) bool { return c.name == h.catalog && c.shared })
	place := func(v RowVersion) physical.RowPlace {
		return physical.RowPlace{File: physical.CatalogFile{Shared: shared, Number: v.CatalogFile}, Page: v.At.BlockNumber, Line: v.At.OffsetNumber}
	}
	at, now, newFiles := place(h.old), place(h.now), 0
	h.lone = h.lone || t.deleted[at].by != 0 && t.deleted[at].by == t.added[now].by
	for left := h.updates; left > 0 && at != now && t.deleted[at].next != nil; left-- {
		next := t.deleted[at].next
		at = next.At
		if next.Kept >= fileAt && next.Kept < fileAt+4 {
			newFiles++
		}
	}
	if at == now && h.catalog == pgClass {
		h.newFiles = newFiles
	}
}

// histories lists those of rows for which only committed states count. The log has rows from inside a transaction too, so columns are not such.
func (f *finding) histories() []*rowHistory {
	all := []*rowHistory{&f.database}
	for _, h := range f.tables {
		all = append(all, &h.row)
	}
	for _, h := range f.named {
		all = append(all, &h.row)
	}
	for _, histories := range f.presets {
		for _, h := range histories {
			all = append(all, &h.row)
		}
	}
	return all
}

// wantsTrail reports whether the look suspects anything that a trail could rule out.
func (f *finding) wantsTrail() bool {
	return len(f.passing) > 0 || f.unwatched != nil || slices.ContainsFunc(f.histories(), func(h *rowHistory) bool { return h.updates > 1 && !h.lone })
}

// follow takes back those suspicions that a trail rules out, if there is one. after has the roles at the look's snapshot, if it has described anything.
func (f *finding) follow(t *trail, after *catalog.Catalog) {
	if t == nil {
		return
	}
	if t.calm(pgAuthid) {
		f.unwatched = nil
	}
	for in, things := range f.deadRows {
		passed, known := f.subjectNames(in, t.passing[in], after)
		for kind, names := range things {
			for _, name := range names {
				if known && !passed[name] {
					f.passing.remove(kind, name)
					f.changes.remove(kind, name)
				}
			}
		}
	}
	for _, h := range f.histories() {
		t.complete(h)
	}
	if f.tables != nil {
		f.noteSteadyNames()
	}
}

// subjectNames gives the names under which a catalog's dead rows are found, for those with some subjects. It reports whether it knows all.
func (f *finding) subjectNames(in string, subjects []physical.Subject, after *catalog.Catalog) (names map[string]bool, known bool) {
	names = map[string]bool{}
	for _, s := range subjects {
		name := s.Name
		if s.Owner != 0 && in != pgAuthMembers {
			name = f.inventory.Relations[s.Owner].Name
		} else if i := slices.IndexFunc(after.Roles, func(r *catalog.Role) bool { return r.ID == s.Owner }); s.Owner != 0 && i >= 0 {
			name = after.Roles[i].Name
		}
		// The log has names in the database's encoding.
		if name == "" || s.Name != "" && strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
			return nil, false
		}
		names[name] = true
	}
	return names, true
}
