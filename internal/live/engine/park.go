package engine

import (
	"errors"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A subscription is parked at exactly those positions at which its answer is not known: its planning
// consulted something that the catalog has a doubt about, or its plan reads a table that is being copied
// again. It has no window there and gets neither rows nor an error of its own, while its client keeps an
// earlier result. That depends only on the catalog, so a resume on any node finds it out. The first
// commit at which it is known again resets or ends it.
//
// A doubt often lasts a few commits, so the client is told that the result is stale only when the
// connection is about to move on without it. A copy takes longer, and is announced at once.

const objectNotReady, objectInUse, lockNotAvailable = sqlerr.Code("55000"), sqlerr.Code("55006"), sqlerr.Code("55P03")

// unknown is what binding gives at such a position, so no window is ever opened there.
type unknown struct {
	// reason is for the reset that follows.
	reason delivery.Reason
	// refusal is for those who cannot wait.
	refusal *sqlerr.Error
}

func (u *unknown) Error() string { return u.refusal.Error() }
func (u *unknown) Unwrap() error { return u.refusal }

var errCopying = &unknown{delivery.ReasonCopy, &sqlerr.Error{Code: objectInUse, Message: "a table that the query reads is being copied again"}}

// whyCopying is nil unless one of a query's tables is being copied. It then waits, unless that copy keeps failing.
func whyCopying(cat *catalog.Catalog, tables []catalog.TableID) error {
	copying := cat.CopyingAmong(tables)
	if len(copying) == 0 {
		return nil
	}
	for _, t := range copying {
		if t.CopyFailure == string(objectInUse) {
			return sqlerr.New(objectNotReady, "table %s cannot be copied: it keeps being rewritten or locked before its copy is whole", t.Name)
		}
		if sqlerr.Code(t.CopyFailure) == lockNotAvailable {
			return sqlerr.New(objectNotReady, "table %s or a partition of it has no key, and is too busy to be published: give that a primary key or REPLICA IDENTITY FULL", t.Name)
		}
		if t.CopyFailure != "" {
			return sqlerr.New(objectNotReady, "table %s cannot be copied: the database answers with SQLSTATE %s, and the reader's log has its message", t.Name, t.CopyFailure)
		}
	}
	return errCopying
}

func doubted(reason string) *unknown {
	return &unknown{delivery.Reason(reason), &sqlerr.Error{Code: objectInUse, Message: "something that the query depends on is being changed"}}
}

// asUnknown is nil for any other error.
func asUnknown(err error) *unknown {
	u, _ := errors.AsType[*unknown](err)
	return u
}

func (sub *subscription) parked() bool { return sub.view == nil }

// park takes a subscription without a window. Its client may have been told already.
func (sub *subscription) park(why *unknown) {
	s := sub.session
	sub.unknown, sub.sent, sub.behind = why, nil, false
	if why == errCopying {
		sub.markStale()
	} else {
		s.unmarked = true
	}
}

func (sub *subscription) markStale() {
	step := &sub.session.step
	if sub.marked {
		return
	}
	sub.marked, step.Stale = true, append(step.Stale, sub.ID)
	sub.addBinding()
	step.Bindings[sub.ID] = withReason(sub.binding, sub.unknown.reason)
}

// addStale adds to the step the parked subscriptions that the client still takes for live.
func (s *session) addStale() {
	if !s.unmarked {
		return
	}
	s.unmarked = false
	for _, sub := range s.inOrder() {
		if sub.parked() {
			sub.markStale()
		}
	}
}
