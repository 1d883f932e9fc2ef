package fence

import (
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const beginLook = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// look finds out what an alarm was about.
func (f *Fence) look(ctx context.Context, a *alarm) error {
	if short := 1 - f.pace.Tokens(); short > 0 {
		if err := wait.Sleep(ctx, time.Duration(short*float64(describeEvery))); err != nil {
			return err
		}
	}
	conn, first := f.watch.conn, f.lookedAt.IsZero()
	if first { // The stamp is older than anything that the session has seen.
		a.stirred = slices.Concat(probedKinds[:], readKinds[:])
	}
	tables, err := f.watch.touched(ctx, a, first)
	if err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, beginLook); err != nil {
		return err
	}
	if err := f.watch.askVersioned(ctx); err != nil {
		return err
	}
	found, err := f.find(ctx, tables, a.stirred)
	if err != nil {
		return err
	}
	// Without versions, only the probe shows that a role's attributes were switched and switched back.
	if roles, watched := a.roles, true; !f.watch.versioned {
		if first {
			roles, watched = f.watch.rolesSince(f.config.Head)
		}
		found.changes.add(kindRole, roles...)
		found.unwatched = !watched
	}
	found.reloaded = f.watch.loadedMicros > found.before.Stamp.LoadedMicros
	if first || found.reloaded || len(found.changes[kindSettings]) > 0 {
		f.pool.Reset() // A session keeps the settings of its login.
	}
	if len(found.changes) > 0 || found.unwatched || found.reloaded || len(found.before.Stamp.Unread) > 0 || first && found.before.Doubt != nil {
		if err := f.learn(ctx, found, first); err != nil {
			return err
		}
	}
	f.lookedAt = time.Now()
	_, err = conn.Exec(ctx, "COMMIT")
	return err
}

func (f *Fence) find(ctx context.Context, tables []uint32, stirred []string) (found *finding, err error) {
	found = &finding{before: f.account.catalog}
	if found.changes, err = f.watch.graves(ctx, tables, stirred); err != nil {
		return nil, err
	}
	if _, err = f.watch.conn.Exec(ctx, anyPlan); err != nil {
		return nil, err
	}
	if found.versions, err = readVersions(ctx, f.watch.conn); err != nil {
		return nil, err
	}
	found.changes.addVersions(found.before.Stamp.Versions, found.versions)
	return found, nil
}

// learn describes what has changed. The first time, it also takes over the doubt at the head.
func (f *Fence) learn(ctx context.Context, found *finding, first bool) error {
	type answer struct {
		fields
		err error
	}
	answers := make(chan answer, 1)
	go func() {
		read, err := readFields(ctx, f.pool, settingsSQL)
		answers <- answer{read, err}
	}()
	stamp := &catalog.Stamp{Versions: found.versions, LoadedMicros: max(f.watch.loadedMicros, found.before.Stamp.LoadedMicros)}
	cat, err := describe(ctx, f.watch.conn, found.before, stamp, found.scope(), func() (fields, error) {
		a := <-answers
		return a.fields, a.err
	})
	if err != nil {
		return err
	}
	// Nothing shows that the zone files have changed, so they are surveyed whenever the server starts or reloads.
	var loaded time.Time
	if found.reloaded {
		// A slow node computes for longer between statements than a session may idle outside a transaction.
		err := pgx.BeginFunc(ctx, f.pool, func(tx pgx.Tx) (err error) {
			if cat.Zones, err = zones.Survey(ctx, tx.Conn()); err != nil {
				return err
			}
			return tx.QueryRow(ctx, "SELECT pg_conf_load_time()").Scan(&loaded)
		})
		if err != nil {
			return err
		}
	}
	slices.Sort(stamp.Unread)
	until, err := insertPosition(ctx, f.watch.conn)
	if err != nil {
		return err
	}
	doubt := found.doubt(cat)
	if first {
		doubt = doubt.Join(found.before.Doubt)
	}
	if found.reloaded {
		f.account.suspect(loaded.UnixMicro(), until)
	}
	if f.account.learn(cat, doubt, until); f.account.due {
		f.pace.Reserve()
		f.nudger.wantEntry()
	}
	return nil
}
