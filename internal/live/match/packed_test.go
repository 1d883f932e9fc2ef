package match

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestPackedCommitsReadAsTheyWereAppended(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	log, all := randomLog(r, 20_000, time.Hour)
	same := func(a, b entry.Commit) bool { return MarkOf(&a) == MarkOf(&b) && slices.Equal(a.Changes, b.Changes) }
	packed := 0
	for range 500 {
		from := r.IntN(len(all))
		run, _ := log.After(all[from].Position - 5)
		if run.packed != nil {
			packed++
		}
		to := from + 1 + r.IntN(run.Len())
		if run = run.UpTo(all[to-1].Position + 5); !slices.EqualFunc(run.Commits(), all[from:to], same) {
			t.Fatalf("commits %d to %d differ", from, to)
		}
		if rest := run.After(all[from].Position); !slices.EqualFunc(rest.Commits(), all[from+1:to], same) {
			t.Fatalf("commits %d to %d differ", from+1, to)
		}
		if mark, _ := log.At(all[from].Position + 5); mark != run.First() || mark != MarkOf(&all[from]) || run.Last() != MarkOf(&all[to-1]) {
			t.Fatalf("the marks of commits %d to %d differ", from, to)
		}
	}
	if packed < 250 {
		t.Errorf("only %d of the runs were packed", packed)
	}
}
