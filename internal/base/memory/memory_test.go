package memory

import (
	"errors"
	"runtime"
	"testing"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAnAccountTellsOfLargeStepsAndOfItsEnd(t *testing.T) {
	var n Node
	ann := PayerOf("ann")
	a := n.Account(Windows, ann)
	for _, step := range [][2]int64{{100, 100}, {900, 100}, {5000, 5000}, {4000, 5000}, {10, 10}, {0, 0}} {
		a.Resize(step[0])
		if n.Used(Windows) != step[1] || n.UsedBy(Windows, ann) != step[1] || n.UsedBy(Windows, PayerOf("bob")) != 0 {
			t.Errorf("at %d bytes the node counts %d, and %d for the payer", step[0], n.Used(Windows), n.UsedBy(Windows, ann))
		}
	}
}

func TestAUseMayHoldWhatTheOthersLeave(t *testing.T) {
	var n Node
	n.Add(Output, 0, 100)
	for _, step := range []struct {
		what string
		do   func()
		want int
	}{
		{"no limit", func() { n.Add(Tables, 0, 300) }, 800},
		{"a large limit", func() { n.SetLimit(Limit{Bytes: 9000, Reserve: 200}) }, 800},
		{"a small one", func() { n.SetLimit(Limit{Bytes: 1000, Reserve: 200}) }, 500},
		{"the cache, outside the heap", func() { n.Add(DiskCache, 0, 900) }, 500},
		{"less than the reserve", func() { n.Add(Other, 0, 150) }, 500},
		{"more than the reserve", func() { n.Add(Other, 0, 150) }, 400},
		{"another use that takes all", func() { n.Add(Windows, 0, 900) }, 101},
		{"its end", func() { n.Add(Windows, 0, -900) }, 400},
	} {
		if step.do(); n.Bound(800, Output) != step.want {
			t.Errorf("with %s the bound is %d, want %d", step.what, n.Bound(800, Output), step.want)
		}
	}
	if n.SetLimit(Limit{Bytes: 1000, Reserve: 600, Overdraft: 50}); n.LastBound(800, Output) != 450 {
		t.Errorf("the last bound is %d", n.LastBound(800, Output))
	}
}

func TestMemoryThatNobodyToldOfCountsUntilItIsFreed(t *testing.T) {
	const limit = 64 << 20
	var n Node
	n.SetLimit(Limit{Bytes: limit})
	go n.FollowHeap(t.Context())
	untold := make([]byte, limit)
	runtime.GC()
	testkit.Eventually(t, "the bound falls", func() bool { return n.Bound(limit, Windows) < limit/4 })
	runtime.KeepAlive(untold)
	testkit.Eventually(t, "it rises, though nothing makes garbage", func() bool { return n.Bound(limit, Windows) > limit/2 })
}

func giveUp(wait.Cause, <-chan struct{}) error { return errors.New("it would wait") }

func TestALineTakesOnePieceOfWorkFromAUserAndNoneHoldsItIdly(t *testing.T) {
	var n Node
	join := func(payer Payer) (*Work, bool) {
		w := new(n.Begin(Queue{RoomBytes: 128 << 20}, payer))
		return w, w.Grow(CostlyBytes, giveUp) == nil
	}
	first, _ := join(1)
	if _, ok := join(1); ok {
		t.Error("a user has two pieces of work")
	}
	second, _ := join(2)
	var last *Work
	for ok, payer := true, Payer(3); ok; payer++ {
		if payer > 4096 {
			t.Fatal("the line never fills")
		}
		last, ok = join(payer)
	}
	first.Idle()
	second.Idle()
	if err := last.Grow(CostlyBytes, giveUp); err != nil {
		t.Errorf("work that makes nothing kept its place: %v", err)
	}
}

func TestHugeWorkHoldsUpOnlyItsLike(t *testing.T) {
	var n Node
	for i, made := range []int{256 << 20, 64 << 20, 4 * CostlyBytes} {
		w := n.Begin(Queue{RoomBytes: 128 << 20}, 0)
		if err := w.Grow(made, giveUp); (err != nil) != (i == 1) {
			t.Errorf("work of %d bytes got error %v", made, err)
		}
	}
}

func TestModestWorkPassesAHundredPiecesThatAreLarge(t *testing.T) {
	var n Node
	queue := Queue{RoomBytes: 256 << 20}
	for payer := range Payer(100) {
		w := n.Begin(queue, payer+1)
		_ = w.Grow(16<<20, giveUp)
	}
	work, made := n.Begin(queue, PayerOf("ann")), CostlyBytes
	for work.Grow(made, giveUp) == nil && made < 2<<30 {
		made = NextAsk(made)
	}
	if made < 512<<10 || made > 1<<20 {
		t.Errorf("the work had to wait at %d KiB", made>>10)
	}
}

func TestWorkOfARareKindPassesAFullLine(t *testing.T) {
	var n Node
	grows := func(payer Payer, kind uint64) bool {
		return new(n.Begin(Queue{RoomBytes: 128 << 20, Kind: kind}, payer)).Grow(1<<20, giveUp) == nil
	}
	for payer := range Payer(200) {
		grows(1+payer, 1)
	}
	if grows(300, 1) || !grows(301, 2) || !grows(302, 2) || grows(1, 3) {
		t.Error("only another kind may pass, and not its own user's work")
	}
	for payer := range Payer(40) {
		grows(400+payer, 2)
	}
	if grows(500, 2) {
		t.Error("a second crowd passes")
	}
}
