package fence

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// reload is a reading of the server's configuration, as at a restart. Nothing counts those, so one that
// seems to change nothing may have been the second of two. That matters only if rows were written
// between the last tick and the reload, which shows as the commits up to a position pass.
type reload struct {
	micros int64
	until  lsn.Position
	// timeline is the one from before it.
	timeline string
	// doubting is set while there is a doubt for it, and untimed once a commit has had another server's time.
	doubting, untimed bool
	// unwatched is set if there was time for another configuration that no look has described.
	unwatched bool
	// unticked has the commits for which no tick can tell that. A write long after the last heartbeat then does.
	unticked earlierRun
}

// earlierRun has the commits from before a restart or a promotion, and those that a reload has followed since.
type earlierRun struct {
	// loadedMicros is when the present server last read its configuration.
	loadedMicros int64
	// forkedAt ends a former primary's commits, whose times are another clock's.
	forkedAt lsn.Position
}

func (e earlierRun) has(c *decode.Commit) bool {
	return !c.Replicated && (c.Position <= e.forkedAt || c.CommitMicros <= e.loadedMicros)
}

// Two ticks that are this far apart are not trusted to have seen each reload. Most reloads change no setting, so that takes longer
// unless a file is known to have been edited. Old files prove nothing, since another may have come and gone.
const unwatchedAfter, blindlyUnwatchedAfter = 2 * idleEvery, time.Second

// loading is when the server last read its configuration, and when that was last edited, if that is known.
type loading struct {
	at       time.Time
	editedAt *time.Time
}

// doubt spares those whom other values would only have failed, unless the reload was unwatched. That is nearly everyone.
func (r *reload) doubt(cat *catalog.Catalog) *catalog.Doubt {
	if r.unwatched {
		return &catalog.Doubt{Reason: catalog.ReasonSettings, Everyone: true}
	}
	return catalog.DoubtOfServerSettings(cat)
}

// reloadedUnwatched is false for a restart or a promotion, which nobody can watch.
func (f *finding) reloadedUnwatched(w *watch, last loading) bool {
	stamp, limit := f.before.Stamp, unwatchedAfter
	switch {
	case stamp.LoadedMicros == 0:
		return stamp.ReloadedUnwatched
	case w.server.Restarted(stamp.Server) || last.at.UnixMicro() <= stamp.LoadedMicros:
		return false
	case last.editedAt == nil || last.editedAt.UnixMicro() <= stamp.LoadedMicros:
		limit = blindlyUnwatchedAfter
	}
	return f.unticked >= limit || last.at.UnixMicro() > w.loadedMicros
}

// reloadSlackMicros lets one doubt cover commits whose times are not in the order of their positions.
const reloadSlackMicros = 250_000

// suspectReload notes a reload, a restart or a promotion that a look has found. It comes before the account learns of that look.
func (f *Fence) suspectReload(ctx context.Context, found *finding, loaded loading, until lsn.Position) (err error) {
	stamp, unticked := found.before.Stamp, earlierRun{loadedMicros: loaded.at.UnixMicro()}
	switch {
	case f.watch.server.Timeline != stamp.Server.Timeline:
		if unticked.forkedAt, err = readFork(ctx, f.watch.conn); err == nil {
			f.account.suspect(math.MaxInt64, until, stamp.ReloadedUnwatched, unticked) // Any commit may be the old primary's.
		}
	case !found.reloaded:
	case f.watch.server.Restarted(stamp.Server) || stamp.LoadedMicros == 0:
		f.account.suspect(loaded.at.UnixMicro(), until, found.reloadedUnwatched(f.watch, loaded), unticked)
	default:
		f.account.suspect(loaded.at.UnixMicro(), until, found.reloadedUnwatched(f.watch, loaded), earlierRun{})
	}
	return err
}

// readFork gives the end of what a promoted server has replayed. That is zero if it has restarted since, and so
// has read its configuration after all of the former primary's commits.
func readFork(ctx context.Context, db querier) (at lsn.Position, err error) {
	err = db.QueryRow(ctx, "SELECT coalesce(pg_last_wal_replay_lsn(), '0/0') - '0/0'").Scan((*uint64)(&at))
	return at, err
}

// suspect takes the time since which the settings that were just described have held.
func (a *account) suspect(loadedMicros int64, until lsn.Position, unwatched bool, unticked earlierRun) {
	r := cmp.Or(a.reload, &reload{timeline: a.catalog.Stamp.Server.Timeline})
	r.micros, r.until, r.unwatched, a.reload = max(r.micros, loadedMicros), until, r.unwatched || unwatched, r
	r.unticked = earlierRun{max(r.unticked.loadedMicros, unticked.loadedMicros), max(r.unticked.forkedAt, unticked.forkedAt)}
}

// judgeReload starts a doubt if a commit may have been made under other settings. The commits'
// times also end it, so a reader that passes them again ends it at the same one, and resets nobody twice.
func (a *account) judgeReload(c *decode.Commit) {
	if c.Beat != (entry.Beat{}) {
		a.attendedMicros = c.CommitMicros
	}
	r := a.reload
	if r == nil {
		return
	}
	was, wasUnwatched, since := r.doubting, r.unwatched, c.CommitMicros-r.micros
	inSlack := !c.Replicated && since > 0 && since <= reloadSlackMicros
	switch {
	case was && inSlack:
	case c.Position > r.until:
		a.reload, a.due, r.doubting = nil, true, false
	case hasRows(c) && (c.Replicated || since <= 0):
		r.doubting, r.untimed = true, r.untimed || c.Replicated
		unattended := a.attendedMicros != 0 && c.CommitMicros-a.attendedMicros >= blindlyUnwatchedAfter.Microseconds()
		r.unwatched = r.unwatched || unattended && r.unticked.has(c)
	case !c.Replicated && !r.untimed && since > 0:
		r.doubting = false
	}
	if r.doubting != was || r.unwatched != wasUnwatched {
		a.due = true
		a.set(a.doubting(a.catalog))
	}
}

// inherit gives the doubt at a new fence's head, apart from what the reload that it suspects stands for.
func (a *account) inherit(head *catalog.Catalog) *catalog.Doubt {
	if d := head.Doubt; d != nil && d.Only != nil && d.Only.Zones && a.survey != nil {
		a.survey.doubting = true
	}
	if !head.Stamp.Reloading || head.Doubt == nil || a.reload == nil {
		return head.Doubt
	}
	rest := *head.Doubt
	a.reload.doubting, rest.Everyone, rest.Only = true, false, nil
	if len(rest.Names)+len(rest.Roles) == 0 {
		return nil
	}
	return &rest
}

func hasRows(c *decode.Commit) bool { return c.Writes() || len(c.Misfits) > 0 }

// unjudged gives the catalog to log. While commits or a survey have yet to show whether a reload matters, its stamp
// differs from the database there, so that the next reader finds that reload too.
func (a *account) unjudged() *catalog.Catalog {
	if a.reload == nil && a.survey == nil {
		return a.catalog
	}
	cat, stamp := *a.catalog, *a.catalog.Stamp
	stamp.LoadedMicros = 0
	if r := a.reload; r != nil {
		stamp.Server.Timeline, stamp.ReloadedUnwatched = r.timeline, r.unwatched
		stamp.Reloading = r.doubting && !r.untimed && !slices.ContainsFunc(a.spans, func(s span) bool { return s.doubt.Everyone })
	}
	if a.survey != nil {
		stamp.Server.StartedMicros = a.survey.startedMicros
	}
	cat.Stamp = &stamp
	return &cat
}

// start begins a doubt with the commit that is passing.
func (a *account) start(s span) {
	s.shown = true
	a.spans, a.due = append(a.spans, s), true
	a.set(a.doubting(a.catalog))
}
