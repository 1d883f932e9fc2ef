package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

func idOf(n int) (id receipt.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(n))
	return id
}

// A write is one that an application was given a receipt for.
type write struct {
	receipt.Receipt
	truth receipt.Finding
}

// addWrites makes some that end with an entry, or are lost just before it.
func addWrites(random *rand.Rand, writes []write, e *entry.Entry) []write {
	for range random.IntN(4) {
		r := receipt.Receipt{ID: idOf(len(writes)), After: e.Position - lsn.Position(1+random.IntN(10)), UnixMillis: e.CommitMicros / 1000}
		truth := receipt.Finding{Outcome: receipt.Absent}
		if random.IntN(5) > 0 {
			truth = (receipt.Finding{Outcome: receipt.Committed, Position: e.Position})
			if !e.ReceiptsMissing {
				e.Receipts = append(e.Receipts, r.ID)
			}
		}
		writes = append(writes, write{r, truth})
	}
	return writes
}

func TestItIsNeverWrongAndKnowsAllThatIsRecent(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		limits := Limits{Retain: time.Duration(1+random.IntN(20)) * time.Second, MaxReceipts: 10 + random.IntN(300)}
		var l *Ledger
		var writes []write
		// Before gap, the ledger may lack anything: it had not started, or an entry lacked receipts.
		position, micros, gap := lsn.Position(100), int64(1e15), lsn.Position(0)
		for range 400 {
			micros += 1000 * (1 + random.Int64N(200))
			e := &entry.Entry{Position: position + 10, CommitMicros: micros, ReceiptsMissing: random.IntN(100) == 0}
			if l == nil || random.IntN(150) == 0 {
				l, gap = New(position, limits), e.Position
			}
			writes = addWrites(random, writes, e)
			position = e.Position
			if e.ReceiptsMissing {
				gap = position
			}
			if l.Add([]*entry.Entry{e}); l.Len() > limits.MaxReceipts {
				t.Fatalf("seed %d: it holds %d receipts, with a bound of %d", seed, l.Len(), limits.MaxReceipts)
			}
			for i, w := range writes {
				age := time.Duration(micros/1000-w.UnixMillis) * time.Millisecond
				mustKnow := w.After >= gap && age <= limits.Retain && len(writes)-i < limits.MaxReceipts/2
				got := l.Find(w.Receipt, position)
				if got != w.truth && (mustKnow || got.Outcome != receipt.Unknown) || got.Outcome == receipt.Committed && age > 2*limits.Retain {
					t.Fatalf("seed %d: write %d of %d is %+v after %s, want %+v", seed, i, len(writes), got, age, w.truth)
				}
			}
		}
	}
}

func TestWhatItCannotKnow(t *testing.T) {
	l := New(100, Limits{Retain: time.Minute, MaxReceipts: 10})
	outcome := func(millis int64, through lsn.Position) receipt.Outcome {
		return l.Find(receipt.Receipt{After: 150, UnixMillis: millis}, through).Outcome
	}
	l.Add([]*entry.Entry{{Position: 110, CommitMicros: 1000, Replicated: true}, {Position: 200, CommitMicros: 5000}})
	if got := outcome(6, 200); got != receipt.Absent {
		t.Errorf("a recent write is %d", got)
	}
	if got := outcome(6, 201); got != receipt.Unknown {
		t.Errorf("to a client that is ahead it is %d", got)
	}
	if got := outcome(4, 200); got != receipt.Unknown {
		t.Errorf("a write to the server from before a move is %d", got)
	}
	l.Add([]*entry.Entry{{Position: 210, CommitMicros: 8500, Replicated: true}, {Position: 220, CommitMicros: 7000, Replicated: true}})
	if before, after := outcome(8, 220), outcome(9, 220); before != receipt.Unknown || after != receipt.Absent {
		t.Errorf("a write from before a replicated commit is %d, and one from after it %d", before, after)
	}
}

// BenchmarkAdd is a minute's worth of 20,000 commits a second, each with a receipt.
func BenchmarkAdd(b *testing.B) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	l := New(0, Limits{Retain: time.Minute, MaxReceipts: 4 << 20})
	entries := []*entry.Entry{{Receipts: make([]receipt.ID, 1)}}
	for n := 1; b.Loop(); n++ {
		entries[0].Position, entries[0].CommitMicros, entries[0].Receipts[0] = lsn.Position(n), 50*int64(n), idOf(n)
		l.Add(entries)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(l.Len()), "B/receipt")
}
