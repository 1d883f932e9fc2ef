package store

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
)

// BenchmarkStagedBulk times what is left of a large update at its commit, when the caches have long lost it.
func BenchmarkStagedBulk(b *testing.B) {
	const rows, changed = 1_000_000, 40_000
	s := New(Options{Retain: time.Minute})
	if _, err := s.Apply(seedJobs(rows)); err != nil {
		b.Fatal(err)
	}
	s.hasImage = true
	otherWork := make([]byte, 128<<20)
	var staging, afterwards time.Duration
	for b.Loop() {
		b.StopTimer()
		ops := make([]entry.Op, changed)
		for i, n := range rand.Perm(rows)[:changed] {
			ops[i] = update(job(n, statuses[min(n%83, 3)], 1+rand.Int64N(1e9)))
		}
		e := &entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + 50, Parts: entry.Split(ops), Unjoined: true}
		s.history.owedOps = 0 // Other commits would have seen to that.
		runtime.GC()
		began := time.Now()
		for parts := range slices.Chunk(e.Parts, 2) {
			s.Stage(parts)
		}
		staging += time.Since(began)
		for i := 0; i < len(otherWork); i += 64 {
			otherWork[i]++
		}
		b.StartTimer()
		if _, err := s.Apply(e); err != nil {
			b.Fatal(err)
		}
		b.StopTimer()
		began = time.Now()
		s.retireReplaced(changed)
		afterwards += time.Since(began)
		b.StartTimer()
	}
	b.ReportMetric(afterwards.Seconds()*1000/float64(b.N), "ms-afterwards")
	b.ReportMetric(staging.Seconds()*1000/float64(b.N), "ms-staging")
}
