package chain

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// commits returns those at first, first+10 and so on. Their timestamps go backwards.
func commits(first, last lsn.Position, rowBytes int) (entries []*entry.Entry) {
	for p := first; p <= last; p += 10 {
		row := value.NewRow(value.Int(int64(p)), value.Text(strings.Repeat("x", rowBytes)))
		entries = append(entries, &entry.Entry{Position: p, CommitMicros: 1e15 - int64(p), Ops: []entry.Op{{Kind: entry.Insert, Table: 1, New: row}}})
		e := entries[len(entries)-1]
		for i := range p / 10 % 3 {
			e.Receipts = append(e.Receipts, receipt.ID{byte(p), byte(i)})
		}
		e.ReceiptsMissing = p%40 == 0
	}
	return entries
}

func link(t testing.TB, head Mark, entries []*entry.Entry) *Batch {
	t.Helper()
	run, _, err := NewRun(entries, nil)
	if err != nil {
		t.Fatal(err)
	}
	return run.Link(head)
}

func encoded(b *Batch) []byte {
	header, body := b.Encode(nil)
	return append(header, body...)
}

func TestAnEarlierReleasesBatchLacksItsReceipts(t *testing.T) {
	whole := link(t, Origin(7, 0), commits(10, 30, 10))
	whole.body = whole.body[len(appendReceipts(nil, commits(10, 30, 10))):]
	cut, err := whole.After(whole.MarkFrom(10))
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range []*Batch{whole, cut} {
		entries, err := b.Entries(new(entry.Arena))
		if err != nil || slices.ContainsFunc(entries, func(e *entry.Entry) bool { return !e.ReceiptsMissing || e.Receipts != nil }) {
			t.Errorf("got %+v, %v", entries, err)
		}
	}
}

func TestBatchesOfTwoReadersJoin(t *testing.T) {
	origin := Origin(7, 0)
	for _, rowBytes := range []int{10, compressFromBytes / 4, entry.PartBytes} {
		head, whole := link(t, origin, commits(10, 30, rowBytes)).Last, link(t, origin, commits(10, 50, rowBytes))
		if rowBytes > 10 && whole.Bytes() > rowBytes {
			t.Errorf("a large batch takes %d bytes", whole.Bytes())
		}
		cut, err := whole.After(head)
		if err != nil {
			t.Fatal(err)
		}
		for _, rest := range []*Batch{cut, link(t, head, commits(20, 50, rowBytes))} {
			rest, err := Decode(encoded(rest))
			if err != nil {
				t.Fatal(err)
			}
			entries, err := rest.Entries(new(entry.Arena))
			if diff := cmp.Diff(commits(40, 50, rowBytes), entries, cmpopts.IgnoreFields(entry.Entry{}, "Parts")); err != nil || diff != "" || rest.Prev != head || rest.Last != whole.Last {
				t.Errorf("from %v to %v: %v %s", rest.Prev, rest.Last, err, diff)
			}
		}
	}
}

func TestGapsAndForks(t *testing.T) {
	origin := Origin(7, 0)
	at20 := link(t, origin, commits(10, 20, 1)).Last
	batch := link(t, at20, commits(30, 50, 1))
	restored := commits(10, 40, 1)
	restored[0].CommitMicros++
	again, doubted := commits(10, 40, 1), commits(10, 40, 1)
	again[3].CommitMicros++
	doubted[2].Reader = 5
	for name, test := range map[string]struct {
		head Mark
		want error
	}{
		"a gap":                          {link(t, origin, commits(10, 10, 1)).Last, ErrGap},
		"another history":                {link(t, Origin(8, 0), commits(10, 20, 1)).Last, ErrRetold},
		"an earlier commit differs":      {link(t, origin, restored).Last, ErrRetold},
		"a position is used again":       {link(t, origin, again).Last, ErrFork},
		"another reader's doubt":         {link(t, origin, doubted).Last, ErrRetold},
		"a commit that the batch lacks":  {link(t, at20, commits(35, 35, 1)).Last, ErrFork},
		"a commit missing from the head": {link(t, at20, commits(40, 40, 1)).Last, ErrRetold},
	} {
		if _, err := batch.After(test.head); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// BenchmarkBulk times what a transaction of 40,000 rows costs the reader, and then each node.
func BenchmarkBulk(b *testing.B) {
	bulk := &entry.Entry{Position: 10, CommitMicros: 1}
	for id := range int64(40_000) {
		row := value.NewRow(value.Int(id), value.Int(rand.Int64()), value.Text(fmt.Sprintf("%x%x %0120d", rand.Uint64(), rand.Uint64(), id)))
		bulk.Ops = append(bulk.Ops, entry.Op{Kind: entry.Update, Table: 1, New: row})
	}
	var batch *Batch
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			batch = link(b, Origin(1, 0), []*entry.Entry{bulk})
		}
		b.ReportMetric(float64(batch.Bytes())/1e6, "MB")
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			if _, err := batch.Entries(new(entry.Arena)); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(encoded(link(f, Origin(7, 0), commits(10, 30, 5))))
	f.Add(encoded(link(f, Origin(7, 0), commits(10, 20, compressFromBytes/2))))
	f.Add(encoded(link(f, Origin(7, 0), commits(10, 10, entry.PartBytes))))
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := Decode(data)
		if err != nil {
			return
		}
		if again, err := Decode(encoded(batch)); err != nil || again.Last != batch.Last {
			t.Fatalf("does not survive encoding: %v", err)
		}
		if batch.plainBytes < 1<<20 && !slices.ContainsFunc(batch.Parts, func(p *entry.Part) bool {
			bytes, _ := s2.DecodedLen(p.Bytes)
			return bytes > 1<<20
		}) {
			if entries, err := batch.Entries(new(entry.Arena)); err == nil && len(entries) != len(batch.Items) {
				t.Fatalf("%d entries for %d items", len(entries), len(batch.Items))
			}
		}
	})
}

// The commits are cut into batches that overlap, as two readers' do. Some are large enough to be compressed.
func TestBatchesTellWhichCommitsAreYetToBeCompared(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := commits(10, 200, []int{10, 30_000}[seed%2])
		var want entry.Uncompared
		for i, e := range all {
			if i == 0 || random.IntN(6) == 0 {
				want = entry.Uncompared{After: e.Position}
				continue
			}
			for len(want.Commits) > 0 && random.IntN(3) == 0 {
				want.After, want.Commits = want.Commits[0].Position, want.Commits[1:]
			}
			e.Claim = entry.Claim{Digest: random.Uint64(), ComparedTo: want.After}
			want.Commits = append(want.Commits, entry.Claimed{Position: e.Position, CommitMicros: e.CommitMicros, Digest: e.Claim.Digest})
		}
		var batches []*Batch
		for head, from := Origin(7, 0), 0; from < len(all); {
			to := min(len(all), from+1+random.IntN(5))
			b := link(t, head, all[random.IntN(from+1):to])
			batches, head, from = append(batches, b), b.Last, to
		}
		var got entry.Uncompared
		var err error
		got.After, err = batches[len(batches)-1].ComparedTo()
		for _, b := range batches {
			_, decodeErr := b.Entries(new(entry.Arena))
			err = errors.Join(err, decodeErr, b.AddClaims(&got))
		}
		if err != nil || got.After != want.After || !slices.Equal(got.Commits, want.Commits) {
			t.Fatalf("seed %d: got %v and %v, want %v", seed, got, err, want)
		}
	}
}
