package store

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// maxStagedOps bounds the memory of staging. A transaction with more is applied without it.
	maxStagedOps = 1 << 18
	// Guesses keep slabs and tables alive, and their transaction may have been rolled back. So they
	// are dropped when no part has come for stagedSeconds.
	stagedSeconds = 10
)

// stage holds what the parts of large transactions would do if they committed now.
//
// A transaction keeps the rows that it has changed locked, so nearly all of these guesses hold when
// it commits. Apply checks each, and makes the few others again.
type stage struct {
	parts map[*entry.Part]*stagedPart
	// taken has the guesses of the commit in hand.
	taken []*guesses
	// claimed has the rows that are guessed at. A second op on one of them gets no guess.
	claimed map[*header]struct{}
	// newKeys is the same for inserts.
	newKeys map[newKey]struct{}
	// ops counts all that have come, and endedOps those whose commit has too.
	ops, endedOps int
	// bytes is about what the rows that are made for them take, and full is set once either is too much.
	bytes  int64
	full   bool
	usedAt int64 // Store.seconds at the last part
	// wastedBytes is what unused guesses have left in the slabs, and the history has yet to count.
	wastedBytes int
}

type newKey struct {
	table *table
	key   string
}

// stagedPart is a part's ops by their tables.
type stagedPart struct {
	tables []*guesses
	ops    int
	// ordered is set if an op's place among those on other tables matters.
	ordered bool
}

// Stage does the lookups and the copying for parts whose transaction has not committed yet, so that later commits
// wait less for Apply. No reader sees any of it, and it does no harm if the transaction never commits.
// It gives the changes that it expects of those parts that are new to it.
func (s *Store) Stage(parts []*entry.Part) (expected []entry.TableChange) {
	entry.Unpack(parts)
	s.writer.Lock()
	defer s.writer.Unlock()
	st, current := &s.tx.stage, s.schema.Load()
	st.usedAt = s.seconds.Load()
	if st.parts == nil {
		st.parts, st.claimed, st.newKeys = map[*entry.Part]*stagedPart{}, map[*header]struct{}{}, map[newKey]struct{}{}
	}
	var fresh []*guesses
	count := 0
	for _, part := range parts {
		if st.parts[part] != nil {
			continue
		}
		ops, err := part.Ops()
		st.ops, st.bytes = st.ops+len(ops), st.bytes+current.guessedBytes(ops)
		if st.full = st.ops > maxStagedOps || st.bytes > s.commitBytes/2; err != nil || st.full {
			break // Joining the parts finds the error again.
		}
		st.parts[part] = current.byTable(ops)
		fresh, count = append(fresh, st.parts[part].tables...), count+len(ops)
	}
	s.retireReplaced(count) // So no more rows wait for that than a stage holds.
	onEveryCore(len(fresh), func(i int) { fresh[i].guessAll() })
	expected = slices.Grow(expected, count)
	for _, g := range fresh {
		st.keep(g)
		expected = g.appendExpected(expected)
	}
	return current.partitioned().CompleteChanges(expected)
}

func (sc *schema) byTable(ops []entry.Op) *stagedPart {
	p, tables := &stagedPart{ops: len(ops)}, map[catalog.TableID]*guesses{}
	var g *guesses
	for i := range ops {
		op := &ops[i]
		if g == nil || g.table != op.Table {
			g = tables[op.Table]
		}
		if g == nil {
			g = &guesses{table: op.Table, view: sc.views[op.Table]}
			tables[op.Table], p.tables = g, append(p.tables, g)
		}
		g.ops = append(g.ops, op)
		p.ordered = p.ordered || op.Kind != entry.Insert && op.Kind != entry.Update && op.Kind != entry.Delete
	}
	return p
}

// guessedBytes is about the size of the rows that guesses at some ops make. The log leaves large values out unless they change,
// and a row that lacks columns is copied with their defaults.
func (sc *schema) guessedBytes(ops []entry.Op) (bytes int64) {
	var v *view
	for i := range ops {
		if v == nil || v.definition.ID != ops[i].Table {
			v = sc.views[ops[i].Table]
		}
		if v == nil {
			continue
		}
		bytes += int64(v.defaultBytes)
		if ops[i].Kind == entry.Update {
			bytes += int64(max(len(ops[i].New), v.fittedRowBytes()))
		}
	}
	return bytes
}

// keep claims the rows of new guesses, and withdraws those that cannot have theirs.
func (st *stage) keep(g *guesses) {
	before := len(st.newKeys)
	for _, key := range g.newKeys {
		st.newKeys[newKey{g.view.table, key}] = struct{}{}
	}
	g.mixed = g.mixed || len(st.newKeys) < before+len(g.newKeys)
	for i, h := range g.headers {
		if c := &g.changes[i]; h != noOldRow && !st.claim(h) {
			g.headers[i] = nil
		} else if c.old != "" && !g.mixed {
			g.view.link(c)
		}
	}
}

// claim reports whether there is a row, and it had no guess yet.
func (st *stage) claim(h *header) bool {
	before := len(st.claimed)
	if h != nil {
		st.claimed[h] = struct{}{}
	}
	return len(st.claimed) > before
}

// take removes a commit's parts. It gives their guesses and counts their ops, if all are there and none is ordered.
func (st *stage) take(parts []*entry.Part) (all []*guesses, ops int) {
	ordered := false
	for _, part := range parts {
		p := st.parts[part]
		if p == nil {
			st.endedOps = st.ops // Nobody knows how many of them were its own.
			return nil, 0
		}
		delete(st.parts, part)
		st.taken, ops, ordered = append(st.taken, p.tables...), ops+p.ops, ordered || p.ordered
	}
	st.endedOps += ops
	if ordered {
		return nil, 0
	}
	return st.taken, ops
}

// tidy follows a commit that had parts. The guesses for others stay while they are most of all, since their transactions
// may be open. But they may also have been rolled back, and then they keep their rows from being guessed at again.
func (st *stage) tidy(head lsn.Position) {
	for _, g := range st.taken {
		st.wastedBytes += g.abandon(head)
	}
	st.taken = nil
	if st.full || 2*st.endedOps >= st.ops {
		st.drop(head)
	}
}

// drop ends the guesses of all open transactions.
func (st *stage) drop(head lsn.Position) {
	for _, p := range st.parts {
		for _, g := range p.tables {
			st.wastedBytes += g.abandon(head)
		}
	}
	*st = stage{taken: st.taken, wastedBytes: st.wastedBytes}
}

// draftStaged starts the drafts of an entry with its guesses in place of its ops, and reports whether it could.
func (tx *transaction) draftStaged(e *entry.Entry) bool {
	all, ops := tx.stage.take(e.Parts)
	lacksTable := func(g *guesses) bool { return tx.schema.views[g.table] == nil }
	if ops == 0 || !e.Unjoined && ops != len(e.Ops) || slices.ContainsFunc(all, lacksTable) {
		return false
	}
	for _, g := range all {
		d := tx.draft(g.table)
		d.staged = append(d.staged, g)
	}
	tx.ops = ops
	return true
}

// unstage gives a draft its ops in place of its guesses.
func (tx *transaction) unstage(d *draft) error {
	staged := d.staged
	d.staged = nil
	for _, g := range staged {
		for _, op := range g.ops {
			if err := tx.add(op); err != nil {
				return err
			}
		}
	}
	return nil
}

// net gives a draft its changes from its guesses. It reports whether each op had one, for a row of its own. If not, the
// draft is left with no changes.
func (st *stage) net(v *view, d *draft, at lsn.Position) (guessed bool) {
	starts, ops := make([]int, len(d.staged)), 0
	for i, g := range d.staged {
		if g.view != v || g.mixed {
			return false
		}
		starts[i], ops = ops, ops+len(g.ops)
	}
	d.changes = slices.Grow(d.changes, ops)[:ops]
	onEveryCore(len(starts), func(i int) { d.staged[i].mend(d.changes[starts[i]:], at) })
	d.sum = changeSum{}
	for _, g := range d.staged {
		if g.mixed || slices.ContainsFunc(g.renewed, func(i int) bool { return !st.claim(g.headers[i]) }) {
			d.changes = recycle(d.changes)
			return false
		}
		d.sum.add(g.sum)
	}
	if d.sum.count < ops {
		d.changes = slices.DeleteFunc(d.changes, func(c change) bool { return c.isEmpty() })
	}
	return true
}
