package fence

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// If one look finds a column dropped and another added under its name, a row in between has the same fields whichever it had.
// But a drop locks its table, so the commits before its own have the column, and those after it do not. The physical log has its position.

// dropWait is how long a look waits for the witness to get there. Without it the table is copied.
const dropWait = time.Second

// dropsSQL gives the transactions that dropped some columns. Nothing writes such a row again.
const dropsSQL = `SELECT ARRAY(SELECT (SELECT xmin FROM pg_attribute WHERE attrelid = id AND attnum = place + 1 AND attisdropped)
	FROM unnest($1::oid[], $2::int[]) WITH ORDINALITY columns (id, place, n) ORDER BY n)`

// drop is that of a column, by its index.
type drop struct {
	table  catalog.TableID
	column int
	at     lsn.Position
}

// unplacedDrops lists the columns that have gone since the commits that have passed, and that a newer one may be taken for.
func (a *account) unplacedDrops() (drops []drop) {
	for id, rows := range a.catalog.Stamp.Rows {
		for i, typ := range rows.Earlier[:min(len(rows.Earlier), len(rows.Types))] {
			_, named := rows.OwnNames[i]
			placed := func(d drop) bool { return d.table == id && d.column == i }
			if typ != 0 && rows.Types[i] == 0 && !named && len(rows.Types) > len(rows.Earlier) && !slices.ContainsFunc(a.drops, placed) {
				drops = append(drops, drop{table: id, column: i})
			}
		}
	}
	return drops
}

// findDrops follows a look, and takes what that has retraced, or nil. A drop that it does not find costs only a copy, so it never fails.
func (f *Fence) findDrops(ctx context.Context, conn *pgx.Conn, retraced *physical.LastChanges) {
	drops := f.account.unplacedDrops()
	if drops == nil || f.witness == nil && retraced == nil {
		return
	}
	var tables []uint32
	var columns []int
	for _, d := range drops {
		tables, columns = append(tables, uint32(d.table)), append(columns, d.column)
	}
	var droppers []*uint32
	if conn.QueryRow(ctx, dropsSQL, tables, columns).Scan(&droppers) != nil {
		return
	}
	place := func(endOf func(transaction uint32) lsn.Position) (all bool) {
		for i, dropper := range droppers {
			if dropper != nil {
				drops[i].at = endOf(*dropper)
			}
		}
		return !slices.ContainsFunc(drops, func(d drop) bool { return d.at == 0 })
	}
	if retraced != nil {
		place(retraced.EndOf)
	} else {
		f.awaitWitness(ctx, f.account.catalog.Stamp.Changed, dropWait, func() bool {
			history, _ := f.gate.History()
			return place(history.EndOf)
		})
	}
	f.account.drops = append(f.account.drops, drops...)
}

// awaitWitness hears it until that is enough, it has reached a position, or a time has passed.
func (f *Fence) awaitWitness(ctx context.Context, until lsn.Position, limit time.Duration, enough func() bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	f.nudger.wantEntry() // Only what is flushed is sent.
	for f.hearWitness(); !enough() && f.witness != nil && ctx.Err() == nil; f.hearWitness() {
		if _, to := f.gate.History(); to >= until {
			return
		}
		f.witness.Await(until)
		select {
		case <-f.testified:
		case <-ctx.Done():
		}
	}
}

// placeDrops tells the decoder which dropped columns the commit at a position has. The drop's own may have rows of both kinds.
func (a *account) placeDrops(position lsn.Position) {
	if a.drops == nil {
		return
	}
	all, has := a.catalog.Stamp.Rows, map[catalog.TableID]map[int]bool{}
	a.drops = slices.DeleteFunc(a.drops, func(d drop) bool {
		rows := all[d.table]
		return rows == nil || d.column >= len(rows.Earlier) || rows.Earlier[d.column] == 0
	})
	for _, d := range a.drops {
		if has[d.table] == nil {
			has[d.table] = map[int]bool{}
		}
		if d.at != 0 && d.at != position {
			has[d.table][d.column] = position < d.at
		}
	}
	for id, columns := range has {
		if !maps.Equal(all[id].Has, columns) {
			cat := *a.catalog
			cat.Stamp = new(*cat.Stamp)
			cat.Stamp.Rows = maps.Clone(cat.Stamp.Rows)
			cat.Stamp.Rows[id] = new(*all[id])
			cat.Stamp.Rows[id].Has = columns
			a.set(&cat)
		}
	}
	if len(a.drops) == 0 {
		a.drops = nil
	}
}
