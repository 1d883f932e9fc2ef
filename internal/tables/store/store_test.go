package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var allJobs = &access.Request{Table: jobs, Ranges: []access.Range{{}}}

func seeded(t testing.TB, rows int, retain time.Duration) *Store {
	t.Helper()
	s := New(Options{Retain: retain})
	if _, err := s.Apply(seedJobs(rows)); err != nil {
		t.Fatal(err)
	}
	return s
}

func commitAt(t *testing.T, s *Store, position lsn.Position, clock time.Duration) {
	t.Helper()
	if _, err := s.Apply(&entry.Entry{Position: position, CommitMicros: clock.Microseconds()}); err != nil {
		t.Fatal(err)
	}
}

func update(row value.Row) entry.Op { return entry.Op{Kind: entry.Update, Table: jobs, New: row} }

// examined reads up to limit rows, and gives the number that it looked at.
func examined(t *testing.T, reader access.Reader, request access.Request, limit int) (rows int) {
	t.Helper()
	request.Table, request.Examined = jobs, func(n int) error { rows += n; return nil }
	if err := reader.Read(&request, func(value.Row) bool { limit--; return limit > 0 }); err != nil {
		t.Fatal(err)
	}
	return rows
}

func awaitBuilds(s *Store) {
	v := s.schema.Load().views[jobs]
	v.advising.Lock()
	builds := slices.Clone(v.builds)
	v.advising.Unlock()
	for _, b := range builds {
		<-b.done
	}
}

func TestBadEntryChangesNothing(t *testing.T) {
	s := seeded(t, 10, 0)
	before := readAll(t, s.PinHead().Snapshot(), allJobs)
	narrower := jobsCatalog()
	narrower.Tables[0].Columns = narrower.Tables[0].Columns[:8]
	rekeyed := jobsCatalog()
	rekeyed.Tables[0].Key = []int{status}
	for name, op := range map[string]entry.Op{
		"update of a missing row": update(job(99, "open", 0)),
		"delete of a missing row": {Kind: entry.Delete, Table: jobs, Old: job(99, "open", 0)},
		"insert of a present key": {Kind: entry.Insert, Table: jobs, New: job(3, "open", 0)},
		"move to a present key":   {Kind: entry.Update, Table: jobs, Old: job(2, "open", 0), New: job(3, "open", 0)},
		"insert without a value":  {Kind: entry.Insert, Table: jobs, New: value.NewRow(value.Int(99), value.Unchanged)},
		"insert without a row":    {Kind: entry.Insert, Table: jobs},
		"wide row":                {Kind: entry.Insert, Table: jobs, New: value.NullRow(jobColumns + 1)},
		"unknown table":           {Kind: entry.Truncate, Table: 2},
		"vanished columns":        {Kind: entry.SetCatalog, Catalog: narrower},
		"key with duplicates":     {Kind: entry.SetCatalog, Catalog: rekeyed},
	} {
		if _, err := s.Apply(&entry.Entry{Position: 2, Ops: []entry.Op{update(job(1, "lost", 0)), op}}); err == nil {
			t.Fatalf("%s was accepted", name)
		}
	}
	if _, err := s.Apply(&entry.Entry{Position: 1}); err == nil {
		t.Error("an old position was accepted")
	}
	if c := commit(t, s); c.Position != 2 || len(c.Changes) > 0 || !slices.Equal(readAll(t, s.PinHead().Snapshot(), allJobs), before) {
		t.Error("a refused entry left a trace")
	}
}

func TestRetention(t *testing.T) {
	s := seeded(t, 1, time.Minute)
	oldest := func(want lsn.Position) {
		t.Helper()
		if _, err := s.Pin(want - 1); s.Oldest() != want || !errors.Is(err, ErrTooOld) {
			t.Fatalf("the oldest position is %d (%v before %d)", s.Oldest(), err, want)
		}
	}
	commitAt(t, s, 10, 100*time.Second)
	commitAt(t, s, 20, 130*time.Second)
	commitAt(t, s, 30, 170*time.Second)
	oldest(10)
	if _, err := s.Pin(31); !errors.Is(err, ErrFuture) {
		t.Errorf("pinning the future: %v", err)
	}
	pin, err := s.Pin(15)
	if err != nil {
		t.Fatal(err)
	}
	commitAt(t, s, 40, 300*time.Second)
	oldest(15)
	pin.Advance(25)
	commitAt(t, s, 50, 301*time.Second)
	oldest(25)
	pin.Release()
	commitAt(t, s, 60, 5*time.Second) // The primary's clock is set back.
	commitAt(t, s, 70, 6*time.Second)
	oldest(30)
	commitAt(t, s, 80, 65*time.Second)
	oldest(60)
	if s.NowMicros() != 65e6 {
		t.Errorf("now is %d", s.NowMicros())
	}
}

func TestVacuumReusesMemory(t *testing.T) {
	s := seeded(t, 100, time.Millisecond)
	for n := range 10_000 {
		commit(t, s, update(job(n+50, "started", 1)), entry.Op{Kind: entry.Delete, Table: jobs, Old: job(n, "", 0)},
			entry.Op{Kind: entry.Insert, Table: jobs, New: job(n+100, "open", 0)})
	}
	v := s.schema.Load().views[jobs]
	if v.slots.used > 500 || v.versions.used > 1000 || s.Stats().Rows != 100 {
		t.Errorf("%d rows take %d slots and %d versions", s.Stats().Rows, v.slots.used, v.versions.used)
	}
}

// Freed versions go to other rows while far links still name them.
func TestHotRowsInThePast(t *testing.T) {
	const rows, kept = 3, 600
	s := seeded(t, rows, kept*50*time.Microsecond)
	for n := range int64(5000) {
		commit(t, s, update(job(0, "open", n)), update(job(1+int(n%2), "open", -n)))
		back := min(n, n*7919%kept)
		pin, err := s.Pin(s.Head() - lsn.Position(back))
		if err != nil {
			t.Fatal(err)
		}
		if row, _ := pin.Snapshot().Get(jobs, value.Int(0)); row != job(0, "open", n-back) {
			t.Fatalf("%d commits before commit %d, the row is %q", back, n, row)
		}
		pin.Release()
	}
}

func TestReadsExamineLittle(t *testing.T) {
	s := seeded(t, 30_000, time.Minute)
	for n := range 2000 { // leaves ended entries among the open jobs of region 0
		commit(t, s, update(job(benchRegions, statuses[n%2], 0)))
	}
	snapshot := s.PinHead().Snapshot()
	state := func(name string) access.Equal { return access.Equal{Column: status, Value: value.Text(name)} }
	number := func(column int, n int64) access.Equal { return access.Equal{Column: column, Value: value.Int(n)} }
	newest, byID := []value.Order{{Column: created, Descending: true}, {Column: id, Descending: true}}, []value.Order{{Column: id}}
	var regions []access.Range
	for n := range int64(5) {
		regions = append(regions, access.Range{Equal: []access.Equal{number(region, n), state("done")}})
	}
	for name, c := range map[string]struct {
		request access.Request
		most    int
	}{
		"merged ranges":   {access.Request{Ranges: regions, Order: newest}, 14},
		"later page":      {access.Request{Ranges: []access.Range{{}}, Order: byID, After: []value.Value{value.Int(20_000)}}, 10},
		"ended entries":   {access.Request{Ranges: []access.Range{{Equal: []access.Equal{number(region, 0), state("open")}}}}, 2},
		"narrower index":  {access.Request{Ranges: []access.Range{{Equal: []access.Equal{number(region, 419), number(assignee, 7919), state("done")}}}}, 1},
		"sort of a few":   {access.Request{Ranges: regions[:1], Order: byID}, 12},
		"ordered of many": {access.Request{Ranges: []access.Range{{Equal: []access.Equal{state("done")}}}, Order: byID}, 20},
		"partial order":   {access.Request{Ranges: []access.Range{{Equal: []access.Equal{state("done")}}}, Order: []value.Order{{Column: region}, {Column: due}}}, 20},
	} {
		if got := examined(t, snapshot, c.request, 10); got > c.most {
			t.Errorf("%s: examined %d rows, want at most %d", name, got, c.most)
		}
	}
	stop := errors.New("stop")
	request := access.Request{Table: jobs, Ranges: allJobs.Ranges, Order: newest, Examined: func(int) error { return stop }}
	if err := snapshot.Read(&request, func(value.Row) bool { t.Error("a row came from an unfinished sort"); return true }); !errors.Is(err, stop) {
		t.Errorf("the read ended with %v", err)
	}
}

var dueOnce = access.Request{Table: jobs, Ranges: []access.Range{{Equal: []access.Equal{{Column: due, Value: value.Int(8e14 + 1)}}}}}

func TestWasteBuildsAnIndexUntilItIsUnused(t *testing.T) {
	s := seeded(t, 2000, time.Minute)
	commit(t, s, update(job(5, "open", 1)))
	pin := s.PinHead()
	commit(t, s, update(job(5, "open", 2)))
	for _, want := range []int{2000, 2000, 2000, 1} {
		if got := examined(t, pin.Snapshot(), dueOnce, 10); got != want {
			t.Fatalf("examined %d rows, want %d", got, want)
		}
		awaitBuilds(s)
	}
	commitAt(t, s, 9, 2*time.Hour)
	if got := s.Stats(); got.Indexes != 3 || got.AutomaticIndexes != 0 {
		t.Errorf("after two idle hours: %+v", got)
	}
}

func await(built <-chan struct{}) error {
	<-built
	return nil
}

func TestPatientReadWaitsOnlyWhenSlow(t *testing.T) {
	for _, order := range [][]value.Order{nil, {{Column: id}}, {{Column: created, Descending: true}}} {
		s := seeded(t, 2*patientRows, 0)
		want := []value.Row{job(1, "open", 1), job(2, "open", 1), job(2*patientRows-1, "open", 1)}
		commit(t, s, update(want[0]), update(want[1]), update(want[2]))
		snapshot, request := s.PinHead().Snapshot(), dueOnce
		done := access.Request{Ranges: []access.Range{{Equal: []access.Equal{{Column: due, Value: value.Int(8e14)}}}}, Order: []value.Order{{Column: id}}}
		if examined(t, snapshot.Patient(await), done, 10); s.Stats().AutomaticIndexes != 0 {
			t.Error("a quick read built an index")
		}
		request.Order = order
		got := readAll(t, snapshot.Patient(await), &request)
		if !sameRows(got, want) || !slices.IsSortedFunc(got, func(a, b value.Row) int { return value.CompareRows(order, a, b) }) {
			t.Errorf("in order %v, a read that waited gave %q", order, got)
		}
		if got := examined(t, snapshot, request, 10); got != len(want) {
			t.Errorf("in order %v, the next read examined %d rows", order, got)
		}
	}
	gone := errors.New("gone")
	impatient := seeded(t, 2*patientRows, 0).PinHead().Snapshot().Patient(func(<-chan struct{}) error { return gone })
	if err := impatient.Read(&dueOnce, func(value.Row) bool { return true }); !errors.Is(err, gone) {
		t.Errorf("a read whose wait failed ended with %v", err)
	}
}

func TestBuildsBesideTheWriter(t *testing.T) {
	const rows = 2 * patientRows
	s := seeded(t, rows, time.Minute)
	pin := s.PinHead()
	declared := jobsCatalog()
	declared.Tables[0].Indexes = append(declared.Tables[0].Indexes, &catalog.Index{Columns: []value.Order{{Column: created}}})
	s.builder.Lock()
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: declared}) // It must not wait for the build.
	s.builder.Unlock()
	var reader sync.WaitGroup
	reader.Go(func() {
		if got := examined(t, pin.Snapshot().Patient(await), dueOnce, 10); got >= rows {
			t.Errorf("a patient read examined %d rows", got)
		}
	})
	// After commit n, the jobs that are due once are those of that commit.
	const batch = 300
	for n := 0; n < 30 || s.Stats().Indexes < 5 && !t.Failed(); n++ {
		var ops []entry.Op
		for i := range batch {
			ops = append(ops, update(job((n*batch+i)%rows, "open", 1)), update(job((n*batch+i+rows-batch)%rows, "done", 2)))
		}
		commit(t, s, ops...)
	}
	reader.Wait()
	for at := lsn.Position(3); at <= s.Head(); at++ {
		if got := examined(t, pin.At(at), dueOnce, rows); got != batch || len(readAll(t, pin.At(at), &dueOnce)) != batch {
			t.Fatalf("at %d, examined %d rows", at, got)
		}
	}
}

func checkpointOf(t testing.TB, s Snapshot) []byte {
	var out bytes.Buffer
	if n, err := s.WriteTo(&out); err != nil || n != int64(out.Len()) {
		t.Fatalf("wrote %d bytes: %v", n, err)
	}
	return out.Bytes()
}

func TestCheckpointOfThePast(t *testing.T) {
	s := seeded(t, 25_000, 0)
	commitAt(t, s, 5, time.Second)
	pin := s.PinHead()
	commitAt(t, s, 6, time.Hour)
	commit(t, s, entry.Op{Kind: entry.Truncate, Table: jobs})
	stream := bytes.NewBuffer(append(checkpointOf(t, pin.Snapshot()), "next"...))
	loaded, err := ReadFrom(stream, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Head() != 5 || loaded.NowMicros() != 1e6 || stream.String() != "next" {
		t.Errorf("loaded position %d at time %d, and left %d bytes", loaded.Head(), loaded.NowMicros(), stream.Len())
	}
	if got := readAll(t, loaded.PinHead().Snapshot(), allJobs); len(got) != 25_000 || !slices.Equal(got, readAll(t, pin.Snapshot(), allJobs)) {
		t.Errorf("loaded %d other rows", len(got))
	}
}

func TestDamagedCheckpointIsRefused(t *testing.T) {
	data := checkpointOf(t, seeded(t, 3, 0).PinHead().Snapshot())
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 0x40
		for _, damaged := range [][]byte{flipped, data[:i]} {
			if _, err := ReadFrom(bytes.NewReader(damaged), Options{}); err == nil {
				t.Fatalf("damage at byte %d of %d went unseen", i, len(data))
			}
		}
	}
}

// The frames get right checksums, so that the fuzzer reaches what lies behind them.
func FuzzReadFrom(f *testing.F) {
	document, _ := jobsCatalog().Encode()
	row := job(1, "open", 0)
	f.Add(append(make([]byte, 16), document...), append([]byte{byte(jobs), byte(len(row))}, row...))
	f.Fuzz(func(t *testing.T, head, rows []byte) {
		stream := bytes.NewBuffer(append([]byte(checkpointMagic), checkpointFormat))
		out := frameWriter{w: stream}
		for _, body := range [][]byte{head, rows, nil} {
			out.frame(body)
		}
		s, err := ReadFrom(stream, Options{})
		if err != nil {
			return
		}
		if _, err := ReadFrom(bytes.NewReader(checkpointOf(t, s.PinHead().Snapshot())), Options{}); err != nil {
			t.Errorf("an accepted checkpoint does not survive a round trip: %v", err)
		}
	})
}
