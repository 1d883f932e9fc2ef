package engine

import "time"

// Nothing starts in the past, where a policy may still allow what it now forbids: neither a new
// subscription nor the whole result that follows new claims or a failed resume. Each waits until a
// heartbeat that began after its request has proved a position. A subscribe brings that heartbeat
// forward. It is not enough that the node has reached that position. A
// scope that has been busy may be far behind its node.

// maxStartAge is the age of the oldest commit that such a result may lack, however early its request was.
const maxStartAge = 2 * time.Second

const behindMessage = "this node is behind the database"

func (sc *scope) provenAsOf() time.Time {
	return sc.epoch.config.FreshAsOf(sc.epoch.history, sc.at.Position)
}

func (sc *scope) inThePast() bool {
	return !sc.epoch.config.Ready() || time.Since(sc.provenAsOf()) > maxStartAge
}

// holds reports whether the scope is current, and has every commit that was confirmed before an instant.
func (sc *scope) holds(asked time.Time) bool {
	return !sc.inThePast() && !sc.provenAsOf().Before(asked)
}

// reachPresent reports whether the scope can give a session the whole results that it asked for. If it
// is in the past even after it has caught up, the session is sent away, and its client resumes.
func (r *runner) reachPresent(s *session, asked time.Time) bool {
	sc := r.scope
	if sc.holds(asked) {
		return !s.closed
	}
	if r.catchUp(never); !s.closed && !sc.inThePast() {
		r.awaitProof(s.ctx, asked)
	}
	if !s.closed && !sc.holds(asked) {
		sc.close(s, refusal(behindMessage))
	}
	return !s.closed
}
