package store

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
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
	guesses map[*entry.Part][]guess
	// claimed has the rows that are guessed at. A second op on one of them gets no guess.
	claimed map[*header]struct{}
	ops     int
	// bytes is about what their new rows take, and full is set once either is too much.
	bytes  int64
	full   bool
	loose  map[*table]*looseRows
	usedAt int64 // Store.seconds at the last part
}

// guess is the effect of one update or delete. It holds until the old row's header is disowned, which
// is when the row is changed, deleted or moved.
type guess struct {
	op   *entry.Op
	view *view // nil if there is no guess
	change
	header *header
}

// Stage does the lookups and the copying for parts whose transaction has not committed yet, so that later commits
// wait less for Apply. It changes no table, and it does no harm if the transaction never commits.
// It gives the changes that it expects of those parts that are new to it.
func (s *Store) Stage(parts []*entry.Part) (expected []entry.TableChange) {
	entry.Unpack(parts)
	s.writer.Lock()
	defer s.writer.Unlock()
	st, current := &s.tx.stage, s.schema.Load()
	if st.usedAt = s.seconds.Load(); st.guesses == nil {
		st.guesses, st.claimed, st.loose = map[*entry.Part][]guess{}, map[*header]struct{}{}, map[*table]*looseRows{}
	}
	var fresh [][]guess
	for _, part := range parts {
		if _, staged := st.guesses[part]; staged {
			continue
		}
		ops, err := part.Ops()
		st.ops, st.bytes = st.ops+len(ops), st.bytes+current.updatedBytes(ops)
		if st.full = st.ops > maxStagedOps || st.bytes > s.commitBytes/2; err != nil || st.full {
			break // Joining the parts finds the error again.
		}
		guesses := make([]guess, len(ops))
		for i := range ops {
			guesses[i].op = &ops[i]
		}
		st.guesses[part], fresh = guesses, append(fresh, guesses)
	}
	onEveryCore(len(fresh), func(i int) { current.guessRuns(fresh[i]) })
	for _, guesses := range fresh {
		expected = slices.Grow(expected, len(guesses))
		for i := range guesses {
			g := &guesses[i]
			st.claim(g)
			if g.view != nil && g.old != "" {
				st.looseRowsOf(g.view.table).put(&g.change)
				expected = append(expected, entry.TableChange{Table: g.op.Table, Same: g.same, Change: entry.Change{Old: g.old, New: g.new}})
			} else if v := current.views[g.op.Table]; g.op.Kind == entry.Insert && v != nil && v.check(g.op) == nil && v.isWhole(g.op.New) {
				expected = append(expected, entry.TableChange{Table: g.op.Table, Change: entry.Change{New: g.op.New}})
			}
		}
	}
	return expected
}

// updatedBytes is about the size of the rows that ops update. The log leaves large values out unless they change.
func (sc *schema) updatedBytes(ops []entry.Op) (bytes int64) {
	var v *view
	for i := range ops {
		if v == nil || v.definition.ID != ops[i].Table {
			v = sc.views[ops[i].Table]
		}
		if v != nil && ops[i].Kind == entry.Update {
			bytes += int64(max(len(ops[i].New), v.fittedRowBytes()))
		}
	}
	return bytes
}

func (st *stage) looseRowsOf(t *table) *looseRows {
	rows := st.loose[t]
	if rows == nil {
		rows = &looseRows{}
		st.loose[t] = rows
	}
	return rows
}

// claim withdraws a guess if its row has one already.
func (st *stage) claim(g *guess) {
	if before := len(st.claimed); g.view != nil {
		if st.claimed[g.header] = struct{}{}; len(st.claimed) == before {
			g.view = nil
		}
	}
}

// guessRuns makes the guesses for each run of ops on one table that are deletes, or updates that keep
// their key.
func (sc *schema) guessRuns(guesses []guess) {
	for len(guesses) > 0 {
		table := guesses[0].op.Table
		v, count := sc.views[table], 0
		for count < len(guesses) && guesses[count].op.Table == table && v.canGuess(guesses[count].op) {
			count++
		}
		if count > 0 {
			v.guess(guesses[:count])
		}
		guesses = guesses[max(count, 1):]
	}
}

func (v *view) canGuess(op *entry.Op) bool {
	return v != nil && !v.primary.keyless && (op.Kind == entry.Delete || op.Kind == entry.Update && op.Old == "") && v.check(op) == nil
}

func (v *view) guess(guesses []guess) {
	b := batch{entries: make([]tree.Entry, len(guesses))}
	for i := range guesses {
		b.entries[i].Key = v.primary.key(&b, v, cmp.Or(guesses[i].op.Old, guesses[i].op.New), none)
	}
	changes := make([]change, len(guesses))
	v.find(b.entries, changes)
	for i := range changes {
		c, op := &changes[i], guesses[i].op
		if v.replay(op, op.New == "" || v.isWhole(op.New), &c.new, &c.new) == nil {
			guesses[i] = guess{op: op, view: v, change: *c, header: v.slabs.header(c.oldPlace)}
			guesses[i].compare()
		}
	}
}

// net gives a draft its changes from the guesses for the parts of an entry that leaves the schema as
// it is. It reports whether each of the draft's ops had a guess, for a row of its own. If not, the
// draft is left with no changes.
func (st *stage) net(current *schema, d *draft, parts []*entry.Part) (guessed bool) {
	if len(parts) == 0 || st.full {
		return false
	}
	if guessed = st.appendChanges(current, d, parts); !guessed {
		d.changes = recycle(d.changes)
	}
	return guessed
}

func (st *stage) appendChanges(current *schema, d *draft, parts []*entry.Part) bool {
	v, ops := current.views[d.table], 0
	d.changes = slices.Grow(d.changes, len(d.ops))
	for _, part := range parts {
		guesses := st.guesses[part]
		for i := range guesses {
			if i+2*lookAhead < len(guesses) {
				prefetch.Of(guesses[i+2*lookAhead].header).Fetch()
			}
			g := &guesses[i]
			if g.view != v && g.op.Table != d.table {
				continue
			}
			if g.view != v || g.header.version() == none {
				g.view = nil
				current.guessRuns(guesses[i : i+1])
				if st.claim(g); g.view == nil {
					return false
				}
			}
			if ops++; g.old != "" {
				d.changes = append(d.changes, g.change)
			}
		}
	}
	return ops == len(d.ops)
}
