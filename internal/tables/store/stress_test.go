package store

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// bulk makes a transaction that touches many rows of one table once each. Half of them end with a
// few ops of any kind, which staging cannot guess.
func (w *writer) bulk() *entry.Entry {
	t := w.catalog.Tables[w.IntN(len(w.catalog.Tables))]
	w.ops, w.rows = nil, maps.Clone(w.rows)
	rows := slices.Clone(w.rows[t.ID])
	w.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	if count := w.IntN(1 + len(rows)); len(rows) < w.IntN(w.keys/2) {
		w.rows[t.ID] = w.insertMany(t, rows)
	} else {
		w.rows[t.ID] = append(w.reviseAll(t, rows[:count]), rows[count:]...)
	}
	for range w.IntN(2) * w.IntN(8) {
		w.change(t)
	}
	w.position++
	return &entry.Entry{Position: w.position, CommitMicros: int64(w.position) * 1000, Ops: w.ops}
}

// rowWithKey is a random row, but for the columns that a key may have.
func (w *writer) rowWithKey(t *catalog.Table, key ...value.Value) value.Row {
	values := slices.Concat(key, make([]value.Value, len(t.Columns)-len(key)))
	for i := len(key); i < len(values); i++ {
		if !t.Columns[i].Dropped {
			values[i] = w.value(i, !t.Columns[i].NotNull)
		}
	}
	return value.NewRow(values...)
}

func (w *writer) insertMany(t *catalog.Table, rows []value.Row) []value.Row {
	taken := map[string]bool{}
	for _, row := range rows {
		taken[row.Cell(0)] = true
	}
	for range w.IntN(w.keys) {
		if row := w.rowWithKey(t); !taken[row.Cell(0)] {
			taken[row.Cell(0)], rows = true, append(rows, row)
			w.ops = append(w.ops, entry.Op{Kind: entry.Insert, Table: t.ID, New: row})
		}
	}
	return rows
}

// reviseAll updates or deletes each row, and gives what is left.
func (w *writer) reviseAll(t *catalog.Table, rows []value.Row) (left []value.Row) {
	deletedShare := []float64{0, 0.1, 0.95}[w.IntN(3)]
	for _, old := range rows {
		op := entry.Op{Kind: entry.Delete, Table: t.ID, Old: old}
		if w.Float64() >= deletedShare {
			values := w.rowWithKey(t, old.Value(0), old.Value(1)).AppendValues(nil)
			op = w.update(t, old, values)
			left = append(left, value.NewRow(values...))
		}
		w.ops = append(w.ops, op)
	}
	return left
}

// stress is one store with its writer's progress, as the readers see them.
type stress struct {
	*testing.T
	store  *Store
	models sync.Map // by position, from before it is committed until the horizon has passed it
	keys   int
	done   atomic.Bool
	// saves, if the store has an image, starts each save.
	saves chan struct{}
}

func (s *stress) save(to image.Image) {
	for range s.saves {
		pin := s.store.PinHead()
		err := pin.Snapshot().Save(to, nil, quiet)
		pin.Release()
		if _, tendErr := s.store.Tend(to, quiet); err != nil || tendErr != nil {
			s.Error(err, tendErr)
		}
	}
}

// pinHead also gives the model of that position.
func (s *stress) pinHead() (*Pin, *model) {
	pin := s.store.PinHead()
	m, _ := s.models.Load(pin.Position())
	return pin, m.(*model)
}

// letCommit returns once the writer has gone on by some positions.
func (s *stress) letCommit(positions int) {
	for until := s.store.Head() + lsn.Position(positions); s.store.Head() < until && !s.done.Load(); {
		time.Sleep(50 * time.Microsecond)
	}
}

// dawdler stands still amid a read, with its cursors open, while leaves and rows move.
type dawdler struct {
	*stress
	*rand.Rand
	snapshot Snapshot
}

func (d dawdler) Read(request *access.Request, yield func(value.Row) bool) error {
	pauses := 3
	return d.snapshot.Read(request, func(row value.Row) bool {
		if pauses > 0 && d.IntN(100) == 0 {
			pauses--
			d.letCommit(d.IntN(20))
		}
		return yield(row)
	})
}

func (s *stress) read(seed uint64, slow bool) {
	for w := newWriter(seed, s.keys, 0); !s.done.Load() && !s.Failed(); {
		pin, m := s.pinHead()
		if table := m.catalog.Tables[w.IntN(len(m.catalog.Tables))]; slow {
			s.letCommit(w.IntN(10))
			request := w.request(table)
			request.Ranges, request.After = []access.Range{{}}, nil
			checkRead(s.T, dawdler{s, w.Rand, pin.Snapshot()}, m, request)
		} else {
			checkSnapshot(s.T, w, pin.Snapshot(), m)
		}
		pin.Release()
		if slow {
			s.letCommit(w.IntN(30)) // Only then can the horizon come up to the head.
		}
	}
}

// applyDecoded applies an entry from bytes that are then overwritten, which the store must not notice.
func (s *stress) applyDecoded(arena *entry.Arena, e *entry.Entry) error {
	defer arena.Reset()
	data := entry.Append(nil, e)
	defer clear(data)
	decoded, err := arena.Decode(data)
	if err != nil {
		return err
	}
	for i := range e.Ops {
		decoded.Ops[i].Catalog = e.Ops[i].Catalog // Readers compare the pointers.
	}
	decoded.Parts = e.Parts
	s.store.Prefetch([]*entry.Entry{decoded, decoded})
	_, err = s.store.Apply(decoded)
	return err
}

// write makes entries ahead of time, so that parts are staged before the commits that come first.
func (s *stress) write(w *writer, commits int) {
	var arena entry.Arena
	var ahead []*entry.Entry
	held := []lsn.Position{s.store.Head()}
	for ; commits > 0 && !s.Failed(); commits-- {
		for len(ahead) < 6 {
			next := w.entry
			if w.IntN(5) == 0 {
				next = w.bulk
			}
			e := next()
			if len(e.Ops) > 2*w.maxOps || w.IntN(20) == 0 {
				for ops := range slices.Chunk(e.Ops, 1+w.IntN(1+len(e.Ops))+len(e.Ops)/20) {
					e.Parts = append(e.Parts, entry.NewPart(ops))
				}
			}
			s.models.Store(e.Position, new(w.model))
			ahead, held = append(ahead, e), append(held, e.Position)
		}
		if first := slices.IndexFunc(ahead, func(e *entry.Entry) bool { return e.Parts != nil }); first >= 0 {
			s.store.Stage(ahead[first].Parts[:w.IntN(1+len(ahead[first].Parts))])
		}
		if w.IntN(10) == 0 {
			s.store.Stage(ahead[w.IntN(len(ahead))].Parts)
		}
		if s.saves != nil {
			churn(s.store, rand.New(rand.NewPCG(uint64(commits), 0)))
		}
		if s.saves != nil && commits%4 == 0 {
			s.saves <- struct{}{}
			s.store.FetchParts(ahead[1].Parts)
		}
		s.store.Stage(ahead[0].Parts)
		if err := s.applyDecoded(&arena, ahead[0]); err != nil {
			s.Error(err)
		}
		for ahead = ahead[1:]; held[0] < s.store.Oldest(); held = held[1:] {
			s.models.Delete(held[0])
		}
	}
}

var stressSeed = flag.Uint64("seed", 0, "added to the seeds of TestStress")

// Everything that moves or reuses memory does so all the time, under quick readers and slow ones.
func TestStress(t *testing.T) {
	for seed, size := range []struct{ keys, commits, budget int }{{60, 2000, 0}, {800, 600, 0}, {8000, 80, 0}, {200, 500, 8 << 10}, {1000, 150, 32 << 10}, {200, 1000, 16 << 10}, {2000, 300, 128 << 10}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s, w := &stress{T: t, store: New(Options{MaxBytes: int64(size.budget)}), keys: size.keys}, newWriter(uint64(seed)+*stressSeed, size.keys, 12)
			s.store.wasteBytes, s.store.firstPageRows, s.store.runBytes = 0, 4, 64<<10
			if _, err := s.store.Apply(w.entry()); err != nil {
				t.Fatal(err)
			}
			s.models.Store(w.position, new(w.model))
			var readers sync.WaitGroup
			if size.budget > 0 {
				saved := newImage(t, s.store, vfs.NewMemory())
				s.saves = make(chan struct{})
				readers.Go(func() { s.save(saved) })
			}
			for i := range 4 {
				seed := w.Uint64()
				readers.Go(func() { s.read(seed, i == 0) })
			}
			s.write(w, size.commits)
			s.done.Store(true)
			if s.saves != nil {
				close(s.saves)
			}
			readers.Wait()
			if size.budget > 0 && s.store.Stats().DiskReads == 0 {
				t.Error("the disk was never read")
			}
		})
	}
}

// Slabs shrink with the rows. Indexes, slots and versions keep their peak, and use it again.
func TestMemoryStaysFlat(t *testing.T) {
	const rows = 40_000
	empty, s, random := testkit.LiveBytes(), seeded(t, rows, time.Millisecond), rand.New(rand.NewPCG(1, 2))
	s.wasteBytes = 0
	first, next := 0, rows // The rows that exist.
	measure := func(what string, rounds, updates, inserts, deletes int) int {
		for range rounds {
			var ops []entry.Op
			for range updates {
				ops = append(ops, update(job(first+random.IntN(next-first), statuses[random.IntN(len(statuses))], random.Int64N(1000))))
			}
			for range inserts {
				ops, next = append(ops, entry.Op{Kind: entry.Insert, Table: jobs, New: job(next, "open", 0)}), next+1
			}
			for range deletes {
				ops, first = append(ops, entry.Op{Kind: entry.Delete, Table: jobs, Old: job(first, "", 0)}), first+1
			}
			commit(t, s, ops...)
		}
		for range 4 * roundOps { // Heartbeats let the horizon pass the last of them.
			commit(t, s)
		}
		held := int(testkit.LiveBytes() - empty)
		t.Logf("%s: %d rows of %d KiB hold %d KiB", what, s.Stats().Rows, s.Stats().RowBytes>>10, held>>10)
		return held
	}
	churn := func(what string) int { return measure(what, 2000, 40, 10, 10) }
	steady := churn("churn")
	if again := churn("more churn"); again > steady*11/10 {
		t.Errorf("under steady churn, %d bytes became %d", steady, again)
	}
	var peak int
	for cycle := range 3 {
		grown := measure("growth", 20, 2000, rows/10, 0)
		if cycle == 0 {
			peak = grown
		} else if grown > peak*5/4 {
			t.Errorf("the same rows held %d bytes, and now %d", peak, grown)
		}
		measure("mass delete", 2, 0, 0, rows)
		if held, needed := heldBytes(&s.schema.Load().views[jobs].slabs), int(s.Stats().RowBytes); held > needed*3/2 {
			t.Errorf("after a mass delete, %d bytes of rows hold %d of slabs", needed, held)
		}
	}
	table := weak.Make(s.schema.Load().views[jobs].table)
	commit(t, s, entry.Op{Kind: entry.Truncate, Table: jobs})
	if measure("truncated", 0, 0, 0, 0); table.Value() != nil {
		t.Error("a truncated table is kept alive")
	}
	runtime.KeepAlive(s)
}
