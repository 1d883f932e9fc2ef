package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// packChangeAndScrub stops at the first failure of the disk. Its one commit changes a packed row, and drops a column.
func packChangeAndScrub(t *testing.T, s *Store, saved image.Image, ops []entry.Op) error {
	tend := func() error { _, err := s.Tend(saved, quiet); return err }
	s.disk.packing.eager = true
	for _, step := range []func() error{
		tend,
		func() error { _, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: ops}); return err },
		func() error {
			pin := s.PinHead()
			defer pin.Release()
			return pin.Snapshot().Save(saved, nil, quiet)
		},
		func() error { passTime(t, s); return tend() },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func TestPackedRowsThroughPowerCuts(t *testing.T) {
	const rows, skill = 300, 7
	rng, narrower, first := rand.New(rand.NewPCG(*stressSeed, 1)), jobsCatalog(), vfs.NewMemory()
	narrower.Tables[0].Columns[skill].Dropped = true
	ops := []entry.Op{update(job(83, "open", 1)), {Kind: entry.SetCatalog, Catalog: narrower}}
	whole := seeded(t, rows, 0)
	made := newImage(t, whole, first)
	tendAll(t, load(t, made, Options{MaxBytes: 1}), made)
	made.Close()
	want := map[lsn.Position][]value.Row{1: rowsAtHead(t, whole, openJobs)}
	commit(t, whole, ops...)
	want[2] = rowsAtHead(t, whole, openJobs)

	open := func(disk vfs.Dir) (*Store, image.Image) {
		saved, err := image.Pebble{}.Open(disk, "")
		if err != nil {
			t.Fatal(err)
		}
		s := load(t, saved, Options{MaxBytes: 1})
		if !slices.Equal(rowsAtHead(t, s, openJobs), want[s.Head()]) {
			t.Fatalf("the image at %s gives other rows", s.Head())
		}
		return s, saved
	}
	for calls, done := 0, false; !done; calls += 1 + rng.IntN(8) {
		disk := first.Clone()
		s, saved := open(disk)
		disk.FailAfter(calls)
		done = packChangeAndScrub(t, s, saved, ops) == nil
		saved.Close()

		s, saved = open(disk.PowerCut(rng))
		checkFiledIndexes(t, saved)
		dropped := s.Head() == 2
		tendAll(t, s, saved)
		if imageHolds(t, saved, "electrical") == dropped {
			t.Fatalf("after %d calls the column is dropped: %v, and its values say otherwise", calls, dropped)
		}
		saved.Close()
	}
}
