package simulation

import (
	"math"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// watchedFrom goes with each answer of the database.
func (n *node) watchedFrom() lsn.Position {
	if n.answeredAt == 0 || n.clock()-n.answeredAt > 500*ms {
		n.warmFrom = n.clock()
	}
	if n.answeredAt = n.clock(); n.answeredAt-n.warmFrom < n.machine.warmUp {
		return math.MaxUint64
	}
	return 0
}

// A follower is restarted, which makes it the best standby. The reader ends at any moment after that.
func TestTheLeaseGoesToANodeThatHasWarmedUp(t *testing.T) {
	for seed := range uint64(24) {
		w := running(t, seed, 3)
		for _, m := range w.machines {
			m.warmUp = 1500 * ms
		}
		w.run(4 * second)
		reader, restarted := w.reader(), w.withRole(member.RoleFollower)[0]
		start := stop.begin(w, restarted)
		w.run(500 * ms)
		start()
		w.run(w.between(0, 2*second))
		orderly := seed%2 == 0
		if orderly {
			w.runUntil(3*second, func() bool { return !reader.node.member.AwaitsSuccessor() })
			stop.begin(w, reader)
		} else {
			reader.kill()
		}
		if !w.runUntil(2*second, func() bool { return w.reader() != nil && w.reader() != reader }) {
			t.Fatalf("seed %d: nobody has taken over", seed)
		}
		if n := w.reader().node; n.answeredAt-n.warmFrom < n.machine.warmUp {
			t.Errorf("seed %d: the new reader had watched for %v", seed, n.answeredAt-n.warmFrom)
		}
	}
}

func TestAReaderAwaitsItsOnlySuccessor(t *testing.T) {
	w := running(t, 1, 2)
	reader := w.reader()
	other := w.machines[1-reader.place]
	other.warmUp = second
	start := stop.begin(w, other)
	w.run(second)
	start()
	w.runUntil(5*second, func() bool { return other.node.member.View().Role == member.RoleStandby })
	named := other.node.clock()
	if !w.runUntil(2*second, func() bool { return !reader.node.member.AwaitsSuccessor() }) || other.node.clock()-named < other.warmUp/2 {
		t.Errorf("it waited for %v", other.node.clock()-named)
	}
}
