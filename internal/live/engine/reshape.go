package engine

import (
	"reflect"
	"slices"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// reshape applies a migration. The subscriptions that it touches are planned again, and those whose
// plan or tables are no longer the same get new windows. The old ones go first, so that the commit's
// rows never meet an old policy, and no new window inherits from an old one.
func (r *runner) reshape(c *entry.Commit) {
	sc := r.scope
	m := sc.epoch.migrations.at(c, sc.at.Catalog)
	held := map[*subscription]delivery.Result{}
	var stale []*subscription
	for _, s := range sc.sessions {
		for _, sub := range s.inOrder() {
			switch {
			case !m.touches(sub.planned.reads):
			case sub.parked():
				stale = append(stale, sub)
			case !r.survives(sub, c):
				held[sub] = sub.result()
				stale = append(stale, sub)
				sc.release(sub)
			}
		}
	}
	sc.at = match.MarkOf(c)
	r.readAt(sc.at)
	sc.advance(r.pass, c)
	for _, sub := range stale {
		before, wasLive := held[sub]
		switch err := r.acquire(sub); {
		case asUnknown(err) != nil:
			sub.park(asUnknown(err))
		case err != nil:
			sc.end(sub, err)
		case !wasLive:
			sub.reset(sub.unknown.reason)
		case !slices.Equal(before.Columns, sub.query.Columns):
			sub.reset(delivery.ReasonSchema)
		default:
			output, edits := window.Diff(before, sub.result())
			sub.session.update(sub, c, output, edits)
		}
	}
}

func (r *runner) survives(sub *subscription, c *entry.Commit) bool {
	spec, err := r.bind(sub, c.Catalog)
	if err != nil || !sub.view.window.Is(spec) || !slices.Equal(spec.Query.Columns, sub.query.Columns) {
		return false
	}
	return !slices.ContainsFunc(spec.Query.Tables, func(id catalog.TableID) bool {
		before, after := r.scope.at.Catalog.Table(id), c.Catalog.Table(id)
		return before == nil || slices.Contains(c.Reshaped, id) ||
			!slices.Equal(before.Key, after.Key) || !reflect.DeepEqual(before.Columns, after.Columns)
	})
}
