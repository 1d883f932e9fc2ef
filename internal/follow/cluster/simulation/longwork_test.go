package simulation

import "testing"

// The wait stands for a large transaction, or for a slow takeover just before.
func TestAWaitForLogThatIsOverDelaysNoTakeover(t *testing.T) {
	for _, f := range []fault{powerCut, pause} {
		w := running(t, 1, 5)
		reader := w.reader()
		w.primary.decodingUntil = w.now + 8*second
		w.run(10 * second)
		f.begin(w, reader)
		if paused := w.longestPause(3*second, reader); paused > second || w.slotAge() > second {
			t.Errorf("%s: updates paused for %v, and the slot is %v behind", f.name, paused, w.slotAge())
		}
	}
}

func TestAStallJustAfterALargeTransactionKeepsTheLease(t *testing.T) {
	w := running(t, 1, 3)
	reader, term := w.reader(), w.primary.row.Beat.Term
	w.primary.decodingUntil = w.now + 5*second
	w.run(5*second + 400*ms)
	undo := pause.begin(w, reader)
	w.run(1200 * ms)
	undo()
	if w.settle(3 * second); w.primary.row.Beat.Term != term {
		t.Error("the lease was taken")
	}
}
