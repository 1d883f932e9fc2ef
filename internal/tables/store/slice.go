package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A packed entry may have more ops than fit in memory. Its largest drafts are then written in slices,
// each like a commit of its own but all at the entry's position, which no reader has until the head
// moves. A row that several slices change gets versions and index entries that no position sees.
//
// Nobody knows the net changes of a table that was written in slices, and there would be too many to
// keep or to route. So the commit reshapes that table.

const (
	// wholeBytes is the working memory up to which an entry is netted whole: nearly a million narrow rows.
	// It is less on a node with little memory.
	wholeBytes = 256 << 20
	// Each slice after the first takes one part in sliceShare of that.
	sliceShare = 4
	// Drafts go on waiting while they take at most one part in keptShare together. So the tables with
	// few changes keep them.
	keptShare = 16
	// draftOpBytes is about what netting and writing an op take beside its rows.
	draftOpBytes = 200
)

// makeRoom writes a slice if the drafts are too large.
func (s *Store) makeRoom() error {
	tx, total, limit := &s.tx, 0, s.wholeBytes
	for i := range tx.drafts {
		total += tx.drafts[i].bytes
	}
	if len(tx.sliced)+len(tx.rewriting.tables) > 0 {
		limit /= sliceShare
	}
	if total <= limit {
		return nil
	}
	slices.SortFunc(tx.drafts, func(a, b draft) int { return cmp.Compare(b.bytes, a.bytes) })
	for i := range tx.drafts {
		d := &tx.drafts[i]
		if total <= s.wholeBytes/keptShare {
			d.own()
			continue
		}
		total -= d.bytes
		if err := s.writeSlice(d); err != nil {
			return err
		}
	}
	return nil
}

// own copies a draft's ops, each of which would keep its whole part in memory.
func (d *draft) own() {
	for i, op := range d.ops {
		d.ops[i] = &entry.Op{Kind: op.Kind, Table: op.Table, Old: value.Row(strings.Clone(string(op.Old))), New: value.Row(strings.Clone(string(op.New)))}
	}
}

// writeSlice writes a draft's ops so far, and empties it.
func (s *Store) writeSlice(d *draft) error {
	tx := &s.tx
	if tx.rewrites(d) {
		return tx.filePending(d)
	}
	if err := tx.settle(d); tx.overflows(d, err) {
		return tx.filePending(d)
	} else if err != nil {
		return err
	}
	s.followDrafts()
	if !slices.Contains(tx.sliced, d.table) {
		tx.sliced = append(tx.sliced, d.table)
	}
	tx.schema.views[d.table].interruptBuild()
	s.write(d)
	clear(d.ops)
	clear(d.changes)
	d.ops, d.changes, d.bytes = d.ops[:0], d.changes[:0], 0
	return nil
}

// takeBack undoes the slices of an entry that has failed. Its position must stay free for another, so
// each table that they touched is replaced by a copy of its rows at the head.
func (s *Store) takeBack() error {
	tx, head := &s.tx, s.Head()
	if len(tx.sliced) == 0 {
		return nil
	}
	followed := tx.base
	tx.base, tx.schema = tx.before, tx.before
	for _, id := range tx.sliced {
		if v := tx.before.views[id]; v != nil {
			copied, err := s.copyAt(v, head)
			if err != nil {
				s.broken = err
				return err
			}
			tx.replace(copied)
		}
	}
	s.followCatalog(followed, tx.schema, head)
	s.publish(head)
	return nil
}

func (s *Store) copyAt(v *view, at lsn.Position) (*view, error) {
	if v.partial.Load() != nil && v.rowBytes.Load() > wholeBytes {
		return nil, fmt.Errorf("table %s is too large to take a failed commit back", v.definition.Name)
	}
	id := v.definition.ID
	l := NewLoader(&catalog.Catalog{Tables: []*catalog.Table{v.definition}}, at, Options{})
	if err := s.each(v, at, func(row value.Row) bool { l.Add(id, row); return true }); err != nil {
		return nil, err
	}
	if _, err := l.Finish(); err != nil {
		return nil, err
	}
	copied := l.schema.views[id]
	copied.missing = v.missing
	return copied, nil
}
