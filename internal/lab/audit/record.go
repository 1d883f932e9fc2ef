package audit

import (
	"slices"
	"sort"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Depth is how much of a connection the audit checks. Each depth includes those before it.
type Depth uint8

// The depths.
const (
	// Finals checks the chain of positions, and each subscription's last result.
	Finals Depth = iota
	// Steps checks every step, and that the result before it held one commit earlier.
	Steps
	// Commits checks every commit that could have changed a result, and so finds a skipped change
	// that was later undone.
	Commits
)

// Record is what one user's connection delivered, across reconnects. It is plain data that can be
// sent to another process.
type Record struct {
	User
	Tracks []*Track
	// Position is the furthest that the connection has been.
	Position lsn.Position
	// Broken describes the first break in the chain of positions or in the protocol, if there was one.
	Broken string
	// Moves has each move of a connection that asked for merge, if its depth is Commits.
	Moves []Move
}

// Move is a step or progress that took a connection to a later position.
type Move struct {
	// First is the first commit of its span, or zero if it has no update. An update that names no span
	// covers one commit.
	First, Position lsn.Position
}

// dueAt gives the position at which the client must have what a commit changed. With merge that is its
// next move, by which the change may be undone. But a move that names a span has no change before that.
func (r *Record) dueAt(commit lsn.Position) lsn.Position {
	i := sort.Search(len(r.Moves), func(i int) bool { return r.Moves[i].Position >= commit })
	if i == len(r.Moves) || commit < r.Moves[i].First {
		return commit
	}
	return r.Moves[i].Position
}

// Track is what one subscription delivered.
type Track struct {
	Name, SQL string
	Params    []client.Cell
	// Rows has each row that Steps mention, once.
	Rows  []Row
	Steps []Step
}

// Step is a claim about a subscription's result at a position.
type Step struct {
	Kind     Kind
	Position lsn.Position
	// First is the first commit of an Update that covers several, for a client that asked for that.
	First lsn.Position
	// CommitMicros is the commit time that came with an Update.
	CommitMicros int64
	// Result lists places in the track's Rows.
	Result []int32
	// Code is the error of a Failure, or unknown for Stale.
	Code sqlerr.Code
}

// Kind says what a Step claims.
type Kind uint8

// The kinds of Step.
const (
	// Reset is a whole result, which claims nothing about earlier positions.
	Reset Kind = iota
	// Update claims that the commit at its position changed the result, and no other since the last step.
	Update
	// Failure claims that the query fails.
	Failure
	// Dropped is the result that a subscription held when its client closed it, or at the last position that
	// the client was told before a Reset, a Failure or a Stale.
	Dropped
	// Final is the result that a subscription held after the last write.
	Final
	// Stale says that the cluster does not know the answer, which only PostgreSQL can cause. It follows a Dropped for the
	// result that was left behind, and like a Reset it claims nothing about earlier positions.
	Stale
)

// answer is what the client held after a step.
func (t *Track) answer(step int) answer {
	a := answer{code: t.Steps[step].Code, rows: slices.Grow([]Row(nil), len(t.Steps[step].Result))}
	for _, place := range t.Steps[step].Result {
		a.rows = append(a.rows, t.Rows[place])
	}
	return a
}
