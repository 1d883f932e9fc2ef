package fence

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// zonesEvery is how long new zone files can go unnoticed, if the server does not reload.
const zonesEvery = 10 * time.Minute

func readServer(ctx context.Context, db querier) (s catalog.Server, err error) {
	var started time.Time
	err = db.QueryRow(ctx, "SELECT pg_postmaster_start_time(), left(pg_walfile_name(pg_current_wal_lsn()), 8)").Scan(&started, &s.Timeline)
	s.StartedMicros = started.UnixMicro()
	return s, err
}

// surveyZones also gives the time at which the server last read its configuration.
func surveyZones(ctx context.Context, pool *pgxpool.Pool, known string) (patches string, loaded time.Time, err error) {
	// A session keeps the zones that it has read. If there can be no new one, the known zones stay.
	renewed := renew(ctx, pool)
	err = WithSpare(ctx, pool, func(conn *pgx.Conn) error {
		return patiently(ctx, conn, func() (err error) {
			if patches = known; renewed {
				if patches, err = zones.Survey(ctx, conn); err != nil {
					return err
				}
			}
			return conn.QueryRow(ctx, "SELECT pg_conf_load_time()").Scan(&loaded)
		})
	})
	return patches, loaded, err
}

// watchZones runs beside the fence, because nothing shows that the zone files have changed.
func (f *Fence) watchZones(ctx context.Context) {
	for wait.Sleep(ctx, zonesEvery) == nil {
		if err := f.compareZones(ctx); err != nil {
			slog.Debug("could not read the database's time zones", "error", err)
		}
	}
}

// compareZones has the next round survey the zones, if they are not the catalog's.
func (f *Fence) compareZones(ctx context.Context) error {
	before, _ := f.Catalog()
	patches, _, err := surveyZones(ctx, f.pool, before.Zones)
	if cat, _ := f.Catalog(); err == nil && patches != cat.Zones {
		f.rezoned.Store(true)
	}
	return err
}
