package replica

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const lastPaired = 41

// pairedLog has batches of two commits, which end at the odd positions up to lastPaired, and a checkpoint at base.
func pairedLog(t *testing.T, disk vfs.Dir, options Options, base lsn.Position) *Replica {
	r, err := Create(disk, options, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	tables := checkRows(t, r, 1)
	at := func(n lsn.Position) *entry.Entry {
		return &entry.Entry{Position: n, CommitMicros: int64(n), Ops: []entry.Op{{Kind: entry.Insert, Table: 1, New: numbered(n)}}}
	}
	for head, _ := r.Head(); head.Position < lastPaired; head, _ = r.Head() {
		run, _, err := chain.NewRun([]*entry.Entry{at(head.Position + 1), at(head.Position + 2)}, nil)
		testkit.Check(t, err)
		r.Append(run.Link(head))
	}
	testkit.Check(t, r.Sync())
	catchUp(t, r, tables)
	_, err = r.checkpoint(tables, base, 0, quiet)
	testkit.Check(t, errors.Join(err, r.Close()))
	r, err = Open(disk, options)
	testkit.Check(t, err)
	return r
}

// damageBatch flips a bit in the data of the log's record at a position.
func damageBatch(t *testing.T, disk vfs.Dir, position byte) {
	const fileHeaderBytes, recordHeaderBytes = 16, 24
	names, err := disk.List()
	testkit.Check(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }) {
		file, err := disk.Open(name)
		testkit.Check(t, err)
		content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		testkit.Check(t, err)
		for at := fileHeaderBytes; at < len(content); at += recordHeaderBytes + int(binary.LittleEndian.Uint64(content[at+8:])) {
			if content[at] == position {
				_, err = file.WriteAt([]byte{content[at+recordHeaderBytes] ^ 1}, int64(at+recordHeaderBytes))
				testkit.Check(t, errors.Join(err, file.Sync()))
				return
			}
		}
	}
	t.Fatalf("the log has no record at %d", position)
}

func TestDamageToTheLogBeforeTheCheckpointCostsNoRow(t *testing.T) {
	t.Parallel()
	for _, options := range []Options{smallLog, {MaxLogBytes: 1 << 30}} {
		for _, base := range []lsn.Position{30, 31} {
			damaged := vfs.NewMemory()
			testkit.Check(t, pairedLog(t, damaged, options, base).Close())
			damageBatch(t, damaged, 29)
			open := func(disk vfs.Dir) (*Replica, error) { return Open(disk, options) }
			cutEverywhere(t, damaged, open, func(disk vfs.Dir) {
				r, err := open(disk)
				testkit.Check(t, err)
				defer r.Close()
				checkRows(t, r, lastPaired)
				if names, _ := disk.List(); strings.Contains(strings.Join(names, " "), changelog.DamagedSuffix) {
					t.Fatalf("the directory still has %v", names)
				}
			})
		}
	}
}

func TestDamageToTheBatchOfTheCheckpointIsFound(t *testing.T) {
	disk, options := vfs.NewMemory(), Options{MaxLogBytes: 1 << 30}
	testkit.Check(t, pairedLog(t, disk, options, 30).Close())
	damageBatch(t, disk, 31)
	if _, err := Open(disk, options); !errors.Is(err, changelog.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestAPeerThatMeetsDamageBeforeTheCheckpointFindsTheLogTrimmed(t *testing.T) {
	disk := vfs.NewMemory()
	r := pairedLog(t, disk, smallLog, 31)
	defer r.Close()
	for after, want := range map[byte]error{3: changelog.ErrTrimmed, 35: changelog.ErrCorrupt} {
		damageBatch(t, disk, after+2)
		cursor := r.Cursor(lsn.Position(after))
		if _, _, err := cursor.Next(); !errors.Is(err, want) {
			t.Errorf("after %d it got %v, want %v", after, err, want)
		}
		cursor.Close()
	}
	if start, _ := r.Bounds(); start != 31 {
		t.Errorf("it offers its log from %s on", start)
	}
}
