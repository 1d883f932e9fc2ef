package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// The costs are those of the peak, in cores or core-seconds: see journal/where-the-time-goes.md.
const (
	machineCores, fixedCost, userCost = 4, 0.7, 2.0 / 12_500
	readerCost, moveCost              = 0.6, 0.003
	nearlyFull                        = 18_050
)

// machine is what a node runs on. Its load wavers, and it has collections and large transactions.
type machine struct {
	rng *rand.Rand
	// taken is what the host or the reader's work takes, and ownShare the part of the rest that is the node's own.
	taken, ownShare float64
	// A collection takes collectCost for collectFor, once in collectEvery, from phase.
	collectCost                     float64
	collectFor, collectEvery, phase time.Duration
	waver, backlog, used            float64
	spare                           float64
	longestLag                      time.Duration
}

func (m *machine) work(now time.Duration, connections int) (lag time.Duration, measured *cores.Use) {
	demand := (fixedCost + userCost*float64(connections)) * (1 + m.waver)
	if (now+m.phase)%m.collectEvery < m.collectFor {
		demand += m.collectCost
	}
	if now%(20*time.Second) < 200*time.Millisecond {
		demand += 2
	}
	had := machineCores - m.taken
	m.backlog += demand * Every.Seconds()
	done := min(m.backlog, had*Every.Seconds())
	m.backlog, m.used = m.backlog-done, m.used+done
	if (now+m.phase)%MeasureEvery == 0 {
		m.spare = (had - m.used) / machineCores
		measured = &cores.Use{Known: true, Own: m.ownShare * m.used / machineCores, Spare: m.spare}
		m.used, m.waver = 0, 0.05*m.rng.NormFloat64()
	}
	lag = time.Duration(m.backlog / demand * float64(time.Second))
	m.longestLag = max(m.longestLag, lag)
	return lag, measured
}

// newPeak has the gentle collector for even seeds, and Go's for the others.
func newPeak(seed uint64, nodes int) *fleet {
	f, rng := newFleet(slices.Repeat([]int{12_500}, nodes)...), rand.New(rand.NewPCG(seed, 0))
	for _, n := range f.nodes {
		n.machine = &machine{rng: rng, ownShare: 0.6, taken: 0.1 * rng.Float64(), phase: Every * time.Duration(rng.IntN(2000))}
		if m := n.machine; seed%2 == 0 {
			m.collectCost, m.collectFor, m.collectEvery = 0.6, 3*time.Second, 48*time.Second
		} else {
			m.collectCost, m.collectFor, m.collectEvery = 1.7, 1600*time.Millisecond, 85*time.Second
		}
	}
	return f
}

func (n *model) spareCores() float64 {
	return machineCores - n.machine.taken - fixedCost - userCost*float64(n.connections)
}

func TestSharesFollowSpareCoresAndThenRest(t *testing.T) {
	for seed := range uint64(6) {
		f := newPeak(seed, []int{8, 5, 3}[seed%3])
		f.mustRest(t, 2*time.Minute)
		reader := f.nodes[0]
		reader.machine.taken += readerCost
		f.run(time.Minute)
		if gap := f.nodes[1].spareCores() - reader.spareCores(); gap > 0.45 || gap < -0.2 || f.moves > 4000 {
			t.Errorf("seed %d: after %d moves, the reader has %.2f fewer cores to spare", seed, f.moves, gap)
		}
		settled := f.moves
		if f.run(5 * time.Minute); f.moves-settled > 1500 {
			t.Errorf("seed %d: %d more clients moved", seed, f.moves-settled)
		}
		reader.machine.taken -= readerCost
		if f.run(2 * time.Minute); reader.connections < 11_000 {
			t.Errorf("seed %d: with its cores back, the node has %d clients", seed, reader.connections)
		}
	}
}

func TestANodeThatLosesHalfOfItsCoresIsNeverStale(t *testing.T) {
	for seed := range uint64(4) {
		f := newPeak(2*seed, 12)
		f.run(30 * time.Second)
		f.nodes[0].machine.taken = 2
		f.run(90 * time.Second)
		for i, n := range f.nodes {
			if n.machine.longestLag >= protocol.StaleAfter || n.spareCores() < 0.6 {
				t.Errorf("seed %d: node %d was %v late, and spares %.2f cores", seed, i, n.machine.longestLag, n.spareCores())
			}
		}
	}
}

func TestCoresThatComeAndGoMoveEverFewerClients(t *testing.T) {
	f := newPeak(0, 5)
	var moves []int
	for range 2 {
		f.moves = 0
		for range 12 {
			f.nodes[0].machine.taken = 1
			f.run(30 * time.Second)
			f.nodes[0].machine.taken = 0
			f.run(70 * time.Second)
		}
		moves = append(moves, f.moves)
	}
	if moves[0] == 0 || 2*moves[1] > moves[0] {
		t.Errorf("moves in each 20 minutes: %v", moves)
	}
}

func TestNobodyMovesIfThatWouldNotHelp(t *testing.T) {
	for name, change := range map[string]func(f *fleet){
		"all lack cores": func(f *fleet) {
			for _, n := range f.nodes {
				n.machine.taken++
			}
		},
		"the weakest has plenty": func(f *fleet) {
			for _, n := range f.nodes {
				n.connections = 2000
			}
			f.nodes[0].machine.taken = 1
		},
		"its clients take no cores": func(f *fleet) { f.nodes[0].machine.taken, f.nodes[0].machine.ownShare = 1, 0.05 },
		"the others have no files": func(f *fleet) {
			for _, n := range f.nodes {
				n.connections, n.machine.taken = nearlyFull, -1
			}
			f.nodes[0].machine.taken = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPeak(0, 5)
			change(f)
			f.mustRest(t, 5*time.Minute)
		})
	}
}

func TestANodeIsStrainedWhileItLacksCoresAndJustAfter(t *testing.T) {
	var b Balancer
	for i, step := range []struct {
		spare    float64
		lag      time.Duration
		strained bool
	}{{0.3, 0, false}, {0.1, 0, true}, {0.3, 0, true}, {0.3, 0, false}, {0.3, time.Second, true}} {
		v := b.Judge(Reading{Now: time.Duration(i) * strainFor / 2, Fresh: true, Lag: step.lag, Cores: &cores.Use{Known: true, Spare: step.spare}})
		if v.Load.Strained != step.strained {
			t.Errorf("at %+v: %+v", step, v.Load)
		}
	}
}

func TestAStarvedNodeCutsItsShareEarlyOnlyIfItLosesGround(t *testing.T) {
	peers := []member.Load{{Known: true, Ready: true, Calm: true, Connections: 5000, KnowsSpare: true, Spare: 0.4}}
	for _, gain := range []time.Duration{-100 * time.Millisecond, 100 * time.Millisecond} {
		var b Balancer
		var v Verdict
		for i := range time.Duration(2 * starvedMeasures) {
			lag := time.Second - i*gain
			v = b.Judge(Reading{Now: i * MeasureEvery, Fresh: true, Lag: lag, MeanLag: lag, Connections: 5000, Peers: peers, Cores: &cores.Use{Known: true, Own: 1}})
		}
		if (v.Load.Cut > 0) != (gain < 0) {
			t.Errorf("gaining %v a second, it cuts %.2f", gain, v.Load.Cut)
		}
	}
}

func TestOnlyNodesWithAmpleCoresGoFarPastTheMean(t *testing.T) {
	for taken, farPast := range map[float64]bool{-0.3: false, -2: true} {
		f := newPeak(0, 6)
		for i, n := range f.nodes {
			n.machine.taken = []float64{taken, 1.2}[i%2]
		}
		f.run(3 * time.Minute)
		if got := f.nodes[0].connections; got < 14_500 || got > 15_800 != farPast {
			t.Errorf("with %.1f cores, a node has %d clients", machineCores-taken, got)
		}
	}
}

func TestANodeAsksForNobodyWhileItCollects(t *testing.T) {
	var b Balancer
	r := Reading{Fresh: true, Peers: []member.Load{{Known: true, Ready: true, Calm: true, Connections: 5000}}}
	b.Judge(r)
	for _, r.Collecting = range []bool{false, true, false} {
		r.Now += shortAfter
		if b.Judge(r).Load.Room == r.Collecting {
			t.Errorf("at %+v", r)
		}
	}
}
