package fence

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/follow/source/zones"
)

// A survey of the time zones takes about a second, so it runs beside the fence. After a reload, only
// those who depend on the zones' rules wait for it, and only if rows are written meanwhile.

const (
	// If the server does not reload, new zone files go unnoticed for up to zonesEvery, or clocksEvery if they change a zone's present time.
	zonesEvery, clocksEvery = 10 * time.Minute, 10 * time.Second
	// surveyRetry is the pause after a survey that a reload waits for has failed.
	surveyRetry = 250 * time.Millisecond
)

// surveyor is what the fence and its surveys tell each other.
type surveyor struct {
	// reloads counts those that the fence has seen, and wake tells of each.
	reloads atomic.Int64
	wake    chan struct{}
	last    atomic.Pointer[survey]
	// astray is the last answer of zones.Astray. The same one causes no second survey.
	astray string
}

// survey is the zones' rules, as they were after a number of reloads.
type survey struct {
	patches string
	reloads int64
	// byOld is set if no new session could be had, so that each check tries again.
	byOld bool
}

func newSurveyor(patches string) *surveyor {
	s := &surveyor{wake: make(chan struct{}, 1)}
	s.last.Store(&survey{patches: patches})
	return s
}

// awaitedSurvey is the account's note that the catalog's zones are from before a reload.
type awaitedSurvey struct {
	reloads int64
	// startedMicros is the start of the server whose zones the catalog has.
	startedMicros int64
	doubting      bool
}

// askForSurvey comes before the account learns of the reload.
func (f *Fence) askForSurvey() {
	a := f.account
	if a.survey == nil {
		a.survey = &awaitedSurvey{startedMicros: a.catalog.Stamp.Server.StartedMicros}
	}
	a.survey.reloads = f.surveyor.reloads.Add(1)
	queue.Signal(f.surveyor.wake)
}

// judgeZones starts the doubt of the zones at the first write that passes before their survey has ended.
func (a *account) judgeZones(c *decode.Commit) {
	if a.survey != nil && !a.survey.doubting && hasRows(c) {
		a.survey.doubting, a.due = true, true
		a.set(a.doubting(a.catalog))
	}
}

// takeSurvey ends the wait for a survey that agrees with the catalog. It reports whether one differs, which takes a look.
func (f *Fence) takeSurvey() (differs bool) {
	a, last := f.account, f.surveyor.last.Load()
	if last.patches != a.catalog.Zones {
		return true
	}
	if a.survey != nil && last.reloads >= a.survey.reloads {
		a.survey, a.due = nil, true
		a.set(a.doubting(a.catalog))
		f.nudger.wantEntry()
	}
	return false
}

// compareBeside surveys and audits. It also runs without a reload, because nothing shows that the zone files have changed.
func (f *Fence) compareBeside(ctx context.Context) {
	for pause := clocksEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-f.surveyor.wake:
		case <-time.After(pause):
		}
		if err := f.checkZones(ctx); err != nil {
			slog.Debug("could not read the database's time zones", "error", err)
		}
		if err := f.auditIfDue(ctx); err != nil {
			slog.Debug("could not compare the whole schema with the database", "error", err)
		}
		pause = clocksEvery
		if f.surveyor.last.Load().reloads < f.surveyor.reloads.Load() {
			pause = surveyRetry
		}
	}
}

// checkZones surveys the recent years after a reload or if a clock has gone astray, and all years if that is due.
func (f *Fence) checkZones(ctx context.Context) error {
	s, surveyedAt := f.surveyor, &f.config.Lookout.surveyedAt
	last := s.last.Load()
	if last.reloads < s.reloads.Load() || last.byOld {
		return f.survey(ctx, zones.Resurvey)
	}
	var astray string
	err := f.pool.Ask(ctx, func(conn *pgx.Conn) (err error) {
		astray, err = zones.Astray(ctx, conn, last.patches)
		return err
	})
	if err != nil {
		return err
	}
	switch {
	case astray != "" && astray != s.astray:
		if err := f.survey(ctx, zones.Resurvey); err != nil {
			return err
		}
	case time.Since(*surveyedAt.Load()) >= zonesEvery:
		if err := f.survey(ctx, zones.SurveyAllYears); err != nil {
			return err
		}
		surveyedAt.Store(new(time.Now()))
	}
	s.astray = astray
	return nil
}

// survey holds a session only for a part at a time.
func (f *Fence) survey(ctx context.Context, observe func(context.Context, zones.Lender, string) (string, error)) (err error) {
	last := f.surveyor.last.Load()
	next := &survey{patches: last.patches, reloads: f.surveyor.reloads.Load()}
	lend := func(work func(*pgx.Conn) error) error {
		began := time.Now()
		err := f.pool.Ask(ctx, func(conn *pgx.Conn) error {
			began = time.Now()
			return patiently(ctx, conn, func() error { return work(conn) })
		})
		if err == nil && f.pool.Starved() { // A heartbeat takes several turns on what may be the only session.
			err = wait.Sleep(ctx, min(time.Since(began), surveyRetry))
		}
		return err
	}
	// A session keeps the zones that it has read. An open one is still worth asking after a reload, which may have been a restart.
	if next.byOld = f.pool.Renew(ctx, time.Now()) != nil; !next.byOld || next.reloads > last.reloads {
		next.patches, err = observe(ctx, lend, next.patches)
	}
	if err == nil {
		f.surveyor.last.Store(next)
		f.Stir()
	}
	return err
}
