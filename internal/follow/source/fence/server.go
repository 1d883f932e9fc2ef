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

// If the server does not reload, new zone files go unnoticed for up to zonesEvery, or clocksEvery if they change a zone's present time.
const zonesEvery, clocksEvery = 10 * time.Minute, 10 * time.Second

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
	for wait.Sleep(ctx, clocksEvery) == nil {
		if err := f.checkZones(ctx); err != nil {
			slog.Debug("could not read the database's time zones", "error", err)
		}
	}
}

// checkZones compares the zones if that is due, or if a clock has gone astray.
func (f *Fence) checkZones(ctx context.Context) error {
	cat, _ := f.Catalog()
	var astray string
	err := WithSpare(ctx, f.pool, func(conn *pgx.Conn) (err error) {
		astray, err = zones.Astray(ctx, conn, cat.Zones)
		return err
	})
	if err != nil {
		return err
	}
	if astray != "" && astray != f.astray || time.Since(*f.config.Lookout.surveyedAt.Load()) >= zonesEvery {
		if err := f.compareZones(ctx); err != nil {
			return err
		}
		f.config.Lookout.surveyedAt.Store(new(time.Now()))
	}
	f.astray = astray
	return nil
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
