package fence

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// maxUnseenDeadRows bounds the work of finding the OIDs of one catalog's unseenDeadRows.
const maxUnseenDeadRows = 256

// unseenDeadRows are dead rows that no stamp has seen alive, and that a look has answered for. Some may be rows that are
// not yet committed. Once their possible writers have ended and a round has answered for that, the stamp can know them too.
type unseenDeadRows struct {
	// ids has a multirange for each catalog.
	ids     map[string]string
	writers []uint32
}

// readUnseenDeadRows lists those of some catalogs. It gives nil if there is none.
func readUnseenDeadRows(ctx context.Context, conn *pgx.Conn, known map[string]string, catalogs []string) (*unseenDeadRows, error) {
	s := &unseenDeadRows{ids: map[string]string{}}
	for _, n := range numberedCatalogs {
		if !slices.Contains(catalogs, n.name) || known[n.name] == "" {
			continue
		}
		var ids string
		if err := conn.QueryRow(ctx, n.statement(unknownSQL), known[n.name], maxUnseenDeadRows).Scan(&ids); err != nil {
			return nil, err
		}
		if ids != "" {
			s.ids[n.name] = ids
		}
	}
	if len(s.ids) == 0 {
		return nil, nil
	}
	return s, conn.QueryRow(ctx, runningSQL).Scan(nil, &s.writers, nil, nil, nil)
}

// recordUnseenDeadRows ends a round, given the transactions that were running at its tick.
func (f *Fence) recordUnseenDeadRows(ctx context.Context, running []uint32) (err error) {
	conn, known := f.watch.conn, f.account.catalog.Stamp.Known
	if s := f.unseenDeadRows; s != nil && !slices.ContainsFunc(s.writers, func(id uint32) bool { return slices.Contains(running, id) }) {
		known = maps.Clone(known)
		for name, ids := range s.ids {
			if err := conn.QueryRow(ctx, "SELECT concat($1::int8multirange + $2::int8multirange)", known[name], ids).Scan(&ids); err != nil {
				return err
			}
			known[name] = ids
		}
		until, err := insertPosition(ctx, conn)
		if err != nil {
			return err
		}
		f.account.know(known, f.account.catalog.Stamp.Ahead.Extended(f.reached(), until))
		f.unseenDeadRows = nil
	}
	if len(f.unexplained) > 0 && f.unseenDeadRows == nil {
		if f.unseenDeadRows, err = readUnseenDeadRows(ctx, conn, known, f.unexplained); err != nil {
			f.unseenDeadRows = nil
			return err
		}
		f.unexplained = nil
	}
	return nil
}
