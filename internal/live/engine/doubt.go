package engine

import (
	"slices"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
)

// A scope passes over the commits at which its role's answers are not known. It has no windows there,
// sends nothing and runs no command. Its subscriptions are reset at the first commit after them.

func (sc *scope) inDoubt() bool { return sc.at.Catalog.Doubts(sc.context.Role) }

// passOver applies a commit that starts, continues or ends a doubt.
func (r *runner) passOver(c *entry.Commit) {
	sc := r.scope
	for _, s := range sc.sessions {
		s.mergeFrom = 0
		for _, sub := range s.subscriptions {
			sc.release(sub)
		}
	}
	sc.at = match.MarkOf(c)
	r.readAt(sc.at)
	if sc.advance(r.pass, c); sc.inDoubt() {
		return
	}
	for _, s := range sc.sessions {
		r.open(s.inOrder(), delivery.ReasonRoles)
	}
}

// outwaitDoubt waits for more of the log if the scope is in doubt, and reports whether it did. The
// reader has the end of a doubt before it sends the start, so this is seldom long.
func (r *runner) outwaitDoubt() bool {
	sc := r.scope
	if !sc.inDoubt() {
		return false
	}
	if r.wait(sc.epoch.ctx, sc.epoch.log.Beyond(sc.at.Position)) == nil {
		return true
	}
	for _, s := range slices.Clone(sc.sessions) {
		sc.close(s, refusal("this node is loading other tables"))
	}
	return false
}
