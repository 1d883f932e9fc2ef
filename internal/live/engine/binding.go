package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A plan's rows depend on claims only through its arguments. A cursor has a digest of those, so a node
// can tell that rows which another sent do not depend on a changed claim, without knowing the former claims.

func digestArguments(q *plan.Query) [sha256.Size]byte {
	text := fmt.Append(nil, q.ReadsTokenTimes, len(q.Args))
	for _, e := range slices.Concat(q.Args, q.Checks) {
		text = fmt.Appendf(text, "%q", plan.Format(e, nil))
	}
	return sha256.Sum256(text)
}

// bindingOf leaves out the values of a plan that reads the token's times, which no other token resumes.
func (p *planned) bindingOf(spec window.Spec) delivery.Binding {
	sum := p.takes
	if !p.readsTokenTimes() {
		var scratch [256]byte
		sum = sha256.Sum256(value.AppendRow(append(scratch[:0], sum[:]...), spec.Args))
	}
	return delivery.Binding(binary.BigEndian.Uint64(sum[:]) | 1)
}

// fitsCursor reports whether a plan, under the session's claims, has the arguments that gave the client's rows.
func (r *runner) fitsCursor(sub *subscription, p *planned) bool {
	if p.query == nil {
		return false
	}
	spec, err := r.specOf(p.query, sub.Params, sub.session.who)
	return err == nil && p.bindingOf(spec) == sub.inCursor
}

// adopt takes a parked subscription's plan for that of the rows that another node sent, if it fits them.
func (r *runner) adopt(sub *subscription) {
	if sub.shown = nil; r.fitsCursor(sub, sub.planned) {
		sub.shown, sub.binding = sub.planned, sub.inCursor
	}
}

// readsNoNewClaim reports whether the results that began under other claims are the same under the session's,
// from the resume's position to the head. Otherwise the new claims would read a past that they were not there for.
func (r *runner) readsNoNewClaim(s *session, from *delivery.Resume) bool {
	plans := r.scope.epoch.plans
	catalogs := plans.loggedSince(from.Position)
	for _, resumed := range from.Subscriptions {
		if !resumed.NewClaims {
			continue
		}
		first := plans.get(catalogs[0], s.who.Role, resumed.SQL)
		if first.readsTokenTimes() || !r.fitsCursor(s.subscriptions[resumed.ID], first) {
			return false
		}
		for _, cat := range catalogs[1:] {
			// A plan that fails, or is in doubt, gives no rows to any claims.
			if p := plans.get(cat, s.who.Role, resumed.SQL); p.err == nil && p.takes != first.takes || s.ctx.Err() != nil {
				return false
			}
			r.pause()
		}
		r.pause()
	}
	return true
}
