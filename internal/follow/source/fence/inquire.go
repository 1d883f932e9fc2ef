package fence

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/wait"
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
		a.stirred = f.watch.kindsSince(f.config.Head)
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
	server, err := readServer(ctx, conn)
	if err == nil {
		err = found.noteServer(server, f.watch.loadedMicros)
	}
	if err != nil {
		return err
	}
	if first || found.reloaded || len(found.changes[kindSettings]) > 0 {
		f.pool.Reset() // A session keeps the settings of its login.
	}
	if len(found.changes) > 0 || found.unwatched || found.reloaded || len(found.before.Stamp.Unread) > 0 || first && found.before.Doubt != nil {
		if err := f.learn(ctx, found, first); err != nil {
			return err
		}
	}
	if first || found.reloaded {
		f.surveyor.start(ctx, f.pool, f.account.catalog)
	}
	f.lookedAt = time.Now()
	_, err = conn.Exec(ctx, "COMMIT")
	return err
}

func (f *Fence) find(ctx context.Context, tables []uint32, stirred []string) (found *finding, err error) {
	conn := f.watch.conn
	found = &finding{before: f.account.catalog, changes: changes{}}
	if _, err = conn.Exec(ctx, anyPlan); err != nil {
		return nil, err
	}
	if found.versions, err = readVersions(ctx, conn); err != nil {
		return nil, err
	}
	found.changes.addVersions(found.before.Stamp.Versions, found.versions)
	if _, err = conn.Exec(ctx, indexPlans); err != nil {
		return nil, err
	}
	// The probes may not have heard of a change that the versions show, and the next stamp will explain its graves.
	if len(found.changes[kindName]) > 0 {
		stirred = slices.Concat(stirred, []string{"functions", "operators", "collations"})
	}
	graves, err := f.watch.graves(ctx, found.before.Stamp, tables, stirred, found.renamed())
	for kind, names := range graves {
		found.changes.add(kind, names...)
	}
	return found, err
}

// readSettings also gives the time since which they have held.
func readSettings(ctx context.Context, pool *pgxpool.Pool) (read fields, loaded time.Time, err error) {
	err = pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if read, err = readFields(ctx, conn, settingsSQL); err != nil {
			return err
		}
		return conn.QueryRow(ctx, "SELECT pg_conf_load_time()").Scan(&loaded)
	})
	return read, loaded, err
}

// learn describes what has changed. The first time, it also takes over the doubt at the head.
func (f *Fence) learn(ctx context.Context, found *finding, first bool) (err error) {
	conn, old := f.watch.conn, found.before.Stamp
	var settings fields
	var loaded time.Time
	settingsErr := make(chan error, 1)
	go func() {
		var err error
		settings, loaded, err = readSettings(ctx, f.pool)
		settingsErr <- err
	}()
	stamp := &catalog.Stamp{Versions: found.versions, Server: found.server, LoadedMicros: found.loadedMicros, ZoneWork: old.ZoneWork}
	if found.reloaded {
		stamp.ZoneWork = catalog.ZonesToSurvey
	}
	if stamp.Known, err = readKnown(ctx, conn, found.before.Release, old.Known); err != nil {
		return err
	}
	if _, err = conn.Exec(ctx, anyPlan); err != nil {
		return err
	}
	cat, err := describe(ctx, conn, found.before, stamp, found.scope(), func() (fields, error) {
		err := <-settingsErr
		return settings, err
	})
	if err != nil {
		return err
	}
	var exposed *catalog.Doubt
	if found.reloaded {
		if exposed, err = readExposed(ctx, conn); err != nil {
			return err
		}
	}
	slices.Sort(stamp.Unread)
	until, err := insertPosition(ctx, conn)
	if err != nil {
		return err
	}
	doubt := found.doubt(cat)
	if first {
		doubt = doubt.Join(found.before.Doubt)
	}
	if found.reloaded {
		f.account.suspect(&reload{micros: found.settledSince(loaded.UnixMicro()), until: until, exposed: exposed})
	}
	if f.account.learn(cat, doubt, until); f.account.due {
		f.pace.Reserve()
		f.nudger.wantEntry()
	}
	return nil
}
