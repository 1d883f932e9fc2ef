package fence

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// sweepEvery spaces the steps of a sweep, which take the database some milliseconds each.
	sweepEvery       = 250 * time.Millisecond
	surveyRetryAfter = time.Second
)

// zoneDoubt touches each query that reads the rules of any zone.
var zoneDoubt = &catalog.Doubt{Reason: catalog.ReasonSettings, Names: []string{"timezone"}}

// zoneReport is the rules of the time zones, and what remains to be done about them.
type zoneReport struct {
	lines string
	todo  catalog.ZoneWork
}

// surveyor finds out the rules of the time zones beside the fence. Nothing shows that the zone files have
// changed, so it starts again whenever the server has read its configuration. The zero value is idle.
type surveyor struct {
	reports chan zoneReport
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// start does what remains to be done for a catalog. It drops the work and the reports from before.
func (s *surveyor) start(ctx context.Context, pool *pgxpool.Pool, cat *catalog.Catalog) {
	if s.cancel != nil {
		s.cancel()
	}
	ctx, cancel := context.WithCancel(ctx)
	reports, last := make(chan zoneReport, 1), zoneReport{cat.Zones, cat.Stamp.ZoneWork}
	s.reports, s.cancel = reports, cancel
	report := func(lines string, todo catalog.ZoneWork) {
		last = zoneReport{lines, todo}
		select {
		case reports <- last:
		case <-ctx.Done():
		}
	}
	s.running.Go(func() {
		for last.todo != catalog.ZonesKnown && ctx.Err() == nil {
			if err := advance(ctx, pool, last, report); err != nil && ctx.Err() == nil {
				slog.Warn("could not read the time zones, and will retry", "error", err)
				_ = wait.Sleep(ctx, surveyRetryAfter) // The loop ends with ctx.
			}
		}
	})
}

// advance does the next piece of work.
func advance(ctx context.Context, pool *pgxpool.Pool, from zoneReport, report func(string, catalog.ZoneWork)) error {
	// A slow node computes for longer between statements than a session may idle outside a transaction.
	lend := func(use func(*pgx.Conn) error) error {
		return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error { return use(tx.Conn()) })
	}
	lines := from.lines
	if from.todo == catalog.ZonesToSurvey {
		err := lend(func(conn *pgx.Conn) (err error) {
			lines, err = zones.Survey(ctx, conn, from.lines)
			return err
		})
		if err == nil {
			report(lines, catalog.ZonesToSweep)
		}
		return err
	}
	err := zones.Sweep(ctx, lines, func(use func(*pgx.Conn) error) error {
		if err := wait.Sleep(ctx, sweepEvery); err != nil {
			return err
		}
		return lend(use)
	}, func(found string) {
		lines = found
		report(lines, catalog.ZonesToSweep)
	})
	if err == nil {
		report(lines, catalog.ZonesKnown)
	}
	return err
}

func (s *surveyor) stop() {
	if s.cancel != nil {
		s.cancel()
	}
	s.running.Wait()
}

// takeZones takes the surveyor's report, if it has one.
func (f *Fence) takeZones(ctx context.Context) error {
	select {
	case report := <-f.surveyor.reports:
		until, err := insertPosition(ctx, f.watch.conn)
		if err == nil {
			f.account.learnZones(report, until)
		}
		return err
	default:
		return nil
	}
}

func (a *account) learnZones(report zoneReport, until lsn.Position) {
	cat := *a.catalog
	cat.Zones, cat.Stamp = report.lines, new(*cat.Stamp)
	if cat.Zones != a.catalog.Zones {
		a.spans = append(a.spans, span{doubt: &catalog.Doubt{Reason: catalog.ReasonSettings, Everyone: true}, until: until})
	}
	// A reload that is still suspected is logged once it has been judged.
	a.due = a.due || a.zonesDoubted || cat.Zones != a.catalog.Zones || a.reload == nil
	cat.Stamp.ZoneWork, a.zonesDoubted = report.todo, false
	a.set(a.doubting(&cat))
}

// judgeZones starts a doubt at the first rows that are written before a survey has ended. It lasts until then.
func (a *account) judgeZones(c *decode.Commit) {
	if a.catalog.Stamp.ZoneWork == catalog.ZonesToSurvey && !a.zonesDoubted && c.Writes() {
		a.zonesDoubted, a.due = true, true
		a.set(a.doubting(a.catalog))
	}
}
