package store

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// heldBytes is the memory of all slabs that the table still points to, retired ones included.
func heldBytes(s *slabs) (bytes int) {
	for number := range s.blocks.used {
		b := s.blocks.at(number)
		bytes += len(b.bytes)
		if b.lone.Load() != nil {
			bytes += len(b.lone.Load().Row())
		}
	}
	return bytes
}

// Updates at random leave some rows current in every slab, so only moving them frees any.
func TestSlabsStayInProportionToTheRows(t *testing.T) {
	const rows = 50_000
	s := seeded(t, rows, time.Millisecond)
	s.wasteBytes = 0
	first, _ := s.PinHead().Snapshot().Get(jobs, value.Int(7))
	for pin := range s.pins {
		pin.Release()
	}
	due, random := make([]int64, rows), rand.New(rand.NewPCG(1, 2))
	for round := range int64(2000) {
		var ops []entry.Op
		for range 100 {
			n := random.IntN(rows)
			ops, due[n] = append(ops, update(job(n, "open", round+1))), round+1
		}
		commit(t, s, ops...)
	}
	if held, needed := heldBytes(&s.schema.Load().views[jobs].slabs), int(s.Stats().RowBytes); held > needed*3/2 {
		t.Errorf("%d bytes of rows hold %d of slabs", needed, held)
	}
	snapshot := s.PinHead().Snapshot()
	for n, at := range due {
		if got, _ := snapshot.Get(jobs, value.Int(int64(n))); at > 0 && got != job(n, "open", at) || got.Value(id) != value.Int(int64(n)) {
			t.Fatalf("row %d is %q", n, got)
		}
	}
	if first.Value(id) != value.Int(7) {
		t.Errorf("a row that was read before its slab was retired is now %q", first)
	}
}

func TestRowsOfEverySizeComeAndGo(t *testing.T) {
	s := seeded(t, 1, time.Millisecond)
	for _, size := range []int{0, minSlabBytes, loneBytes - 100, loneBytes, maxSlabBytes, 5 * maxSlabBytes, 1} {
		want := job(0, strings.Repeat("x", size), 1)
		commit(t, s, update(want))
		pin := s.PinHead()
		if got, _ := pin.Snapshot().Get(jobs, value.Int(0)); got != want {
			t.Errorf("a row of %d bytes reads as %d", len(want), len(got))
		}
		pin.Release()
	}
	for n := range int64(2 * roundOps) {
		commit(t, s, update(job(0, "open", n+2)))
	}
	if held := heldBytes(&s.schema.Load().views[jobs].slabs); held > maxSlabBytes {
		t.Errorf("one small row holds %d bytes", held)
	}
}

// One wide row is rewritten all the time, and the few rows that stay are spread over all slabs.
func TestSlabsOfWideRowsAreEmptiedAsFastAsTheyFill(t *testing.T) {
	s := seeded(t, 1, time.Millisecond)
	s.wasteBytes = 1 << 20
	wide := strings.Repeat("x", loneBytes/2)
	for n := range 20_000 {
		ops := []entry.Op{update(job(0, wide, int64(n)))}
		if n%16 == 0 {
			ops = append(ops, entry.Op{Kind: entry.Insert, Table: jobs, New: job(n+1, "open", 0)})
		}
		commit(t, s, ops...)
	}
	if held := heldBytes(&s.schema.Load().views[jobs].slabs); held > 4*s.wasteBytes {
		t.Errorf("%d bytes of rows hold %d of slabs", s.Stats().RowBytes, held)
	}
}
