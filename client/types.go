package client

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// Position is a place in the database's log. It prints as a PostgreSQL LSN, such as 0/16B3748.
type Position = lsn.Position

// ParsePosition reads a position, such as the answer to SELECT pg_current_wal_insert_lsn().
func ParsePosition(text string) (Position, error) { return lsn.Parse(text) }

// History identifies one unbroken line of positions. It changes only if the database is restored
// to its past, and then every result is reset.
type History = lsn.History

// Cell is a value. Its field Text is PostgreSQL's text output in UTC, and Null marks NULL.
type Cell = protocol.Cell

// Null is the cell that holds NULL.
var Null = Cell{Null: true}

// Text makes a cell that is not NULL.
func Text(text string) Cell { return Cell{Text: text} }

// Row is one Cell for each column. It never changes, and must not be changed: a step that updates a
// row puts a new one in its place.
type Row = protocol.Row

// Column has a column's Name, and PostgreSQL's name for its Type, such as "bigint" or "text[]".
type Column = protocol.Column

// Edit takes the row at From out, unless it inserts, and puts one in at To, unless it removes.
type Edit = protocol.Edit

// Error is a failure that a node reported. Code is a SQLSTATE and Message is for people.
// RetryAfter is set on a refusal for now, which the client retries by itself.
type Error = protocol.Error

// Query says what to subscribe to.
type Query struct {
	// SQL is one SELECT.
	SQL string
	// Params are the values of $1, $2 and so on, as untyped text.
	Params []Cell
	// After, if set, makes the node plan and answer the query only at or past this position, unless the history changes.
	// If the database is short of it after an outage, the subscription ends with [ErrLostPosition].
	After Position
	// Tag is for the application's own use, such as finding its state in Config.OnEvent.
	Tag any
}

// State says how far a result can be trusted.
type State string

// The states of a result.
const (
	Loading State = "loading" // there are no rows yet
	Live    State = "live"    // the rows are at most 2 seconds behind the database
	Stale   State = "stale"   // the rows were right at their position, which may be older than that
	Failed  State = "error"   // the subscription has ended, and has no rows
)

// Result is a copy of a subscription's result.
type Result struct {
	State State
	// Position is the client's, except between a ChangeStale and the reset that follows it.
	Position Position
	Columns  []Column
	Rows     []Row
	// Err is why the state is Failed.
	Err error
}

// EventKind says what happened to a client.
type EventKind string

// The kinds of event.
const (
	// EventStep has the changes of one whole transaction, or starts or ends subscriptions.
	EventStep EventKind = "step"
	// EventProgress says that every result still holds at a later position, except after its ChangeStale.
	EventProgress EventKind = "progress"
	// EventStale says that the results may be more than 2 seconds behind the database.
	EventStale EventKind = "stale"
	// EventLive follows EventStale when they no longer are.
	EventLive EventKind = "live"
	// EventConnected says that the node at URL has begun to serve the client.
	EventConnected EventKind = "connected"
	// EventDisconnected says that a connection to URL, or an attempt at one, ended with Err.
	// The client will try again.
	EventDisconnected EventKind = "disconnected"
	// EventFailed says that the client has given up with Err, as it does on a bad token. Every
	// subscription has failed, and no event follows.
	EventFailed EventKind = "failed"
)

// Event is something that happened to a client. It and its slices of changes and rows are reused
// after Config.OnEvent returns. Each Row may be kept.
type Event struct {
	Kind EventKind
	// History and Position are where all of the client's results now stand.
	History  History
	Position Position

	// Changes has one element for each subscription that a step changed.
	Changes []Change
	// CommitTime is the database's timestamp of the step's commit.
	CommitTime time.Time
	// First is the first commit of a step that covers several, and otherwise zero. That happens
	// only under Config.Merge.
	First Position
	// Replayed marks a step that the client missed while it was away.
	Replayed bool

	URL string
	Err error
	// Answered comes with EventDisconnected. It says that a node was at URL, even if that never served the client.
	Answered bool
	// Timing comes with EventConnected.
	Timing Timing
}

// Timing is how long each part of making a connection took.
type Timing struct {
	// TCP includes looking up the name. TLS and Upgrade include any wait in a busy node's queue.
	TCP, TLS, Upgrade time.Duration
	// SignIn runs from the hello to the node's first position.
	SignIn time.Duration
	// TLSResumed says that the handshake needed no certificate.
	TLSResumed bool
}

// ChangeKind says what a step did to a subscription.
type ChangeKind string

// The kinds of change.
const (
	ChangeUpdate  ChangeKind = "update"  // a transaction changed the rows
	ChangeReset   ChangeKind = "reset"   // a whole result arrived, for Reason
	ChangeEnd     ChangeKind = "end"     // the subscription failed with Err
	ChangeRefused ChangeKind = "refused" // it is loading, and will be sent again after Err.RetryAfter
	// ChangeStale says that the answer is not known for now, because of a migration or a change of roles.
	// The rows stay as they were before this step and the other subscriptions go on. A reset or an end follows.
	ChangeStale ChangeKind = "stale"
)

// Change is what a step did to one subscription.
type Change struct {
	Subscription *Subscription
	Kind         ChangeKind
	// Reason is "initial", "expired", "history", "mismatch", "claims", "schema", "roles", "settings" or "copy".
	Reason string
	// Columns and Rows are the whole result after the step. They are right at Position, which is the
	// step's unless Kind is ChangeStale.
	Position Position
	Columns  []Column
	Rows     []Row
	Err      *Error

	// Edits turn the rows before a ChangeUpdate into Rows.
	Edits []Edit
}
