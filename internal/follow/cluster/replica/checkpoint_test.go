package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// These tests run Pebble, where the simulation has a fake. The commit at each position adds one row.

var smallLog = Options{MaxLogBytes: 16 << 10}

func quiet(int) error { return nil }

func numbered(n lsn.Position) value.Row {
	return value.NewRow(value.Int(int64(n)), value.Text(strings.Repeat("x", 500)))
}

func firstCopy(t *testing.T) *store.Store {
	c := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: 1, Key: []int{0}, Columns: []*catalog.Column{{}, {}}}}}
	loader := store.NewLoader(c, 1, store.Options{})
	loader.Add(1, numbered(1))
	tables, err := loader.Finish()
	testkit.Check(t, err)
	return tables
}

func catchUp(t *testing.T, r *Replica, tables *store.Store) {
	cursor := r.Cursor(tables.Head())
	defer cursor.Close()
	for head, _ := r.Head(); tables.Head() < head.Position; {
		batches, _, err := cursor.Next()
		testkit.Check(t, err)
		_, err = new(Applier).Apply(tables, batches)
		testkit.Check(t, err)
	}
}

func appendRow(t *testing.T, r *Replica) error {
	head, _ := r.Head()
	next := head.Position + 1
	e := &entry.Entry{Position: next, CommitMicros: int64(next) * 1e6, Ops: []entry.Op{{Kind: entry.Insert, Table: 1, New: numbered(next)}}}
	run, _, err := chain.NewRun([]*entry.Entry{e}, nil)
	testkit.Check(t, err)
	r.Append(run.Link(head))
	return r.Sync()
}

// checkRows loads a replica, which must have all rows up to a position at least.
func checkRows(t *testing.T, r *Replica, least lsn.Position) *store.Store {
	t.Helper()
	tables, err := r.Load(quiet)
	testkit.Check(t, err)
	catchUp(t, r, tables)
	pin := tables.PinHead()
	defer pin.Release()
	for n := lsn.Position(1); n <= tables.Head(); n++ {
		if row, _ := pin.Snapshot().Get(1, value.Int(int64(n))); row != numbered(n) {
			t.Fatalf("row %d is missing", n)
		}
	}
	if tables.Head() < least || tables.Stats().Rows != int64(tables.Head()) {
		t.Fatalf("there are %d rows at %s, and %s was synced", tables.Stats().Rows, tables.Head(), least)
	}
	return tables
}

func TestTheImageAndTheLogMeetAfterEveryPowerCut(t *testing.T) {
	t.Parallel()
	rng, disk, synced := rand.New(rand.NewPCG(1, 1)), vfs.NewMemory(), lsn.Position(1)
	r, err := Create(disk, smallLog, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	for range 60 {
		tables := checkRows(t, r, synced)
		for disk.FailAfter(rng.IntN(150)); err == nil; {
			if err = appendRow(t, r); err == nil {
				catchUp(t, r, tables)
				synced = tables.Head()
				_, err = r.Maintain(tables, quiet)
			}
		}
		if r.Close(); !errors.Is(err, vfs.ErrPowerCut) {
			t.Fatal(err)
		}
		disk = disk.PowerCut(rng)
		r, err = Open(disk, smallLog)
		testkit.Check(t, err)
	}
	defer r.Close()
	if start, _ := r.Bounds(); start < synced/2 {
		t.Errorf("the log still goes from %s to %s", start, synced)
	}
}

// streamCheckpoint is a checkpoint as release 0.2.0 stored and sent it.
func streamCheckpoint(t *testing.T, history lsn.History) []byte {
	var out bytes.Buffer
	testkit.Check(t, json.NewEncoder(&out).Encode(map[string]any{"Format": 2, "History": history, "Mark": chain.Origin(history, 1), "Purged": "0/0"}))
	compressor := s2.NewWriter(&out)
	_, err := firstCopy(t).PinHead().Snapshot().WriteTo(compressor)
	testkit.Check(t, errors.Join(err, compressor.Close()))
	return out.Bytes()
}

// withLog makes a directory of history 7, with a log up to position 4.
func withLog(t *testing.T) *vfs.Memory {
	disk := vfs.NewMemory()
	r, err := Create(disk, smallLog, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	testkit.Check(t, errors.Join(appendRow(t, r), appendRow(t, r), appendRow(t, r), r.Close()))
	return disk
}

// cutEverywhere repeats a job on copies of a disk, whose power fails at each call in turn, until it gets through.
func cutEverywhere(t *testing.T, original *vfs.Memory, job func(vfs.Dir) (*Replica, error), after func(vfs.Dir)) {
	rng := rand.New(rand.NewPCG(2, 2))
	for calls := 0; ; calls++ {
		disk := original.Clone()
		disk.FailAfter(calls)
		r, err := job(disk)
		if err == nil {
			r.Close()
		} else if !errors.Is(err, vfs.ErrPowerCut) {
			t.Fatalf("after %d calls: %v", calls, err)
		}
		if after(disk.PowerCut(rng)); err == nil {
			return
		}
	}
}

func TestADirectoryOfTheStreamFormatKeepsItsRowsAndItsLog(t *testing.T) {
	t.Parallel()
	earlier := withLog(t)
	testkit.Check(t, removeImagesBut(earlier, ""))
	testkit.Check(t, changelog.WriteFile(earlier, labelName, func(file io.Writer) error { _, err := file.Write(streamCheckpoint(t, 7)); return err }))
	wantUpgraded(t, earlier)
}

func TestAPeersCheckpointReplacesAllOrNothing(t *testing.T) {
	t.Parallel()
	peer, err := Create(vfs.NewMemory(), smallLog, 8, firstCopy(t), quiet)
	testkit.Check(t, err)
	var sent bytes.Buffer
	testkit.Check(t, errors.Join(peer.Send(&sent), peer.Close()))
	for _, checkpoint := range [][]byte{sent.Bytes(), streamCheckpoint(t, 8)} {
		var histories []lsn.History
		look := func(disk vfs.Dir) {
			r, err := Open(disk, smallLog)
			if errors.Is(err, fs.ErrNotExist) {
				return
			}
			testkit.Check(t, err)
			defer r.Close()
			checkRows(t, r, map[lsn.History]lsn.Position{7: 4, 8: 1}[r.History()])
			histories = append(histories, r.History())
		}
		own := withLog(t)
		if _, err := Receive(own, smallLog, bytes.NewReader(checkpoint[:len(checkpoint)-1])); err == nil {
			t.Fatal("a checkpoint without its end was taken")
		}
		cutEverywhere(t, own, func(disk vfs.Dir) (*Replica, error) { return Receive(disk, smallLog, bytes.NewReader(checkpoint)) }, look)
		if !slices.Equal(slices.Compact(histories), []lsn.History{7, 8}) {
			t.Errorf("the disk had the histories %v", histories)
		}
	}
}

// An image from a backup is sound in itself, and the log has moved on from it.
func TestAnOldImageBesideANewLogIsDamage(t *testing.T) {
	t.Parallel()
	disk := withLog(t)
	backup := disk.Clone()
	r, err := Open(disk, smallLog)
	testkit.Check(t, err)
	tables := checkRows(t, r, 4)
	for range 100 {
		testkit.Check(t, appendRow(t, r))
		catchUp(t, r, tables)
		_, err := r.Maintain(tables, quiet)
		testkit.Check(t, err)
	}
	testkit.Check(t, errors.Join(r.Close(), removeImagesBut(disk, ""), changelog.Remove(backup)))
	names, err := backup.List()
	testkit.Check(t, err)
	for _, name := range names {
		from, err := backup.Open(name)
		testkit.Check(t, err)
		to, err := disk.Create(name)
		testkit.Check(t, err)
		_, err = io.Copy(io.NewOffsetWriter(to, 0), io.NewSectionReader(from, 0, 1<<30))
		testkit.Check(t, err)
	}
	if _, err := Open(disk, smallLog); !errors.Is(err, changelog.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestADirectoryOfAnEarlierFormatKeepsItsRowsAndIsRelabelled(t *testing.T) {
	t.Parallel()
	for number := 3; number < format; number++ {
		earlier := withLog(t)
		l, err := readLabel(earlier)
		l.Format = number
		testkit.Check(t, errors.Join(err, changelog.WriteFile(earlier, labelName, l.write)))
		wantUpgraded(t, earlier)
	}
}

func TestAnEarlierReleaseFollowsUpToACopyInRanges(t *testing.T) {
	for _, progress := range []*catalog.CopyProgress{nil, {Pages: 9}} {
		document, err := (&catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{Copying: 1, CopyProgress: progress}}}).Encode()
		testkit.Check(t, err)
		if batch := (&chain.Batch{Catalog: document}); Follows(4, batch) != (progress == nil) || !Follows(format, batch) {
			t.Errorf("it is wrong about a table whose progress is %v", progress)
		}
	}
}

// wantUpgraded opens what withLog wrote, in an earlier format, with a power cut at each step.
func wantUpgraded(t *testing.T, earlier *vfs.Memory) {
	open := func(disk vfs.Dir) (*Replica, error) { return Open(disk, smallLog) }
	cutEverywhere(t, earlier, open, func(disk vfs.Dir) {
		r, err := open(disk)
		testkit.Check(t, err)
		defer r.Close()
		checkRows(t, r, 4)
		if l, err := readLabel(disk); err != nil || l.Format != format {
			t.Errorf("its label is %+v: %v", l, err)
		}
	})
}
