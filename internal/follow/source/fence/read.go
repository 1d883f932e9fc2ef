package fence

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

const (
	// A slot shows that it has let go of dead rows before it does so, while it writes itself to disk.
	releaseWait = 100 * time.Millisecond
	releasePoll = 2 * time.Millisecond
	// ticksToClear is how many ticks see dead rows go once they may: one clears them, and the next lacks them.
	ticksToClear = 2
)

// readCatalog follows a catalog that has no probe, by its rows and the number of its dead rows. That number
// may stay as it is while a row lives and dies between two ticks, in three ways. The row may have been
// counted already, since one that is not yet committed looks like a dead row. One that was rolled back may be cleared, which any
// scan does. Or an old dead row may be. So an equal count proves nothing where the witness can tell: see distrustCounts.
type readCatalog struct {
	digest, deadRows int64
	// moved is set if the dead rows may not be those of the tick before. writers were running at the tick after such a one,
	// and ended lists those of them that the last tick missed.
	moved          bool
	writers, ended []uint32
	// unwatched is set from a long time without a tick until the next search of the dead rows.
	unwatched bool

	// floor is a transaction ID before which none of the dead rows was made, or zero. keepers is from the last tick.
	floor   uint32
	keepers []int64
	// release is set while dead rows are being cleared.
	release *release
}

// release is the time after whatever kept dead rows has changed.
type release struct {
	by time.Time
	// oldest is the oldest transaction that was running, and ticks counts those since by.
	oldest uint32
	ticks  int
	// renewed is set once a new session has cleared what it can.
	renewed bool
}

// horizon is a row of sql/horizon.sql.
type horizon struct {
	Oldest  uint32
	Keepers []int64
}

// stirred takes what the next tick found, and reports whether a row may have come since the last. Even
// one that this tick saw may be gone by the time of the look. oldest was running at the last tick.
func (c *readCatalog) stirred(digest, deadRows int64, running []uint32, oldest uint32) bool {
	c.ended = append(c.ended, slices.DeleteFunc(slices.Clone(c.writers), func(id uint32) bool { return slices.Contains(running, id) })...)
	c.writers = slices.DeleteFunc(c.writers, func(id uint32) bool { return !slices.Contains(running, id) })
	stirred := digest != c.digest || deadRows != 0 && (deadRows != c.deadRows || c.moved || len(c.ended) > 0)
	if c.moved {
		c.writers = slices.Clone(running)
	}
	if c.deadRows == 0 {
		c.floor, c.keepers, c.release = oldest, nil, nil
	}
	c.digest, c.deadRows, c.moved = digest, deadRows, deadRows != 0 && (deadRows != c.deadRows || digest != c.digest)
	if deadRows == 0 || c.moved || len(c.ended) > maxUnexcused { // A standby's ticks have no review.
		c.moved, c.ended = deadRows != 0, nil
	}
	return stirred
}

// distrustCounts stirs each catalog with dead rows that a commit has written, as the witness has seen. The tick then answers only
// as far as that has read. Without a witness, the counts are trusted only if ticks have followed each other closely.
func (f *Fence) distrustCounts(t *tick) {
	w := f.watch
	if !slices.ContainsFunc(w.read, func(c readCatalog) bool { return c.deadRows != 0 }) {
		return
	}
	f.hearWitness()
	changes, upTo := f.gate.Unanswered()
	for i, counted := range countedCatalogs {
		c := &w.read[i]
		c.unwatched = c.deadRows != 0 && (c.unwatched || t.askedAt.Sub(f.roundEndedAt) >= unwatchedAfter)
		written := slices.ContainsFunc(changes, func(change physical.Change) bool { return change.MayHaveWritten(w.countedIDs[i]) })
		t.note(counted.name, c.deadRows != 0 && written || c.unwatched && upTo == 0)
		if slices.Contains(t.stirred, counted.name) {
			c.moved, c.unwatched = c.moved || c.unwatched && upTo == 0, false
		} else if c.deadRows != 0 {
			t.WitnessedTo = upTo
		}
	}
}

const abortedSQL = "SELECT EXISTS (SELECT FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) = 'aborted')"

// noteRollbacks follows a tick, which has counted the rows of a writer that was rolled back for the last time.
func (w *watch) noteRollbacks(ctx context.Context) error {
	for i := range w.read {
		if c := &w.read[i]; len(c.ended) > 0 {
			var aborted bool
			if err := w.conn.QueryRow(ctx, abortedSQL, w.withEpochs(c.ended)).Scan(&aborted); err != nil {
				return err
			}
			c.moved, c.ended = c.moved || aborted, nil
		}
	}
	return nil
}

// clearing takes the horizon after a tick that found dead rows, and reports whether some may have gone since the last.
func (c *readCatalog) clearing(h horizon, oldest uint32, now time.Time) bool {
	kept := c.floor != 0 && h.Oldest != 0 && int32(h.Oldest-c.floor) <= 0
	switch r := c.release; {
	case !kept && c.keepers != nil && !slices.Equal(h.Keepers, c.keepers):
		c.release = &release{by: now.Add(releaseWait), oldest: oldest}
	case r == nil || now.Before(r.by):
	case r.ticks > ticksToClear:
		c.release = nil
	default:
		r.ticks++
	}
	c.keepers = h.Keepers
	return c.release != nil
}

// clearing gives the places in countedCatalogs of those whose old dead rows may be hiding a new one. It follows
// a tick, and costs a query only while there are dead rows.
func (w *watch) clearing(ctx context.Context) (places []int, err error) {
	if !slices.ContainsFunc(w.read, func(c readCatalog) bool { return c.deadRows != 0 }) {
		return nil, nil
	}
	rows, _ := w.conn.Query(ctx, horizonSQL)
	horizons, err := pgx.CollectRows(rows, pgx.RowToStructByPos[horizon])
	if err != nil {
		return nil, err
	}
	for i, c := range countedCatalogs {
		h := horizons[0]
		if c.shared {
			h = horizons[1]
		}
		if w.read[i].deadRows != 0 && w.read[i].clearing(h, w.oldest, time.Now()) {
			places = append(places, i)
		}
	}
	return places, nil
}

// review raises the alarm for each catalog whose dead rows are being cleared, unless all that matter have gone.
// One that was made since the last tick cannot go, because the slot has not been confirmed past it.
func (f *Fence) review(ctx context.Context, a *alarm) error {
	if err := f.watch.noteRollbacks(ctx); err != nil {
		return err
	}
	places, err := f.watch.clearing(ctx)
	for _, i := range places {
		c := &f.watch.read[i]
		r := c.release
		if err == nil {
			err = f.awaitRelease(ctx, a, countedCatalogs[i].name, r)
		}
		if err != nil {
			r.ticks = 0 // The next round comes here again.
		}
		c.moved = c.moved || slices.Contains(a.stirred, countedCatalogs[i].name) // An open transaction's row may have taken a cleared one's place.
	}
	return err
}

func (f *Fence) awaitRelease(ctx context.Context, a *alarm, catalog string, r *release) error {
	for {
		late := !time.Now().Before(r.by)
		if late && !r.renewed && r.oldest == f.watch.oldest {
			if err := f.clearAfresh(ctx, []string{catalog}); err != nil {
				return err
			}
		}
		r.renewed = late
		stamp, _ := f.account.catalog.Stamp.On(f.watch.server, f.config.Head)
		found, err := f.watch.deadRows(ctx, stamp, nil, nil, []string{catalog}, f.words())
		if err != nil {
			return err
		}
		if len(found) == 0 || late {
			a.note(catalog, len(found) > 0)
			return nil
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return err
		}
	}
}

// notByIndex undoes byIndex, apart from what every session sets.
const notByIndex = `RESET enable_seqscan; RESET enable_bitmapscan; RESET enable_indexscan; RESET enable_indexonlyscan;
	RESET plan_cache_mode; RESET max_parallel_workers_per_gather`

// clearAfresh has a new session scan for dead rows. An old one does not ask again what may be cleared until
// the oldest running transaction has ended, so others could clear them at any time.
func (f *Fence) clearAfresh(ctx context.Context, catalogs []string) error {
	if f.pool.Renew(ctx, time.Now()) != nil {
		return nil //nolint:nilerr // The alarm is then raised.
	}
	return f.pool.Ask(ctx, func(conn *pgx.Conn) (err error) {
		defer func() { // On a full server it may be the only one left for heartbeats.
			if _, err := conn.Exec(ctx, notByIndex); err != nil {
				conn.Close(ctx)
			}
		}()
		if _, err = conn.Exec(ctx, byIndex); err == nil {
			_, err = conn.Exec(ctx, probesSQL, []uint32{})
		}
		if err == nil {
			_, err = conn.Exec(ctx, deadRowsSQL, []uint32{}, catalogs, []string{}, f.words())
		}
		return err
	})
}
