package entry

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// While a table is being copied again, its changes cannot be applied, because their rows may not
// have arrived. Each becomes an Insert into the backlog instead. That is a table like any other, so
// it is relayed, versioned and kept in checkpoints with no code of its own.
//
// The rows come from one snapshot of the database. When all have arrived, Replay ops empty the
// backlog in order, and apply the changes whose transactions that snapshot did not see.

// Defer gives the op that puts another into the backlog. Place is its index in its commit.
func Defer(op *Op, position lsn.Position, place int, transaction uint32) Op {
	row := [...]value.Value{
		catalog.BacklogTable:       value.Int(int64(op.Table)),
		catalog.BacklogPosition:    value.Int(int64(position)),
		catalog.BacklogPlace:       value.Int(int64(place)),
		catalog.BacklogTransaction: value.Int(int64(transaction)),
		catalog.BacklogOp:          value.Bytes(string(appendOp(nil, op))),
	}
	return Op{Kind: Insert, Table: catalog.BacklogID, New: value.NewRow(row[:]...)}
}

// DeferredTable is the table whose change a row of the backlog holds.
func DeferredTable(row value.Row) catalog.TableID {
	return catalog.TableID(row.Value(catalog.BacklogTable).Int())
}

// Deferred reads a row of the backlog.
func Deferred(row value.Row) (op Op, transaction uint32, err error) {
	d := decoder{rest: []byte(row.Value(catalog.BacklogOp).Str())}
	d.op(&op)
	return op, uint32(row.Value(catalog.BacklogTransaction).Int()), d.err
}

// NewReplay gives an op that takes up to limit of a table's changes from the backlog, or all of
// them if limit is 0. The snapshots are text for ParseSnapshot, and Replaying explains them.
func NewReplay(table catalog.TableID, copied, settled string, limit int) Op {
	return Op{Kind: Replay, Table: table, New: value.NewRow(value.Text(copied), value.Text(settled), value.Int(int64(limit)))}
}

// NewOutdate gives a Replay op that applies no change, and discards the row which it has replaced instead. That is for
// a table that has only some of its rows. With a limit of 0 it takes all changes that settled saw, and leaves the others.
func NewOutdate(table catalog.TableID, copied, settled string, limit int) Op {
	return Op{Kind: Replay, Table: table, New: value.NewRow(value.Text(copied), value.Text(settled), value.Int(int64(limit)), value.Bool(true))}
}

// Replaying is what a Replay op says.
type Replaying struct {
	// Copied is the snapshot that the table's rows came from.
	Copied *Snapshot
	// With a Limit, the op stops at the first transaction that Settled did not see. PostgreSQL logs a
	// commit before queries can see it. If the copy starts again, its snapshot must see every change
	// that has left the backlog.
	Settled *Snapshot
	Limit   int
	// Outdates is set by NewOutdate.
	Outdates bool
}

// Replaying reads a Replay op.
func (op *Op) Replaying() (Replaying, error) {
	const fields = 3
	outdates := op.New.Len() == fields+1
	if op.New.Len() != fields && !outdates {
		return Replaying{}, errors.New("a replay has the wrong fields")
	}
	copied, copiedErr := ParseSnapshot(op.New.Value(0).Str())
	settled, settledErr := ParseSnapshot(op.New.Value(1).Str())
	if err := errors.Join(copiedErr, settledErr); err != nil {
		return Replaying{}, fmt.Errorf("reading a replay: %w", err)
	}
	return Replaying{Copied: copied, Settled: settled, Limit: int(op.New.Value(2).Int()), Outdates: outdates}, nil
}
