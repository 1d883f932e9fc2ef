package storage

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const testTable catalog.TableID = 1

func testCatalog(name string) *catalog.Catalog {
	columns := []*catalog.Column{{Name: "id", Type: value.Of(value.BaseInt8)}}
	return &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{
		{Object: catalog.Object{Name: name}, ID: testTable, Columns: columns, Key: []int{0}},
		{Object: catalog.Object{Schema: "fanlight", Name: "catalog"}, ID: 9},
	}}
}

func setCatalog(name string) []entry.Op {
	return []entry.Op{{Kind: entry.SetCatalog, Catalog: testCatalog(name)}}
}

func inserts(from, count int) (ops []entry.Op) {
	for i := range count {
		ops = append(ops, entry.Op{Kind: entry.Insert, Table: testTable, New: value.NewRow(value.Int(int64(from + i)))})
	}
	return ops
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func next(stream *Stream) (lsn.Position, error) {
	return stream.Next(&pgoutput.Encoder{}, func([]byte) error { return nil })
}

// readAll gives the position of each commit in a slot, and the name that the table had before it.
func readAll(t *testing.T, stream *Stream) (positions []lsn.Position, names []string) {
	t.Helper()
	for {
		name := stream.catalog.Tables[0].Name
		position, err := next(stream)
		if errors.Is(err, io.EOF) {
			return positions, names
		}
		if err != nil {
			t.Fatal(err)
		}
		positions, names = append(positions, position), append(names, name)
	}
}

// history is what clients know across power cuts.
type history struct {
	// rows is the number of rows after each commit that was confirmed or streamed.
	rows map[lsn.Position]int
	// sizes holds the row count after each commit that was attempted.
	sizes map[int]bool
	// sequence is the last value that a confirmed commit took.
	sequence int64
}

var testSequence = &catalog.Sequence{ID: 2, Start: 1, Increment: 1, Min: 1, Max: math.MaxInt64}

// live recovers, checks and writes until the power fails, which may be during recovery.
func (h *history) live(t *testing.T, dir vfs.Dir, rng *rand.Rand) {
	s, err := Open(dir, Options{CheckpointBytes: 16 << 10})
	if err != nil {
		if !errors.Is(err, vfs.ErrPowerCut) {
			t.Fatalf("recovery: %v", err)
		}
		return
	}
	defer s.Close()
	rows := int(s.Tables.Stats().Rows)
	for position, confirmed := range h.rows {
		if s.Tables.Head() < position || rows < confirmed {
			t.Fatalf("recovered %d rows at %s, but %d were seen at %s", rows, s.Tables.Head(), confirmed, position)
		}
	}
	if !h.sizes[rows] {
		t.Fatalf("recovered %d rows, which is part of a transaction", rows)
	}
	h.rows[s.Tables.Head()] = rows // What recovery serves must outlast the next cut too.
	stream := must(s.Slots.Stream("s", 0, 1))
	defer stream.Close()
	confirmed := s.Slots.List()[0].Confirmed
	streamed, _ := readAll(t, stream)
	for position := range h.rows {
		if position > confirmed && !slices.Contains(streamed, position) {
			t.Fatalf("the slot at %s skipped the commit at %s", confirmed, position)
		}
	}
	for err == nil {
		err = h.step(t, s, stream, rng)
	}
}

func (h *history) step(t *testing.T, s *Storage, stream *Stream, rng *rand.Rand) error {
	switch rng.IntN(8) {
	case 0:
		return s.Checkpoint()
	case 1:
		stream.Confirm(stream.Position() - lsn.Position(rng.IntN(4000)))
		return s.tendSlots()
	}
	rows, count := int(s.Tables.Stats().Rows), 1+rng.IntN(3)
	if rng.IntN(4) == 0 {
		count = 2*partOps + 1
	}
	taken := must(s.Sequences.Next(testSequence))
	if taken <= h.sequence {
		t.Fatalf("the sequence gave %d after %d was committed", taken, h.sequence)
	}
	h.sizes[rows+count] = true
	position, err := s.Commit(inserts(rows, count), []catalog.TableID{testSequence.ID}, nil)
	if err == nil {
		h.rows[position], h.sequence = rows+count, taken
	}
	if position, err := next(stream); err == nil {
		h.rows[position] = rows + count
	}
	return err
}

func TestPowerCuts(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng, dir := rand.New(rand.NewPCG(seed, 0)), vfs.NewMemory()
			s := must(Open(dir, Options{}))
			must(s.Commit(setCatalog("t"), nil, nil))
			must(s.Slots.Create("s", false, 1)).Release()
			s.Close()
			h := &history{rows: map[lsn.Position]int{}, sizes: map[int]bool{0: true}}
			for range 12 {
				dir = dir.PowerCut(rng)
				dir.FailAfter(rng.IntN(4 + 60*rng.IntN(2)))
				h.live(t, dir, rng)
			}
		})
	}
}

func TestSlotResumesUnderItsOwnCatalog(t *testing.T) {
	dir := vfs.NewMemory()
	s := must(Open(dir, Options{CheckpointBytes: 1 << 10}))
	must(s.Commit(setCatalog("first"), nil, nil))
	must(s.Slots.Create("s", false, 1)).Release()
	var positions []lsn.Position
	for _, ops := range [][]entry.Op{inserts(0, 1), setCatalog("second"), inserts(1, 3*partOps), setCatalog("third"), inserts(-1, 1)} {
		positions = append(positions, must(s.Commit(ops, nil, nil)))
	}
	stream := must(s.Slots.Stream("s", 0, 1))
	if _, err := s.Slots.Stream("s", 0, 2); sqlerr.From(err).Code != "55006" {
		t.Errorf("a second reader got %v", err)
	}
	readAll(t, stream)
	stream.Confirm(positions[2] - 100) // Amid the large transaction.
	if err := errors.Join(s.Checkpoint(), s.tendSlots(), s.Close()); err != nil {
		t.Fatal(err)
	}
	s = must(Open(dir.PowerCut(nil), Options{}))
	defer s.Close()
	got, names := readAll(t, must(s.Slots.Stream("s", 0, 1)))
	if !slices.Equal(got, positions[2:]) || !slices.Equal(names, []string{"second", "second", "third"}) {
		t.Errorf("streamed %v under %v, want %v", got, names, positions[2:])
	}
}

func TestCapFreesTheLog(t *testing.T) {
	s := must(Open(vfs.NewMemory(), Options{CheckpointBytes: 4 << 10, MaxSlotBytes: 64 << 10}))
	defer s.Close()
	must(s.Commit(setCatalog("t"), nil, nil))
	must(s.Slots.Create("s", false, 1)).Release()
	for i := 0; !s.Slots.List()[0].Lost; i++ {
		must(s.Commit(inserts(100*i, 100), nil, nil))
		if err := errors.Join(s.Checkpoint(), s.tendSlots()); err != nil {
			t.Fatal(err)
		}
		if start, _ := s.log.Bounds(); !s.Slots.List()[0].Lost && start > s.Slots.List()[0].Restart || i > 1000 {
			t.Fatalf("after %d commits the log starts at %s, and the slot is %+v", i, start, s.Slots.List()[0])
		}
	}
	if err := s.tendSlots(); err != nil || s.log.BytesAfter(0) > 8<<10 {
		t.Errorf("the log still has %d bytes: %v", s.log.BytesAfter(0), err)
	}
	if _, err := s.Slots.Stream("s", 0, 1); sqlerr.From(err).Code != "55000" {
		t.Errorf("streaming a lost slot gave %v", err)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	for _, file := range []string{slotsFile, checkpointFile} {
		dir := vfs.NewMemory()
		err := changelog.WriteFile(dir, file, func(w io.Writer) error { _, err := fmt.Fprintf(w, "{\"version\": %d}\n", formatVersion+1); return err })
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Open(dir, Options{}); !errors.Is(err, changelog.ErrVersion) {
			t.Errorf("%s: got %v", file, err)
		}
	}
}

func TestOpeningRaisesTheFormatAtOnce(t *testing.T) {
	dir := vfs.NewMemory()
	err := changelog.WriteFile(dir, slotsFile, func(w io.Writer) error { _, err := io.WriteString(w, `{"version": 1, "system": 7}`); return err })
	if err != nil {
		t.Fatal(err)
	}
	defer must(Open(dir, Options{})).Close()
	var stored Slots
	if err := stored.load(&Storage{dir: dir.PowerCut(nil)}); err != nil || stored.loadedFormat != formatVersion || stored.system != 7 {
		t.Errorf("the file has format %d and system %d: %v", stored.loadedFormat, stored.system, err)
	}
}
