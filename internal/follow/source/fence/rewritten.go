package fence

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// VACUUM FULL gives a catalog's rows other places, so their updates cannot be counted from where the last look saw them.
// But it keeps the versions that the slot needs, and their links. So all versions of a row are counted. For a table's own row,
// that is less those that earlier looks saw replaced and that are surely still there.

func replacedPlace(relation uint32) string { return strconv.FormatUint(uint64(relation), 10) }

func (h *rowHistory) isAcrossRewrite() bool {
	return h.old.Version != h.now.Version && h.old.CatalogFile != h.now.CatalogFile
}

// countAcrossRewrite completes the histories of the tables' rows and columns that have changed, and are in another file.
func (f *finding) countAcrossRewrite(ctx context.Context, conn *pgx.Conn) error {
	var rows, columns []*rowHistory
	for _, h := range f.tables {
		if h.row.isAcrossRewrite() {
			rows = append(rows, &h.row)
		}
		for i := range h.columns {
			if h.columns[i].isAcrossRewrite() {
				columns = append(columns, &h.columns[i])
			}
		}
	}
	var b batch
	askVersions(&b, rows)
	if askVersions(&b, columns); b.Len() == 0 {
		return nil
	}
	f.slots.ask(&b)
	if err := b.send(ctx, conn); err != nil {
		return err
	}
	older := f.earlier.Replaced.kept(f.slots)
	for id, h := range f.tables {
		if h.row.isAcrossRewrite() {
			h.row.updates -= len(older[replacedPlace(uint32(id))])
		}
	}
	return nil
}

// askVersions has a batch count the updates of some rows of one catalog, as if all their versions were new.
func askVersions(b *batch, rows []*rowHistory) {
	if rows == nil {
		return
	}
	var places []pgtype.TID
	for _, h := range rows {
		places = append(places, h.now.At)
	}
	var versions []int
	b.Queue(rewrittenSQL, places, rows[0].catalog).Query(list(&versions))
	b.Queue("SELECT ARRAY(SELECT currtid2($2::text, at) = at FROM unnest($1::tid[]) at)", places, rows[0].catalog).QueryRow(func(row pgx.Row) error {
		var latest []bool
		err := row.Scan(&latest)
		for i := range latest {
			if latest[i] { // An update during the count would have taken some versions from it.
				rows[i].updates = versions[i] - 1
			}
		}
		return err
	})
}

// noteReplaced completes the inventory's Replaced.
func (f *finding) noteReplaced() {
	if f.earlier == nil {
		return
	}
	var added []burial
	for id, now := range f.inventory.Relations {
		if old, found := f.earlier.Relations[id]; found && old.Version != now.Version {
			added = append(added, burial{replacedPlace(id), now.Xmin}) // A slot may come to rest between that and the floor.
		}
		for i, name := range droppedNames(f.earlier.Columns[id], f.inventory.Columns[id]) {
			added = append(added, burial{droppedPlace(id, i) + name, f.floor})
		}
	}
	f.inventory.Replaced = f.earlier.Replaced.kept(f.slots, added...)
}
