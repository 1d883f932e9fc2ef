package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// A commit whose changes to a table would not fit in memory rewrites that table: its rows, merged with the ops, go straight
// to the image under new numbers. So does one that gives a large table another key, or its first clash. The result is a new partial
// table, as after a TRUNCATE. The old one stays for its readers, and is the record's until a Save passes the commit.
// Where most rows stay as they are, patch.go spares writing those.

// rewriting is a transaction's work in the image.
type rewriting struct {
	// tables lists those whose ops go there.
	tables []catalog.TableID
	// numbers has all that were used, and made the tables among them.
	numbers []tableNumber
	made    []*view
}

// loudRewriteRows is the size of table whose rewrite is worth lines in the log.
const loudRewriteRows = 100_000

var errAbandoned = errors.New("the tables are no longer wanted")

// Abandon has a commit fail soon if it is rewriting a table, now or later. That can take minutes.
func (s *Store) Abandon() { s.abandoned.Store(true) }

func (tx *transaction) rewrites(d *draft) bool {
	return slices.Contains(tx.rewriting.tables, d.table) && tx.schema.views[d.table].divisible()
}

func (tx *transaction) takeNumber() tableNumber {
	number := tx.store.disk.numbers.next(0)
	tx.rewriting.numbers = append(tx.rewriting.numbers, number)
	return number
}

// endRewriting leaves the numbers to Save and Tend. Only the tables that a schema has are kept.
func (tx *transaction) endRewriting(kept *schema) {
	r, d := &tx.rewriting, &tx.store.disk
	if len(r.numbers) == 0 {
		r.tables = nil
		return
	}
	var tables []rewritten
	for _, made := range r.made {
		if v := kept.views[made.definition.ID]; v != nil && v.table == made.table {
			numbers := v.numbers()
			tables = append(tables, rewritten{v.table, tx.position, numbers})
			r.numbers = slices.DeleteFunc(r.numbers, func(n tableNumber) bool { return slices.Contains(numbers, n) })
		}
	}
	d.numbers.leave(tables, r.numbers)
	d.inUse.Store(true)
	*r = rewriting{}
}

// filePending moves a draft's ops to the image.
func (tx *transaction) filePending(d *draft) error {
	if tx.store.abandoned.Load() {
		return errAbandoned
	}
	if len(d.ops) == 0 {
		return nil
	}
	if d.pending.number == 0 {
		d.pending.number = tx.takeNumber()
	}
	err := d.pending.add(*tx.store.disk.image.Load(), tx.schema.views[d.table], d.ops)
	clear(d.ops)
	d.ops, d.bytes = d.ops[:0], 0
	return err
}

// rewrite replaces a draft's table with one that has had its ops.
func (tx *transaction) rewrite(d *draft) error {
	old := tx.schema.views[d.table]
	next := old.emptied()
	if old.tally.clashes > 0 || d.clashed {
		next.beExact()
	}
	err := tx.rewriteInto(next, d)
	tx.replace(next)
	return err
}

// draftOutgrown has the commit rewrite the tables that only that can make partial.
func (tx *transaction) draftOutgrown() {
	r := &tx.store.residence
	if len(r.outgrownKeyless) > 0 && tx.store.canRewrite() {
		for _, id := range r.outgrownKeyless {
			tx.draft(id).outgrown = true
		}
		tx.rewriting.tables = slices.Clip(r.outgrownKeyless)
	}
	r.outgrownKeyless = nil
}

// rekey brings a draft's table into a view that identifies rows in another way.
func (tx *transaction) rekey(next *view, d *draft) error {
	if next.divisible() && tx.store.tooLargeToCopy(tx.schema.views[d.table]) {
		tx.rewriting.tables = append(tx.rewriting.tables, d.table)
	}
	if tx.rewrites(d) && next.divisible() {
		return tx.rewriteInto(next, d)
	}
	if d.pending.number != 0 || tx.rewrites(d) && len(d.ops) > 0 {
		if err := tx.rewrite(d); err != nil {
			return err
		}
	}
	if err := tx.net(d, next.divisible()); tx.overflows(d, err) {
		return tx.rewriteInto(next, d)
	} else if err != nil {
		return err
	}
	return tx.insertAll(d)
}

// rewriteInto gives an empty table the rows that a draft leaves in its own, and empties the draft.
func (tx *transaction) rewriteInto(next *view, d *draft) error {
	if err := tx.filePending(d); err != nil {
		return err
	}
	s, old := tx.store, tx.schema.views[d.table]
	if rows, began := old.rows.Load(), time.Now(); rows+int64(d.pending.count) >= loudRewriteRows {
		log := slog.With("table", old.definition.Name)
		log.Info("a table or its changes are too large for memory, so they go straight to the disk, and later commits wait", "rows", rows, "changes", d.pending.count)
		defer func() { log.Info("the table's rewrite has ended", "took", time.Since(began).Round(time.Millisecond)) }()
	}
	s.residence.spareBytes.Store(0) // A read that kept its rows would wait for the writer.
	scrubbed, err := tx.patch(old, next, d.pending)
	if errors.Is(err, errUnpatchable) {
		scrubbed, err = len(next.dropped), tx.file(old, next, d.pending)
	}
	if errors.Is(err, errSharedKey) && !next.exact {
		next.beExact()
		err = tx.file(old, next, d.pending)
	}
	d.pending = (pendingOps{})
	if err != nil {
		return fmt.Errorf("table %s: %w", old.definition.Name, err)
	}
	next.faults, next.cuts = next.tally.faults(next), old.cutsAfterRewrite()
	first := next.filedRecord()
	first.Dropped = scrubbed
	next.becomePartial(tx.position, 0).first = first
	for _, ix := range next.indexList() {
		if ix.disk.number != 0 {
			s.markComplete(ix)
		}
	}
	tx.rewriting.made = append(tx.rewriting.made, next)
	return nil
}

// file writes the rows that pending ops leave of one table into another.
func (tx *transaction) file(old, next *view, pending pendingOps) error {
	next.inheritIndexes(old)
	next.beginFiling(tx.takeNumber)
	r := &rewriter{tx: tx, image: *tx.store.disk.image.Load(), old: old, next: next, pending: pending, open: new(run)}
	r.mayClash = !next.numbered && !slices.Equal(old.definition.Key, next.definition.Key)
	return r.run()
}

// inheritIndexes gives an empty table the automatic indexes of another, unless they have formulas. Their readers would wait for each.
func (v *view) inheritIndexes(old *view) {
	for _, wanted := range old.automatic() {
		if wanted.budgeted && wanted.formulas == nil && !wanted.isSketch() && v.supports(wanted) {
			ix := newIndex(v, v.complete(wanted.columns))
			ix.budgeted, ix.rowBytes = true, wanted.rowBytes
			v.addIndex(ix)
		}
	}
}

// rewriter is the work of one rewrite.
type rewriter struct {
	tx        *transaction
	image     image.Image
	old, next *view
	pending   pendingOps
	open      *run
	writers   errgroup.Group
	// mayClash is set once two rows may have got the same key.
	mayClash bool

	// op is the next of the pending ones, if there is any more.
	op     pendingOp
	more   bool
	nextOp func() (pendingOp, bool)
	// These hold the key and the row in hand.
	key batch
	row []byte
	// copies is what the ops at the last name have yet to do, in a table without a key.
	copies balance
}

func (r *rewriter) run() error {
	r.writers.SetLimit(1) // Unlike in a first copy, memory is full of other things.
	err := r.merge()
	if err == nil {
		err = r.writeRun()
	}
	if err := cmp.Or(r.writers.Wait(), err); err != nil {
		return err
	}
	return unavailable(r.next.finishFiling(r.image, r.mayClash))
}

func (r *rewriter) merge() (err error) {
	var scanErr error
	nextOp, stop := iter.Pull(r.pending.all(r.image, &scanErr))
	defer stop()
	r.nextOp = nextOp
	r.op, r.more = nextOp()
	var keys batch
	readErr := r.tx.store.each(r.old, r.tx.position, func(row value.Row) bool {
		keys.text = keys.text[:0]
		key := r.old.name(&keys, row)
		err = r.addNewKeys(key)
		if err == nil {
			err = r.addAfterOps(key, row)
		}
		if r.tx.store.abandoned.Load() {
			err = errAbandoned
		}
		return err == nil
	})
	if readErr == nil && err == nil {
		err = cmp.Or(r.addNewKeys(string([]byte{pastAll})), r.settleCopies())
	}
	return cmp.Or(readErr, unavailable(scanErr), err)
}

// addNewKeys takes the pending ops before a key, at whose own keys the old table has no rows.
func (r *rewriter) addNewKeys(before string) (err error) {
	for err == nil && r.more && r.op.key < before {
		r.key.text = r.key.text[:0]
		err = r.addAfterOps(r.key.join(r.op.key, ""), "")
	}
	return err
}

// addAfterOps adds what the ops at a key make of its row, which may be none.
func (r *rewriter) addAfterOps(key string, row value.Row) (err error) {
	if r.old.primary.keyless {
		return r.addCopy(key, row)
	}
	if row, err = r.afterOps(key, row); row == "" || err != nil {
		return err
	}
	return r.add(row)
}

// afterOps gives a row that is good until the next call.
func (r *rewriter) afterOps(key string, row value.Row) (_ value.Row, err error) {
	for ; r.more && r.op.key == key; r.op, r.more = r.nextOp() {
		op := entry.Op{Kind: r.op.kind, New: r.op.row}
		if r.op.movedFrom != "" {
			op.New, err = r.traceBack(r.op)
		}
		if err == nil {
			err = r.old.replay(&op, op.New == "" || r.old.isWhole(op.New), &row, &row)
		}
		if err != nil {
			return "", err
		}
		r.row = append(r.row[:0], row...)
		row = value.Row(tree.Borrow(r.row))
	}
	return row, nil
}

// addCopy is addAfterOps for a table without a key, in which many rows may have one name.
func (r *rewriter) addCopy(name string, row value.Row) error {
	if r.more && r.op.key == name {
		if err := r.settleCopies(); err != nil {
			return err
		}
	}
	for ; r.more && r.op.key == name; r.op, r.more = r.nextOp() {
		copies := 1
		if r.op.kind == entry.Delete {
			copies = -1
		}
		r.copies.add(r.old.fit(value.Row(strings.Clone(string(r.op.row)))), copies)
	}
	switch {
	case row == "":
		return nil
	case r.copies.added[row] < 0:
		r.copies.added[row]++
		return nil
	}
	return r.add(row)
}

// settleCopies follows the last old row of a name that had ops.
func (r *rewriter) settleCopies() error {
	for _, row := range r.copies.rows {
		if r.copies.added[row] < 0 {
			return errMissingRow
		}
		for range r.copies.added[row] {
			if err := r.add(row); err != nil {
				return err
			}
		}
	}
	r.copies.rows = r.copies.rows[:0]
	clear(r.copies.added)
	return nil
}

// traceBack gives the row of an op with the values that it leaves unchanged, from the keys that the row had before.
func (r *rewriter) traceBack(op pendingOp) (value.Row, error) {
	if op.row.Len() > len(r.old.missing) {
		return "", errWideRow
	}
	row := r.old.fit(op.row)
	for found := true; found && hasUnchanged(row); {
		var err error
		key := cmp.Or(op.movedFrom, op.key)
		op, found, err = r.pending.lastBefore(r.image, key, op.place)
		if err == nil && !found {
			op.row, err = r.oldRow(key)
		}
		if err != nil || op.row == "" {
			return "", cmp.Or(unavailable(err), errMissingRow)
		}
		if row, err = r.old.fill(row, r.old.fit(op.row)); err != nil {
			return "", err
		}
	}
	return row, nil
}

// oldRow is the one that has a name's key before the pending ops.
func (r *rewriter) oldRow(name string) (value.Row, error) {
	key := keyIn(name)
	if p := r.old.partial.Load(); p != nil {
		if known, _ := r.old.knows(key, r.tx.store.horizon); !known {
			rows := []savedRow{{key: key}}
			_, err := getRows(r.image, p.number, rows, math.MaxInt, nil)
			return rows[0].row, err
		}
	}
	return r.old.storedAt(key, r.tx.position), nil
}

func (r *rewriter) add(row value.Row) error {
	row = r.next.fit(row)
	if hasUnreadable(row) {
		r.next.tally = r.next.tally.countUnreadable([]change{{new: row, unreadable: true}})
	}
	r.mayClash = r.mayClash || r.next.mayClash(row)
	r.open.add(r.next.toStore(row))
	if r.open.bytes < r.tx.store.runBytes {
		return nil
	}
	return r.writeRun()
}

// writeRun waits while the last is being written.
func (r *rewriter) writeRun() error {
	full := r.open
	r.open = &run{rows: make([]savedRow, 0, len(full.rows))}
	r.writers.Go(func() error { return unavailable(full.writeAll(r.image, r.next.table)) })
	if r.tx.store.abandoned.Load() {
		return errAbandoned
	}
	return unavailable(r.image.Err())
}
