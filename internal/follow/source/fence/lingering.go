package fence

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Most transactions end within a tick. For one that lingers, and that no witness speaks for, the commits behind it go on as soon as
//
//   - its session is seen at something that comes before a commit record,
//   - or the catalogs have no uncommitted row that an answer could depend on,
//   - or, after readLogAfter, the physical log has no commit record of it. Nothing else tells a long statement from a process
//     that is stopped just after that record.
//
// Otherwise, and also if that log cannot be read or is too long, all that such rows bear on is in doubt. It is so at once if
// that reaches no reader. The gate needs none of this for one that waits for a lock, or that the stream is sending early.
const (
	searchAfter  = 10 * time.Millisecond
	readLogAfter = 500 * time.Millisecond
	// searchRest is how many times as long as a search took the session leaves the catalogs alone, up to readLogAfter.
	searchRest = 2
	// readLogLimit includes the login. Everyone waits meanwhile, so a doubt is better than a longer search.
	readLogLimit = 3 * time.Second
)

// searchedTails are the most bytes of the log that are read, at first and at last. A migration that logs much has a record
// in the short one, and its commit would come after that.
var searchedTails = []lsn.Position{1 << 20, 16 << 20}

// searchedBefore is for the start of the record that a search's first position lies in.
const searchedBefore = 64 << 10

var errLogUnsearchable = errors.New("the log has pages of another size")

// stillOpenSQL comes after whatever excuses the transactions in $1. One that has committed since the tick may have been
// logged before it, whatever its session and the catalogs show now.
const stillOpenSQL = "SELECT ARRAY(SELECT id::xid FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) <> 'committed')"

// excuseLingering marks the transactions that hold up commits as harmless or doubted, as far as the database allows.
func (f *Fence) excuseLingering(ctx context.Context, t *tick) error {
	all, needed, suspects := f.watch.migrations, f.gate.Needed(), f.gate.Suspects(&t.Tick)
	working, err := f.watch.working(ctx, suspects)
	if err != nil {
		return err
	}
	all.MarkHarmless(t.Written, working...)
	suspects = all.Before(needed, suspects)
	if h := all.NoteHoldUp(needed, suspects, time.Now()); (h.Longest >= searchAfter || h.Searched) && !time.Now().Before(f.searchAt) {
		return f.excuseByCatalogs(ctx, t, suspects, h.Longest, h.GivenUp)
	}
	return nil
}

// working lists those of some transactions that are seen not to have logged their commits.
func (w *watch) working(ctx context.Context, ids []uint32) (working []uint32, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	var open []uint32
	var b batch
	b.Queue(workingSQL, ids).QueryRow(scan(&working))
	b.Queue(stillOpenSQL, w.withEpochs(ids)).QueryRow(scan(&open))
	if err = b.send(ctx, w.conn); w.refused(err) {
		return nil, nil // In a hardened database, the catalogs must tell.
	} else if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(working, func(id uint32) bool { return !slices.Contains(open, id) }), nil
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

// excuseByCatalogs excuses the suspects if they have changed nothing, or have held commits for long enough, or if one has been given up on.
func (f *Fence) excuseByCatalogs(ctx context.Context, t *tick, suspects []uint32, held time.Duration, givenUp bool) error {
	all := f.watch.migrations
	doubt, err := f.uncommittedDoubt(ctx, t, suspects)
	for _, tail := range searchedTails {
		if err != nil || givenUp || !reachesReaders(doubt, f.account.catalog) {
			break
		}
		if held < f.readLogAfter {
			return nil
		}
		unlogged, logErr := f.unlogged(ctx, suspects, tail)
		if logErr != nil {
			slog.Info("cannot tell whether a migration has committed, so those who depend on it wait and are reset", "error", logErr)
			break
		}
		// One that is visible may have logged more after its commit.
		if unlogged, err = f.watch.stillOpen(ctx, unlogged); err != nil {
			break
		}
		all.MarkHarmless(f.gate.Needed(), unlogged...)
		// A busy application always has one that is committing, so that counts only for one that has lingered.
		suspects = all.Before(f.gate.Needed(), suspects)
		if held = all.NoteHoldUp(f.gate.Needed(), suspects, time.Now()).Longest; len(suspects) == 0 || held < f.readLogAfter {
			return nil
		}
		doubt, err = f.uncommittedDoubt(ctx, t, suspects) // The rows may have been the others'.
	}
	if err != nil {
		return err
	}
	if suspects, err = f.watch.stillOpen(ctx, suspects); err != nil || len(suspects) == 0 {
		return err
	}
	excuse := gate.Unchanged
	if doubt != nil {
		f.account.prolong(f.account.catalog.WithAncestors(doubt, nil), t.Written)
		excuse = gate.Unreached
		if reachesReaders(doubt, f.account.catalog) {
			excuse = gate.GivenUp
		}
	}
	all.MarkSearched(t.Written, excuse, suspects...)
	return nil
}

// reachesReaders reports whether a doubt is worth a wait. One that has only tables which no query is served from is not,
// as during the refresh of a materialized view. It can reset only a handler that catches their errors.
func reachesReaders(doubt *catalog.Doubt, cat *catalog.Catalog) bool {
	if doubt == nil {
		return false
	}
	if doubt = cat.WithAncestors(doubt, nil); doubt.Everyone || len(doubt.Roles) > 0 {
		return true
	}
	served := map[string]bool{}
	for _, t := range cat.Tables {
		served[t.Name] = served[t.Name] || t.Unsupported == ""
	}
	return slices.ContainsFunc(doubt.Names, func(name string) bool {
		_, other := cat.Stamp.Versions[kindName+" "+name]
		serves, isTable := served[name]
		return serves || other || !isTable || slices.ContainsFunc(cat.Views, func(v *catalog.View) bool { return v.Name == name })
	})
}

func (f *Fence) uncommittedDoubt(ctx context.Context, t *tick, suspects []uint32) (*catalog.Doubt, error) {
	began := time.Now()
	found, err := f.watch.uncommitted(ctx, f.account.catalog.Stamp, f.words(), t, suspects)
	if err != nil {
		return nil, err
	}
	f.searchAt = time.Now().Add(min(searchRest*time.Since(began), readLogAfter))
	return found.doubt(nil, nil), nil
}

// unlogged lists the suspects that some bytes before the last held commit show to have no commit record which matters up to there.
func (f *Fence) unlogged(ctx context.Context, suspects []uint32, tail lsn.Position) ([]uint32, error) {
	if suspects = slices.DeleteFunc(slices.Clone(suspects), f.gate.Logged); len(suspects) == 0 {
		return nil, nil
	}
	to := f.gate.Needed()
	known := f.gate.UncommittedUpTo(suspects...)
	if known >= to {
		return suspects, nil
	}
	var signs map[uint32]physical.Sign
	var began lsn.Position
	err := f.searchLog(ctx, func(ctx context.Context, conn *pgconn.PgConn) (err error) {
		signs, began, err = physical.Search(ctx, conn, max(known-min(known, searchedBefore), to-min(to, tail)), to, suspects)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(suspects), func(id uint32) bool {
		return signs[id] == physical.Committed || signs[id] == physical.Absent && f.gate.UncommittedUpTo(id) < began
	}), nil
}

// searchLog lends a connection for the physical log.
func (f *Fence) searchLog(ctx context.Context, search func(context.Context, *pgconn.PgConn) error) error {
	if f.watch.pageBytes != physical.PageBytes {
		return errLogUnsearchable
	}
	f.dismissWitness() // It has the search's seat.
	ctx, cancel := context.WithTimeout(ctx, f.readLogLimit)
	defer cancel()
	conn, err := f.config.Replicate(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return search(ctx, conn)
}

// uncommitted finds what some of a tick's running transactions may have changed by then, if they are still open afterwards.
func (w *watch) uncommitted(ctx context.Context, stamp *catalog.Stamp, words []string, t *tick, suspects []uint32) (changes, error) {
	var tables []uint32
	var types []string
	var locksAny, locksRoles bool
	var b batch
	b.exec(beginLook + ";" + anyPlan)
	b.Queue(lockedSQL, suspects).QueryRow(scan(&locksAny, &locksRoles, &tables, &types))
	if err := b.send(ctx, w.conn); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(t.Running), func(id uint32) bool { return slices.Contains(suspects, id) })
	oldest := slices.Min(w.withEpochs(suspects))
	var found changes
	b.Queue(replacedSQL, int64(oldest), t.Next-uint32(oldest), others, locksAny).QueryRow(scan(&found))
	b.exec(indexPlans)
	// A new row looks like one that came and went.
	catalogs := namesOf(catalogsWhere(func(c *systemCatalog) bool { return c.stirs() && (locksAny || !c.locked) }))
	search := &deadRowSearch{stamp: stamp, tables: tables, stirred: catalogs, words: words, counted: stamp.Buried, confirmed: w.uncommittedRows}
	search.ask(&b)
	if err := b.send(ctx, w.conn); err != nil {
		return nil, err
	}
	if found.add(kindName, types...); locksRoles {
		found.add(kindAnyRole, "")
	}
	search.changed = found
	added, err := search.finish(ctx, w.conn)
	if err != nil {
		return nil, err
	}
	w.uncommittedRows = search.confirmed
	for _, things := range added {
		found.join(things)
	}
	_, err = w.conn.Exec(ctx, "COMMIT")
	return found, err
}
