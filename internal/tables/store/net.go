package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

var (
	errMissingRow   = errors.New("an update or a delete names a row that does not exist")
	errDuplicateKey = errors.New("two rows have the same key")
	errWideRow      = errors.New("a row has more columns than the catalog")
	errUnchanged    = errors.New("a key or an inserted column has no value")
)

// net turns a draft's ops into one change for each row that ends up different. It fails with errOverflow only if mayRewrite.
func (tx *transaction) net(d *draft, mayRewrite bool) (err error) {
	v := tx.schema.views[d.table]
	if v.partial.Load() != nil && !v.numbered {
		if err := tx.store.fetchNow(v, d.ops, mayRewrite && tx.store.canRewrite() && v.divisible()); err != nil {
			return err
		}
	}
	if v.primary.keyless {
		err = tx.netKeyless(v, d)
	} else {
		err = tx.netKeyed(v, d)
	}
	if errors.Is(err, errDuplicateKey) && !v.exact {
		return tx.netExactly(d)
	}
	if err != nil {
		return fmt.Errorf("table %s: %w", v.definition.Name, err)
	}
	return nil
}

// netKeyed looks up each key once, then replays the ops on those rows. Keys are grouped by sorting
// rather than by a map: that needs no memory for each key, runs on every core, and leaves the
// lookups and the later edits in the index's order. If each op has a key to itself, the replay
// runs on every core too. Otherwise it is sequential, so it reads no row that it can avoid.
func (tx *transaction) netKeyed(v *view, d *draft) error {
	n := netting{tx: tx, view: v, draft: d}
	tx.whole = slices.Grow(tx.whole[:0], len(d.ops))[:len(d.ops)]
	keys := gather(len(d.ops), n, &tx.scratch, netting.addKeys)
	tree.Sort(keys)
	tx.sides = slices.Grow(tx.sides[:0], 2*len(d.ops))[:2*len(d.ops)]
	n.keys = keys[:0]
	for _, key := range keys {
		if len(n.keys) == 0 || n.keys[len(n.keys)-1].Key != key.Key {
			n.keys = append(n.keys, key)
		}
		tx.sides[key.Slot] = uint32(len(n.keys) - 1)
	}
	d.changes = slices.Grow(d.changes, len(n.keys))[:len(n.keys)]
	var err error
	if len(keys) == len(d.ops) && len(n.keys) == len(d.ops) {
		inPieces(len(keys), n, netting.replayApart)
		if failure := tx.failure.Swap(nil); failure != nil {
			err = *failure
		}
	} else {
		err = n.replayInOrder()
	}
	d.changes = slices.DeleteFunc(d.changes, func(c change) bool { return c.old == "" && c.new == "" })
	return err
}

// netting is the work of netKeyed. Change i of the draft is for keys[i].
type netting struct {
	tx    *transaction
	view  *view
	draft *draft
	keys  []tree.Entry
}

// addKeys adds the keys of an op. Side 2i is the old row of op i, and side 2i+1 its new one.
func (n netting) addKeys(b *batch, i int) {
	v, op := n.view, n.draft.ops[i]
	n.tx.whole[i] = op.New == "" || v.isWhole(op.New)
	for side, row := range [...]value.Row{op.Old, op.New} {
		if row != "" {
			b.entries = append(b.entries, tree.Entry{Key: v.primary.key(b, v, row, none), Slot: uint32(2*i + side)})
		}
	}
}

func (n netting) find(start, end int) { n.view.find(n.keys[start:end], n.draft.changes[start:end]) }

func (n netting) replayInOrder() error {
	changes, sides := n.draft.changes, n.tx.sides
	inPieces(len(changes), n, netting.find)
	for i, op := range n.draft.ops {
		from, to := 2*i, 2*i+1
		if op.Old == "" {
			from = to
		} else if op.New == "" {
			to = from
		}
		if err := n.view.replay(op, n.tx.whole[i], &changes[sides[from]].new, &changes[sides[to]].new); err != nil {
			return err
		}
	}
	inPieces(len(changes), changes, func(changes []change, start, end int) {
		for i := start; i < end; i++ {
			changes[i].compare()
		}
	})
	return nil
}

// replayApart replays ops that each have one key, all different.
func (n netting) replayApart(start, end int) {
	n.find(start, end)
	for i := start; i < end; i++ {
		c, op := &n.draft.changes[i], n.keys[i].Slot/2
		if err := n.view.replay(n.draft.ops[op], n.tx.whole[op], &c.new, &c.new); err != nil {
			n.tx.failure.Store(new(err))
		}
		c.compare()
	}
}

// compare empties a change that leaves its row as it was, and otherwise describes it.
func (c *change) compare() {
	if c.old == c.new {
		*c = change{}
	} else {
		c.unreadable = hasUnreadable(c.new)
		if c.old != "" && c.new != "" {
			c.same = entry.SameColumns(c.old, c.new)
		}
	}
}

// find starts each change at the row that its key has at the head. Every step from a key to a row
// misses the cache, and short loops over one step let those misses overlap.
func (v *view) find(keys []tree.Entry, changes []change) {
	for i := range changes {
		slot, found := v.primary.tree.FindLive(keys[i].Key)
		changes[i].slot = slot
		if !found {
			changes[i].slot = none
		}
	}
	for i := range changes {
		if c := &changes[i]; c.slot != none {
			c.oldVersion = v.slots.at(c.slot).Load()
		}
	}
	for i := range changes {
		if c := &changes[i]; c.slot != none {
			if newest := v.versions.at(c.oldVersion); newest.begin() == uncommitted {
				c.oldVersion = newest.older
			}
			c.oldPlace = place(v.versions.at(c.oldVersion).place.Load())
		}
	}
	for i := range changes {
		if c := &changes[i]; c.slot != none {
			c.old = v.fit(v.slabs.row(c.oldPlace))
			c.new = c.old
		}
	}
}

// replay applies an op to the rows at its old key and its new key, which may be the same.
func (v *view) replay(op *entry.Op, whole bool, from, to *value.Row) (err error) {
	var old value.Row
	if op.Kind != entry.Insert {
		if old, *from = *from, ""; old == "" {
			return errMissingRow
		}
	}
	if op.Kind == entry.Delete {
		return nil
	}
	if *to != "" {
		return errDuplicateKey
	}
	*to = op.New
	if !whole {
		*to, err = v.fill(op.New, old)
	}
	return err
}

// fill fits an op's new row, and takes its unchanged columns from old.
func (v *view) fill(row, old value.Row) (value.Row, error) {
	if row.Len() > len(v.missing) {
		return "", errWideRow
	}
	row = v.fit(row)
	if !hasUnchanged(row) {
		return row, nil
	}
	cells := make([]string, 0, 32)
	for i := range row.Len() {
		cell := row.Cell(i)
		if isUnchanged(cell) {
			if old == "" || slices.Contains(v.definition.Key, i) {
				return "", errUnchanged
			}
			cell = old.Cell(i)
		}
		cells = append(cells, cell)
	}
	return value.JoinCells(cells), nil
}

// isWhole reports whether an op's new row can be stored as it is.
func (v *view) isWhole(row value.Row) bool { return v.fits(row) && !hasUnchanged(row) }

func isUnchanged(cell string) bool { return cell != "" && value.Kind(cell[0]) == value.KindUnchanged }

func hasUnchanged(row value.Row) bool {
	for i := range row.Len() {
		if isUnchanged(row.Cell(i)) {
			return true
		}
	}
	return false
}
