package engine

import (
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// cause is why a subscription gets another window.
type cause uint8

const (
	forSubscribe cause = iota
	forResume
	// forMigration is also for the end of a replay that left it out.
	forMigration
	// forRefresh is the same user's new token, or a visitor's move.
	forRefresh
	// forJoin is a move to the scope of the user's other connections.
	forJoin
	forRestart
)

// target is what a rebuild is for. It happens at the scope's position, under the session's identity.
type target struct {
	cause cause
	// reason is for a restart, and commit is a migration's.
	reason delivery.Reason
	commit *entry.Commit
}

// held is what a client has of one subscription. It is a value, and needs no window. At most one of its
// states is set, and none if the client's rows do not count.
type held struct {
	// rows are those of a live subscription.
	rows    *snapshot
	columns []plan.ResultColumn
	// parkedBy is set if the client keeps an earlier result.
	parkedBy *unknown
	// resumed is what the client says that it has.
	resumed *delivery.Resumed
}

// attempt is what came of planning and opening: rows, or an error.
type attempt struct {
	rows    *snapshot
	columns []plan.ResultColumn
	err     error
	// readsTokenTimes is of the plan, if there is one.
	readsTokenTimes bool
	// pause, if set, is called during a long comparison.
	pause func()
}

type action uint8

const (
	doKeep action = iota
	doEdit
	doReset
	// doWait is for one that has had no result, and doPark for others.
	doWait
	doPark
	// doDefer parks it until a replay has ended, whatever the catalog says meanwhile.
	doDefer
	doEnd
	// doRetry ends it, and has the client send it again.
	doRetry
	// These are for the whole connection. It restarts at the present, or its client resumes.
	doRestart
	doRefuse
)

// verdict is what a client is to be told.
type verdict struct {
	action action
	// reason is for a reset or a restart, now or after doDefer.
	reason delivery.Reason
	output []int
	edits  []delivery.Edit
	err    error
}

// decide reads no clock, table or scope, so every node reaches the same verdict.
func decide(to target, before held, now attempt) verdict {
	switch {
	case to.cause == forResume:
		return decideResume(before.resumed, now)
	case asUnknown(now.err) != nil:
		return verdict{action: whileUnknown(to), err: now.err}
	case now.err != nil:
		return verdict{action: doEnd, err: now.err}
	case to.cause == forSubscribe:
		return verdict{action: doReset, reason: delivery.ReasonInitial}
	case to.cause == forRestart:
		return verdict{action: doReset, reason: to.reason}
	case before.parkedBy != nil:
		return verdict{action: doReset, reason: before.parkedBy.reason}
	}
	switch sameColumns := slices.Equal(before.columns, now.columns); {
	case to.cause == forMigration && sameColumns:
		output, edits := before.rows.diff(now.rows)
		return verdict{action: doEdit, output: output, edits: edits}
	case to.cause == forMigration:
		return verdict{action: doReset, reason: delivery.ReasonSchema}
	case sameColumns && before.rows.looksLike(now.rows):
		return verdict{action: doKeep}
	case to.cause == forRefresh:
		return verdict{action: doRestart, reason: delivery.ReasonClaims}
	}
	return verdict{action: doReset, reason: delivery.ReasonMismatch}
}

func whileUnknown(to target) action {
	switch {
	case to.cause == forSubscribe:
		return doWait
	case to.cause == forRestart && to.reason != delivery.ReasonExpired:
		return doRetry // The client's rows are another user's or another history's, or may be wrong.
	}
	return doPark
}

func decideResume(resumed *delivery.Resumed, now attempt) verdict {
	unknown := asUnknown(now.err) != nil
	outgrown := sqlerr.IsOwn(now.err, sqlerr.ProgramLimitExceeded)
	switch failed := now.err != nil && !unknown && !outgrown; {
	case failed && window.IsRefusal(now.err): // Another node may have room, and spare the client a reset.
		return verdict{action: doRefuse, err: now.err}
	case failed:
		return verdict{action: doRestart, reason: delivery.ReasonMismatch}
	case resumed.NewToken && now.readsTokenTimes:
		return verdict{action: doRestart, reason: delivery.ReasonClaims}
	case outgrown: // That says nothing of what the client holds, so the others keep their steps.
		return verdict{action: doDefer, reason: delivery.ReasonExpired}
	case unknown:
		return verdict{action: doPark, err: now.err}
	case resumed.Stale: // Another reader may have doubted other commits. The client's word must not earn it a whole result from the past.
		_, reason := cutReason(resumed.Binding)
		return verdict{action: doDefer, reason: reason}
	}
	result := now.rows.Result
	result.Columns, result.Pause = now.columns, now.pause
	if !resumed.Holds(&result) {
		return verdict{action: doRestart, reason: delivery.ReasonMismatch}
	}
	return verdict{action: doKeep}
}
