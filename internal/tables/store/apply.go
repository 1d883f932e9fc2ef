package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Apply commits an entry, which becomes visible all at once, and gives its net effect. It copies the
// entry's rows, and may join its parts. An error means that the entry does not follow from the tables, and
// leaves them as they were.
func (s *Store) Apply(e *entry.Entry) (entry.Commit, error) {
	s.writer.Lock()
	defer s.writer.Unlock()
	before, tx := s.schema.Load(), &s.tx
	tx.begin(before, e.Position)
	defer tx.end()
	if len(e.Parts) > 0 {
		defer func() { tx.stage.tidy(s.Head()) }()
	}
	if err := s.prepare(e); err != nil {
		tx.endRewriting(before)
		return entry.Commit{}, fmt.Errorf("applying the commit at %s: %w", e.Position, errors.Join(err, s.takeBack()))
	}
	commit := entry.Commit{Position: e.Position, CommitMicros: e.CommitMicros, Catalog: tx.schema.catalog}
	commit.UnlistedBytes = tx.supersededBytes + int(tx.arrivedBytes) // So far, those are of slices.
	if len(tx.rewriting.made) > 0 {
		s.history.bytes += s.history.weightOfRewrite()
		commit.UnlistedBytes += int(s.history.weightOfRewrite())
	}
	tx.endRewriting(tx.schema)
	commit.Changes = tx.roomForChanges()
	if commit.NowMicros = s.NowMicros(); movesClock(e, commit.NowMicros) {
		commit.NowMicros = e.CommitMicros
	}
	if setBack := commit.NowMicros < s.NowMicros(); setBack || tx.schema != before || len(tx.sliced) > 0 {
		// All that is derived from the time takes it to go forward.
		commit.Reshaped = reshaped(before, tx.schema, func(id catalog.TableID) bool { return setBack || slices.Contains(tx.sliced, id) })
	}
	if tx.schema != before && tx.schema.lacksTableOf(before) {
		s.removal.Store(uint64(e.Position))
	}
	s.followDrafts()
	for i := range tx.drafts {
		d := &tx.drafts[i]
		v := s.write(d)
		if _, found := slices.BinarySearch(commit.Reshaped, d.table); !found && v.definition.Queried() {
			v.hideSerials(d.changes)
			commit.Changes = d.appendChanges(commit.Changes)
		} else {
			commit.UnlistedBytes += d.supersededBytes() + int(d.arrivedBytes(v))
		}
	}
	commit.UnlistedBytes += s.countUnchanged()
	tx.schema.partitioned().Complete(&commit, before.partitioned(), tx.schema.isEmpty)
	if s.residence.steps > 0 {
		s.evict()
	}
	s.publish(e.Position)
	commit.Changes = slices.Clip(commit.Changes)
	s.pauses.note(pauseRecord{s.Head(), s.NowMicros(), commit.NowMicros})
	s.nowMicros.Store(commit.NowMicros)
	s.head.Store(uint64(e.Position))
	s.vacuum(e, max(tx.ops, (tx.supersededBytes+tx.wastedBytes+int(tx.arrivedBytes))/opBytes), len(commit.Changes))
	commit.ElapsedMicros, commit.Floor = s.history.elapsed, s.history.floor
	return commit, nil
}

// followDrafts gives the tables the indexes that the transaction's schema asks for, before rows are written.
func (s *Store) followDrafts() {
	if tx := &s.tx; tx.schema != tx.base {
		s.followCatalog(tx.base, tx.schema, tx.position)
		tx.base = tx.schema
	}
}

// write puts a draft's changes in its table.
func (s *Store) write(d *draft) *view {
	tx := &s.tx
	tx.supersededBytes += d.supersededBytes()
	v, horizon := tx.schema.views[d.table], s.horizon
	old := tx.before.views[d.table]
	isNew := old == nil || old.table != v.table
	if isNew {
		horizon = tx.position // No earlier position has the table, so its entries need no intervals.
	}
	tx.sharedBytes += v.writeVersions(d.changes, tx.position, horizon)
	for _, g := range d.staged {
		g.written = true
		s.committed.push(g)
	}
	s.writeIndexes(v, d.changes, d.same(), horizon)
	if s.hasImage && !isNew { // A new table is saved whole.
		s.noteUnsaved(v, d)
	}
	if s.hasImage && !v.tally.equal(d.tally) {
		v.pastTallies = append(v.pastTallies, pastTally{tx.position, v.tally})
	}
	if v.partial.Load() != nil || s.residence.crowded && v.divisible() {
		tx.arrivedBytes += d.arrivedBytes(v)
		s.residence.fetched -= d.fetchedBytes(v)
	}
	v.tally = d.tally
	return v
}

// publish makes the transaction's schema that of the positions from since on.
func (s *Store) publish(since lsn.Position) {
	if tx := &s.tx; tx.schema != tx.before {
		tx.schema.since = since
		tx.schema.older.Store(tx.before)
		s.schema.Store(tx.schema)
		for _, old := range tx.before.views {
			if !s.isCurrent(old) {
				old.gone = true
				for _, ix := range old.indexList() {
					ix.disk.settle()
				}
			}
		}
	}
}

// transaction works out what an entry does. Apart from slices, that changes nothing that is shared.
// Its memory is reused from one entry to the next.
type transaction struct {
	store         *Store
	shareCatalogs bool

	position lsn.Position
	// These are the schemas before the entry, at the last write, and after the ops so far.
	before, base, schema *schema
	sliced               []catalog.TableID
	ops, supersededBytes int
	sharedBytes          int   // the part of supersededBytes that takes no memory
	arrivedBytes         int64 // of rows that may leave memory once the history has passed them
	wastedBytes          int   // of earlier guesses that were not used
	fetchedBytes         int
	fetching             fetching
	rewriting            rewriting
	replaying            replaying
	drafts               []draft
	scratch              batch
	sides                []uint32              // the change that each row of each op belongs to
	whole                []bool                // whether each op's new row can be stored as it is
	failure              atomic.Pointer[error] // of a piece of parallel work
	stage                stage
	// room is where the next commits' changes go. They share a few large allocations.
	room []entry.TableChange
}

// draft is the ops on a table since it was last emptied, and then their net effect.
type draft struct {
	table catalog.TableID
	ops   []*entry.Op
	// staged stands for ops, if the changes come from guesses. Only then is sum theirs.
	staged []*guesses
	sum    changeSum
	// pending has those before ops, if the table is to be rewritten.
	pending pendingOps
	// outgrown has it rewritten even without ops.
	outgrown bool
	// clashed is set once its ops have brought two equal keys together.
	clashed bool
	// bytes is about the memory that the ops will take.
	bytes int
	// changes is zero beyond its length, as netting grows into that memory without clearing it.
	changes []change
	// tally is the table's after the changes.
	tally tally
}

func (tx *transaction) begin(before *schema, position lsn.Position) {
	tx.before, tx.base, tx.schema, tx.position, tx.replaying = before, before, before, position, replaying{}
	tx.sliced, tx.ops, tx.supersededBytes, tx.sharedBytes, tx.arrivedBytes, tx.fetchedBytes = nil, 0, 0, 0, 0, 0
}

func (tx *transaction) end() {
	for i := range tx.drafts {
		d := &tx.drafts[i]
		d.ops, d.changes, d.bytes = recycle(d.ops), recycle(d.changes), 0
		d.staged, d.pending, d.outgrown, d.clashed = nil, pendingOps{}, false, false
	}
	if cap(tx.scratch.entries) > 2*recycledItems || cap(tx.scratch.text) > recycledItems*longKeyBytes {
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

// prepare leaves each draft with its changes.
func (s *Store) prepare(e *entry.Entry) error {
	if s.broken != nil {
		return s.broken
	}
	if head := s.Head(); e.Position <= head {
		return fmt.Errorf("the tables are already at %s", head)
	}
	tx := &s.tx
	tx.draftOutgrown()
	if err := s.draftEntry(e); err != nil {
		return err
	}
	for i := range tx.drafts {
		d := &tx.drafts[i]
		err := tx.settle(d)
		if tx.overflows(d, err) {
			err = tx.settle(d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// draftEntry gives each table's draft its guesses, or else its ops.
func (s *Store) draftEntry(e *entry.Entry) error {
	tx := &s.tx
	if tx.draftStaged(e) {
		tx.rewriting.tables = append(tx.rewriting.tables, s.overflowing(e, tx.ops)...)
		for _, part := range e.Parts {
			part.Repack() // The log keeps it.
		}
		return nil
	}
	if err := e.Join(); err != nil {
		return err
	}
	tx.rewriting.tables = append(tx.rewriting.tables, s.overflowing(e, len(e.Ops))...)
	return s.draftOps(e)
}

func (s *Store) draftOps(e *entry.Entry) error {
	tx := &s.tx
	for ops, err := range e.Runs() {
		if e.Packed() && err == nil {
			err = s.makeRoom()
		}
		for i := 0; i < len(ops) && err == nil; i++ {
			if ops[i].Kind == entry.Replay {
				err = s.replay(&ops[i])
			} else {
				err = tx.add(&ops[i])
			}
		}
		if err != nil {
			return err
		}
		tx.ops += len(ops)
	}
	return nil
}

// settle gives a draft its changes and its tally.
func (tx *transaction) settle(d *draft) (err error) {
	if d.staged != nil && !tx.rewrites(d) && tx.stage.net(tx.schema.views[d.table], d, tx.position) {
		return tx.assess(d)
	}
	if err := tx.unstage(d); err != nil {
		return err
	}
	if tx.rewrites(d) {
		if len(d.ops) > 0 || d.pending.number != 0 || d.outgrown {
			err = tx.rewrite(d)
		}
		d.tally = tx.schema.views[d.table].tally
		return err
	}
	if err := tx.net(d, true); err != nil {
		return err
	}
	return tx.assess(d)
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
		d.ops, d.bytes, d.pending = nil, 0, pendingOps{}
		return nil
	}
	if err := v.check(op); err != nil {
		return fmt.Errorf("table %s: %w", v.definition.Name, err)
	}
	if op.Table == catalog.BacklogID {
		tx.replaying.note(op)
	}
	d.ops, d.bytes = append(d.ops, op), d.bytes+draftOpBytes+len(op.Old)+len(op.New)
	return nil
}

// check makes sure that an op has the rows that its kind needs, and no others.
func (v *view) check(op *entry.Op) error {
	hasOld, hasNew := op.Old != "", op.New != ""
	switch {
	case op.Kind == entry.Insert && !hasOld && hasNew,
		op.Kind == entry.Update && (hasOld || !v.primary.keyless) && hasNew,
		(op.Kind == entry.Delete || op.Kind == entry.Discard && v.takesDiscards()) && hasOld && !hasNew:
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
	}
}

func (tx *transaction) replace(v *view) {
	tx.fork()
	tx.schema.views[v.definition.ID] = v
}

func (tx *transaction) setCatalog(c *catalog.Catalog) error {
	if tx.shareCatalogs {
		c = c.Sharing(tx.schema.catalog)
	}
	views := make(map[catalog.TableID]*view, len(c.Tables))
	for _, definition := range c.Tables {
		old := tx.schema.views[definition.ID]
		if old != nil && old.definition == definition {
			views[definition.ID] = old
			continue
		}
		if old != nil && definition.Copying != 0 && len(definition.Columns) < len(old.missing) { // A failover has lost a column.
			d := tx.draft(definition.ID)
			old, d.ops, d.bytes, d.pending = nil, nil, 0, pendingOps{}
		}
		v, err := newView(definition, old)
		if err == nil && old != nil && v.table != old.table {
			err = tx.rekey(v, tx.draft(definition.ID))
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

// insertAll replaces the ops of a draft that has its changes with an insert of each row that they leave in the table.
func (tx *transaction) insertAll(d *draft) error {
	d.ops, d.staged = nil, nil
	insert := func(row value.Row) { d.ops = append(d.ops, &entry.Op{Kind: entry.Insert, New: row}) }
	replaced := map[value.Row]int{}
	tx.schema.views[d.table].hideSerials(d.changes)
	for _, c := range d.changes {
		replaced[c.old]++
		if c.new != "" {
			insert(c.new)
		}
	}
	d.changes = nil
	return tx.store.each(tx.schema.views[d.table], tx.position, func(row value.Row) bool {
		if replaced[row] > 0 {
			replaced[row]--
		} else {
			insert(row)
		}
		return true
	})
}

// roomChanges is the number of changes that small commits allocate together. Each keeps the rows of all alive.
const roomChanges = 1024

// roomForChanges gives an empty slice that can take the changes of all drafts.
func (tx *transaction) roomForChanges() (room []entry.TableChange) {
	count := 0
	for i := range tx.drafts {
		if d := &tx.drafts[i]; tx.before.views[d.table] != nil && !slices.Contains(tx.sliced, d.table) {
			count += len(d.changes)
		}
	}
	if count > roomChanges/8 || slices.ContainsFunc(tx.drafts, draft.hasLargeRow) {
		return make([]entry.TableChange, 0, count)
	}
	if count > len(tx.room) {
		tx.room = make([]entry.TableChange, roomChanges)
	}
	room, tx.room = tx.room[:0:count], tx.room[count:]
	return room
}

func (d draft) hasLargeRow() bool {
	for i := range d.changes {
		if max(len(d.changes[i].old), len(d.changes[i].new)) > loneBytes {
			return true
		}
	}
	return false
}

// same gives columns that all changes leave alone.
func (d *draft) same() entry.ColumnSet {
	if d.staged == nil {
		return 0
	}
	return ^d.sum.changed
}

func (d *draft) supersededBytes() (bytes int) {
	if d.staged != nil {
		return d.sum.oldBytes
	}
	for i := range d.changes {
		bytes += len(d.changes[i].old)
	}
	return bytes
}

// arrivedBytes is the memory of the rows that are new, or that came from the disk and had not changed since.
func (d *draft) arrivedBytes(v *view) int64 {
	partial, rows, bytes, bareBytes := v.partial.Load() != nil, 0, 0, 0
	for i := range d.changes {
		switch c := &d.changes[i]; {
		case c.old != "" && (!partial || v.versions.at(c.oldVersion).begin() != 0):
		case v.staysBare(c):
			bareBytes += len(c.new) + rowOverheadBytes + v.entryBytes(v.primary)
		default:
			rows, bytes = rows+1, bytes+len(c.new)
		}
	}
	return v.memoryFor(rows, bytes+rows*transitBytes) + int64(bareBytes*bareWeight/arrivalWeight)
}

func (d *draft) appendChanges(dst []entry.TableChange) []entry.TableChange {
	start := len(dst)
	dst = slices.Grow(dst, len(d.changes))[:start+len(d.changes)]
	inPieces(len(d.changes), listing{d, dst[start:]}, listing.run)
	return dst
}

type listing struct {
	from *draft
	to   []entry.TableChange
}

func (l listing) run(start, end int) {
	for i := start; i < end; i++ {
		l.to[i] = l.from.changes[i].listed(l.from.table)
	}
}

func (c *change) listed(table catalog.TableID) entry.TableChange {
	return entry.TableChange{Table: table, Same: c.same, Change: entry.Change{Old: c.old, New: c.new}}
}

// reshaped lists, in order, the tables whose rows differ between two schemas by more than changes.
func reshaped(before, after *schema, unlisted func(catalog.TableID) bool) (tables []catalog.TableID) {
	for id, old := range before.views {
		if v := after.views[id]; v == nil || !v.sameShape(old) || v.definition.Queried() && unlisted(id) {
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
