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

func TestAReaderThatIsKilledBehindAProxyIsNotWaitedFor(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 5)
		reader, term := w.reader(), w.primary.row.Beat.Term
		reader.proxied, w.primary.decodingUntil = true, w.now+9*second
		w.run(8 * second)
		reader.kill()
		began := w.now
		w.runUntil(10*second, func() bool { return w.primary.row.Beat.Term != term })
		if took := w.now - began; took > 500*ms {
			t.Errorf("seed %d: the lease was taken after %v", seed, took)
		}
	}
}

func TestAReaderThatSpeaksAfterAHangUpMayStallAgain(t *testing.T) {
	w := running(t, 1, 3)
	reader, term := w.reader(), w.primary.row.Beat.Term
	w.primary.decodingUntil = w.now + 9*second
	w.run(4 * second)
	for _, place := range w.others(reader.place) {
		n := w.machines[place].node
		n.member.Ended(n.feed.ID, errClosed)
	}
	w.run(second)
	undo := pause.begin(w, reader)
	w.run(3 * second)
	undo()
	if w.settle(3 * second); w.primary.row.Beat.Term != term {
		t.Error("the lease was taken")
	}
}
