package store

import (
	"maps"
	"slices"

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
	guesses  map[*entry.Part][]guess
	tables   map[catalog.TableID]*stagedTable
	ops      int
	usedAt   int64 // Store.seconds at the last part
	guessing guessing
}

// Stage does the lookups and the copying for parts whose transaction has not committed yet, so that later commits
// wait less for Apply. It changes no table, and it does no harm if the transaction never commits.
// It gives the changes that it expects of those parts that are new to it.
func (s *Store) Stage(parts []*entry.Part) (expected []entry.TableChange) {
	entry.Unpack(parts)
	s.writer.Lock()
	defer s.writer.Unlock()
	st, current := &s.tx.stage, s.schema.Load()
	st.usedAt = s.seconds.Load()
	if st.guesses == nil {
		st.guesses, st.tables = map[*entry.Part][]guess{}, map[catalog.TableID]*stagedTable{}
	}
	var fresh [][]guess
	wanted, count := map[*stagedTable][]*guess{}, 0
	for _, part := range parts {
		if _, staged := st.guesses[part]; staged {
			continue
		}
		ops, err := part.Ops()
		st.ops += len(ops)
		if err != nil || st.ops > maxStagedOps {
			break // Joining the parts finds the error again.
		}
		guesses := make([]guess, len(ops))
		for i := 0; i < len(ops); {
			t := s.tx.stagedTable(current, ops[i].Table)
			own := slices.Grow(wanted[t], len(ops)-i)
			for ; i < len(ops) && ops[i].Table == t.id; i++ {
				guesses[i] = t.blankGuess(&ops[i])
				if t.view.canGuess(&ops[i]) {
					own = append(own, &guesses[i])
				}
			}
			wanted[t] = own
		}
		st.guesses[part], fresh, count = guesses, append(fresh, guesses), count+len(guesses)
	}
	for t, guesses := range wanted {
		t.guess(&st.guessing, guesses)
	}
	expected = make([]entry.TableChange, 0, count)
	for _, guesses := range fresh {
		for i := range guesses {
			expected = guesses[i].appendExpected(expected)
		}
	}
	return expected
}

func (t *stagedTable) blankGuess(op *entry.Op) guess {
	t.guesses++
	return guess{op: op, table: t, slot: none, number: none}
}

func (g *guess) appendExpected(dst []entry.TableChange) []entry.TableChange {
	t := g.table
	switch {
	case g.number != none:
		return append(dst, t.changes[g.number].listed(t.id))
	case g.op.Kind == entry.Insert && t.view != nil && t.view.check(g.op) == nil && t.view.isWhole(g.op.New):
		return append(dst, entry.TableChange{Table: t.id, Change: entry.Change{New: g.op.New}})
	}
	return dst
}

// stagedTable finds or starts the one for a table's current view.
func (tx *transaction) stagedTable(current *schema, id catalog.TableID) *stagedTable {
	t, v := tx.stage.tables[id], current.views[id]
	if t == nil || t.view != v {
		t = &stagedTable{id: id, view: v, changes: tx.spareChanges()}
		tx.stage.tables[id] = t
		if v != nil {
			v.guessedSlots = v.guessedSlots[:0]
		}
	}
	return t
}

// spareChanges takes the largest buffer that a draft has left.
func (tx *transaction) spareChanges() (spare []change) {
	largest := new([]change)
	idle := tx.drafts[len(tx.drafts):cap(tx.drafts)]
	for i := range idle {
		if cap(idle[i].changes) > cap(*largest) {
			largest = &idle[i].changes
		}
	}
	spare, *largest = *largest, nil
	return spare
}

// draftStaged makes the drafts of an entry from its parts, if all are staged and none sets the catalog or replays a backlog.
// A table gets its changes if each of its ops has a guess, for a row of its own. Any other gets its ops.
func (tx *transaction) draftStaged(parts []*entry.Part) (drafted bool, err error) {
	st, runs := &tx.stage, make([][]guess, len(parts))
	for i, part := range parts {
		runs[i] = st.guesses[part]
		if runs[i] == nil {
			return false, nil
		}
		delete(st.guesses, part) // A part that came twice would have its rows twice.
	}
	onEveryCore(len(runs), func(i int) { checkGuesses(runs[i]) })
	if !tx.collectFailed(runs) {
		return false, nil
	}
	complete := true
	for _, id := range slices.Sorted(maps.Keys(st.tables)) {
		t := st.tables[id]
		if t.committed == 0 {
			continue
		}
		tx.ops += t.committed
		t.drafted = t.mend(&st.guessing)
		if t.drafted && t.exact() {
			d := tx.draft(t.id)
			d.guessed, d.changes, d.keys = true, t.changes, &t.keys
		} else {
			complete = false
		}
	}
	for i := 0; i < len(runs) && !complete && err == nil; i++ {
		err = tx.draftRest(runs[i])
	}
	for _, part := range parts {
		part.Repack()
	}
	return true, err
}

// collectFailed counts a commit's guesses by their tables, and lists there those that do not hold. It reports whether all ops are plain.
func (tx *transaction) collectFailed(runs [][]guess) (plain bool) {
	var t *stagedTable
	for _, guesses := range runs {
		for i := range guesses {
			g := &guesses[i]
			if g.table != t {
				t = tx.stagedTable(tx.schema, g.table.id)
			}
			if g.table != t {
				*g = t.blankGuess(g.op)
			}
			t.committed++
			if g.header != nil {
				continue
			}
			if g.op.Kind == entry.SetCatalog || g.op.Kind == entry.Replay {
				return false
			}
			t.failed = append(t.failed, g)
		}
	}
	return true
}

// draftRest serves the tables that could not be drafted whole.
func (tx *transaction) draftRest(guesses []guess) error {
	for i := range guesses {
		switch g := &guesses[i]; {
		case !g.table.drafted:
			if err := tx.add(g.op); err != nil {
				return err
			}
		case !g.table.exact() && g.number != none:
			d := tx.draft(g.table.id)
			d.guessed, d.changes = true, append(d.changes, g.table.changes[g.number])
		}
	}
	return nil
}
