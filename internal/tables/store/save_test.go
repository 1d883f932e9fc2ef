package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

func quiet(int) error { return nil }

// newImage saves a store for the first time.
func newImage(t testing.TB, s *Store, dir vfs.Dir) image.Image {
	t.Helper()
	made, err := image.Pebble{}.Create(dir, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(made.Close)
	saveHead(t, s, made)
	return made
}

// saveHead gives the bytes of keys and rows that were written.
func saveHead(t testing.TB, s *Store, to image.Image) (written int) {
	t.Helper()
	pin := s.PinHead()
	defer pin.Release()
	if err := pin.Snapshot().Save(to, nil, func(bytes int) error { written += bytes; return nil }); err != nil {
		t.Fatal(err)
	}
	return written
}

func load(t testing.TB, from image.Image, options Options) *Store {
	t.Helper()
	s, err := Load(from, options, quiet)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func allRows(t testing.TB, s *Store, table catalog.TableID) []value.Row {
	pin := s.PinHead()
	defer pin.Release()
	return readAll(t, pin.Snapshot(), &access.Request{Table: table, Ranges: []access.Range{{}}})
}

// checkImage also makes sure that the image holds nothing but those rows and its record.
func checkImage(t *testing.T, saved image.Image, m *model) {
	t.Helper()
	loaded, extra := load(t, saved, Options{}), -1
	if err := saved.Scan(image.Everything, func(_, _ []byte) error { extra++; return nil }); err != nil {
		t.Fatal(err)
	}
	for _, table := range m.catalog.Tables {
		extra -= len(m.rows[table.ID])
		if !sameRows(allRows(t, loaded, table.ID), m.rows[table.ID]) {
			t.Fatalf("at %s, the image has other rows in table %d", m.position, table.ID)
		}
	}
	if loaded.Head() != m.position || extra != 0 {
		t.Fatalf("at %s, the image is at %s and has %d entries too many", m.position, loaded.Head(), extra)
	}
}

// following is a store with its image, and all the entries and models that led to them.
type following struct {
	t         *testing.T
	size      modelSize
	w         *writer
	s         *Store
	saved     image.Image
	savedStep int
	history   []model
	entries   []*entry.Entry
	// rewriting has many entries rewrite their tables, and rewrites counts those that have. patches is a part of that.
	rewriting         bool
	rewrites, patches int
	// install ends the last read ahead.
	install func() int
}

// readAheadInVain reads the rows of an earlier entry, and keeps them across some commits and saves. Many then stay as the log brought them.
func (f *following) readAheadInVain(step int) {
	if f.install != nil && step%3 == 0 {
		f.install()
		f.install = nil
	}
	if f.install == nil {
		f.install = f.s.ReadAhead([]*entry.Entry{f.entries[(1+step)/2], f.entries[step]})
	}
}

var followingOptions = Options{Retain: 40 * time.Millisecond}

func (f *following) apply(step int) {
	e := f.entries[step]
	f.s.wasteBytes, f.s.wholeBytes = 0, f.size.maxOps*draftOpBytes/8
	if f.rewriting {
		f.s.patchShare = []int{0, 0, 0, patchShare}[step%4]
		f.s.commitBytes = f.s.residence.maxBytes * []int64{1, 1000}[min(f.w.IntN(3), 1)] / 2
	}
	if step > 1 && f.w.IntN(30) == 0 {
		pin, head := f.s.PinHead(), f.history[step-1]
		head.catalog = pin.Snapshot().Catalog() // After a restart it is an equal one.
		pin.Release()
		checkFailure(f.t, f.s, newWriter(f.w.Uint64(), f.size.keys, 0), e, &head)
	}
	if f.w.IntN(15) == 0 || f.rewriting && f.w.IntN(4) == 0 {
		e = packed(e, 2)
	}
	if step%2 == 0 {
		f.s.ReadAhead([]*entry.Entry{e, e})()
	}
	f.readAheadInVain(step)
	commit, err := f.s.Apply(e)
	if err != nil {
		f.t.Fatal(err)
	}
	for _, v := range f.s.schema.Load().views {
		if p := v.partial.Load(); p != nil && p.savedAt.Load() == uint64(e.Position) {
			f.rewrites++
			f.patches += min(len(f.saved.Layers()[p.number.section()]), 1)
		}
	}
	if f.s.residence.maxBytes > 0 {
		churn(f.s, rand.New(rand.NewPCG(uint64(step), 0)))
		checkCommit(f.t, &f.history[step-1], &f.history[step], commit)
	}
}

func (f *following) advance() {
	f.entries = append(f.entries, f.w.entry())
	f.history = append(f.history, f.w.model)
	f.apply(len(f.entries) - 1)
}

// save aims at a recent step, while the next is applied.
func (f *following) save() {
	step := max(f.savedStep, len(f.history)-1-f.w.IntN(8))
	pin, err := f.s.Pin(f.history[step].position)
	if err != nil {
		f.t.Fatal(err)
	}
	defer pin.Release()
	var interruption error
	if f.w.IntN(8) == 0 {
		interruption = errors.New("stop")
	} else {
		f.savedStep = step
	}
	done := make(chan error, 1)
	go func() { done <- pin.Snapshot().Save(f.saved, nil, func(int) error { return interruption }) }()
	f.advance()
	if err := <-done; !errors.Is(err, interruption) {
		f.t.Fatal(err)
	}
}

func (f *following) restart(options Options) {
	f.s, f.install = load(f.t, f.saved, options), nil
	f.s.firstPageRows, f.s.runBytes = 2, 8<<10
	for step := f.savedStep + 1; step < len(f.entries); step++ {
		f.apply(step)
	}
}

// The image follows at a distance, beside the writer, through migrations, slices, failed entries,
// abandoned saves and restarts.
func TestSavesAgainstModel(t *testing.T) {
	for seed, size := range []modelSize{{8, 6, 900, false}, {40, 30, 500, false}, {2000, 200, 120, false}, {8, 10, 150, true}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w, s := newWriter(uint64(seed)+*stressSeed, size.keys, size.maxOps), New(followingOptions)
			f := following{t: t, size: size, w: w, s: s, saved: newImage(t, s, vfs.NewMemory()), history: []model{w.model}, entries: []*entry.Entry{nil}}
			for len(f.entries) < size.commits {
				for range 1 + w.IntN(8) {
					f.advance()
				}
				f.save()
				if checkImage(t, f.saved, &f.history[f.savedStep]); w.IntN(6) == 0 {
					f.restart(followingOptions)
				}
			}
		})
	}
}

func TestFaultsComeBackFromAnImage(t *testing.T) {
	rng, s, m := rand.New(rand.NewPCG(3, 4)), New(Options{}), handlesModel{}
	commit(t, s, handlesCatalog([]int{0}))
	saved := newImage(t, s, vfs.NewMemory())
	for range 300 {
		for range 1 + rng.IntN(3) {
			commit(t, s, m.change(rng))
		}
		saveHead(t, s, saved)
		loaded := load(t, saved, Options{})
		if got := failing(loaded.PinHead().Snapshot(), 2); got != m.failing(true) || !sameRows(allRows(t, loaded, handles), allRows(t, s, handles)) {
			t.Fatalf("with %v the image has the faults %s and the rows %q", m, got, allRows(t, loaded, handles))
		}
		if rng.IntN(4) == 0 {
			s = loaded
		}
	}
}

func TestASaveWritesEachChangedRowOnce(t *testing.T) {
	s := seeded(t, 5000, 0)
	saved := newImage(t, s, vfs.NewMemory())
	for _, restart := range []bool{false, true} {
		if restart {
			s = load(t, saved, Options{})
		}
		for n := range 100 {
			commit(t, s, update(job(n%2, "open", int64(n))))
		}
		if written, row := saveHead(t, s, saved), len(job(1, "open", 99)); written < row || written > 3*row {
			t.Errorf("two rows of %d bytes took %d", row, written)
		}
		if written := saveHead(t, s, saved); written != 0 {
			t.Errorf("no change took %d bytes", written)
		}
	}
}

func holds(t *testing.T, disk vfs.Dir, text string) bool {
	t.Helper()
	names, err := disk.List()
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := disk.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		if err != nil {
			t.Fatal(err)
		}
		return strings.Contains(string(content), text)
	})
}

func TestADeletedRowLeavesTheDiskOfAQuietTable(t *testing.T) {
	const secret = "zq8#kv2!"
	s, disk := New(Options{}), vfs.NewMemory()
	commit(t, s, handlesCatalog([]int{0}),
		entry.Op{Kind: entry.Insert, Table: handles, New: handle("ann", "1")},
		entry.Op{Kind: entry.Insert, Table: handles, New: handle(secret, "2")})
	saved := newImage(t, s, disk)
	if !holds(t, disk.Clone(), secret) {
		t.Fatal("the search does not find a row that is there")
	}
	commit(t, s, entry.Op{Kind: entry.Delete, Table: handles, Old: handle(secret, "2")})
	rewrites := 0
	for n := range 3 * maxStaleSaves {
		if written := saveHead(t, s, saved); n > 0 && written > 0 {
			rewrites++
		}
		if n == maxStaleSaves && holds(t, disk.Clone(), secret) {
			t.Error("the row is still there")
		}
		if n%10 == 0 {
			s = load(t, saved, Options{})
		}
	}
	if rows := allRows(t, load(t, saved, Options{}), handles); rewrites != 1 || !slices.Equal(rows, []value.Row{handle("ann", "1")}) {
		t.Errorf("%d rewrites left %q", rewrites, rows)
	}
}

func TestAScanKeepsItsRowsThroughTruncates(t *testing.T) {
	const rows, secret = 5000, "zq8#kv2!"
	s, disk, seen := New(Options{}), vfs.NewMemory(), 0
	ops := []entry.Op{handlesCatalog([]int{0})}
	for n := range rows {
		ops = append(ops, entry.Op{Kind: entry.Insert, Table: handles, New: handle(fmt.Sprint(secret, n), "1")})
	}
	commit(t, s, ops...)
	saved := newImage(t, s, disk)
	err := saved.Scan(image.Everything, func(_, row []byte) error {
		if strings.Contains(string(row), secret) {
			if seen++; seen%(rows/10) == 1 {
				commit(t, s, entry.Op{Kind: entry.Truncate, Table: handles}, entry.Op{Kind: entry.Insert, Table: handles, New: handle("ann", "1")})
				saveHead(t, s, saved)
			}
		}
		return nil
	})
	if err != nil || seen != rows {
		t.Fatalf("the scan gave %d rows, and %v", seen, err)
	}
	if holds(t, disk.Clone(), secret) {
		t.Error("the rows outlasted the scan")
	}
	if got := allRows(t, load(t, saved, Options{}), handles); !slices.Equal(got, []value.Row{handle("ann", "1")}) {
		t.Errorf("got %q", got)
	}
}

// PostgreSQL forgets an added column's default when it rewrites the table, which sends no rows.
func TestASavedRowKeepsADefaultThatTheCatalogForgets(t *testing.T) {
	s := New(Options{})
	commit(t, s, handlesCatalog([]int{0}), entry.Op{Kind: entry.Insert, Table: handles, New: handle("ann", "1")})
	saved := newImage(t, s, vfs.NewMemory())
	for _, missing := range []*string{new("7"), nil, nil} {
		commit(t, s, handlesCatalog([]int{0}, &catalog.Column{Name: "added", Type: value.Of(value.BaseInt4), Missing: missing}))
		saveHead(t, s, saved)
		s = load(t, saved, Options{})
		if rows := allRows(t, s, handles); len(rows) != 1 || rows[0] != value.NewRow(value.CIText("ann"), value.Int(1), value.Int(7)) {
			t.Fatalf("got %q", rows)
		}
	}
}

func TestAnImageOfOtherTablesIsRefused(t *testing.T) {
	saved := newImage(t, seeded(t, 10, 0), vfs.NewMemory())
	if err := seeded(t, 20, 0).PinHead().Snapshot().Save(saved, nil, quiet); err == nil {
		t.Error("it was saved to")
	}
}

func BenchmarkImage(b *testing.B) {
	s := benchStore()
	disk := func() vfs.Dir {
		dir, err := vfs.OpenDisk(b.TempDir())
		if err != nil {
			b.Fatal(err)
		}
		return dir
	}
	var saved image.Image
	parent := b
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			saved = newImage(parent, s, disk())
		}
		b.ReportMetric(float64(saved.Bytes())/benchRows, "B/row")
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			load(b, saved, Options{})
		}
	})
	b.Run("200,000 scattered changes", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			for rows := range slices.Chunk(rand.Perm(benchRows)[:200_000], 2) {
				commit(b, s, update(job(rows[0], "done", rand.Int64())), update(job(rows[1], "done", rand.Int64())))
			}
			b.StartTimer()
			saveHead(b, s, saved)
		}
	})
}
