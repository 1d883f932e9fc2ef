package engine

import "time"

// Nothing starts in the past, where a policy may still allow what it now forbids: neither a new
// subscription nor the whole result that follows new claims or a failed resume. It is not enough that
// the node is current. A scope that has been busy may be far behind its node.

// maxStartAge is the age of the oldest commit that such a result may lack.
const maxStartAge = 2 * time.Second

const behindMessage = "this node is behind the database"

func (sc *scope) inThePast() bool {
	ep := sc.epoch
	return !ep.config.Ready() || time.Since(ep.config.FreshAsOf(ep.history, sc.at.Position)) > maxStartAge
}

// reachPresent reports whether the scope can give a session whole results. If it is in the past even
// after it has caught up once more, the session is sent away, and its client resumes.
func (r *runner) reachPresent(s *session) bool {
	sc := r.scope
	if sc.inThePast() {
		if r.catchUp(never); !s.closed && sc.inThePast() {
			sc.close(s, refusal(behindMessage))
		}
	}
	return !s.closed
}
