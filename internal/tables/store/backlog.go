package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A Replay op does not say how many bytes it stands for. So the backlog is read a page at a time, and its changes
// go the way of a packed entry's: in slices, and into a rewrite once they prove too large.

const (
	replayPageBytes = 1 << 20
	// replayCopies is about how often an op's row is in memory before it has been written.
	replayCopies = 2
)

// replaying is what a transaction has done to the backlog.
type replaying struct {
	// unwritten lists the tables whose rows in the backlog have ops in its draft.
	unwritten []catalog.TableID
	// bytes has what replays have added to each table's draft, and total their sum.
	bytes map[catalog.TableID]int64
	total int64
}

// note takes an op on the backlog.
func (r *replaying) note(op *entry.Op) {
	if table := entry.DeferredTable(cmp.Or(op.New, op.Old)); !slices.Contains(r.unwritten, table) {
		r.unwritten = append(r.unwritten, table)
	}
}

// replay adds the ops that a Replay stands for: deletes from the backlog, and the changes that those rows held.
func (s *Store) replay(op *entry.Op) error {
	tx := &s.tx
	wanted, err := op.Replaying()
	if err != nil || tx.schema.views[catalog.BacklogID] == nil {
		return err
	}
	if err := s.writeBacklogOf(op.Table); err != nil {
		return err
	}
	var last value.Row
	for left := cmp.Or(wanted.Limit, math.MaxInt); left > 0; {
		rows, err := s.backlogPage(op.Table, last, left)
		if err != nil || len(rows) == 0 {
			return err
		}
		for _, row := range rows {
			if stop, err := tx.replayChange(row, wanted); stop || err != nil {
				return err
			}
		}
		last, left = rows[len(rows)-1], left-len(rows)
		if err := s.makeRoom(); err != nil {
			return err
		}
	}
	return nil
}

// replayChange takes one row of the backlog, and reports whether the replay ends before it.
func (tx *transaction) replayChange(row value.Row, wanted entry.Replaying) (stop bool, err error) {
	change, transaction, err := entry.Deferred(row)
	if err != nil || (wanted.Limit > 0 || wanted.Outdates) && !wanted.Settled.Sees(transaction) {
		return wanted.Limit > 0, err
	}
	err = tx.addReplayed(&entry.Op{Kind: entry.Delete, Table: catalog.BacklogID, Old: row})
	switch {
	case err != nil || wanted.Copied.Sees(transaction):
	case !wanted.Outdates:
		err = tx.addReplayed(&change)
	case change.Kind == entry.Update || change.Kind == entry.Delete: // After a TRUNCATE, the copy finds another file and starts again.
		err = tx.addReplayed(&entry.Op{Kind: entry.Discard, Table: change.Table, Old: cmp.Or(change.Old, change.New)})
	}
	return false, err
}

func (v *view) takesDiscards() bool { return v.definition.Copying != 0 && !v.primary.keyless }

// discard empties the row at a Discard's key, unless their keys only clash. A rewrite has told those apart, and gives no Old.
func (v *view) discard(op *entry.Op, row *value.Row) {
	differs := func(column int) bool { return row.Cell(column) != op.Old.Cell(column) }
	if *row != "" && (op.Old == "" || !slices.ContainsFunc(v.definition.Key, differs)) {
		*row = ""
	}
}

// writeBacklogOf lets a read see what the transaction has done so far to one table's rows in the backlog.
func (s *Store) writeBacklogOf(table catalog.TableID) error {
	tx := &s.tx
	if !slices.Contains(tx.replaying.unwritten, table) {
		return nil
	}
	tx.replaying.unwritten = nil
	d := tx.draft(catalog.BacklogID)
	if err := s.writeSlice(d); err != nil || !tx.rewrites(d) {
		return err
	}
	return tx.settle(d)
}

// backlogPage gives up to limit of a table's oldest rows in the backlog. They follow last, if that is a row.
func (s *Store) backlogPage(table catalog.TableID, last value.Row, limit int) (rows []value.Row, err error) {
	request := &access.Request{
		Table:  catalog.BacklogID,
		Ranges: []access.Range{{Equal: []access.Equal{{Column: catalog.BacklogTable, Value: value.Int(int64(table))}}}},
		Order:  []value.Order{{Column: catalog.BacklogPosition}, {Column: catalog.BacklogPlace}},
	}
	if last != "" {
		request.After = []value.Value{last.Value(catalog.BacklogPosition), last.Value(catalog.BacklogPlace)}
	}
	head, room := Snapshot{s, s.tx.schema, s.tx.position}, min(replayPageBytes, s.wholeBytes)
	err = head.readUnlocked(head.schema.views[catalog.BacklogID], request, 0, func(row value.Row) bool {
		rows, room = append(rows, row), room-draftOpBytes-len(row)
		return room > 0 && len(rows) < limit
	})
	return rows, err
}

// addReplayed has an op's table rewritten if the replays have come to too much, and that table to a good part of it.
func (tx *transaction) addReplayed(op *entry.Op) error {
	s, r := tx.store, &tx.replaying
	if r.bytes == nil {
		r.bytes = map[catalog.TableID]int64{}
	}
	bytes := int64(draftOpBytes + replayCopies*(len(op.Old)+len(op.New)))
	r.bytes[op.Table], r.total = r.bytes[op.Table]+bytes, r.total+bytes
	if most := s.mostBytes(); s.canRewrite() && r.total > most && r.bytes[op.Table] > most/keptShare && !slices.Contains(tx.rewriting.tables, op.Table) {
		tx.rewriting.tables = append(tx.rewriting.tables, op.Table)
	}
	tx.ops++
	return tx.add(op)
}
