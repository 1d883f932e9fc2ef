package store

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Whatever happens between Stage and Apply, a staged entry does what it would have done unstaged.
func TestStagingChangesNoOutcome(t *testing.T) {
	later := func(n int) entry.Op { // Only the key and one column are sent.
		values := slices.Repeat([]value.Value{value.Unchanged}, jobColumns)
		values[id], values[due] = value.Int(int64(n)), value.Int(99)
		return update(value.NewRow(values...))
	}
	remove := func(n int) entry.Op { return entry.Op{Kind: entry.Delete, Table: jobs, Old: job(n, "", 0)} }
	insert := func(n int) entry.Op { return entry.Op{Kind: entry.Insert, Table: jobs, New: job(n, "open", 5)} }
	byAssignee := &access.Request{Table: jobs, Ranges: allJobs.Ranges, Order: jobsCatalog().Tables[0].Indexes[1].Columns}
	for name, c := range map[string]struct {
		first, between, second []entry.Op
		guessed                bool
	}{
		"nothing between":            {[]entry.Op{later(1), remove(2)}, nil, []entry.Op{later(3)}, true},
		"a row is changed":           {[]entry.Op{later(1)}, []entry.Op{update(job(1, "started", 1))}, []entry.Op{later(3)}, true},
		"a row is made as it'll be":  {[]entry.Op{later(1)}, []entry.Op{later(1)}, []entry.Op{later(3)}, true},
		"a row comes later":          {[]entry.Op{later(100)}, []entry.Op{insert(100)}, []entry.Op{later(3)}, true},
		"a row is replaced":          {[]entry.Op{later(1)}, []entry.Op{remove(1), insert(100), insert(1)}, []entry.Op{later(3)}, true},
		"the table is emptied":       {[]entry.Op{later(1)}, []entry.Op{{Kind: entry.Truncate, Table: jobs}, insert(1), insert(3)}, []entry.Op{later(3)}, false},
		"a row is gone":              {[]entry.Op{later(1)}, []entry.Op{remove(1)}, []entry.Op{later(3)}, false},
		"a row comes twice":          {[]entry.Op{update(job(1, "started", 1))}, nil, []entry.Op{later(1)}, false},
		"twice, and changed between": {[]entry.Op{update(job(1, "started", 1))}, []entry.Op{update(job(1, "done", 2))}, []entry.Op{later(1)}, false},
		"an insert":                  {[]entry.Op{later(1)}, nil, []entry.Op{insert(100)}, false},
		"an insert that sorts first": {[]entry.Op{later(1)}, nil, []entry.Op{insert(-1)}, false},
		"a delete, then an insert":   {[]entry.Op{remove(1)}, nil, []entry.Op{insert(-1)}, false},
		"a delete that sorts first":  {[]entry.Op{later(5), remove(2)}, nil, []entry.Op{insert(100)}, false},
		"it truncates":               {[]entry.Op{later(1)}, nil, []entry.Op{{Kind: entry.Truncate, Table: jobs}, insert(1)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			run := func(stage func(*Store, *entry.Part)) (rows []value.Row, changes []entry.TableChange, failed bool) {
				s, parts := seeded(t, 10, time.Second), []*entry.Part{entry.NewPart(c.first), entry.NewPart(c.second)}
				stage(s, parts[0])
				commit(t, s, c.between...)
				stage(s, parts[1])
				got, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: slices.Concat(c.first, c.second), Parts: parts})
				slices.SortFunc(got.Changes, func(a, b entry.TableChange) int { return cmp.Compare(a.Old+a.New, b.Old+b.New) })
				head := s.PinHead().Snapshot()
				return append(readAll(t, head, allJobs), readAll(t, head, byAssignee)...), got.Changes, err != nil
			}
			wantRows, wantChanges, wantFailed := run(func(*Store, *entry.Part) {})
			var last *Store
			rows, changes, failed := run(func(s *Store, part *entry.Part) {
				s.Stage([]*entry.Part{part})
				last, s.tx.sides = s, nil
			})
			if !slices.Equal(rows, wantRows) || !slices.Equal(changes, wantChanges) || failed != wantFailed {
				t.Errorf("staged, it gave %v (failed: %v), and otherwise %v (%v)", changes, failed, wantChanges, wantFailed)
			}
			if guessed := cap(last.tx.sides) == 0; guessed != c.guessed { // Only netKeyed needs sides.
				t.Errorf("guesses were used: %v", guessed)
			}
		})
	}
}

func TestStagingTellsOfEachExpectedChangeOnce(t *testing.T) {
	ops := []entry.Op{update(job(1, "started", 1)), update(job(2, "done", 2)), insert(job(99, "open", 1))}
	s, parts := seeded(t, 10, time.Second), []*entry.Part{entry.NewPart(ops)}
	expected, again := s.Stage(parts), s.Stage(parts)
	got, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: ops, Parts: parts})
	if err != nil || len(expected) != len(ops) || len(again) > 0 || !slices.Equal(expected, got.Changes) {
		t.Errorf("it expected %v and then %v, and the commit made %v (%v)", expected, again, got.Changes, err)
	}
}

// Guesses point into slabs and tables, and a transaction that is rolled back never uses them.
func TestTheGuessesOfATransactionThatNeverCommitsAreDropped(t *testing.T) {
	s := seeded(t, 10, time.Second)
	stage := func(n int) { s.Stage([]*entry.Part{entry.NewPart([]entry.Op{update(job(n, "started", 1))})}) }
	stage(1)
	commitAt(t, s, 2, stagedSeconds*time.Second)
	stage(2)
	if commitAt(t, s, 3, 2*stagedSeconds*time.Second); len(s.tx.stage.parts) != 2 {
		t.Errorf("a transaction that is still arriving has guesses for %d of 2 parts", len(s.tx.stage.parts))
	}
	if commitAt(t, s, 4, 3*stagedSeconds*time.Second); s.tx.stage.parts != nil {
		t.Error("the guesses are kept")
	}
}

func TestTheVacuumOfALargeCommitIsSpreadOverTime(t *testing.T) {
	h := history{newOps: 40_000}
	rounds := func(commits int) (ops int) {
		for range commits {
			ops += h.round()
			h.newOps, h.elapsed = h.newOps+2, h.elapsed+50
		}
		return ops
	}
	if ops := rounds(400); ops > 4000 {
		t.Errorf("its first 20 ms answer for %d ops", ops)
	}
	rounds(20_000)
	if h.owedOps > roundOps {
		t.Errorf("a second later %d are owed", h.owedOps)
	}
}

// Two open transactions share slabs, and only one commits. Some of its guesses have failed by then.
func TestRowsThatWereCopiedEarlyAreReadAndMovedLikeOthers(t *testing.T) {
	const rows = 16_000
	s := seeded(t, rows, 0)
	v, want := s.schema.Load().views[jobs], make([]value.Row, rows)
	e := &entry.Entry{}
	for first := 0; first < rows; first += 100 {
		var ops []entry.Op
		commits := first%200 == 0
		for n := first; n < first+100; n++ {
			ops, want[n] = append(ops, update(job(n, "done", 1))), job(n, statuses[min(n%83, 3)], 0)
			if commits {
				want[n] = job(n, "done", 1)
			}
		}
		part := entry.NewPart(ops)
		s.Stage([]*entry.Part{part})
		if commits {
			e.Ops, e.Parts = append(e.Ops, ops...), append(e.Parts, part)
			commit(t, s, update(job(first, "open", 2)))
		}
	}
	e.Position = s.Head() + 1
	if _, err := s.Apply(e); err != nil {
		t.Fatal(err)
	}
	s.tx.stage.drop(s.Head())
	s.retireReplaced(rows)
	verify := func() {
		t.Helper()
		if !slices.Equal(readAll(t, s.PinHead().Snapshot(), allJobs), want) {
			t.Fatal("the rows differ")
		}
		if bytes := int(v.rowBytes.Load()) + rows*headerBytes; v.slabs.currentBytes != bytes {
			t.Fatalf("slabs count %d bytes, want %d", v.slabs.currentBytes, bytes)
		}
	}
	verify()
	for number, share := v.slabs.emptiest(); share < 1; number, share = v.slabs.emptiest() {
		v.slabs.evacuate(number, s.Head(), func(version uint32, to place) { v.versions.at(version).place.Store(uint64(to)) })
	}
	verify()
	if waste := v.slabs.usedBytes - v.slabs.currentBytes; waste < 0 || waste > maxSlabBytes {
		t.Errorf("%d bytes are wasted", waste)
	}
}

// The small transaction's rows share a slab with the large one's, and are soon replaced.
func TestGuessesOutlastTheCommitOfASmallerTransaction(t *testing.T) {
	const rows, few = 12_000, 100
	s, want := seeded(t, rows, 0), make([]value.Row, rows)
	updates := func(from, to int, state string) (ops []entry.Op) {
		for n := from; n < to; n++ {
			want[n] = job(n, state, 1)
			ops = append(ops, update(want[n]))
		}
		return ops
	}
	stage := func(ops []entry.Op) *entry.Entry {
		e := &entry.Entry{Ops: ops, Parts: []*entry.Part{entry.NewPart(ops)}}
		s.Stage(e.Parts)
		return e
	}
	apply := func(e *entry.Entry) {
		e.Position, e.CommitMicros, s.tx.sides = s.Head()+1, s.NowMicros(), nil
		if _, err := s.Apply(e); err != nil || cap(s.tx.sides) > 0 {
			t.Fatalf("the guesses were not used at %s: %v", e.Position, err)
		}
	}
	large := stage(updates(few, rows-few, "started"))
	apply(stage(updates(0, few, "started")))
	for range 3 {
		commitOps(t, s, updates(0, few, "open")...)
	}
	last := stage(updates(rows-few, rows, "started"))
	apply(&entry.Entry{Parts: slices.Concat(large.Parts, last.Parts), Unjoined: true})
	if ops, _ := last.Parts[0].Peek(); &ops[0] == &last.Ops[0] {
		t.Error("a part keeps its ops")
	}
	if !slices.Equal(allRows(t, s, jobs), want) || s.tx.stage.parts != nil {
		t.Error("the rows differ, or the stage is kept")
	}
}
