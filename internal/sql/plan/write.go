package plan

import (
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Write is a planned statement that may change or lock rows. Its steps run in order, unless Unread, and all read
// the tables as they were when the statement began, except in a Scan that is Current.
type Write struct {
	Params []value.Type
	// Checks are as in a Query.
	Checks []Expr
	Steps  []*Step
	// RowByRow is set if a Scan is Current. Each row must then be written before the next is computed,
	// and those scans see the commits that came before the statement's last lock.
	RowByRow bool
	// Result runs last. If it is nil, the statement's count and rows are those of the last step.
	Result *Query
	// Columns describes the statement's rows. It is nil for a write without RETURNING.
	Columns []ResultColumn
}

// Action is what a Step does with each row of its source.
type Action uint8

// The actions.
const (
	// Keep only computes Returning, for a volatile query that is read more than once.
	Keep Action = iota
	// Lock is SELECT ... FOR UPDATE, or a weaker lock.
	Lock
	Insert
	Update
	Delete
)

// PresentSetting names the database's volatile current_setting, for a query that calls set_config.
const PresentSetting = "present setting"

// RelationName and RelationOID name the database's functions that look up the text of a regclass.
const (
	RelationName = "relation name"
	RelationOID  = "relation oid"
)

// Moment and ReadAt name the database's functions for a Late step. Moment() stands for the commits that a Current scan sees.
// After ReadAt of that, such scans see no others until ReadAt(0), unless the rest of the statement has met them.
const (
	Moment = "present moment"
	ReadAt = "read at moment"
)

// FirstStepTable is the least ID that a Step's Output can have. No table of the stand-in has one as large.
const FirstStepTable catalog.TableID = 0xffff0000

// Step is one INSERT, UPDATE, DELETE or locking SELECT of a statement.
type Step struct {
	Action Action
	Table  *catalog.Table
	// Args are computed from the Session. They are the Env.Args of every expression below.
	Args []Expr
	// Source yields the rows to act on, in order. For Lock, Update and Delete each starts with a
	// whole row of Table, the target, and a target may come more than once.
	Source Apply
	// Recheck is for a target that changed before it was locked. It reads the source's row with
	// the newest version in the target's place. Unless it holds, the row is skipped.
	Recheck Expr
	// Joined lists the target's columns by which Source finds other rows in a way that Recheck cannot
	// follow. If one of them changed before the lock, the statement must run again.
	Joined []int
	// Change gives the new row of an Insert or Update from the source's row.
	Change
	Conflict *Conflict
	Locking  *Locking
	// Returning reads the new row of an Insert. Otherwise it reads the source's row, which for an
	// Update has the new row in the target's place.
	Returning []Expr
	// Output, if not 0, is the table under which later steps and Result read the returned rows.
	Output catalog.TableID
	// Unread is set if nothing reads Output. Such writes run after the other steps, the last one first. A query never runs.
	Unread bool
}

// Change computes and checks a new row.
type Change struct {
	// Row has an expression for each column of the table.
	Row []Expr
	// Checks read the new row: policies, then CHECK constraints.
	Checks []Check
}

// Check fails a statement with Err unless Holds is true.
type Check struct {
	Holds Expr
	Err   error
}

// Conflict is ON CONFLICT. Its expressions read the existing row followed by the proposed one.
type Conflict struct {
	// Indexes names the unique indexes whose conflicts are handled. Nil stands for all.
	Indexes []string
	// Where decides whether the existing row is updated. Then Existing must pass.
	Where    Expr
	Existing []Check
	// Set lists the columns that DO UPDATE names.
	Set []int
	// Change has no Row for DO NOTHING.
	Change
}

// Strength is the kind of a lock on a row.
type Strength uint8

// The strengths, named as in SQL. The zero one is that of an update which keeps the row's keys.
const (
	ForNoKeyUpdate Strength = iota
	ForUpdate
	ForShare
	ForKeyShare
)

// Locking says how a Lock step takes its rows.
type Locking struct {
	Strength           Strength
	SkipLocked, NoWait bool
	// SortKeys counts the last items of Returning, which give the rows' order. A row that changed keeps its place.
	SortKeys int
	// Late is set if volatile functions are called for the rows only after all have been locked, each at its row's Moment.
	Late bool
	// Count and Offset are as in a Limit, and count the rows that were locked. The last item of
	// the step's Args is a placeholder for how many rows Source is to yield, where NULL is all.
	// If skipped rows leave too few, run Source again for more.
	Count, Offset Expr
}

// Scalar is an expression over one row of a table.
type Scalar struct {
	// Args are computed from the Session, and are the Env.Args of Expr.
	Args []Expr
	Expr Expr
}
