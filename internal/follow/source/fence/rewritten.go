package fence

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// VACUUM FULL gives the rows of pg_class other places, so their updates cannot be counted from where the last look saw them.
// But it keeps the versions that the slot needs, and their links. So all versions of a row are counted, less those that
// earlier looks saw replaced and that are surely still there.

func replacedPlace(relation uint32) string { return strconv.FormatUint(uint64(relation), 10) }

// countAcrossRewrite completes the histories of tables whose rows have changed, and are in another file.
func (f *finding) countAcrossRewrite(ctx context.Context, conn *pgx.Conn) error {
	var moved []*tableHistory
	var places []pgtype.TID
	for _, h := range f.tables {
		if h.old.Version != h.now.Version && h.old.CatalogFile != h.now.CatalogFile {
			moved, places = append(moved, h), append(places, h.now.At)
		}
	}
	if moved == nil {
		return nil
	}
	var versions []int
	var latest []bool // An update during the count would have taken some versions from it.
	var b batch
	b.Queue(rewrittenSQL, places).Query(list(&versions))
	b.Queue("SELECT ARRAY(SELECT currtid2('pg_class', at) = at FROM unnest($1::tid[]) at)", places).QueryRow(scan(&latest))
	f.slots.ask(&b)
	if err := b.send(ctx, conn); err != nil {
		return err
	}
	older := f.earlier.Replaced.kept(f.slots)
	for i, h := range moved {
		if latest[i] {
			h.row.updates = versions[i] - 1 - len(older[replacedPlace(h.now.ID)])
		}
	}
	return nil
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
