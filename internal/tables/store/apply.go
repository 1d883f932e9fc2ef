package store

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Apply commits an entry, which becomes visible all at once, and gives its net effect. It copies the
// entry's rows. An error means that the entry does not follow from the tables, and leaves them as
// they were.
func (s *Store) Apply(e *entry.Entry) (entry.Commit, error) {
	e, err := s.withReplays(e)
	if err != nil {
		return entry.Commit{}, err
	}
	s.writer.Lock()
	defer s.writer.Unlock()
	before, tx := s.schema.Load(), &s.tx
	tx.begin(before, s.Head())
	defer tx.end()
	if len(e.Parts) > 0 {
		defer func() { tx.stage = stage{} }()
	}
	if err := tx.prepare(e); err != nil {
		return entry.Commit{}, fmt.Errorf("applying the commit at %s: %w", e.Position, err)
	}
	commit := entry.Commit{Position: e.Position, CommitMicros: e.CommitMicros, Catalog: tx.schema.catalog}
	commit.Changes = tx.roomForChanges()
	if commit.NowMicros = s.NowMicros(); !e.Replicated {
		commit.NowMicros = max(commit.NowMicros, e.CommitMicros)
	}
	if tx.schema != before {
		commit.Reshaped = reshaped(before, tx.schema)
		s.followCatalog(before, tx.schema)
	}
	superseded := 0
	for i := range tx.drafts {
		d := &tx.drafts[i]
		superseded += d.supersededBytes()
		v, horizon := tx.schema.views[d.table], s.horizon
		if old := before.views[d.table]; old == nil || old.table != v.table {
			horizon = e.Position // No earlier position has the table, so its entries need no intervals.
		}
		v.write(d.changes, e.Position, horizon, &tx.scratch)
		v.tally = d.tally
		if _, found := slices.BinarySearch(commit.Reshaped, d.table); !found && v.definition.Queried() {
			v.blankUnreadable(d.changes)
			commit.Changes = d.appendChanges(commit.Changes)
		}
	}
	if tx.schema != before {
		tx.schema.since = e.Position
		s.schema.Store(tx.schema)
	}
	commit.Changes = slices.Clip(commit.Changes)
	s.nowMicros.Store(commit.NowMicros)
	s.head.Store(uint64(e.Position))
	s.vacuum(e, max(len(e.Ops), superseded/opBytes))
	commit.ElapsedMicros = s.history.elapsed
	return commit, nil
}

// transaction works out what an entry does, without changing anything that is shared.
// Its memory is reused from one entry to the next.
type transaction struct {
	head         lsn.Position
	base, schema *schema // before the entry, and after the ops so far
	drafts       []draft
	scratch      batch
	sides        []uint32              // the change that each row of each op belongs to
	whole        []bool                // whether each op's new row can be stored as it is
	failure      atomic.Pointer[error] // of a piece of parallel work
	stage        stage
	// room is where the next commits' changes go. They share a few large allocations.
	room []entry.TableChange
}

// draft is the ops on a table since it was last emptied, and then their net effect.
type draft struct {
	table catalog.TableID
	ops   []*entry.Op
	// changes is zero beyond its length, as netting grows into that memory without clearing it.
	changes []change
	// tally is the table's after the changes.
	tally tally
}

func (tx *transaction) begin(base *schema, head lsn.Position) {
	tx.base, tx.schema, tx.head = base, base, head
}

func (tx *transaction) end() {
	for i := range tx.drafts {
		d := &tx.drafts[i]
		d.ops, d.changes = recycle(d.ops), recycle(d.changes)
	}
	if cap(tx.scratch.entries) > 2*recycledItems {
		tx.scratch = batch{}
	}
	tx.drafts, tx.sides, tx.whole = tx.drafts[:0], recycle(tx.sides), recycle(tx.whole)
}

// recycledItems is the size of buffer that is kept for reuse. A bulk update would otherwise spend
// much of its sequential time on fresh pages.
const recycledItems = 1 << 16

// recycle empties a slice, and keeps its memory unless that is much.
func recycle[T any](items []T) []T {
	if cap(items) > recycledItems {
		return nil
	}
	clear(items)
	return items[:0]
}

func (tx *transaction) prepare(e *entry.Entry) error {
	if e.Position <= tx.head {
		return fmt.Errorf("the tables are already at %s", tx.head)
	}
	for i := range e.Ops {
		if err := tx.add(&e.Ops[i]); err != nil {
			return err
		}
	}
	for i := range tx.drafts {
		d := &tx.drafts[i]
		if tx.schema != tx.base || !tx.stage.net(tx.schema, d, e.Parts) {
			if err := tx.net(d); err != nil {
				return err
			}
		}
		if err := tx.assess(d); err != nil {
			return err
		}
	}
	return nil
}

func (tx *transaction) add(op *entry.Op) error {
	if op.Kind == entry.SetCatalog {
		return tx.setCatalog(op.Catalog)
	}
	v := tx.schema.views[op.Table]
	if v == nil {
		return fmt.Errorf("the catalog has no table %d", op.Table)
	}
	d := tx.draft(op.Table)
	if op.Kind == entry.Truncate {
		tx.replace(v.emptied())
		d.ops = nil
		return nil
	}
	if err := v.check(op); err != nil {
		return fmt.Errorf("table %s: %w", v.definition.Name, err)
	}
	d.ops = append(d.ops, op)
	return nil
}

// check makes sure that an op has the rows that its kind needs, and no others.
func (v *view) check(op *entry.Op) error {
	hasOld, hasNew := op.Old != "", op.New != ""
	switch {
	case op.Kind == entry.Insert && !hasOld && hasNew,
		op.Kind == entry.Update && (hasOld || !v.primary.keyless) && hasNew,
		op.Kind == entry.Delete && hasOld && !hasNew:
		return nil
	default:
		return fmt.Errorf("an op of kind %d has the wrong rows", op.Kind)
	}
}

// draft finds or starts the draft of a table. The pointer is valid until the next call.
func (tx *transaction) draft(table catalog.TableID) *draft {
	for i := len(tx.drafts) - 1; i >= 0; i-- {
		if tx.drafts[i].table == table {
			return &tx.drafts[i]
		}
	}
	count := len(tx.drafts)
	tx.drafts = slices.Grow(tx.drafts, 1)[:count+1]
	tx.drafts[count].table = table
	return &tx.drafts[count]
}

// fork gives the transaction a schema that it may change.
func (tx *transaction) fork() {
	if tx.schema == tx.base {
		tx.schema = &schema{catalog: tx.base.catalog, views: maps.Clone(tx.base.views)}
		tx.schema.older.Store(tx.base)
	}
}

func (tx *transaction) replace(v *view) {
	tx.fork()
	tx.schema.views[v.definition.ID] = v
}

func (tx *transaction) setCatalog(c *catalog.Catalog) error {
	views := make(map[catalog.TableID]*view, len(c.Tables))
	for _, definition := range c.Tables {
		old := tx.schema.views[definition.ID]
		v, err := newView(definition, old)
		if err == nil && old != nil && v.table != old.table {
			err = tx.reinsert(tx.draft(definition.ID))
		}
		if err != nil {
			return err
		}
		views[definition.ID] = v
	}
	tx.fork()
	tx.schema.catalog, tx.schema.views = c, views
	tx.drafts = slices.DeleteFunc(tx.drafts, func(d draft) bool { return views[d.table] == nil })
	return nil
}

// reinsert replaces a draft's ops with an insert of each row that they leave in the table.
func (tx *transaction) reinsert(d *draft) error {
	if err := tx.net(d); err != nil {
		return err
	}
	tx.insertAll(d)
	return nil
}

// insertAll is reinsert for a draft that has its changes.
func (tx *transaction) insertAll(d *draft) {
	d.ops = nil
	insert := func(row value.Row) { d.ops = append(d.ops, &entry.Op{Kind: entry.Insert, New: row}) }
	replaced := map[value.Row]int{}
	for _, c := range d.changes {
		if replaced[c.old]++; c.new != "" {
			insert(c.new)
		}
	}
	tx.schema.views[d.table].each(tx.head, func(row value.Row) bool {
		if replaced[row] > 0 {
			replaced[row]--
		} else {
			insert(row)
		}
		return true
	})
	d.changes = nil
}

// roomChanges is the number of changes that small commits allocate together.
const roomChanges = 1024

// roomForChanges gives an empty slice that can take the changes of all drafts.
func (tx *transaction) roomForChanges() (room []entry.TableChange) {
	count := 0
	for i := range tx.drafts {
		if d := &tx.drafts[i]; tx.base.views[d.table] != nil {
			count += len(d.changes)
		}
	}
	if count > roomChanges/8 {
		return make([]entry.TableChange, 0, count)
	}
	if count > len(tx.room) {
		tx.room = make([]entry.TableChange, roomChanges)
	}
	room, tx.room = tx.room[:0:count], tx.room[count:]
	return room
}

func (d *draft) supersededBytes() (bytes int) {
	for i := range d.changes {
		bytes += len(d.changes[i].old)
	}
	return bytes
}

func (d *draft) appendChanges(dst []entry.TableChange) []entry.TableChange {
	for _, c := range d.changes {
		dst = append(dst, entry.TableChange{Table: d.table, Same: c.same, Change: entry.Change{Old: c.old, New: c.new}})
	}
	return dst
}

// reshaped lists, in order, the tables whose rows differ between two schemas by more than changes.
func reshaped(before, after *schema) (tables []catalog.TableID) {
	for id, old := range before.views {
		if v := after.views[id]; v == nil || !v.sameShape(old) {
			tables = append(tables, id)
		}
	}
	for id := range after.views {
		if before.views[id] == nil {
			tables = append(tables, id)
		}
	}
	slices.Sort(tables)
	return tables
}
