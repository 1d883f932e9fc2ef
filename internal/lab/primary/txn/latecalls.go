package txn

import (
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// lateCalls says which commits the calls of a Late step see. PostgreSQL makes each as it takes its row,
// so it does not see those that the step waited for afterwards.
type lateCalls struct {
	// locking is set while such a step takes its locks.
	locking bool
	// moment is that of the row whose calls are running, or 0.
	moment lsn.Position
	// seen is the last commit that the rest of the statement has met. No later call may miss it.
	seen lsn.Position
}

// seenByCall is the committed state that a volatile function reads now.
func (r *run) seenByCall() store.Snapshot {
	if r.late.moment == 0 {
		r.late.seen = r.current.Position()
		return r.current
	}
	r.late.seen = min(max(r.late.seen, r.late.moment, r.snapshot.Position()), r.current.Position())
	return r.pin.At(r.late.seen)
}

// followLock notes what the statement has met by taking a lock.
func (r *run) followLock(grant lock.Grant) {
	switch {
	case r.late.locking:
	case r.tx.waited:
		r.late.seen = r.current.Position()
	default:
		r.late.seen = max(r.late.seen, grant.Written)
	}
	r.tx.waited = false
}

// function is planner.Options.Function: the host's, and those of a Late step.
func (tx *Tx) function(name string, args []value.Type) *builtin.Func {
	bigint := value.Of(value.BaseInt8)
	switch {
	case name == plan.Moment && len(args) == 0:
		return &builtin.Func{Name: name, Result: bigint, Volatile: true, Eval: tx.moment}
	case name == plan.ReadAt && len(args) == 1:
		return &builtin.Func{Name: name, Args: []value.Type{bigint}, Result: bigint, Volatile: true, Strict: true, Eval: tx.readAt}
	}
	return tx.host.Function(name, args)
}

func (tx *Tx) moment([]value.Value) (value.Value, error) {
	if tx.running == nil {
		return value.Null, nil
	}
	return value.Int(int64(tx.running.current.Position())), nil
}

func (tx *Tx) readAt(args []value.Value) (value.Value, error) {
	if tx.running != nil {
		tx.running.late.moment = lsn.Position(args[0].Int())
	}
	return value.Null, nil
}
