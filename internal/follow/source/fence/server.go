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
				if patches, err = zones.Resurvey(ctx, conn, known); err != nil {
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

// checkZones compares the zones in the recent years if a clock has gone astray, and in all years if that is due.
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
	switch {
	case astray != "" && astray != f.astray:
		patches, _, err := surveyZones(ctx, f.pool, cat.Zones)
		if err != nil {
			return err
		}
		f.compareZones(patches)
	case time.Since(*f.config.Lookout.surveyedAt.Load()) >= zonesEvery:
		patches, err := surveyAllYears(ctx, f.pool, cat.Zones)
		if err != nil {
			return err
		}
		f.compareZones(patches)
		f.config.Lookout.surveyedAt.Store(new(time.Now()))
	}
	f.astray = astray
	return nil
}

// surveyAllYears takes seconds, so it holds a session only for a part at a time.
func surveyAllYears(ctx context.Context, pool *pgxpool.Pool, known string) (string, error) {
	if !renew(ctx, pool) {
		return known, nil
	}
	return zones.SurveyAllYears(ctx, func(work func(*pgx.Conn) error) error {
		return WithSpare(ctx, pool, func(conn *pgx.Conn) error {
			return patiently(ctx, conn, func() error { return work(conn) })
		})
	}, known)
}

// compareZones has the next round survey the zones, if they are not the catalog's.
func (f *Fence) compareZones(patches string) {
	if cat, _ := f.Catalog(); patches != cat.Zones {
		f.newZones.Store(&patches)
		f.rezoned.Store(true)
	}
}
