package transcript

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func commitAt(i int) *decode.Commit {
	return &decode.Commit{Entry: &entry.Entry{Position: lsn.Position(10*i + 10)}, RecordAt: lsn.Position(10 * i), Transaction: uint32(i), Digest: uint64(i)}
}

// race feeds a merge both logs at random paces. Some commits make no entry, and the scribe is unsure of some, or loses them.
// It gives the positions that were passed, those that the stream has, and how many came from the scribe.
func race(random *rand.Rand, mistake func(sent, written *bool, c *decode.Commit)) (got, want []lsn.Position, early int, err error) {
	var stream []*decode.Commit
	var scribe []transcribed
	var after lsn.Position
	wrongAt := 1 + random.IntN(80)
	for i := 1; i <= 100; i++ {
		c, entry, sure := commitAt(i), i == 100 || random.IntN(5) > 0, random.IntN(6) > 0
		sent, written := entry, entry && sure && random.IntN(20) > 0
		if mistake != nil && i == wrongAt {
			sent, written = true, true
			mistake(&sent, &written, c)
			entry, sure = written, true
		}
		if sent {
			stream, want = append(stream, commitAt(i)), append(want, c.Position)
		}
		if written {
			scribe = append(scribe, transcribed{Commit: c, after: after})
		}
		if entry || !sure {
			after = c.Position
		}
	}
	m := NewMerge(queue.New[*decode.Commit](), func(c *decode.Commit, _ physical.Arrival, transcribed bool) {
		got = append(got, c.Position)
		if transcribed {
			early++
		}
	})
	for lean := 1 + random.IntN(9); len(stream) > 0 && err == nil; {
		if n := min(len(scribe), random.IntN(3)); random.IntN(10) < lean {
			m.take(scribe[:n])
			scribe = scribe[n:]
		} else {
			err, stream = m.Sent(stream[0], physical.Arrival{}), stream[1:]
		}
	}
	return got, want, early, err
}

func TestAMergePassesEachCommitOnceAndInOrder(t *testing.T) {
	total := 0
	for seed := range uint64(2000) {
		got, want, early, err := race(rand.New(rand.NewPCG(seed, 0)), nil)
		total += early
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v and %v, want %v", seed, got, err, want)
		}
	}
	if total < 2000*20 {
		t.Errorf("only %d commits came from the scribe", total)
	}
}

func TestAMergeFindsEachMistakeThatItHasPassedOn(t *testing.T) {
	for name, mistake := range map[string]func(sent, written *bool, c *decode.Commit){
		"invented": func(sent, _ *bool, _ *decode.Commit) { *sent = false },
		"missed":   func(_, written *bool, _ *decode.Commit) { *written = false },
		"changed":  func(_, _ *bool, c *decode.Commit) { c.Digest++ },
		"misdated": func(_, _ *bool, c *decode.Commit) { c.CommitMicros++ },
	} {
		found := 0
		for seed := range uint64(500) {
			got, want, _, err := race(rand.New(rand.NewPCG(seed, 0)), mistake)
			if errors.Is(err, ErrMistaken) {
				found++
			} else if !slices.Equal(got, want) {
				t.Fatalf("%s, seed %d: got %v, want %v", name, seed, got, want)
			}
		}
		if found < 100 {
			t.Errorf("a commit that was %s was found only %d times", name, found)
		}
	}
}

func TestTheNextStreamComparesWhatTheLastHadNot(t *testing.T) {
	claimed := func(numbers ...int) (all []entry.Claimed) {
		for _, i := range numbers {
			all = append(all, entry.Claimed{Position: commitAt(i).Position, Digest: commitAt(i).Digest})
		}
		return all
	}
	misread, lost := claimed(3, 4, 6), claimed(3, 4, 6)
	misread[1].Digest++
	lost[1].Digest, lost[2].CommitMicros = 0, 1
	for name, c := range map[string]struct {
		claims  []entry.Claimed
		start   int
		refuted bool
	}{
		"as sent":               {claims: claimed(3, 4, 6)},
		"a misread commit":      {claims: misread, refuted: true},
		"a missed one":          {claims: claimed(3, 6), refuted: true},
		"an invented one":       {claims: claimed(3, 4, 5, 6), refuted: true},
		"compared meanwhile":    {claims: misread, start: 4},
		"another server's past": {claims: lost},
	} {
		m := NewMerge(queue.New[*decode.Commit](), func(*decode.Commit, physical.Arrival, bool) {})
		m.Inherit(entry.Uncompared{After: commitAt(2).Position, Commits: c.claims}, commitAt(c.start).Position)
		var err error
		for _, i := range []int{1, 2, 3, 4, 6, 7} {
			if held := m.ComparedBy(1000); i <= 6 && held > commitAt(max(2, c.start)).Position {
				t.Errorf("with %s, the slot may go to %s before the commit %d", name, held, i)
			}
			if i > c.start && err == nil {
				err = m.Sent(commitAt(i), physical.Arrival{})
			}
		}
		if errors.Is(err, ErrMistaken) != c.refuted || err == nil && m.ComparedBy(1000) != 1000 {
			t.Errorf("with %s it gave %v, and the slot may go to %s", name, err, m.ComparedBy(1000))
		}
	}
}

// The fence recycles a commit as soon as it has taken it. The race detector reports any later use, whichever came first.
func TestAMergeLeavesACommitAloneOnceItIsPassed(t *testing.T) {
	out := queue.New[*decode.Commit]()
	m := NewMerge(out, func(*decode.Commit, physical.Arrival, bool) {})
	for _, pass := range []func(){
		func() { testkit.Check(t, m.Sent(commitAt(1), physical.Arrival{})) },
		func() { m.take([]transcribed{{Commit: commitAt(2)}}) },
	} {
		var fence sync.WaitGroup
		fence.Go(func() {
			var taken []*decode.Commit
			for ; len(taken) == 0 && t.Context().Err() == nil; taken, _ = out.Poll() {
				runtime.Gosched()
			}
			for _, c := range taken {
				*c = decode.Commit{}
			}
		})
		pass()
		fence.Wait()
	}
}
