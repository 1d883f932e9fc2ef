// Package delivery is the boundary between the engine, which knows results, and the gateway, which
// knows sockets.
package delivery

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Context is a security context. Two connections share windows only if theirs are equal.
type Context struct {
	Role string
	// Claims is a JSON object in a canonical form, without exp, iat, nbf and jti.
	Claims string
}

// Identity is who a connection is signed in as.
type Identity struct {
	Context
	// AllClaims is Claims with exp, iat, nbf and jti. It takes the place of Claims in the security
	// context of queries that can read them.
	AllClaims string
	// Subject stands for the claims iss and sub. It is empty without a sub.
	Subject string
	// Tenant, if set, is equal for users who share their turns at the cores.
	Tenant string
	// Visitor is set for a connection whose context strangers may have too. The gateway sets it.
	Visitor bool
}

// Engine serves connections.
type Engine interface {
	// Open starts a session that delivers to sink. It fails with a *Refusal while the node cannot
	// serve, or is too far from resume's position.
	Open(who Identity, options Options, sink Sink) (Session, error)
}

// Options are fixed when a connection opens.
type Options struct {
	// Merge lets one step cover several commits.
	Merge bool
	// Resume, if set, continues an earlier connection.
	Resume *Resume
	// Congested, if set, reports whether the node has much unsent output. Then large results may start only within room bytes.
	Congested func() (room int, congested bool)
	// MakeRoom, if set, is asked about results that need more. It reports whether it has freed so many bytes.
	MakeRoom func(bytes int) bool
}

// Resume is where a client stopped. Each of its subscriptions gets every step after Position, or
// else all of them get a reset in one step. No step is before Position on the same history.
type Resume struct {
	History  lsn.History
	Position lsn.Position
	// CommitMicros is the time of the commit at Position, or zero if the client was not told. It tells
	// apart two pasts of one history.
	CommitMicros  int64
	Subscriptions []Resumed
	// Reset, if set, is the reason why the gateway already knows that no replay is possible.
	Reset Reason
}

// Resumed is a subscription whose result the client still holds.
type Resumed struct {
	Subscription
	// NewToken is set if the result began under other AllClaims than the connection's.
	NewToken bool
	// Stale is set if the client was last told that the result is stale.
	Stale bool
	// Binding is the last that a step gave for the result, if any.
	Binding Binding
	// Holds reports whether the client holds this result.
	Holds func(*Result) bool
}

// Binding says how a plan depends on claims, in bytes that only the engine reads. It is empty if that is not known.
type Binding string

// The least and the most bytes of a Binding that is not empty.
const (
	MinBindingBytes = 8
	MaxBindingBytes = 256
)

// Subscription is a request for a live result.
type Subscription struct {
	// ID is the client's name for it, unique among the connection's live subscriptions.
	ID  uint32
	SQL string
	// Params are untyped text, and nil is NULL.
	Params []*string
	// After delays planning and the first result until the connection is at or past it.
	After lsn.Position
	// Timing, if set, is filled in before the step that answers it, and not after.
	Timing *Timing
}

// Timing says when the engine began to plan a subscription, and when it began to compute the result.
type Timing struct{ Began, Planned time.Time }

// Holding is what the engine has of a subscription.
type Holding struct {
	// SQL has no literal. It is empty until there has been a result.
	SQL string
	// WaitsFor is empty for a live result.
	WaitsFor string
	// Bytes and OpenedIn are what its window took to open.
	Rows, Bytes int
	OpenedIn    time.Duration
	Child       bool
	// CommitCores is the mean over all subscriptions to its query.
	CommitCores float64
}

// Session is the engine's side of a connection. Its methods do not block, may be called from any
// goroutine, and take effect in order, except that the others may pass a Subscribe. Their outcomes reach the Sink.
type Session interface {
	// Subscribe starts a result at a position that holds every commit confirmed before the call.
	Subscribe(Subscription)
	Unsubscribe(id uint32)
	// Reidentify follows a token refresh. It resets the subscriptions that the new claims may change.
	// Steps are computed for the former identity until one counts the call in its Refreshes.
	Reidentify(Identity)
	// Await asks for a Flush as soon as the connection is at or past the position.
	Await(lsn.Position)
	// Describe has a function called with the subscriptions by their IDs, after the user's other work, unless the session ends first.
	Describe(func(map[uint32]Holding))
	// Close ends the session. The Sink may still get calls for a short while.
	Close()
}

// Sink takes a session's output. Calls come from one goroutine at a time, and only Drain blocks.
type Sink interface {
	// Step queues a step. The step and its slices are valid only during the call, but for a Result's.
	Step(*Step)
	// Flush sends what is queued, and says that no other step is due at or before the position.
	// It follows each batch of steps, and comes at least once a second while the log moves.
	Flush(history lsn.History, position lsn.Position, commitMicros int64)
	// Backlog is the number of bytes that the socket has not yet taken.
	Backlog() int
	// Drain waits until the backlog is small. A replay calls it to pace itself.
	Drain(context.Context) error
	// Refuse ends the connection. The client may resume, here or on another node.
	Refuse(*Refusal)
}

// Step moves every subscription of a connection to one position. Positions never decrease within
// a history. They repeat when a step only starts or ends subscriptions.
type Step struct {
	History  lsn.History
	Position lsn.Position
	// First is the first commit that a merged step covers, and otherwise zero.
	First lsn.Position
	// CommitMicros is the primary's timestamp of the commit at Position, in Unix microseconds.
	CommitMicros int64
	// Replayed is set on steps that the client missed while it was away.
	Replayed bool
	// A subscription appears in at most one of these.
	Updates []Update
	Resets  []Reset
	Ends    []End
	// Stale lists subscriptions whose answers are not known at this position. Each keeps the result
	// that it had before this step, and gets nothing more until a Reset or an End.
	Stale []uint32
	// Kept lists subscriptions that carry on with no Reset, in another scope or under another Binding.
	Kept []uint32
	// Bindings has that of the plan which gave each result in Stale and Kept, if it is known.
	Bindings map[uint32]Binding
	// Refreshes counts the calls of Reidentify that take effect with this step, which may hold nothing else.
	// It and all later steps are computed for the identity of the last of them.
	Refreshes int
}

// Update changes a result. Its edits apply in order.
type Update struct {
	ID uint32
	// Output lists the columns of the edits' rows that make up the result. No other may be sent.
	Output []int
	Edits  []Edit
}

// Edit inserts, removes or changes one row, addressed by its place in the result.
//
// With Old alone, the row at From goes. With New alone, it is put at To. With both, the row at
// From is taken out, changed from Old to New, and put back at To.
type Edit struct {
	From, To int
	Old, New value.Row
}

// Result is a whole result. Its slices never change, so they may be kept, and results with the same Output may share their Rows.
type Result struct {
	Columns []plan.ResultColumn
	// Output lists the columns of Rows that make up the result. No other may be sent.
	Output []int
	Rows   []value.Row
	// Pause, if set, lets others work. Resumed.Holds must call it now and then.
	Pause func()
}

// Measure adds up a size of the rows' visible columns, and stops once that is past a limit.
func (r *Result) Measure(size func(value.Row, []int) int, limit int) (bytes int) {
	for i := 0; i < len(r.Rows) && bytes <= limit; i++ {
		bytes += size(r.Rows[i], r.Output)
	}
	return bytes
}

// HeadingBytes is about the size of the columns' names and types, as they are sent.
func (r *Result) HeadingBytes() (bytes int) {
	for i := range r.Columns {
		bytes += 2 + len(r.Columns[i].Name) + len(r.Columns[i].Type.ColumnName())
	}
	return bytes
}

// Reset replaces a result.
type Reset struct {
	ID     uint32
	Reason Reason
	// Binding is that of the plan which gave the result.
	Binding Binding
	Result
}

// Reason says why a subscription got a whole result.
type Reason string

// The reasons for a reset.
const (
	ReasonInitial  Reason = "initial"  // the subscription is new
	ReasonExpired  Reason = "expired"  // the position is older than the node's history
	ReasonHistory  Reason = "history"  // the client's position is not in the past that the cluster follows
	ReasonMismatch Reason = "mismatch" // the client's result or cursor is not what the node has
	ReasonClaims   Reason = "claims"   // the security context changed
	ReasonRoles    Reason = "roles"    // it is not known what the role could read at some commits
	ReasonSchema   Reason = "schema"   // the columns changed, or something that the query names may have
	ReasonSettings Reason = "settings" // a setting that the query depends on may have changed
	ReasonCopy     Reason = "copy"     // the result was stale while a table was copied again
)

// End ends a subscription with an error. The client drops its rows.
type End struct {
	ID  uint32
	Err *sqlerr.Error
	// RetryAfter is set if the subscription was only refused for now.
	RetryAfter time.Duration
}

// Refusal turns a connection away for now.
type Refusal struct {
	Message    string
	RetryAfter time.Duration
}

func (r *Refusal) Error() string { return r.Message }
