package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// applyHuge commits ops as a transaction that has only the budget to fit in.
func applyHuge(s *Store, ops ...entry.Op) error {
	s.commitBytes, s.wholeBytes, s.runBytes = s.residence.maxBytes/2, 128<<10, 32<<10
	e := packed(&entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + 50, Ops: ops}, 20)
	_, err := s.Apply(e)
	return err
}

func commitHuge(t *testing.T, s *Store, ops ...entry.Op) {
	t.Helper()
	if err := applyHuge(s, ops...); err != nil {
		t.Fatal(err)
	}
}

var openJobs = &access.Request{Table: jobs, Ranges: []access.Range{{Equal: []access.Equal{{Column: status, Value: value.Text("open")}}}}}

func rowsAtHead(t *testing.T, s *Store, request *access.Request) []value.Row {
	pin := s.PinHead()
	defer pin.Release()
	return readAll(t, pin.Snapshot(), request)
}

func backfill(rows int) (ops []entry.Op) {
	for n := range rows {
		ops = append(ops, update(job(n*7%rows, statuses[n%3], 5)))
	}
	return ops
}

// renumber gives a job another key, and leaves all else unchanged.
func renumber(from, to int) entry.Op {
	old := job(from, "", 0)
	values := slices.Repeat([]value.Value{value.Unchanged}, old.Len())
	values[id] = value.Int(int64(to))
	return entry.Op{Kind: entry.Update, Table: jobs, Old: old, New: value.NewRow(values...)}
}

func checkNothingSpare(t *testing.T, saved image.Image) {
	t.Helper()
	record, err := ReadRecord(saved)
	if err != nil {
		t.Fatal(err)
	}
	if strays, err := record.strays(saved); err != nil || len(strays)+len(record.Spare) > 0 {
		t.Fatalf("the image has the strays %v and the spare numbers %v: %v", strays, record.Spare, err)
	}
}

func TestChangesToRowsThatProveWideBringNoneIntoMemory(t *testing.T) {
	const narrow, wide, budget, copied = 3000, 40, 256 << 10, "5:5:"
	rekeyed := documents(1)
	rekeyed.Tables[0].Key = []int{1, 0}
	cases := map[string][]entry.Op{}
	for n := range wide {
		op := update(document(n, 1, value.Unchanged))
		cases["updates"] = append(cases["updates"], op)
		cases["deletes"] = append(cases["deletes"], entry.Op{Kind: entry.Delete, Table: jobs, Old: document(n, 0, value.Null)})
		cases["a replay"] = append(cases["a replay"], entry.Defer(&op, lsn.Position(n+1), 0, 9))
	}
	cases["a replay"] = append(cases["a replay"], entry.NewReplay(jobs, copied, copied, 0), entry.Op{Kind: entry.SetCatalog, Catalog: documents(1)})
	cases["another key"] = append(slices.Clone(cases["updates"]), entry.Op{Kind: entry.SetCatalog, Catalog: rekeyed})
	for n := range 60 {
		cases["slices"] = append(cases["slices"], update(document(wide+n, 1, value.Null)))
	}
	cases["slices"] = slices.Concat(cases["slices"], cases["updates"], cases["slices"], cases["deletes"][:5])
	for name, ops := range cases {
		t.Run(name, func(t *testing.T) {
			seed := []entry.Op{{Kind: entry.SetCatalog, Catalog: documents(1)}}
			if name == "a replay" {
				seed[0].Catalog = documents(1).Marking([]catalog.TableID{jobs})
			}
			for n := range narrow + wide {
				body := value.Null
				if n < wide {
					body = value.Text(fmt.Sprintf("%10000d", n))
				}
				seed = append(seed, insert(document(n, 0, body)))
			}
			whole := New(Options{})
			commit(t, whole, seed...)
			saved := newImage(t, whole, vfs.NewMemory())
			s := load(t, saved, Options{MaxBytes: budget})
			e := &entry.Entry{Position: s.Head() + 1, Ops: ops}
			s.commitBytes = budget / 2
			if name == "slices" {
				s.wholeBytes, e = 8<<10, packed(e, 20)
			}
			_, err := s.Apply(e)
			testkit.Check(t, err)
			if held := s.schema.Load().views[jobs].slabs.usedBytes; held > budget {
				t.Errorf("%d bytes came into memory", held)
			}
			commit(t, whole, ops...)
			saveHead(t, s, saved)
			for _, s := range []*Store{s, load(t, saved, Options{MaxBytes: budget})} {
				if !sameRows(allRows(t, s, jobs), allRows(t, whole, jobs)) {
					t.Error("the rows are wrong")
				}
			}
		})
	}
}

func TestAHugeCommitBringsNoRowIntoMemory(t *testing.T) {
	const rows, budget = 600, 8 << 10
	rekeyed := jobsCatalog()
	rekeyed.Tables[0].Key = []int{assignee, id}
	cases := map[string][]entry.Op{"a backfill": backfill(rows), "another key": {{Kind: entry.SetCatalog, Catalog: rekeyed}}}
	for n := range rows {
		cases["a load"] = append(cases["a load"], entry.Op{Kind: entry.Insert, Table: jobs, New: job(rows+n, "open", 0)})
		cases["a purge"] = append(cases["a purge"], entry.Op{Kind: entry.Delete, Table: jobs, Old: job(n, "", 0)})
		cases["new numbers"] = append(cases["new numbers"], renumber(n, rows), renumber(rows, rows), renumber(rows, n-1))
	}
	for name, ops := range cases {
		t.Run(name, func(t *testing.T) {
			s, saved := coldJobs(t, rows, budget)
			whole, reader, old := seeded(t, rows, 0), s.PinHead(), s.schema.Load().views[jobs]
			before := allRows(t, whole, jobs)
			commit(t, whole, ops...)
			commitHuge(t, s, ops...)
			if slots := old.slots.used + s.schema.Load().views[jobs].slots.used; slots > 0 {
				t.Errorf("%d rows came into memory", slots)
			}
			saveHead(t, s, saved)
			tendAll(t, s, saved)
			if !sameRows(readAll(t, reader.Snapshot(), allJobs), before) {
				t.Error("an earlier reader has other rows")
			}
			for _, s := range []*Store{s, load(t, saved, Options{MaxBytes: budget})} {
				if !sameRows(allRows(t, s, jobs), allRows(t, whole, jobs)) || !sameRows(rowsAtHead(t, s, openJobs), rowsAtHead(t, whole, openJobs)) {
					t.Error("the rows are wrong")
				}
			}
			reader.Release()
			settle(t, s, saved)
			checkFiledIndexes(t, saved)
			checkNothingSpare(t, saved)
		})
	}
}

func TestIndexesFromBeforeAndAfterARewriteReachTheRecordWithIt(t *testing.T) {
	const rows, budget = 600, 8 << 10
	s, saved := coldJobs(t, rows, budget)
	var requests []access.Request
	index := func(column int) {
		request := access.Request{Ranges: []access.Range{{Equal: []access.Equal{{Column: column, Value: job(9, "", 0).Value(column)}}}}}
		<-s.demandIndex(s.schema.Load().views[jobs], &request.Ranges[0], &request)
		tendAll(t, s, saved)
		requests = append(requests, request)
	}
	index(6)
	earlier := s.PinHead()
	commitHuge(t, s, append(backfill(rows), renumber(1, rows))...)
	index(4)
	checkFiledIndexes(t, saved)
	for range 2 {
		if err := earlier.Snapshot().Save(saved, nil, quiet); err != nil {
			t.Fatal(err)
		}
	}
	earlier.Release()
	passTime(t, s)
	tendAll(t, s, saved)
	settle(t, s, saved)
	checkFiledIndexes(t, saved)
	for _, request := range requests {
		if got := examined(t, load(t, saved, Options{MaxBytes: budget}).PinHead().Snapshot(), request, 2); got != 1 {
			t.Errorf("a read examines %d rows", got)
		}
	}
}

func TestARewriteThatFailsChangesNothing(t *testing.T) {
	const rows = 600
	s, saved := coldJobs(t, rows, 8<<10)
	before := allRows(t, s, jobs)
	check := func(want error, more ...entry.Op) {
		t.Helper()
		if err := applyHuge(s, append(backfill(rows), more...)...); !errors.Is(err, want) || !sameRows(allRows(t, s, jobs), before) {
			t.Errorf("got %v, want %v and the same rows", err, want)
		}
		settle(t, s, saved)
		checkNothingSpare(t, saved)
	}
	check(errMissingRow, update(job(rows, "open", 0)))
	check(errMissingRow, renumber(rows, -1))
	const createdAt = 4
	rekeyed, twin := jobsCatalog(), job(0, "open", 0).AppendValues(nil)
	rekeyed.Tables[0].Key, twin[id] = []int{createdAt}, value.Int(rows)
	check(errDuplicateKey, entry.Op{Kind: entry.Insert, Table: jobs, New: value.NewRow(twin...)}, entry.Op{Kind: entry.SetCatalog, Catalog: rekeyed})
	s.Abandon()
	check(errAbandoned)
}

func TestFaultsOfRewrittenTables(t *testing.T) {
	rng, m := rand.New(rand.NewPCG(7, *stressSeed)), handlesModel{}
	s, whole := New(Options{MaxBytes: 1}), New(Options{})
	commit(t, s, handlesCatalog([]int{0}))
	commit(t, whole, handlesCatalog([]int{0}))
	newImage(t, s, vfs.NewMemory())
	rewrites := 0
	for range 120 {
		ops := []entry.Op{m.change(rng), m.change(rng)}
		commitHuge(t, s, ops...)
		commit(t, whole, ops...)
		if got := failing(s.PinHead().Snapshot(), 2); got != m.failing(true) || !sameRows(allRows(t, s, handles), allRows(t, whole, handles)) {
			t.Fatalf("with %v it has the faults %s and the rows %q", m, got, allRows(t, s, handles))
		}
		if s.TableStats()[0].Partial {
			rewrites++
		}
	}
	if rewrites == 0 {
		t.Error("the table was never rewritten")
	}
}

func TestARewriteThroughPowerCuts(t *testing.T) {
	const rows = 150
	rng, first, whole := rand.New(rand.NewPCG(*stressSeed, 2)), vfs.NewMemory(), seeded(t, rows, 0)
	made := newImage(t, whole, first)
	tendAll(t, load(t, made, Options{MaxBytes: 1}), made)
	made.Close()
	want := map[lsn.Position][]value.Row{1: allRows(t, whole, jobs)}
	commit(t, whole, backfill(rows)...)
	want[2] = allRows(t, whole, jobs)

	open := func(disk vfs.Dir) (*Store, image.Image) {
		saved, err := image.Pebble{}.Open(disk, "")
		if err != nil {
			t.Fatal(err)
		}
		s := load(t, saved, Options{MaxBytes: 1})
		if !sameRows(allRows(t, s, jobs), want[s.Head()]) {
			t.Fatalf("the image at %s gives other rows", s.Head())
		}
		return s, saved
	}
	for calls, done := 0, false; !done; calls += 1 + rng.IntN(12) {
		disk := first.Clone()
		s, saved := open(disk)
		disk.FailAfter(calls)
		err := applyHuge(s, backfill(rows)...)
		if err != nil && !errors.Is(err, access.ErrUnavailable) {
			t.Fatalf("a failed disk gave %v", err)
		}
		done = err == nil && s.PinHead().Snapshot().Save(saved, nil, quiet) == nil
		saved.Close()

		s, saved = open(disk.PowerCut(rng))
		commitHuge(t, s, backfill(rows)...)
		tendAll(t, s, saved)
		settle(t, s, saved)
		checkFiledIndexes(t, saved)
		checkNothingSpare(t, saved)
		if !sameRows(allRows(t, s, jobs), want[2]) {
			t.Fatalf("after %d calls and a power cut, the commit gives other rows", calls)
		}
		saved.Close()
	}
}

func TestALargeTableWithoutAKeyKeepsEachCopyOfARow(t *testing.T) {
	const rows, kinds, budget = 900, 30, 8 << 10
	keyless := jobsCatalog()
	keyless.Tables[0].Key = nil
	saved, err := image.Pebble{}.Create(vfs.NewMemory(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer saved.Close()
	copied := func(options Options) *Store {
		l := NewLoader(keyless, 1, options)
		l.runBytes = 32 << 10
		for n := range rows {
			l.Add(jobs, job(n%kinds, "open", 0))
		}
		s, err := l.Finish()
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	s, whole := copied(Options{MaxBytes: budget, Image: saved}), copied(Options{})
	if held := s.TableStats()[0]; !held.Partial || held.Rows != rows || held.MemoryBytes > budget {
		t.Fatalf("the first copy holds %+v", held)
	}
	saveHead(t, s, saved)
	wider := jobsCatalog()
	wider.Tables[0].Key, wider.Tables[0].Columns = nil, append(wider.Tables[0].Columns, &catalog.Column{Type: value.Of(value.BaseInt8), Missing: new("2")})
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: wider})
	commit(t, whole, entry.Op{Kind: entry.SetCatalog, Catalog: wider})
	twice := new(*openJobs)
	twice.Ranges = slices.Repeat(twice.Ranges, 2)
	for n := range 6 {
		ops := slices.Repeat([]entry.Op{{Kind: entry.Update, Table: jobs, Old: job(n/2, "open", 0), New: job(9, "open", 0)}}, 12)
		if got, want := commit(t, s, ops...).Changes, commit(t, whole, ops...).Changes; !slices.Equal(got, want) {
			t.Fatalf("commit %d has other changes", n)
		}
		if n%2 == 1 {
			saveHead(t, s, saved)
			s = load(t, saved, Options{MaxBytes: budget})
		}
		if !s.TableStats()[0].Partial || !sameRows(rowsAtHead(t, s, twice), rowsAtHead(t, whole, openJobs)) {
			t.Fatalf("after commit %d the table is whole, or has other rows", n)
		}
	}
	checkFiledIndexes(t, saved)
}

func TestATableWithoutAKeyLeavesMemoryOnceItOutgrowsIt(t *testing.T) {
	const rows, budget = 600, 16 << 10
	keyless := jobsCatalog()
	keyless.Tables[0].Key = nil
	s := New(Options{MaxBytes: budget})
	s.commitBytes = budget / 2
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: keyless})
	saved := newImage(t, s, vfs.NewMemory())
	var want []value.Row
	for n := range rows {
		want = append(want, job(n/2, "open", 0))
		commit(t, s, entry.Op{Kind: entry.Insert, Table: jobs, New: want[n]})
	}
	settle(t, s, saved)
	if held := s.TableStats()[0]; held.MemoryBytes > budget || !sameRows(allRows(t, s, jobs), want) {
		t.Errorf("it holds %+v, or has other rows", held)
	}
}

// Images hold these keys, so another hash needs another format.
func TestTheKeysOfATableWithoutAKeyNeverChange(t *testing.T) {
	keyless := jobsCatalog().Tables[0]
	keyless.Key = nil
	v, err := newView(keyless, nil)
	if err != nil {
		t.Fatal(err)
	}
	if name := fmt.Sprintf("%x", v.name(new(batch), job(7, "open", 0))); name != "f944bfe469" {
		t.Errorf("a row is filed under %s", name)
	}
}

func TestTheFirstClashInALargeTableLeavesItOnDisk(t *testing.T) {
	const rows, budget = 2000, 16 << 10
	saved := emptyImage(t)
	l := NewLoader(documents(1), 1, Options{MaxBytes: budget, Image: saved})
	keyed := func(key float64) value.Row { return value.NewRow(value.Float8(key), value.Null, value.Null) }
	for n := range rows {
		l.Add(jobs, keyed(float64(n)))
	}
	s, err := l.Finish()
	testkit.Check(t, err)
	saveHead(t, s, saved)
	commit(t, s, insert(keyed(math.Copysign(0, -1))))
	settle(t, s, saved)
	if held := s.TableStats()[0]; held.Rows != rows+1 {
		t.Fatalf("it has %d rows", held.Rows)
	} else if held.MemoryBytes > budget {
		t.Errorf("it takes %d bytes of memory", held.MemoryBytes)
	}
}

func TestOnlyALargePartOfATableOrAShortageHasItRewritten(t *testing.T) {
	const rows, rowBytes, pastBytes = 1000, 1 << 10, 600 << 10
	for _, test := range []struct {
		changed   int
		pastBytes int64
		rewritten bool
	}{{rows / 10, pastBytes, false}, {rows / 3, pastBytes, true}, {rows / 3, 1 << 30, false}, {rows, 1 << 30, true}} {
		s := wideDocuments(t, documents(1), rows, func(int) int { return rowBytes })
		s.commitBytes, s.history.maxBytes = pastBytes/8, test.pastBytes
		var ops []entry.Op
		for n := range test.changed {
			ops = append(ops, update(document(n, -1, value.Unchanged)))
		}
		if c := commitOps(t, s, ops...); len(c.Reshaped) > 0 != test.rewritten {
			t.Errorf("%+v reshaped %v", test, c.Reshaped)
		}
	}
}

func TestLargeCommitsThatFitInMemoryLeaveTheHistoryWhole(t *testing.T) {
	const rows = 300
	_, saved := coldJobs(t, rows, 1)
	s := load(t, saved, Options{MaxBytes: 1, MaxPastBytes: 16 << 20, Retain: time.Hour})
	commit(t, s)
	first := s.Head()
	for range 10 {
		commitHuge(t, s, backfill(rows)...)
	}
	if s.Oldest() > first {
		t.Errorf("the history begins at %s, and not at %s", s.Oldest(), first)
	}
}

func TestRewritesInARowLeaveFewCopiesOnDisk(t *testing.T) {
	const rows = 300
	_, saved := coldJobs(t, rows, 1)
	s := load(t, saved, Options{MaxBytes: 1, MaxPastBytes: 256 << 10, Retain: time.Hour})
	var numbers []tableNumber
	for range 10 {
		commitHuge(t, s, backfill(rows)...)
		saveIfWanted(t, s, saved)
		tendAll(t, s, saved)
		numbers = slices.DeleteFunc(append(numbers, s.schema.Load().views[jobs].filing.number), func(n tableNumber) bool {
			return saved.Scan(n.span(), func(_, _ []byte) error { return errEnough }) == nil
		})
		if len(numbers) > 5 { // The head's, three of the history, and one whose readers are just going.
			t.Fatalf("the image has the table %d times", len(numbers))
		}
	}
}
