package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// countedImage counts the entries that scans give.
type countedImage struct {
	image.Image
	scanned atomic.Int64
}

func (c *countedImage) Scan(span image.Span, yield func(key, value []byte) error) error {
	return c.Image.Scan(span, func(key, value []byte) error { c.scanned.Add(1); return yield(key, value) })
}

// mixedChanges moves jobs in an index, and deletes and adds some, from a number on.
func mixedChanges(from, count int) (ops []entry.Op) {
	for n := from; n < from+count; n++ {
		switch n % 3 {
		case 0:
			ops = append(ops, update(job(n, "open", int64(n))))
		case 1:
			ops = append(ops, entry.Op{Kind: entry.Delete, Table: jobs, Old: job(n, "", 0)})
		default:
			ops = append(ops, entry.Op{Kind: entry.Insert, Table: jobs, New: job(-n, "open", 0)})
		}
	}
	return ops
}

func wantSameJobs(t *testing.T, s, whole *Store) {
	t.Helper()
	if !sameRows(allRows(t, s, jobs), allRows(t, whole, jobs)) || !sameRows(rowsAtHead(t, s, openJobs), rowsAtHead(t, whole, openJobs)) {
		t.Fatal("the rows are wrong")
	}
}

func TestALargeCommitReadsOnlyItsOwnRowsAndIsFoldedAway(t *testing.T) {
	const rows, changed = 4000, 300
	s, saved := coldJobs(t, rows, 1)
	whole, counted := seeded(t, rows, 0), &countedImage{Image: saved}
	for round := range 3 {
		s.UseImage(counted)
		commit(t, whole, mixedChanges(round*changed, changed)...)
		commitHuge(t, s, mixedChanges(round*changed, changed)...)
		if scanned := counted.scanned.Swap(0); scanned > 3*changed {
			t.Errorf("%d changes had %d entries scanned", changed, scanned)
		}
		s.UseImage(saved)
		wantSameJobs(t, s, whole)
	}
	settle(t, s, saved)
	for section, stack := range saved.Layers() {
		if len(stack) > 1 {
			t.Errorf("section %q still has the layers %q", section, stack)
		}
	}
	checkFiledIndexes(t, saved)
	checkNothingSpare(t, saved)
	wantSameJobs(t, load(t, saved, Options{}), whole)
}

// The image is saved at each of a row's earlier states, after the patch that reads through it has been made.
func TestALaterSaveOfTheOldTableDoesNotShowInItsPatch(t *testing.T) {
	const rows = 200
	_, saved := coldJobs(t, rows, 1)
	s, whole := load(t, saved, Options{MaxBytes: 1, Retain: time.Hour}), seeded(t, rows, 0)
	s.patchShare = 2
	earlier, gone := s.PinHead(), entry.Op{Kind: entry.Delete, Table: jobs, Old: job(83, "", 0)}
	var positions []lsn.Position
	for _, ops := range [][]entry.Op{
		{update(job(0, "open", 5)), gone, {Kind: entry.Insert, Table: jobs, New: job(rows, "open", 0)}},
		{update(job(0, "open", 6)), {Kind: entry.Insert, Table: jobs, New: job(83, statuses[0], 0)}, {Kind: entry.Delete, Table: jobs, Old: job(rows, "", 0)}},
		{update(job(0, statuses[0], 0))},
	} {
		commit(t, whole, ops...)
		positions = append(positions, commit(t, s, ops...).Position)
	}
	commit(t, whole, mixedChanges(100, 60)...)
	commitHuge(t, s, mixedChanges(100, 60)...)
	if stack := saved.Layers()[s.schema.Load().views[jobs].filing.number.section()]; len(stack) < 2 {
		t.Fatal("the table was not patched")
	}
	for _, position := range positions {
		earlier.Advance(position)
		testkit.Check(t, earlier.Snapshot().Save(saved, nil, quiet))
		s.residence.spareBytes.Store(0) // So every read goes to the image.
		wantSameJobs(t, s, whole)
	}
	earlier.Release()
	saveHead(t, s, saved)
	checkFiledIndexes(t, saved)
}

func TestAPatchAndItsFoldThroughPowerCuts(t *testing.T) {
	const rows = 150
	rng, first, whole, ops := rand.New(rand.NewPCG(*stressSeed, 3)), vfs.NewMemory(), seeded(t, rows, 0), mixedChanges(0, 60)
	made := newImage(t, whole, first)
	tendAll(t, load(t, made, Options{MaxBytes: 1}), made)
	made.Close()
	want := map[bool][]value.Row{false: allRows(t, whole, jobs)}
	commit(t, whole, ops...)
	want[true] = allRows(t, whole, jobs)
	open := func(disk vfs.Dir) (*Store, image.Image) {
		saved, err := image.Pebble{}.Open(disk, "")
		testkit.Check(t, err)
		s := load(t, saved, Options{MaxBytes: 1})
		s.patchShare = 2
		if !sameRows(allRows(t, s, jobs), want[s.Head() > 1]) {
			t.Fatalf("the image at %s gives other rows", s.Head())
		}
		return s, saved
	}
	for calls, done := 0, false; !done; calls += 1 + rng.IntN(24) {
		disk := first.Clone()
		s, saved := open(disk)
		disk.FailAfter(calls)
		err := applyHuge(s, ops...)
		for round := 0; round < 2 && err == nil; round++ {
			passTime(t, s)
			pin := s.PinHead()
			err = pin.Snapshot().Save(saved, nil, quiet)
			pin.Release()
			for worked := true; worked && err == nil; {
				worked, err = s.Tend(saved, quiet)
			}
		}
		if done = err == nil; !done && !errors.Is(saved.Err(), vfs.ErrPowerCut) {
			t.Fatal(err)
		}
		saved.Close()

		if s, saved = open(disk.PowerCut(rng)); s.Head() == 1 {
			commitHuge(t, s, ops...)
		}
		settle(t, s, saved)
		checkFiledIndexes(t, saved)
		checkNothingSpare(t, saved)
		wantSameJobs(t, s, whole)
		saved.Close()
	}
}

// A node is stale once that has lasted for two seconds, and all nodes are so together.
func TestALargeCommitHoldsNoOtherUpWhileItReadsTheDisk(t *testing.T) {
	s, saved := coldJobs(t, 2000, 1)
	var wrong error
	s.UseImage(&slowImage{Image: saved, afterGet: func() {
		if s.writer.TryLock() {
			s.writer.Unlock()
		} else {
			wrong = errors.New("the writer's lock is held while the commit's rows are read from the disk")
		}
	}})
	commitHuge(t, s, mixedChanges(0, 300)...)
	if stack := saved.Layers()[s.schema.Load().views[jobs].filing.number.section()]; len(stack) < 2 {
		t.Fatal("the table was not patched")
	}
	testkit.KnownBug(t, "large-commit-stalls-nodes", wrong)
}

// meteredImage counts the rows that are looked up, and the bytes of its largest write.
type meteredImage struct {
	image.Image
	lookedUp     atomic.Int64
	largestWrite int
}

func (m *meteredImage) Get(keys []string, yield func(i int, value []byte)) error {
	m.lookedUp.Add(int64(len(keys)))
	return m.Image.Get(keys, yield)
}

func (m *meteredImage) Write(write func(image.Writer) error) error {
	return m.Image.Write(func(to image.Writer) error {
		w := &meteredWriter{Writer: to}
		defer func() { m.largestWrite = max(m.largestWrite, w.bytes) }()
		return write(w)
	})
}

type meteredWriter struct {
	image.Writer
	bytes int
}

func (w *meteredWriter) Set(key, value []byte) error {
	w.bytes += len(value)
	return w.Writer.Set(key, value)
}

func TestAPatchOfWideRowsHoldsFewAndReadsEachAboutOnce(t *testing.T) {
	const rows, changed, rowBytes = 4000, 300, 2000
	wide := value.Text(strings.Repeat("y", rowBytes))
	for name, test := range map[string]struct {
		oldBytes int
		op       func(n int) entry.Op
	}{
		"new ones":           {0, func(n int) entry.Op { return insert(document(rows+n, 1, wide)) }},
		"ones that grow":     {0, func(n int) entry.Op { return update(document(n, 1, wide)) }},
		"ones that are wide": {rowBytes, func(n int) entry.Op { return update(document(n, 1, wide)) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := wideDocuments(t, documents(1), rows, func(id int) int { return test.oldBytes * min(changed/(id+1), 1) })
			saved := *s.disk.image.Load()
			metered, ops := &meteredImage{Image: saved}, []entry.Op{}
			for n := range changed {
				ops = append(ops, test.op(n))
			}
			s.UseImage(metered)
			commitHuge(t, s, ops...)
			if stack := saved.Layers()[s.schema.Load().views[jobs].filing.number.section()]; len(stack) < 2 {
				t.Fatal("the table was not patched")
			}
			if metered.lookedUp.Load() > 2*changed || metered.largestWrite > changed*rowBytes/3 {
				t.Errorf("it looked up %d rows, and wrote %d bytes at once", metered.lookedUp.Load(), metered.largestWrite)
			}
			all := allRows(t, s, jobs)
			for _, op := range ops {
				if !slices.Contains(all, op.New) {
					t.Fatal("a row is missing")
				}
			}
		})
	}
}
