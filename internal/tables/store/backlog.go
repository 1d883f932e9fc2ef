package store

import (
	"math"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func isReplay(op entry.Op) bool { return op.Kind == entry.Replay }

// withReplays gives the transaction's next ops with ordinary ones in place of each Replay: deletes from
// the backlog, and the changes that those rows held.
func (s *Store) withReplays(ops []entry.Op) ([]entry.Op, error) {
	tx := &s.tx
	for i := range tx.drafts {
		if d := &tx.drafts[i]; d.table == catalog.BacklogID { // Earlier parts of a packed entry have changed it.
			if err := s.writeSlice(d); err != nil {
				return nil, err
			}
		}
	}
	r := replayer{head: Snapshot{s, tx.schema, tx.position}, taken: map[value.Row]bool{}}
	r.stored = r.head.Catalog().Table(catalog.BacklogID) != nil
	for i := range ops {
		if err := r.add(&ops[i]); err != nil {
			return nil, err
		}
	}
	return r.ops, nil
}

// replayer follows the backlog through one run of ops, which may stand for many commits.
type replayer struct {
	head Snapshot
	// The backlog is the head's rows if stored is set, and then added, without taken.
	stored bool
	added  []value.Row
	taken  map[value.Row]bool
	ops    []entry.Op
}

func (r *replayer) add(op *entry.Op) error {
	switch {
	case op.Kind == entry.Replay:
		return r.replay(op)
	case op.Kind == entry.SetCatalog && op.Catalog.Table(catalog.BacklogID) == nil:
		r.stored, r.added = false, nil
	case op.Kind == entry.Insert && op.Table == catalog.BacklogID:
		r.added = append(r.added, op.New)
	}
	r.ops = append(r.ops, *op)
	return nil
}

func (r *replayer) replay(op *entry.Op) error {
	replaying, err := op.Replaying()
	if err != nil {
		return err
	}
	rows, err := r.first(op.Table, replaying.Limit)
	if err != nil {
		return err
	}
	for _, row := range rows {
		change, transaction, err := entry.Deferred(row)
		if err != nil || replaying.Limit > 0 && !replaying.Settled.Sees(transaction) {
			return err
		}
		r.taken[row], r.ops = true, append(r.ops, entry.Op{Kind: entry.Delete, Table: catalog.BacklogID, Old: row})
		if !replaying.Copied.Sees(transaction) {
			r.ops = append(r.ops, change)
		}
	}
	return nil
}

// first gives a table's oldest rows in the backlog, or all of them if limit is 0.
func (r *replayer) first(table catalog.TableID, limit int) (rows []value.Row, err error) {
	more := func() bool { return limit == 0 || len(rows) < limit }
	offer := func(row value.Row) bool {
		if more() && entry.DeferredTable(row) == table && !r.taken[row] {
			rows = append(rows, row)
		}
		return more()
	}
	if r.stored {
		err = r.head.readUnlocked(r.head.schema.views[catalog.BacklogID], &access.Request{
			Table:  catalog.BacklogID,
			Ranges: []access.Range{{Equal: []access.Equal{{Column: catalog.BacklogTable, Value: value.Int(int64(table))}}}},
			Order:  []value.Order{{Column: catalog.BacklogPosition}, {Column: catalog.BacklogPlace}},
		}, math.MaxInt, offer)
	}
	for _, row := range r.added {
		offer(row)
	}
	return rows, err
}
