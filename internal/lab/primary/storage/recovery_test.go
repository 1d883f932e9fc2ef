package storage

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// withSlot starts a database with one table and one slot.
func withSlot(t *testing.T, dir vfs.Dir) *Storage {
	s := must(Open(dir, Options{}))
	t.Cleanup(func() { s.Close() })
	must(s.Commit(setCatalog("t"), nil, nil))
	must(s.Slots.Create("s", false, 1)).Release()
	return s
}

func reopen(t *testing.T, dir vfs.Dir, wantRows int) *Storage {
	t.Helper()
	s, err := Open(dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	if rows := int(s.Tables.Stats().Rows); rows != wantRows {
		t.Fatalf("recovered %d rows, want %d", rows, wantRows)
	}
	return s
}

func TestALargeRowIsStreamedAndRecovered(t *testing.T) {
	dir := vfs.NewMemory()
	s, cat := withSlot(t, dir), testCatalog("t")
	cat.Tables[0].Columns = append(cat.Tables[0].Columns, &catalog.Column{Name: "body", Type: value.Of(value.BaseText)})
	row := value.NewRow(value.Int(1), value.Text(strings.Repeat("x", 9<<20)))
	must(s.Commit([]entry.Op{{Kind: entry.SetCatalog, Catalog: cat}, {Kind: entry.Insert, Table: testTable, New: row}}, nil, nil))
	if positions, _ := readAll(t, must(s.Slots.Stream("s", 0, 1))); len(positions) != 1 {
		t.Errorf("streamed %v", positions)
	}
	reopen(t, dir.PowerCut(nil), 1)
}

func TestACommitThatDoesNotFitIsNotLogged(t *testing.T) {
	one, two := value.NewRow(value.Int(1)), value.NewRow(value.Int(2))
	keyless := testCatalog("t")
	keyless.Tables[0].Key = nil
	dropKey := entry.Op{Kind: entry.SetCatalog, Catalog: keyless}
	dir := vfs.NewMemory()
	s := withSlot(t, dir)
	position := must(s.Commit(inserts(1, 1), nil, nil))
	for name, ops := range map[string][]entry.Op{
		"a key that exists":    inserts(1, 1),
		"a key twice":          append(inserts(2, 1), inserts(2, 1)...),
		"a key among many":     inserts(-maxKeysTried, maxKeysTried+2),
		"a missing row":        {{Kind: entry.Update, Table: testTable, New: two}},
		"two deletes":          {{Kind: entry.Delete, Table: testTable, Old: one}, {Kind: entry.Delete, Table: testTable, Old: one}},
		"a missing copy":       {dropKey, {Kind: entry.Delete, Table: testTable, Old: two}},
		"a key over two alike": {dropKey, inserts(1, 1)[0], setCatalog("t")[0]},
	} {
		if _, err := s.Commit(ops, nil, nil); !errors.Is(err, ErrInconsistent) || s.Position() != position {
			t.Fatalf("%s: got %v, and the log moved from %s to %s", name, err, position, s.Position())
		}
	}
	must(s.Commit(inserts(2, 1), nil, nil))
	reopen(t, dir.PowerCut(nil), 2)
}

func TestRecoverySkipsALoggedCommitThatDoesNotFit(t *testing.T) {
	dir := vfs.NewMemory()
	s := withSlot(t, dir)
	bad := newTransaction(inserts(2, 2))
	bad.position = must(s.Commit(inserts(0, 3), nil, nil)) + bad.length()
	if err := errors.Join(bad.appendTo(s.log, 0), s.log.Sync()); err != nil {
		t.Fatal(err)
	}
	dir = dir.PowerCut(nil)
	s = reopen(t, dir, 3)
	if slots := s.Slots.List(); len(slots) > 0 {
		t.Errorf("%+v may have been sent the commit, and goes on", slots)
	}
	must(s.Slots.Create("s", false, 1)).Release()
	must(s.Commit(inserts(3, 1), nil, nil))
	if positions, _ := readAll(t, must(reopen(t, dir.PowerCut(nil), 4).Slots.Stream("s", 0, 1))); len(positions) != 1 {
		t.Errorf("a new slot streamed %v", positions)
	}
}

func TestDamageToSyncedRecordsIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		stopped bool
		// flip counts bytes back from the log's end.
		flip int64
		// checkpointed puts the damage in the header of the checkpoint's own record, where no cut can mend it.
		checkpointed bool
	}{
		"amid the log, after a kill":       {false, 500, false},
		"in the last commit, after a kill": {false, 1, false},
		"in the last commit, after a stop": {true, 1, false},
		"at a checkpoint":                  {true, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := vfs.NewMemory()
			s := withSlot(t, dir)
			var last int64
			for i := range 30 {
				last = must(changelog.ReadTail(dir)).Offset
				must(s.Commit(inserts(i, 1), nil, nil))
			}
			if test.checkpointed {
				if err := s.Checkpoint(); err != nil {
					t.Fatal(err)
				}
			}
			if test.stopped {
				s.Close()
			}
			dir = dir.PowerCut(nil)
			tail := must(changelog.ReadTail(dir))
			if test.checkpointed {
				test.flip = tail.Offset - last
			}
			file, flipped := must(dir.Open(tail.File)), []byte{0}
			must(file.ReadAt(flipped, tail.Offset-test.flip))
			must(file.WriteAt([]byte{flipped[0] ^ 1}, tail.Offset-test.flip))
			_, err := Open(dir, Options{})
			if !errors.Is(err, changelog.ErrCorrupt) || !strings.Contains(err.Error(), "backup") || strings.Contains(err.Error(), "truncate") == test.checkpointed {
				t.Fatalf("got %v", err)
			}
			must(file.WriteAt(flipped, tail.Offset-test.flip))
			reopen(t, dir, 30)
		})
	}
}

// aroundACheckpoint writes 16 rows, with a checkpoint after 10. It gives the log's end before and after the checkpoint's record.
func aroundACheckpoint(t *testing.T, dir vfs.Dir, options Options) (own, end changelog.Tail) {
	s := must(Open(dir, options))
	defer s.Close()
	s.checkpointed.bytes.Store(1 << 30) // None is due.
	must(s.Commit(setCatalog("t"), nil, nil))
	must(s.Slots.Create("behind", false, 1)).Release()
	for i := range 10 {
		own = must(changelog.ReadTail(dir))
		must(s.Commit(inserts(i, 1), nil, nil))
	}
	end = must(changelog.ReadTail(dir))
	if err := s.Checkpoint(); err != nil || own.File != end.File {
		t.Fatalf("the checkpoint's record ends in %s, after one in %s: %v", end.File, own.File, err)
	}
	s.checkpointed.bytes.Store(1 << 30)
	must(s.Slots.Create("level", false, 1)).Release()
	for i := 10; i < 16; i++ {
		must(s.Commit(inserts(i, 1), nil, nil))
	}
	return own, end
}

// damaged is a copy of a directory with one wrong byte, after a start that a power cut has ended.
func damaged(t *testing.T, whole *vfs.Memory, name string, at int64) *vfs.Memory {
	dir := whole.PowerCut(nil)
	file, b := must(dir.Open(name)), []byte{0}
	must(file.ReadAt(b, at))
	must(file.WriteAt([]byte{b[0] ^ 1}, at))
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
	dir.FailAfter(int(at) % 13)
	if s, err := Open(dir, Options{}); err == nil {
		s.Close()
	}
	return dir.PowerCut(nil)
}

// goesOn checks that a database from aroundACheckpoint has all its rows, and takes and streams one more.
func goesOn(t *testing.T, s *Storage, dir *vfs.Memory) {
	must(s.Commit(inserts(16, 1), nil, nil))
	s.Close()
	s = reopen(t, dir.PowerCut(nil), 17)
	defer s.Close()
	positions, _ := readAll(t, must(s.Slots.Stream("level", 0, 1)))
	first, _ := s.log.Bounds()
	if behind := s.Slots.List()[0]; behind.Lost != (behind.Restart < first) || len(positions) != 7 {
		t.Fatalf("the log starts at %s for %+v, and the other slot streamed %v", first, behind, positions)
	}
}

func TestDamageBeforeACheckpointLosesNoCommit(t *testing.T) {
	for _, options := range []Options{{}, {CheckpointBytes: 1200}} { // One file, and several.
		whole := vfs.NewMemory()
		own, end := aroundACheckpoint(t, whole, options)
		for _, name := range must(whole.List()) {
			size := must(must(whole.PowerCut(nil).Open(name)).Size())
			for at := int64(0); at < size && strings.HasSuffix(name, ".log"); at += 11 {
				needed := name > end.File || name == end.File && at >= end.Offset
				inOwnHeader := name == own.File && at >= own.Offset && at < own.Offset+24
				dir := damaged(t, whole, name, at)
				if s, err := Open(dir, Options{}); err == nil {
					goesOn(t, s, dir)
				} else if !errors.Is(err, changelog.ErrCorrupt) || !needed && !inOwnHeader {
					t.Fatalf("byte %d of %s: %v", at, name, err)
				}
			}
		}
	}
}

func TestValuesOfRolledBackTransactionsOutlastAStop(t *testing.T) {
	dir := vfs.NewMemory()
	s := withSlot(t, dir)
	given := must(s.Sequences.Next(testSequence))
	s.Close()
	if next := must(reopen(t, dir, 0).Sequences.Next(testSequence)); next <= given {
		t.Errorf("got %d after %d", next, given)
	}
}
