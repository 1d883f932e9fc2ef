package replica

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// commit appends and applies ops, a second after the last.
func commit(t *testing.T, r *Replica, tables *store.Store, ops ...entry.Op) {
	t.Helper()
	head, _ := r.Head()
	next := head.Position + 1
	run, _, err := chain.NewRun([]*entry.Entry{{Position: next, CommitMicros: int64(next) * 1e6, Ops: ops}}, nil)
	testkit.Check(t, err)
	r.Append(run.Link(head))
	testkit.Check(t, r.Sync())
	catchUp(t, r, tables)
}

// idle lets heartbeats pass for some seconds.
func idle(t *testing.T, r *Replica, tables *store.Store, seconds int) {
	t.Helper()
	for range seconds {
		_, err := r.Maintain(tables, quiet)
		testkit.Check(t, err)
		commit(t, r, tables)
	}
}

var truncate = entry.Op{Kind: entry.Truncate, Table: 1}

func TestAPurgeMayFallDueAfterTheLogWasTrimmedToTheCheckpoint(t *testing.T) {
	options := smallLog
	options.Store.Retain = 5 * time.Second
	r, err := Create(vfs.NewMemory(), options, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	defer r.Close()
	tables := checkRows(t, r, 1)
	commit(t, r, tables, truncate)
	noise := make([]byte, 4*options.MaxLogBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	commit(t, r, tables, entry.Op{Kind: entry.Insert, Table: 1, New: value.NewRow(value.Int(1), value.Bytes(string(noise)))})
	if idle(t, r, tables, 10); r.purged == 0 {
		t.Error("nothing was purged")
	}
}

func TestAnEmptiedTableIsPurgedAlsoAfterARestartPastIt(t *testing.T) {
	disk, options := vfs.NewMemory(), Options{MaxLogBytes: 1 << 30, Store: store.Options{Retain: 5 * time.Second}}
	r, err := Create(disk, options, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	testkit.Check(t, appendRow(t, r))
	tables := checkRows(t, r, 2)
	commit(t, r, tables, truncate)
	emptied := tables.Head()
	_, err = r.checkpoint(tables, emptied, r.purged, quiet)
	testkit.Check(t, errors.Join(err, r.Close()))

	r, err = Open(disk, options)
	testkit.Check(t, err)
	defer r.Close()
	tables, err = r.Load(quiet)
	testkit.Check(t, err)
	r.demand = demand{} // That of its own replay would lapse.
	idle(t, r, tables, 10)
	if start, _ := r.Bounds(); start < emptied {
		t.Errorf("the log still starts at %s", start)
	}
}

func TestAnInsertOfTheKeyOfAColdRowIsADivergence(t *testing.T) {
	options := smallLog
	options.Store.MaxBytes = 1
	r, err := Create(vfs.NewMemory(), options, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	defer r.Close()
	tables, err := r.Load(quiet)
	testkit.Check(t, err)
	for n := lsn.Position(1); n < 200 && err == nil; n++ {
		commit(t, r, tables, entry.Op{Kind: entry.Insert, Table: 1, New: numbered(n)})
		_, err = r.Maintain(tables, quiet)
	}
	if !errors.Is(err, ErrDiverged) || r.base != 1 {
		t.Errorf("the checkpoint is at %s, with the error %v", r.base, err)
	}
}

func TestACheckpointAmidABatchIsFollowedByTheRestOfIt(t *testing.T) {
	disk := vfs.NewMemory()
	r, err := Create(disk, smallLog, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	tables := checkRows(t, r, 1)
	var entries []*entry.Entry
	for n := lsn.Position(2); n <= 9; n++ {
		entries = append(entries, &entry.Entry{Position: n, CommitMicros: int64(n), Ops: []entry.Op{{Kind: entry.Insert, Table: 1, New: numbered(n)}}})
	}
	run, _, err := chain.NewRun(entries, nil)
	testkit.Check(t, err)
	head, _ := r.Head()
	r.Append(run.Link(head))
	testkit.Check(t, r.Sync())
	for _, e := range entries[:3] {
		_, err := tables.Apply(e)
		testkit.Check(t, err)
	}
	_, err = r.checkpoint(tables, 4, 0, quiet)
	head, _ = r.Head()
	testkit.Check(t, errors.Join(err, r.Close()))

	r, err = Open(disk, smallLog)
	testkit.Check(t, err)
	defer r.Close()
	if reopened, _ := r.Head(); r.base != 4 || reopened != head {
		t.Errorf("the checkpoint is at %s, and the log ends at %v", r.base, reopened)
	}
	checkRows(t, r, 9)
}
