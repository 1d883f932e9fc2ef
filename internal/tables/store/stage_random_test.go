package store

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

const twinJobs = 300

// twins gives the same entries to a store that guesses, and to one that never does and has all rows in memory. The random
// writer's entries nearly always insert, so their guesses are seldom used.
type twins struct {
	*rand.Rand
	t               *testing.T
	guessing, plain *Store
	options         Options
	saved           image.Image
	added, extras   int
	open            [3][]*entry.Part
	unchanged       [3][]int
	guessed         int
	// past is a pin in each store, at one position.
	past [2]*Pin
}

// row is often the one that a job has already.
func (w *twins) row(n int, toasted bool) value.Row {
	const title = 10
	values := job(n, statuses[w.IntN(5)/3], w.Int64N(2)).AppendValues(nil)
	if toasted {
		values[title] = value.Unchanged
	} else {
		values[title] = value.Text(strings.Repeat("x", []int{1, 1, loneBytes - 500, loneBytes}[w.IntN(4)]))
	}
	if n == 0 && w.IntN(2) == 0 {
		values[jobColumns-1] = value.Failed(errWideRow)
	}
	return value.NewRow(append(values, make([]value.Value, w.IntN(1+w.added))...)...)
}

func (w *twins) change(n int) entry.Op {
	if w.IntN(20) == 0 {
		return entry.Op{Kind: entry.Delete, Table: jobs, Old: job(n, "", 0)}
	}
	return update(w.row(n, w.IntN(2) == 0))
}

// changeOfExtra is mostly an insert beyond twinJobs. Its key is one that the plain store lacks, but others may take it first.
func (w *twins) changeOfExtra(tx int) entry.Op {
	n := twinJobs + w.extras + w.IntN(2)
	mayRepeat := w.options.MaxBytes == 0 // A partial table takes the log's word that a key is free.
	if !mayRepeat || w.IntN(30) > 0 {
		w.extras += 2
	}
	if mayRepeat && w.IntN(40) == 0 {
		w.apply(&entry.Entry{Ops: []entry.Op{insert(job(n, "done", int64(tx)))}})
		return []entry.Op{update(job(n, "open", 1)), insert(job(n, "open", 1))}[w.IntN(2)]
	}
	return insert(job(n, "open", 1))
}

// apply then inserts what was deleted, in other slots.
func (w *twins) apply(entries ...*entry.Entry) {
	for i, e := range entries {
		e.Position, e.CommitMicros = w.plain.Head()+1, w.plain.NowMicros()+roundMicros
		if i > 0 {
			e.Position = entries[i-1].Position + 2
		}
	}
	w.guessing.ReadAhead(entries)()
	w.guessing.Prefetch(entries)
	for _, e := range entries {
		churn(w.guessing, w.Rand)
		w.guessing.tx.sides = nil // Only netting needs them.
		var changes [2][]entry.TableChange
		var failures [2]error
		var reshaped, superseded [2]int
		for i, s := range []*Store{w.guessing, w.plain} {
			c, err := s.Apply(e)
			failures[i] = err // A transaction may change a row that it has deleted.
			reshaped[i], superseded[i] = len(c.Reshaped), s.tx.supersededBytes
			changes[i] = slices.SortedFunc(slices.Values(c.Changes), func(a, b entry.TableChange) int {
				return cmp.Or(cmp.Compare(a.Old, b.Old), cmp.Compare(a.New, b.New))
			})
		}
		if !slices.Equal(changes[0], changes[1]) || (failures[0] == nil) != (failures[1] == nil) {
			w.t.Fatalf("at %s, guesses gave %d changes that are not the right %d: %v", e.Position, len(changes[0]), len(changes[1]), failures)
		}
		if reshaped[0] != reshaped[1] || superseded[0] != superseded[1] {
			w.t.Fatalf("at %s, guesses reshaped %v tables, and superseded %v bytes", e.Position, reshaped, superseded)
		}
		if len(changes[0]) > 0 && cap(w.guessing.tx.sides) == 0 {
			w.guessed++
		}
		if inserts := w.insertsOfMissing(); inserts != nil {
			w.apply(&entry.Entry{Ops: inserts})
		}
	}
}

func (w *twins) insertsOfMissing() (inserts []entry.Op) {
	var present [twinJobs]bool
	for _, row := range allRows(w.t, w.plain, jobs) {
		if n := row.Value(id).Int(); n < twinJobs {
			present[n] = true
		}
	}
	for n := range present {
		if !present[n] {
			inserts = append(inserts, insert(w.row(n, false)))
		}
	}
	return inserts
}

func (w *twins) addPart(tx int) {
	if w.open[tx] == nil || len(w.unchanged[tx]) < 40 || w.IntN(10) == 0 {
		w.unchanged[tx] = w.Perm(twinJobs)
	}
	ops := make([]entry.Op, 1+w.IntN(40))
	for i := range ops {
		ops[i], w.unchanged[tx] = w.change(w.unchanged[tx][0]), w.unchanged[tx][1:]
	}
	for range w.IntN(6) - 3 {
		ops = slices.Insert(ops, w.IntN(len(ops)), w.changeOfExtra(tx))
	}
	part := entry.NewPart(ops)
	w.open[tx] = append(w.open[tx], part)
	if w.IntN(2) == 0 {
		w.guessing.FetchParts([]*entry.Part{part})
	}
	w.guessing.Stage([]*entry.Part{part})
}

func (w *twins) commit(tx int) {
	if w.IntN(6) == 0 {
		w.migrate()
	}
	w.guessing.FetchParts(w.open[tx])
	w.guessing.Stage(w.open[tx])
	w.apply(&entry.Entry{Parts: w.open[tx], Unjoined: true})
	w.open[tx] = nil
}

func (w *twins) migrate() {
	c := jobsCatalog()
	table := c.Tables[0]
	w.added += w.IntN(2)
	for i := range w.added {
		table.Columns = append(table.Columns, &catalog.Column{Type: value.Of(value.BaseInt4), Missing: new("7"), Dropped: i < w.added-1})
	}
	table.Indexes = append(table.Indexes, &catalog.Index{Columns: []value.Order{{Column: due}}})[w.IntN(3):]
	w.apply(&entry.Entry{Ops: []entry.Op{{Kind: entry.SetCatalog, Catalog: c}}})
}

func (w *twins) compareRows() {
	for _, request := range []*access.Request{openJobs, {Table: jobs, Ranges: allJobs.Ranges, Order: []value.Order{{Column: due}}}} {
		if !sameRows(rowsAtHead(w.t, w.guessing, request), rowsAtHead(w.t, w.plain, request)) {
			w.t.Fatalf("at %s, guesses have left other rows", w.plain.Head())
		}
	}
}

// comparePast reads at the position of its last call.
func (w *twins) comparePast() {
	if w.past[0] != nil {
		if !sameRows(readAll(w.t, w.past[0].Snapshot(), allJobs), readAll(w.t, w.past[1].Snapshot(), allJobs)) {
			w.t.Fatalf("at %s, guesses have changed the rows of %s", w.plain.Head(), w.past[0].Position())
		}
		w.past[0].Release()
		w.past[1].Release()
	}
	w.past = [2]*Pin{w.guessing.PinHead(), w.plain.PinHead()}
}

// checkNothingIsLeft ends the stage, after which slabs must count only the rows of the head.
func (w *twins) checkNothingIsLeft() {
	s := w.guessing
	s.writer.Lock()
	defer s.writer.Unlock()
	s.tx.stage.drop(s.Head())
	s.retireReplaced(math.MaxInt)
	v, bytes := s.schema.Load().views[jobs], 0
	for slot := range v.primary.slots(s.Head()) {
		bytes += headerBytes + len(v.stored(v.versions.at(v.slots.at(slot).Load())))
	}
	if v.slabs.currentBytes != bytes {
		w.t.Errorf("slabs count %d bytes, and the rows have %d", v.slabs.currentBytes, bytes)
	}
}

func (w *twins) restart() {
	w.guessing = load(w.t, w.saved, w.options)
	w.guessing.wasteBytes = 0
}

func (w *twins) step(tx int) {
	switch chance := w.IntN(100); {
	case chance < 50:
		w.addPart(tx)
	case chance < 70:
		w.commit(tx)
	case chance < 73:
		w.open[tx] = nil
	case chance < 88:
		entries, first := make([]*entry.Entry, 5), w.IntN(twinJobs-4)
		for i := range entries {
			entries[i] = &entry.Entry{Ops: []entry.Op{w.change(first + w.IntN(4))}}
		}
		w.apply(entries...)
	case chance < 90:
		w.migrate()
	default:
		saveHead(w.t, w.guessing, w.saved)
		tendAll(w.t, w.guessing, w.saved)
		if !sameRows(allRows(w.t, load(w.t, w.saved, Options{}), jobs), allRows(w.t, w.plain, jobs)) {
			w.t.Fatalf("at %s, guesses have left other rows in the image", w.plain.Head())
		}
		if chance < 93 {
			w.restart()
		}
		w.compareRows()
	}
}

func TestGuessesAmidEvictionsMigrationsAndRestarts(t *testing.T) {
	for seed, maxBytes := range []int64{0, 0, 1 << 20, 1 << 20} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &twins{
				Rand: rand.New(rand.NewPCG(*stressSeed, uint64(seed))), t: t, plain: seeded(t, twinJobs, 0),
				options: Options{MaxBytes: maxBytes, Retain: 20 * time.Millisecond}, saved: newImage(t, seeded(t, twinJobs, 0), vfs.NewMemory()),
			}
			w.restart()
			for range 300 {
				w.step(w.IntN(1 + seed%2*2))
				if maxBytes == 0 && w.IntN(4) == 0 { // A restart takes the image from a store that has rows only there.
					w.comparePast()
				}
			}
			w.checkNothingIsLeft()
			t.Logf("%d commits were taken from their guesses", w.guessed)
			if seed == 0 && w.guessed == 0 {
				t.Error("no guess was used")
			}
		})
	}
}
