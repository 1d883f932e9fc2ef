package fence

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const serverSQL = "SELECT pg_postmaster_start_time(), pg_stat_get_bgwriter_stat_reset_time(), left(pg_walfile_name(pg_current_wal_lsn()), 8)"

func askServer(b *batch, s *catalog.Server) {
	b.Queue(serverSQL).QueryRow(func(row pgx.Row) error {
		var started, reset time.Time
		err := row.Scan(&started, &reset, &s.Timeline)
		s.StartedMicros, s.ResetMicros = started.UnixMicro(), reset.UnixMicro()
		return err
	})
}

const releaseSQL = "to_number(current_setting('server_version_num'), '999999')::int / 10000"

func readRelease(ctx context.Context, db querier) (release int, err error) {
	err = db.QueryRow(ctx, "SELECT "+releaseSQL).Scan(&release)
	return release, err
}

// withLatestLogin runs something on a session that has the settings which a login gets.
func (f *Fence) withLatestLogin(ctx context.Context, use func(*pgx.Conn) error) error {
	if err := f.pool.RenewOutdated(ctx); err != nil {
		return err
	}
	return f.pool.Ask(ctx, use)
}

// readSettings describes those of a login. After a reload, it also gives the time since which they have held.
// libraries is nil unless those may have changed.
func (f *Fence) readSettings(ctx context.Context, reloaded bool, libraries *libraryQuestion) (settings fields, loaded loading, err error) {
	if reloaded {
		loaded.byOld = f.pool.Renew(ctx, time.Now()) != nil // An open session takes up a reload too, apart from what holds from its login.
	}
	err = f.withLatestLogin(ctx, func(spare *pgx.Conn) (err error) {
		if settings, err = readFields(ctx, spare, settingsSQL); err == nil && libraries != nil {
			err = libraries.ask(ctx, spare, settings)
		}
		if err != nil || !reloaded {
			return err
		}
		return spare.QueryRow(ctx, "SELECT pg_conf_load_time(), fanlight.configured_at()").Scan(&loaded.at, &loaded.editedAt)
	})
	return settings, loaded, err
}

// releaseOf gives the server's major release, with no round trip.
func releaseOf(conn *pgx.Conn) (release int) {
	_, _ = fmt.Sscanf(conn.PgConn().ParameterStatus("server_version"), "%d", &release) // Zero only makes a look doubt more.
	return release
}
