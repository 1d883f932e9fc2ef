package memory

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/base/wait"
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

func TestGrowthStopsAtTheBoundOfItsUse(t *testing.T) {
	var n Node
	n.SetBound(Output, 50_000)
	if n.TryAdd(Output, 0, 60_000) || !n.TryAdd(Tables, 0, 90_000) || !n.TryAdd(Output, 0, 50_000) {
		t.Error("the bound did not decide")
	}
	n.Add(Output, 0, 20_000)
	if n.TryAdd(Output, 0, 1) || !n.TryAdd(Output, 0, -10_000) || n.Used(Output) != 60_000 {
		t.Errorf("past its bound, the use came to %d bytes", n.Used(Output))
	}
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
