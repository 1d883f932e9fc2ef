package fence

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// maxStrangers bounds the work of finding the OIDs of one catalog's strangers.
const maxStrangers = 256

// strangers are graves of rows that no stamp has seen alive, and that have caused a doubt. Some may be rows that are
// not yet committed. Once their possible writers have ended and a round has answered for that, the stamp can know them too.
type strangers struct {
	// ids has a multirange for each catalog.
	ids     map[string]string
	writers []uint32
}

// readStrangers lists those of some catalogs. It gives nil if there is none.
func readStrangers(ctx context.Context, conn *pgx.Conn, known map[string]string, catalogs []string) (*strangers, error) {
	s := &strangers{ids: map[string]string{}}
	for _, n := range numberedCatalogs {
		if !slices.Contains(catalogs, n.name) || known[n.name] == "" {
			continue
		}
		var ids string
		if err := conn.QueryRow(ctx, n.statement(unknownSQL), known[n.name], maxStrangers).Scan(&ids); err != nil {
			return nil, err
		}
		if ids != "" {
			s.ids[n.name] = ids
		}
	}
	if len(s.ids) == 0 {
		return nil, nil
	}
	return s, conn.QueryRow(ctx, runningSQL, uint64(never)).Scan(nil, &s.writers, nil)
}

// meetStrangers ends a round, given the transactions that were running at its tick.
func (f *Fence) meetStrangers(ctx context.Context, running []uint32) (err error) {
	conn, known := f.watch.conn, f.account.catalog.Stamp.Known
	if s := f.strangers; s != nil && !slices.ContainsFunc(s.writers, func(id uint32) bool { return slices.Contains(running, id) }) {
		known = maps.Clone(known)
		for name, ids := range s.ids {
			if err := conn.QueryRow(ctx, "SELECT concat($1::int8multirange + $2::int8multirange)", known[name], ids).Scan(&ids); err != nil {
				return err
			}
			known[name] = ids
		}
		f.account.know(known)
		f.strangers = nil
	}
	if len(f.unexplained) > 0 && f.strangers == nil {
		if f.strangers, err = readStrangers(ctx, conn, known, f.unexplained); err != nil {
			f.strangers = nil
			return err
		}
		f.unexplained = nil
	}
	return nil
}
