package fence

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Most forerunners end within a tick. For one that lingers, the commits behind it go on as soon as
//
//   - its session is seen at something that comes before a commit record,
//   - or the catalogs have no uncommitted row that an answer could depend on,
//   - or, after readLogAfter, the physical log has no commit record of it. Nothing else tells a long statement from a process
//     that is stopped just after that record.
//
// Otherwise, and also if that log cannot be read, all that such rows bear on is in doubt.
const (
	searchAfter  = 10 * time.Millisecond
	readLogAfter = 500 * time.Millisecond
	// searchRest is how many times as long as a search took the session leaves the catalogs alone, up to readLogAfter.
	searchRest = 2
	// readLogLimit includes the login. Everyone waits meanwhile, so a doubt is better than a longer search.
	readLogLimit = 3 * time.Second
)

var errLogUnsearchable = errors.New("the log has pages of another size, or nothing tells where to start in it")

// stillOpenSQL comes after whatever excuses the transactions in $1. One that has committed since the tick may have been
// logged before it, whatever its session and the catalogs show now.
const stillOpenSQL = "SELECT ARRAY(SELECT id::xid FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) <> 'committed')"

// excuseLingering moves a tick's complete on, as far as the held commits need and the database allows.
func (f *Fence) excuseLingering(ctx context.Context, t *tick) error {
	if len(f.held) == 0 {
		return nil
	}
	all, needed := &f.watch.forerunners, f.held[len(f.held)-1].Position
	if f.lingers = len(all.before(min(needed, t.previous), t.running)) > 0 || slices.ContainsFunc(f.excused, t.runs); !f.lingers {
		return nil
	}
	suspects := all.before(needed, t.running)
	f.excused = suspects
	working, err := f.watch.working(ctx, suspects)
	if err != nil {
		return err
	}
	all.excuse(t.written, working...)
	suspects = all.before(needed, suspects)
	if held, doubted := all.hold(suspects, time.Now()); held >= searchAfter && !time.Now().Before(f.searchAt) {
		err = f.excuseByCatalogs(ctx, t, suspects, held, doubted)
	}
	t.complete = all.completeUpTo(&t.endings)
	return err
}

// working lists those of some transactions that are seen not to have logged their commits.
func (w *watch) working(ctx context.Context, ids []uint32) (working []uint32, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	err = w.conn.QueryRow(ctx, workingSQL, ids).Scan(&working)
	if w.refused(err) {
		return nil, nil // In a hardened database, the catalogs must tell.
	} else if err != nil {
		return nil, err
	}
	return w.stillOpen(ctx, working)
}

// refused reports whether a statement failed and left the session open.
func (w *watch) refused(err error) bool {
	_, refused := errors.AsType[*pgconn.PgError](err)
	return refused && !w.conn.IsClosed()
}

func (w *watch) stillOpen(ctx context.Context, ids []uint32) (open []uint32, err error) {
	if len(ids) > 0 {
		err = w.conn.QueryRow(ctx, stillOpenSQL, w.withEpochs(ids)).Scan(&open)
	}
	return open, err
}

// excuseByCatalogs excuses the suspects if they have changed nothing, or have held commits for long enough, or if one is doubted already.
func (f *Fence) excuseByCatalogs(ctx context.Context, t *tick, suspects []uint32, held time.Duration, doubted bool) error {
	all, began := &f.watch.forerunners, time.Now()
	found, err := f.watch.uncommitted(ctx, f.account.catalog.Stamp, t, suspects)
	if err != nil {
		return err
	}
	f.searchAt = time.Now().Add(min(searchRest*time.Since(began), readLogAfter))
	doubt := found.doubt(nil, nil)
	if doubt != nil && !doubted {
		if held < f.readLogAfter {
			return nil
		}
		// A busy application always has one that is committing, so that counts only for one that has lingered.
		suspects = f.excuseUnlogged(ctx, suspects)
		if held, _ = all.hold(suspects, time.Now()); held < f.readLogAfter {
			return nil
		}
	}
	if suspects, err = f.watch.stillOpen(ctx, suspects); err != nil || len(suspects) == 0 {
		return err
	}
	if doubt == nil {
		all.excuse(t.written, suspects...)
	} else {
		f.account.prolong(f.account.catalog.WithAncestors(doubt, nil), t.written)
		all.excuseInDoubt(t.written, suspects...)
	}
	return nil
}

// excuseUnlogged excuses the suspects that have no commit record before the last held commit, and gives the others.
func (f *Fence) excuseUnlogged(ctx context.Context, suspects []uint32) []uint32 {
	needed := f.held[len(f.held)-1].Position
	logged, err := f.readLog(ctx, needed, suspects)
	if err != nil {
		slog.Info("cannot tell whether a migration has committed, so those who depend on it wait and are reset", "error", err)
		return suspects
	}
	f.watch.forerunners.excuse(needed, slices.DeleteFunc(slices.Clone(suspects), func(id uint32) bool { return slices.Contains(logged, id) })...)
	return logged
}

// readLog lists the suspects that may have a commit record which matters, before a position.
func (f *Fence) readLog(ctx context.Context, to lsn.Position, suspects []uint32) ([]uint32, error) {
	from := f.watch.forerunners.earliest(suspects)
	if f.config.Catalog.Doubt == nil { // So no migration was in the log there without having ended.
		from = max(from, f.config.Head)
	}
	if from >= to {
		return nil, nil
	}
	if from == 0 || f.watch.pageBytes != physical.PageBytes {
		return nil, errLogUnsearchable
	}
	ctx, cancel := context.WithTimeout(ctx, readLogLimit)
	defer cancel()
	conn, err := f.config.Replicate(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return physical.Committed(ctx, conn, from, to, suspects)
}

// uncommitted finds what some of a tick's running transactions may have changed by then, if they are still open afterwards.
func (w *watch) uncommitted(ctx context.Context, stamp *catalog.Stamp, t *tick, suspects []uint32) (changes, error) {
	if _, err := w.conn.Exec(ctx, beginLook+";"+anyPlan); err != nil {
		return nil, err
	}
	var tables []uint32
	var types []string
	var locksAny, locksRoles bool
	if err := w.conn.QueryRow(ctx, lockedSQL, suspects).Scan(&locksAny, &locksRoles, &tables, &types); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(t.running), func(id uint32) bool { return slices.Contains(suspects, id) })
	oldest := slices.Min(w.withEpochs(suspects))
	var found changes
	if err := w.conn.QueryRow(ctx, replacedSQL, int64(oldest), t.next-uint32(oldest), others, locksAny).Scan(&found); err != nil {
		return nil, err
	}
	if found.add(kindName, types...); locksRoles {
		found.add(kindAnyRole, "")
	}
	// A new row looks like one that came and went.
	catalogs := namesOf(catalogsWhere(func(c *systemCatalog) bool { return c.stirs() && (locksAny || !c.locked) }))
	if _, err := w.conn.Exec(ctx, indexPlans); err != nil {
		return nil, err
	}
	added, err := w.deadRows(ctx, stamp, found, tables, catalogs)
	if err != nil {
		return nil, err
	}
	for _, things := range added {
		found.join(things)
	}
	_, err = w.conn.Exec(ctx, "COMMIT")
	return found, err
}
