package simulation

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

func TestOnlyAStrainedReaderKeepsTheLeaseThroughAStall(t *testing.T) {
	for seed := range uint64(6) {
		for _, strained := range []bool{false, true} {
			w := running(t, seed, 3+int(seed%2)*2)
			reader := w.reader()
			reader.strained = strained
			w.run(10 * second) // Until then the silences of the start are allowed for.
			term := w.primary.row.Beat.Term
			undo := pause.begin(w, reader)
			w.run(w.between(500*ms, 700*ms))
			undo()
			if w.settle(3 * second); (w.primary.row.Beat.Term == term) != strained {
				t.Errorf("seed %d: the lease is with the wrong node, where strained is %v", seed, strained)
			}
		}
	}
}

func TestAStrainedReaderThatIsLostIsReplaced(t *testing.T) {
	for seed := range uint64(4) {
		for limit, f := range map[time.Duration]fault{300 * ms: kill, 1200 * ms: powerCut} {
			w := running(t, seed, 3)
			reader := w.reader()
			reader.strained = true
			w.run(second)
			term := w.primary.row.Beat.Term
			if f.begin(w, reader); !w.runUntil(limit, func() bool { return w.primary.row.Beat.Term != term }) {
				t.Errorf("seed %d: nobody has the lease %v after a %s", seed, limit, f.name)
			}
		}
	}
}

func TestANodeThatLacksCoresDoesNotStandBy(t *testing.T) {
	w := running(t, 1, 3)
	first := w.withRole(member.RoleStandby)[0]
	first.cut = 0.5
	if w.run(6 * second); w.withRole(member.RoleStandby)[0] == first {
		t.Error("it is still the standby")
	}
}
