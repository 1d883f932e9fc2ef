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
	rows, _ := conn.Query(ctx, rewrittenSQL, places)
	versions, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil {
		return err
	}
	var latest []bool // An update during the count would have taken some versions from it.
	if err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT currtid2('pg_class', at) = at FROM unnest($1::tid[]) at)", places).Scan(&latest); err != nil {
		return err
	}
	older, err := f.earlier.Replaced.kept(ctx, conn)
	for i, h := range moved {
		if latest[i] {
			h.row.updates = versions[i] - 1 - len(older[replacedPlace(h.now.ID)])
		}
	}
	return err
}

// noteReplaced completes the inventory's Replaced.
func (f *finding) noteReplaced(ctx context.Context, conn *pgx.Conn) (err error) {
	if f.earlier == nil {
		return nil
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
	f.inventory.Replaced, err = f.earlier.Replaced.kept(ctx, conn, added...)
	return err
}
