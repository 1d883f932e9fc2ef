package store

import (
	"flag"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

var (
	largeRows = flag.Int("large-rows", benchRows, "the jobs of BenchmarkLargeTable")
	largeMiB  = flag.Int64("large-mib", 256, "its budget")
)

func copyJobs(b *testing.B, options Options) *Store {
	const copiers, pieceRows = 2, 2000
	l := NewLoader(jobsCatalog(), 1, options)
	var copying sync.WaitGroup
	for copier := range copiers {
		copying.Go(func() {
			rows := make([]value.Row, pieceRows)
			for first := copier * pieceRows; first < *largeRows; first += copiers * pieceRows {
				for i := range rows {
					rows[i] = job(first+i, statuses[min((first+i)%83, 3)], 0)
				}
				l.Add(jobs, rows...)
			}
		})
	}
	copying.Wait()
	s, err := l.Finish()
	testkit.Check(b, err)
	saveHead(b, s, options.Image)
	return s
}

// BenchmarkLargeTable takes one table through its life, and logs the time of each stage. Give it -benchtime 1x.
func BenchmarkLargeTable(b *testing.B) {
	stage := func(name string, times int, work func(n int)) {
		took, cpu := make([]time.Duration, times), cpuTime(b)
		for n := range took {
			began := time.Now()
			work(n)
			took[n] = time.Since(began)
		}
		slices.Sort(took)
		b.Logf("%s: p50 %v, p99 %v, CPU %v", name, took[times/2], took[times*99/100], (cpuTime(b)-cpu)/time.Duration(times))
	}
	path := b.TempDir()
	dir, err := vfs.OpenDisk(path)
	testkit.Check(b, err)
	format := image.Pebble{CacheBytes: 256 << 20}
	saved, err := format.Create(dir, "a-")
	testkit.Check(b, err)
	defer saved.Close()
	options := Options{Retain: time.Minute, MaxBytes: *largeMiB << 20, Image: saved}
	var s *Store
	stage("first copy", 1, func(int) { copyJobs(b, options) })
	b.Logf("%d bytes a row on disk", saved.Bytes()/int64(*largeRows))
	stage("transfer", 1, func(int) {
		from, to := io.Pipe()
		go func() { to.CloseWithError(saved.Send(to)) }()
		copied, err := format.Receive(dir, "b-", from)
		testkit.Check(b, err)
		copied.Close()
	})
	dropFromPageCache(b, path)
	stage("load", 1, func(int) { s = load(b, saved, options) })
	top50 := func(n int) {
		pin, left := s.PinHead(), 50
		defer pin.Release()
		testkit.Check(b, pin.Snapshot().Read(&access.Request{
			Table: jobs, Order: []value.Order{{Column: created, Descending: true, NullsFirst: true}},
			Ranges: []access.Range{{Equal: []access.Equal{{Column: region, Value: value.Int(int64(n))}, {Column: status, Value: value.Text("done")}},
				Span: &access.Span{Column: created, High: value.Int(8e14 + int64(n+10)*int64(*largeRows))}}},
		}, func(value.Row) bool { left--; return left > 0 }))
	}
	stage("cold top 50", 900, top50)
	stage("hot top 50", 900, top50)
	stage("new index", 1, func(int) {
		<-s.demandIndex(s.schema.Load().views[jobs], new(access.Range), &access.Request{Order: []value.Order{{Column: 6}}})
		for s.FilesIndex() {
			_, err := s.Tend(saved, quiet)
			testkit.Check(b, err)
		}
	})
	stage("its tidying", 1, func(int) { tendAll(b, s, saved) })
	for _, batch := range []struct {
		name        string
		times, rows int
	}{{"1 row", 2000, 1}, {"40000 rows", 2, 40_000}} {
		ops := make([]entry.Op, batch.times*batch.rows)
		for pass, state := range []string{"cold", "hot"} {
			rng := rand.New(rand.NewPCG(1, uint64(batch.rows)))
			for i := range ops {
				ops[i] = update(job(rng.IntN(*largeRows), "done", int64(1+pass)))
			}
			stage(state+" update of "+batch.name, batch.times, func(n int) {
				own := ops[n*batch.rows:][:batch.rows]
				s.ReadAhead([]*entry.Entry{{Ops: own}})()
				commit(b, s, own...)
			})
		}
	}
	ops := make([]entry.Op, *largeRows/8)
	for i := range ops {
		ops[i] = update(job(i, statuses[min(i%83, 3)], 7))
	}
	huge := packed(&entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + 50, Ops: ops}, 1000)
	stage("one commit of an eighth", 1, func(int) {
		_, err := s.Apply(huge)
		testkit.Check(b, err)
	})
}

func dropFromPageCache(b *testing.B, dir string) {
	names, err := filepath.Glob(dir + "/*")
	testkit.Check(b, err)
	for _, name := range names {
		if err := exec.Command("dd", "if="+name, "iflag=nocache", "count=0").Run(); err != nil {
			b.Log("the page cache stays warm:", err)
			return
		}
	}
}
