package store

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/fanlight/fanlight/internal/format/entry"
)

func updateOfAll(rows int, due int64) []*entry.Part {
	ops := make([]entry.Op, rows)
	for n := range ops {
		ops[n] = update(job(n, "open", due))
	}
	return entry.Split(ops)
}

func commitStaged(t *testing.T, s *Store, parts []*entry.Part) {
	t.Helper()
	s.Stage(parts)
	if _, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + 50, Parts: parts, Unjoined: true}); err != nil {
		t.Fatal(err)
	}
}

// A reader has loaded the slot, and stalls before it passes the version by.
func TestAnAbandonedVersionIsNotReusedUnderAReader(t *testing.T) {
	s := seeded(t, 10, 0)
	s.Stage([]*entry.Part{entry.NewPart([]entry.Op{update(job(0, "open", 7))})})
	pin, v := s.PinHead(), s.schema.Load().views[jobs]
	var held *version
	var number uint32
	for slot := range v.primary.slots(s.Head()) {
		if newest := v.versions.at(v.slots.at(slot).Load()); newest.begin() == uncommitted {
			held, number = newest, v.slots.at(slot).Load()
		}
	}
	if held == nil {
		t.Fatal("no version was linked")
	}
	s.tx.stage.drop(s.Head())
	reused := func() bool {
		for n := range int64(4 * roundOps) {
			commit(t, s, update(job(5, "open", 100+n)))
		}
		return held.begin() != uncommitted || slices.Contains(v.versions.free, number)
	}
	if reused() {
		t.Error("it was reused while the reader's position was pinned")
	}
	pin.Release()
	if !reused() {
		t.Error("it is never reused")
	}
}

func TestReplacedRowsDoNotPileUpWhenEveryCommitIsLarge(t *testing.T) {
	const rows = 5000
	s := seeded(t, rows, time.Minute)
	v := s.schema.Load().views[jobs]
	for round := range int64(20) {
		commitStaged(t, s, updateOfAll(rows, round+1))
		if current := int(v.rowBytes.Load()) + rows*headerBytes; v.slabs.currentBytes > current*5/2 {
			t.Fatalf("after %d commits, slabs count %d bytes for rows of %d", round+1, v.slabs.currentBytes, current)
		}
	}
}

func TestACommitsGuessesAreLetGoOnceItsOldRowsAreRetired(t *testing.T) {
	const rows = 2000
	s := seeded(t, rows, 0)
	parts := updateOfAll(rows, 1)
	s.Stage(parts)
	last := weak.Make(s.tx.stage.parts[parts[len(parts)-1]].tables[0])
	commitStaged(t, s, parts)
	for i := range time.Duration(20) {
		commitAt(t, s, s.Head()+1, time.Hour+i*time.Second)
	}
	runtime.GC()
	if last.Value() != nil {
		t.Error("they are kept")
	}
	runtime.KeepAlive(s)
}
