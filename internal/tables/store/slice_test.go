package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// packed gives an entry's ops in parts of a few. They stay unpacked, so readers can compare catalogs by pointer.
func packed(e *entry.Entry, partOps int) *entry.Entry {
	p := &entry.Entry{Position: e.Position, CommitMicros: e.CommitMicros}
	for ops := range slices.Chunk(e.Ops, partOps) {
		p.Parts = append(p.Parts, entry.NewPart(ops))
	}
	return p
}

// checkFailure applies an entry that fails at its end, at a position that the next entry may precede.
func checkFailure(t *testing.T, s *Store, reader *writer, e *entry.Entry, head *model) {
	t.Helper()
	bad := &entry.Entry{Position: e.Position + lsn.Position(reader.IntN(3)), Ops: append(slices.Clone(e.Ops), entry.Op{Kind: entry.Truncate, Table: 1 << 30})}
	if _, err := s.Apply(packed(bad, 2)); err == nil || s.Head() != head.position {
		t.Fatalf("a bad entry gave %v, and the head is at %s", err, s.Head())
	}
	pin := s.PinHead()
	defer pin.Release()
	checkSnapshot(t, reader, pin.Snapshot(), head)
}

// Entries are written in slices of a few ops, amid migrations and builds. Some fail first.
func TestSlicesAgainstModel(t *testing.T) {
	for seed, size := range []modelSize{{8, 30, 800, false}, {40, 60, 500, false}, {300, 100, 200, false}, {9000, 3000, 25, false}, {8, 30, 150, true}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w, s := newWriter(uint64(seed)+*stressSeed, size.keys, size.maxOps), New(Options{Retain: 40 * time.Millisecond})
			w.large, s.wasteBytes, s.wholeBytes = size.large, 0, size.maxOps*draftOpBytes/8
			history, sliced := []model{w.model}, 0
			var readers sync.WaitGroup
			defer readers.Wait()
			for step := 0; step < size.commits && !t.Failed(); step++ {
				e := w.entry()
				if step > 0 && w.IntN(12) == 0 {
					checkFailure(t, s, newWriter(w.Uint64(), size.keys, 0), e, &history[step])
				}
				commit, err := s.Apply(packed(e, 1+w.IntN(3)))
				if err != nil {
					t.Fatal(err)
				}
				checkCommit(t, &history[step], &w.model, commit)
				history, sliced = append(history, w.model), sliced+len(s.tx.sliced)
				past := history[max(1, len(history)-1-w.IntN(10))]
				pin, err := s.Pin(past.position)
				if err != nil {
					t.Fatalf("pinning %s at %s: %v", past.position, w.position, err)
				}
				reader := newWriter(w.Uint64(), size.keys, 0)
				readers.Go(func() {
					defer pin.Release()
					checkSnapshot(t, reader, pin.Snapshot(), &past)
				})
				if step%8 == 0 {
					readers.Wait()
				}
			}
			if sliced < size.commits/4 {
				t.Errorf("only %d tables were written in slices", sliced)
			}
		})
	}
}

func TestOnlyTablesWithManyChangesAreReshaped(t *testing.T) {
	s := New(Options{})
	s.wholeBytes = 100 * draftOpBytes
	seed := seedJobs(0)
	cat := *seed.Ops[0].Catalog
	large, small := cat.Tables[0].ID, cat.Tables[0].ID+1
	other := *cat.Tables[0]
	other.ID = small
	cat.Tables = []*catalog.Table{cat.Tables[0], &other}
	seed.Ops[0].Catalog = &cat
	if _, err := s.Apply(seed); err != nil {
		t.Fatal(err)
	}
	e := seedJobs(1000)
	e.Position, e.Ops = 2, e.Ops[1:]
	e.Ops[0].Table, e.Ops[999].Table = small, small
	commit, err := s.Apply(packed(e, 10))
	if err != nil || !slices.Equal(commit.Reshaped, []catalog.TableID{large}) || len(commit.Changes) != 2 || s.Stats().Rows != 1000 {
		t.Errorf("got %v, with tables %v reshaped, %d changes and %d rows", err, commit.Reshaped, len(commit.Changes), s.Stats().Rows)
	}
}

func TestALoadInPassesSeesKeysClash(t *testing.T) {
	seed := seedJobs(100)
	cat := seed.Ops[0].Catalog
	for _, clash := range []bool{false, true} {
		l, id := NewLoader(cat, 1, Options{}), cat.Tables[0].ID
		l.passRows = 1
		for _, op := range seed.Ops[1:] {
			l.Add(id, op.New)
		}
		if clash {
			l.Add(id, seed.Ops[1].New)
		}
		s, err := l.Finish()
		if clash {
			if !errors.Is(err, errDuplicateKey) {
				t.Errorf("a key in the first pass and in the last gave %v", err)
			}
		} else if err != nil || len(readAll(t, s.PinHead().Snapshot(), &access.Request{Table: id, Ranges: []access.Range{{}}})) != 100 {
			t.Errorf("rows are missing, or the load failed: %v", err)
		}
	}
}
