package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The benchmarks use a table like Tallyhouse's jobs, with its two indexes.
const (
	benchRows, benchRegions, benchUsers = 10_000_000, 2500, 250_000

	jobs catalog.TableID = 1
)

// Columns of jobs.
const (
	id = iota
	region
	assignee
	status
	created
	due
	jobColumns = 12
)

var statuses = []string{"open", "assigned", "started", "done"}

func jobsCatalog() *catalog.Catalog {
	t := &catalog.Table{ID: jobs, Key: []int{id}, Indexes: []*catalog.Index{
		{Columns: []value.Order{{Column: status}, {Column: region}, {Column: created}, {Column: id}}},
		{Columns: []value.Order{{Column: assignee}, {Column: status}}},
	}}
	for i := range jobColumns {
		t.Columns = append(t.Columns, &catalog.Column{NotNull: i != assignee})
	}
	return &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{t}}
}

func job(n int, state string, dueAt int64) value.Row {
	user := int64(n) * 7919 % benchUsers
	return value.NewRow(value.Int(int64(n)), value.Int(user%benchRegions), value.Int(user), value.Text(state),
		value.Int(8e14+int64(n)*1000), value.Int(8e14+dueAt), value.Int(int64(n)%2e6), value.Text("electrical"), value.Int(int64(n%4)),
		value.False, value.Text(fmt.Sprint("Service call ", n)), value.Int(4950))
}

func seedJobs(rows int) *entry.Entry {
	e := &entry.Entry{Position: 1, Ops: make([]entry.Op, 1+rows)}
	e.Ops[0] = entry.Op{Kind: entry.SetCatalog, Catalog: jobsCatalog()}
	for _, n := range rand.Perm(rows) { // After long use, neighbours in a table are not neighbours in memory.
		e.Ops[1+n] = entry.Op{Kind: entry.Insert, Table: jobs, New: job(n, statuses[min(n%83, 3)], 0)}
	}
	return e
}

// commit applies ops 50 microseconds after the last commit.
func commit(t testing.TB, s *Store, ops ...entry.Op) entry.Commit {
	t.Helper()
	c, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + 50, Ops: ops})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

var benchStore = sync.OnceValue(func() *Store {
	s := New(Options{Retain: 5 * time.Second})
	if _, err := s.Apply(seedJobs(benchRows)); err != nil {
		panic(err)
	}
	return s
})

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkCollect(b *testing.B) {
	s := benchStore()
	runtime.GC()
	before := cpuTime(b)
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric((cpuTime(b)-before).Seconds()/float64(b.N), "cpu-s/op")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(s.Stats().RowBytes)/benchRows, "B/row")
}

func BenchmarkRead(b *testing.B) {
	pin := benchStore().PinHead()
	defer pin.Release()
	open := access.Equal{Column: status, Value: value.Text("open")}
	for _, read := range []struct {
		name    string
		values  int64
		request access.Request
	}{
		{"cached key", 1000, access.Request{Ranges: []access.Range{{Equal: []access.Equal{{Column: id}}}}}},
		{"any key", benchRows, access.Request{Ranges: []access.Range{{Equal: []access.Equal{{Column: id}}}}}},
		{"top 10", benchRegions, access.Request{
			Ranges: []access.Range{{Equal: []access.Equal{{Column: region}, open}}},
			Order:  []value.Order{{Column: created, Descending: true, NullsFirst: true}},
		}},
	} {
		b.Run(read.name, func(b *testing.B) {
			read.request.Table = jobs
			rows := 0
			yield := func(value.Row) bool { rows++; return rows%10 != 0 }
			for b.Loop() {
				read.request.Ranges[0].Equal[0].Value = value.Int(rand.Int64N(read.values))
				if err := pin.Snapshot().Read(&read.request, yield); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkHotRowInThePast(b *testing.B) {
	const versions = 60_000
	s := seeded(b, 1, time.Hour)
	pin := s.PinHead()
	for n := range int64(versions) {
		commit(b, s, update(job(0, "open", n)))
	}
	for b.Loop() {
		pin.At(1+lsn.Position(rand.IntN(versions))).Get(jobs, value.Int(0))
	}
}

func BenchmarkUpdate(b *testing.B) {
	for _, update := range []struct {
		name    string
		rows    int
		indexed bool
	}{{"1 row", 1, false}, {"1 row and both indexes", 1, true}, {"40000 rows", 40_000, false}, {"40000 rows and both indexes", 40_000, true}} {
		b.Run(update.name, func(b *testing.B) {
			s, ops := benchStore(), make([]entry.Op, max(update.rows, 10_000))
			for at := len(ops); b.Loop(); at += update.rows {
				if at == len(ops) {
					b.StopTimer()
					for i := range ops {
						n := rand.IntN(benchRows)
						state := statuses[min(n%83, 3)]
						if update.indexed {
							state = statuses[rand.IntN(3)]
						}
						ops[i] = entry.Op{Kind: entry.Update, Table: jobs, New: job(n, state, rand.Int64N(1e9))}
					}
					at = 0
					b.StartTimer()
				}
				commit(b, s, ops[at:at+update.rows]...)
			}
		})
	}
}

// BenchmarkBatch applies small commits 20 at a time, as a busy node gets them. A third change indexes.
func BenchmarkBatch(b *testing.B) {
	const batchEntries = 20
	for _, prefetch := range []bool{false, true} {
		b.Run(fmt.Sprint("prefetch ", prefetch), func(b *testing.B) {
			s, entries := benchStore(), make([]*entry.Entry, batchEntries)
			var spent time.Duration
			for b.Loop() {
				for i := range entries {
					n := rand.IntN(benchRows)
					row := job(n, statuses[min(n%83, 3, 3*(i%3)+rand.IntN(3))], rand.Int64N(1e9))
					entries[i] = &entry.Entry{Position: s.Head() + 1 + lsn.Position(i), CommitMicros: s.NowMicros() + 1000, Ops: []entry.Op{update(row)}}
				}
				began := time.Now()
				if prefetch {
					s.Prefetch(entries)
				}
				for _, e := range entries {
					if _, err := s.Apply(e); err != nil {
						b.Fatal(err)
					}
				}
				spent += time.Since(began)
			}
			b.ReportMetric(float64(spent)/float64(b.N*batchEntries), "ns/commit")
		})
	}
}

// BenchmarkBulk changes one column of every third row in a stretch, and names only that and the key.
func BenchmarkBulk(b *testing.B) {
	const rows = 40_000
	s := benchStore()
	for b.Loop() {
		b.StopTimer()
		ops, first := make([]entry.Op, rows), rand.IntN(benchRows-3*rows)
		for i, n := range rand.Perm(rows) {
			values := slices.Repeat([]value.Value{value.Unchanged}, jobColumns)
			values[id], values[due] = value.Int(int64(first+3*n)), value.Int(rand.Int64())
			ops[i] = update(value.NewRow(values...))
		}
		b.StartTimer()
		commit(b, s, ops...)
	}
}

func BenchmarkSeed(b *testing.B) {
	e := seedJobs(7_000_000)
	for b.Loop() {
		if _, err := New(Options{}).Apply(e); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCheckpoint(b *testing.B) {
	pin := benchStore().PinHead()
	defer pin.Release()
	write := func(b *testing.B, w io.Writer) {
		if _, err := pin.Snapshot().WriteTo(w); err != nil {
			b.Fatal(err)
		}
	}
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			write(b, io.Discard)
		}
	})
	b.Run("read", func(b *testing.B) {
		var checkpoint bytes.Buffer
		write(b, &checkpoint)
		for b.Loop() {
			if _, err := ReadFrom(bytes.NewReader(checkpoint.Bytes()), Options{}); err != nil {
				b.Fatal(err)
			}
		}
	})
}
