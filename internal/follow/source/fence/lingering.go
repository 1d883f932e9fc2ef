package fence

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Most forerunners end within a tick. For one that lingers, the commits behind it go on as soon as
//
//   - its session is seen at something that comes before a commit record,
//   - or the catalogs have no uncommitted row that an answer could depend on,
//   - or else after doubtAfter. If it may be committing or waiting for a standby, all that such rows bear on is then in doubt.
//
// Otherwise it is taken to be at work. A process that is stopped just after its commit record can look the same, if it still
// has a snapshot. But to doubt for that would reset bystanders at each long migration.
// See journal/bug-fence-write-passes-ending-policy.md.
const (
	searchAfter = 10 * time.Millisecond
	doubtAfter  = 500 * time.Millisecond
	// searchRest is how many times as long as a search took the session leaves the catalogs alone, up to doubtAfter.
	searchRest = 2
	// Between two statements a session looks for a moment as if it were committing. So it must do so commitSamples times in a row, at each search for doubtAfter.
	commitSamples = 8
)

// stillOpenSQL comes after whatever excuses the transactions in $1. One that has committed since the tick may have been
// logged before it, whatever its session and the catalogs show now.
const stillOpenSQL = "SELECT ARRAY(SELECT id::xid FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) <> 'committed')"

// These ask about any of the transactions in $1.
const (
	anySessionSQL      = "SELECT EXISTS (SELECT FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND transactionid = ANY ($1::xid[]) AND "
	mayAwaitStandbySQL = anySessionSQL + "fanlight.may_await_standby(pid))"
	mayBeCommittingSQL = anySessionSQL + "fanlight.may_be_committing(pid))"
)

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
	all.excuse(t.written, unsuspected, working...)
	suspects = all.before(needed, suspects)
	if held, was := all.hold(suspects, time.Now()); held >= searchAfter && !time.Now().Before(f.searchAt) {
		err = f.excuseByCatalogs(ctx, t, suspects, held, was)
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

// excuseByCatalogs excuses the suspects if they have changed nothing, or have held commits for long enough. was is their stage until now.
func (f *Fence) excuseByCatalogs(ctx context.Context, t *tick, suspects []uint32, held time.Duration, was stage) error {
	began := time.Now()
	found, err := f.watch.uncommitted(ctx, f.account.catalog.Stamp, t, suspects)
	if err != nil {
		return err
	}
	f.searchAt = time.Now().Add(min(searchRest*time.Since(began), doubtAfter))
	doubt := found.doubt(nil, nil)
	now := unsuspected
	if doubt != nil {
		if held < f.doubtAfter && was == unsuspected {
			return nil
		}
		if now, err = f.stageOf(ctx, suspects); err != nil || now == unsuspected {
			return err
		}
	}
	if suspects, err = f.watch.stillOpen(ctx, suspects); err != nil {
		return err
	}
	if now == committing && len(suspects) > 0 {
		f.account.prolong(f.account.catalog.WithAncestors(doubt, nil), t.written)
	}
	f.watch.forerunners.excuse(t.written, now, suspects...)
	return nil
}

// stageOf is for transactions that may have uncommitted rows in the catalogs. It gives unsuspected while it cannot tell.
func (f *Fence) stageOf(ctx context.Context, ids []uint32) (stage, error) {
	w := f.watch
	var awaitsStandby bool
	if err := w.conn.QueryRow(ctx, mayAwaitStandbySQL, ids).Scan(&awaitsStandby); awaitsStandby || w.refused(err) {
		return committing, nil
	} else if err != nil {
		return unsuspected, err
	}
	now := migrating
	for _, id := range ids {
		r := w.forerunners.byID[id]
		// A busy application always has one that is committing, so that counts only for one that has lingered.
		commits := r.stage != unsuspected || time.Since(r.heldAt) >= f.doubtAfter
		for i := 0; commits && i < commitSamples; i++ {
			if err := w.conn.QueryRow(ctx, mayBeCommittingSQL, []uint32{id}).Scan(&commits); err != nil {
				return unsuspected, err
			}
		}
		if w.forerunners.noteCommitting(id, commits, time.Now()) >= f.doubtAfter && commits {
			return committing, nil
		} else if commits {
			now = unsuspected
		}
	}
	return now, nil
}

// uncommitted finds what some of a tick's running transactions may have changed by then, if they are still open afterwards.
func (w *watch) uncommitted(ctx context.Context, stamp *catalog.Stamp, t *tick, suspects []uint32) (changes, error) {
	if _, err := w.conn.Exec(ctx, beginLook+";"+anyPlan); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(t.running), func(id uint32) bool { return slices.Contains(suspects, id) })
	oldest := slices.Min(w.withEpochs(suspects))
	var found changes
	if err := w.conn.QueryRow(ctx, replacedSQL, int64(oldest), t.next-uint32(oldest), others).Scan(&found); err != nil {
		return nil, err
	}
	var tables []uint32
	var types []string
	var locksAny, locksRoles bool
	if err := w.conn.QueryRow(ctx, lockedSQL, suspects).Scan(&locksAny, &locksRoles, &tables, &types); err != nil {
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
