package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

func demandOrder(s *Store, column int) {
	<-s.demandIndex(s.schema.Load().views[jobs], new(access.Range), &access.Request{Order: []value.Order{{Column: column}}})
}

func wantFiledIndexes(t *testing.T, saved image.Image, count int) {
	t.Helper()
	checkFiledIndexes(t, saved)
	checkNothingSpare(t, saved)
	if record, err := ReadRecord(saved); err != nil || len(record.Tables[jobs].Indexes) != count {
		t.Fatalf("the image has the indexes %v, want %d: %v", record.Tables[jobs].Indexes, count, err)
	}
}

func TestAnIndexOnDiskHasTheChangesBetweenItsSteps(t *testing.T) {
	const rows = 3000
	rng := rand.New(rand.NewPCG(*stressSeed, 7))
	s, saved := coldJobs(t, rows, 1)
	s.runBytes, s.passHands = 96<<10, 3
	demandOrder(s, due)
	gone, steps := map[int]bool{}, 0
	for ; s.FilesIndex(); steps++ {
		for range 40 {
			n := rng.IntN(rows)
			op := update(job(n, "done", rng.Int64N(3)))
			if gone[n] {
				op.Kind = entry.Insert
			} else if rng.IntN(3) == 0 {
				op = entry.Op{Kind: entry.Delete, Table: jobs, Old: op.New}
			}
			gone[n] = op.Kind == entry.Delete
			commit(t, s, op)
		}
		saveHead(t, s, saved)
		_, err := s.Tend(saved, quiet)
		testkit.Check(t, err)
	}
	settle(t, s, saved)
	wantFiledIndexes(t, saved, 4)
	ix := s.schema.Load().views[jobs].automatic()[0]
	var want []string
	testkit.Check(t, saved.Scan(ix.disk.number.rowSpan(), func(key, _ []byte) error {
		for _, edit := range (indexEdit{key: string(key[rowPrefixBytes:])}).sample(nil) {
			want = append(want, edit.key)
		}
		return nil
	}))
	missing := func(key string) bool { _, found := ix.disk.sample.FindLive(key); return !found }
	if steps < 8 || len(want) == 0 || slices.ContainsFunc(want, missing) {
		t.Errorf("it took %d steps, or its sample lacks some of %d keys", steps, len(want))
	}
}

// No mark can tell these keys apart.
func TestKeysWithALongCommonStartAreSortedInBoundedMemory(t *testing.T) {
	const rows, maxBytes = 200, 16 << 10
	saved, s, all := newImage(t, New(Options{}), vfs.NewMemory()), &sorting{runsAt: 1}, []string{}
	for run := range 4 {
		testkit.Check(t, saved.Write(func(to image.Writer) (err error) {
			w := &rowWriter{Writer: to, prefix: s.runPrefix(run), pace: unpaced()}
			for n := run; n < rows && err == nil; n += 4 {
				all = append(all, fmt.Sprintf("%s%03d", strings.Repeat("x", 2*longKeyBytes), n))
				err = w.put(all[len(all)-1], value.Row(fmt.Sprintf("%03d", n)))
			}
			return err
		}))
	}
	var got []string
	for left := cutAt(nil); len(left) > 0; {
		var g gathered
		end, err := s.gather(saved, &g, left[0], 4, maxBytes, unpaced())
		if err != nil || g.bytes > maxBytes {
			t.Fatalf("it holds %d bytes: %v", g.bytes, err)
		}
		for _, e := range g.entries {
			got = append(got, e.Key[:2*longKeyBytes]+g.primaries[e.Slot])
		}
		left = without(left, []string{end})
	}
	if slices.Sort(all); !slices.Equal(got, all) {
		t.Errorf("it gave %d entries of %d, or other ones", len(got), len(all))
	}
}

func TestAnIndexOnDiskThroughPowerCuts(t *testing.T) {
	const rows = 300
	rng, first, whole := rand.New(rand.NewPCG(*stressSeed, 8)), vfs.NewMemory(), seeded(t, rows, 0)
	made := newImage(t, whole, first)
	tendAll(t, load(t, made, Options{MaxBytes: 1}), made)
	made.Close()
	open := func(disk vfs.Dir) (*Store, image.Image) {
		saved, err := image.Pebble{}.Open(disk, "")
		testkit.Check(t, err)
		s := load(t, saved, Options{MaxBytes: 1})
		s.runBytes, s.passHands = 32<<10, 2
		demandOrder(s, due)
		return s, saved
	}
	for calls, done := 0, false; !done; calls += 1 + rng.IntN(16) {
		disk := first.Clone()
		s, saved := open(disk)
		disk.FailAfter(calls)
		var err error
		for worked := true; worked && err == nil; {
			worked, err = s.Tend(saved, quiet)
		}
		if done = err == nil; !done && !errors.Is(saved.Err(), vfs.ErrPowerCut) {
			t.Fatal(err)
		}
		saved.Close()

		s, saved = open(disk.PowerCut(rng))
		settle(t, s, saved)
		wantFiledIndexes(t, saved, 4)
		wantSameJobs(t, s, whole)
		saved.Close()
	}
}

func TestAnIndexOnDiskOutlastsAnIdleWeek(t *testing.T) {
	s, saved := coldJobs(t, 300, 1)
	commit(t, s)
	demandOrder(s, due)
	tendAll(t, s, saved)
	for days, want := range []int{1, 1, 1, 1, 1, 1, 1, 1, 0} {
		for range 25 {
			_, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + (55 * time.Minute).Microseconds()})
			testkit.Check(t, err)
		}
		passTime(t, s)
		if got := s.Stats().AutomaticIndexes; got != want {
			t.Fatalf("on day %d there are %d", days+1, got)
		}
	}
}

func TestAnIndexIsBuiltAheadOnlyIfNoneNarrowsTheRead(t *testing.T) {
	for name, c := range map[string]struct {
		way      access.Way
		maxBytes int64
		want     int
	}{
		"a column without one":        {access.Way{Equal: []int{due}, Varying: []int{due}}, 1, 1},
		"the same in a whole table":   {access.Way{Equal: []int{due}, Varying: []int{due}}, 1 << 30, 0},
		"one that finds a constant":   {access.Way{Equal: []int{status, due}, Varying: []int{due}}, 1, 1},
		"one that finds an argument":  {access.Way{Equal: []int{assignee, due}, Varying: []int{assignee, due}}, 1, 0},
		"the key":                     {access.Way{Equal: []int{id, due}, Varying: []int{due}}, 1, 0},
		"an order without one":        {access.Way{Order: []value.Order{{Column: due}}}, 1, 1},
		"a span without one":          {access.Way{Span: []int{due}}, 1, 1},
		"all rows, which none serves": {access.Way{}, 1, 0},
	} {
		s, saved := coldJobs(t, 100, c.maxBytes)
		c.way.Table = jobs
		v := s.schema.Load().views[jobs]
		for range 2 {
			s.PinHead().Snapshot().IndexAhead(c.way)
			v.advising.Lock()
			builds := slices.Clone(v.builds)
			v.advising.Unlock()
			for _, b := range builds {
				<-b.done
			}
		}
		if tendAll(t, s, saved); s.Stats().AutomaticIndexes != c.want {
			t.Errorf("for %s, %d were built", name, s.Stats().AutomaticIndexes)
		}
	}
}

// busyImage never gets round to reclaiming, and notes what it was asked to.
type busyImage struct {
	image.Image
	asked []image.Span
}

func (b *busyImage) ReclaimSoon(spans []image.Span) error {
	b.asked = append(b.asked, spans...)
	return nil
}

func (b *busyImage) Reclaiming() bool { return len(b.asked) > 0 }

func TestARestartReclaimsWhatTheBackgroundHadNot(t *testing.T) {
	s, saved := coldJobs(t, 300, 1)
	settle(t, s, saved)
	v := s.schema.Load().views[jobs]
	before, after, rows := &busyImage{Image: saved}, &busyImage{Image: saved}, v.filing.number.span()
	entries := numberOf(saved.Layers().Place(v.indexList()[1].disk.number.section())).span()
	commit(t, s, entry.Op{Kind: entry.Truncate, Table: jobs})
	settle(t, s, before)
	settle(t, s, before)
	if load(t, after, Options{}); !slices.Contains(before.asked, rows) || !slices.Contains(after.asked, rows) || !slices.Contains(after.asked, entries) {
		t.Errorf("the rows are in %q and an index in %q, and it asked for %q and then for %q", rows, entries, before.asked, after.asked)
	}
	settle(t, s, saved)
	if record, err := ReadRecord(saved); err != nil || len(record.Cleared) > 0 {
		t.Errorf("in the end it still lists %v: %v", record.Cleared, err)
	}
}

// The image of a first copy has no time, since no commit has come before it.
func TestAnIndexOnDiskOutlastsARestartBeforeTheFirstSave(t *testing.T) {
	s, saved := coldJobs(t, 300, 1)
	demandOrder(s, created)
	tendAll(t, s, saved)
	s = load(t, saved, Options{MaxBytes: 1})
	_, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()})
	testkit.Check(t, err)
	passTime(t, s)
	if got := s.Stats().AutomaticIndexes; got != 1 {
		t.Fatalf("there are %d", got)
	}
}
