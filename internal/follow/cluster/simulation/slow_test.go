package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

func TestAReaderWithASlowLinkHandsOver(t *testing.T) {
	for name, throttle := range map[string]func(*machine){
		"to its peers":      func(m *machine) { m.slowRelay = true },
		"from the database": func(m *machine) { m.slowStream = true },
	} {
		for seed := range uint64(4) {
			w := running(t, seed, 3+int(seed%2)*2)
			slow := w.reader()
			throttle(slow)
			w.run(10 * second)
			for _, place := range w.others(slow.place) {
				if w.reader() == slow || !w.machines[place].node.fresh() || w.slotAge() > second || w.primary.copies != 1 {
					t.Errorf("%s, seed %d: the node still reads, or node %d is stale", name, seed, place)
				}
			}
		}
	}
}

func TestReadersGrowPatientIfEveryLinkIsSlow(t *testing.T) {
	w := running(t, 1, 3)
	for _, m := range w.machines {
		m.slowStream = true
	}
	w.run(120 * second)
	term, terms := w.primary.row.Beat.Term, 0
	w.runUntil(60*second, func() bool {
		if now := w.primary.row.Beat.Term; now != term {
			term, terms = now, terms+1
		}
		return false
	})
	if terms > 4 {
		t.Errorf("%d takeovers in a minute", terms)
	}
}

func TestSlowDialsCostOneTakeover(t *testing.T) {
	for _, delay := range []time.Duration{700 * ms, 1300 * ms, 1900 * ms} {
		for _, nodes := range []int{3, 5, 9} {
			w := running(t, 1, nodes)
			w.dialDelay = delay
			gone := w.reader()
			stop.begin(w, gone)
			w.run(second)
			term := w.primary.row.Beat.Term
			if w.runUntil(15*second, func() bool { return w.primary.row.Beat.Term != term || w.slotAge() > delay+2*second }) {
				t.Errorf("%v, %d nodes: another takeover, or the slot is %v behind", delay, nodes, w.slotAge())
			}
			if pause := w.longestPause(15*second, gone); pause > second {
				t.Errorf("%v, %d nodes: updates still pause for %v", delay, nodes, pause)
			}
		}
	}
}

func TestNodesThatAreFarBehindLeaveTheLeaseToOthers(t *testing.T) {
	for seed := range uint64(6) {
		w := running(t, seed, 5)
		behind, current := w.machines[:1+seed%3], w.machines[1+seed%3:]
		for _, m := range behind {
			stop.begin(w, m)
			m.slowIntake = true
		}
		w.run(30 * second)
		killAll.begin(w, nil)
		for _, group := range [][]*machine{behind, current} {
			for _, m := range group {
				m.start()
			}
			w.run(2 * second)
		}
		w.run(time.Duration(len(behind)) * 5 * second)
		for _, m := range current {
			if !m.node.fresh() || w.slotAge() > second || w.primary.copies != 1 {
				t.Errorf("seed %d: %s is stale, or the slot is %v behind, after %d copies", seed, m.address, w.slotAge(), w.primary.copies)
			}
		}
	}
}

func TestEachReaderLeavesALargeTransactionOnceIfItsLinkCrawls(t *testing.T) {
	for _, all := range []bool{false, true} {
		w := running(t, 1, 3)
		slow := w.reader()
		for _, m := range w.machines {
			m.costly, m.slowStream = true, all || m == slow
		}
		w.primary.decodingUntil = math.MaxInt64
		if w.run(9 * second); w.reader() != slow {
			t.Error("the reader left its work early")
		}
		if w.run(3 * second); w.reader() == slow {
			t.Error("the reader keeps its lease")
		}
		w.run(60 * second)
		term := w.primary.row.Beat.Term
		if w.run(120 * second); w.primary.row.Beat.Term != term {
			t.Error("the transaction is still being handed round")
		}
	}
}

func TestAReaderWhoseStreamStallsHandsOver(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		w := running(t, 1, nodes)
		stalled := w.reader()
		stalled.node.member.Ended(stalled.node.feed.ID, member.ErrStalled)
		if w.run(2 * second); (w.reader() == stalled) != (nodes == 1) || !stalled.node.fresh() || w.primary.copies != 1 {
			t.Errorf("of %d nodes the wrong one reads, or one is stale, after %d copies", nodes, w.primary.copies)
		}
	}
}
