package engine

import (
	"errors"
	"reflect"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// reshape applies a migration. The subscriptions that it touches are planned again, and those whose
// plan or tables are no longer the same get new windows. The old ones go first, so that the commit's
// rows never meet an old policy, and no new window inherits from an old one.
func (r *runner) reshape(c *entry.Commit) {
	sc := r.scope
	m := sc.epoch.migrations.at(c, sc.at)
	held := map[*subscription]*shownResult{}
	stale := map[*session][]*subscription{}
	sc.withdrawals = sc.allowWithdrawals(r.workTime())
	defer func() { sc.withdrawals = nil }()
	for _, s := range sc.sessions {
		for _, sub := range s.inOrder() {
			switch {
			case sub.deferred || !m.touches(sub.planned.reads):
			case sub.parked():
				stale[s] = append(stale[s], sub)
			case setsBack(c, sc.at) || !r.survives(sub, c):
				held[sub] = &shownResult{sub.view.snapshot(), sub.query.Columns}
				stale[s] = append(stale[s], sub)
				sc.release(sub)
			}
			r.pause()
		}
	}
	sc.at = match.MarkOf(c)
	sc.advance(r.pass, r.jobAt(sc.at, window.Commit), c)
	for _, s := range slices.Clone(sc.sessions) {
		w := sc.withdrawals
		abandoned := w.abandoner(r, s)
		for _, sub := range stale[s] {
			if !errors.Is(abandoned(), errCrowding) { // A small window opens without asking.
				r.replace(sub, held[sub], c, abandoned)
			}
			if w != nil && w.due == s {
				w.withdraw(sc, s)
				break
			}
		}
	}
	for _, s := range sc.sessions {
		s.renewBindings()
		s.prepare(r.pause)
	}
}

// renewBindings gives new cursors for the results whose plans have come to take other claims. With the
// old ones, a node that has yet to learn of the migration would judge a refresh by the former plan.
func (s *session) renewBindings() {
	for _, sub := range s.subscriptions {
		if !sub.parked() && sub.binding != sub.shown.binding {
			sub.keep()
		}
	}
}

// shownResult is what a subscription showed before a migration.
type shownResult struct {
	*snapshot
	columns []plan.ResultColumn
}

// replace gives a window to a subscription that lost its own to a commit, or was parked if before is nil.
func (r *runner) replace(sub *subscription, before *shownResult, c *entry.Commit, abandoned func() error) {
	err := r.acquireBy(sub, unless(r.jobAt(r.scope.at, window.Replace), abandoned))
	switch {
	case asUnknown(err) != nil:
		sub.park(asUnknown(err))
	case err != nil:
		r.scope.end(sub, err)
	case before == nil:
		sub.reset(sub.unknown.reason)
	case !slices.Equal(before.columns, sub.query.Columns):
		sub.reset(delivery.ReasonSchema)
	default:
		output, edits := before.diff(sub.view.snapshot())
		sub.session.update(sub, c, output, edits)
	}
	r.pause()
}

// survives reports whether a subscription keeps its window across a migration. It then takes the new
// plan, which may read other claims for the same arguments. The window may still move to an
// alternative of the old one, so nothing that those know of a table may have changed.
func (r *runner) survives(sub *subscription, c *entry.Commit) bool {
	spec, err := r.bind(sub, c.Catalog)
	if err != nil || !sub.view.window.Is(spec) || !slices.Equal(spec.Query.Columns, sub.query.Columns) {
		return false
	}
	changed := slices.ContainsFunc(spec.Query.Tables, func(id catalog.TableID) bool {
		before, after := r.scope.at.Catalog.Table(id), c.Catalog.Table(id)
		return before == nil || slices.Contains(c.Reshaped, id) || !slices.Equal(before.Key, after.Key) ||
			!reflect.DeepEqual(before.Columns, after.Columns) || !reflect.DeepEqual(before.Indexes, after.Indexes)
	})
	if !changed {
		sub.query, sub.shown = spec.Query, sub.planned
		r.scope.epoch.plans.live.charge(sub, sub.planned)
	}
	return !changed
}
