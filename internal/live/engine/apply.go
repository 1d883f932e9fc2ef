package engine

import (
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"reflect"
)

// apply delivers one commit that has been routed to the scope.
func (r *runner) apply(c *entry.Commit) {
	sc := r.scope
	switch {
	case reshapes(c, sc.at):
		r.pass.Live = true
		r.reshape(c)
		r.pass.Live = false
	case sc.set.Touched():
		r.readAt(match.MarkOf(c))
		sc.advance(r.pass, c)
	default:
		return
	}
	sc.at = match.MarkOf(c)
	sc.send(sc.at, r.pause)
}

// advance applies the commit that the set was offered. The sessions' steps are left to send.
func (sc *scope) advance(p *window.Pass, c *entry.Commit) {
	var outcomes []window.Outcome
	if len(sc.sessions) > 1 && sc.sessions[0].who.Visitor {
		outcomes = sc.advanceForVisitors(p)
	} else {
		outcomes = sc.epoch.costs.advance(sc.set, p)
	}
	for _, outcome := range outcomes {
		v := outcome.Window.Tag.(*view)
		if v.latest = nil; outcome.Err == nil {
			for _, sub := range v.subscriptions {
				s := sub.session
				s.update(sub, c, outcome.Output, outcome.Edits)
				if prefetch.On.Load() {
					outcome.Window.Beside = [...]prefetch.Span{prefetch.Of(v), prefetch.Of(sub)}
					sc.set.Beside = [...]prefetch.Span{prefetch.Of(sc), prefetch.Bytes(s, 192), prefetch.Items(s.step.Updates), prefetch.Behind(reflect.ValueOf(s.sink))}
				}
			}
			continue
		}
		for len(v.subscriptions) > 0 {
			sc.end(v.subscriptions[0], outcome.Err)
		}
	}
}
