package balance

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

func TestSharesFollowSpareCoresAndThenRest(t *testing.T) {
	for seed := range uint64(6) {
		f := newPeak(seed, []int{8, 5, 3}[seed%3])
		f.mustRest(t, 2*time.Minute)
		reader := f.nodes[0]
		reader.machine.taken += readerCost
		f.run(2 * time.Minute)
		if gap := f.nodes[1].spareCores() - reader.spareCores(); gap > 0.55 || gap < -0.2 || f.moves > 4000 {
			t.Errorf("seed %d: after %d moves, the reader has %.2f fewer cores to spare", seed, f.moves, gap)
		}
		settled := f.moves
		if f.run(5 * time.Minute); f.moves-settled > 1500 {
			t.Errorf("seed %d: %d more clients moved", seed, f.moves-settled)
		}
		reader.machine.taken -= readerCost
		if f.run(firstHold + time.Minute); reader.connections < 11_000 {
			t.Errorf("seed %d: with its cores back, the node has %d clients", seed, reader.connections)
		}
	}
}

func TestANodeThatLosesHalfOfItsCoresIsNeverStale(t *testing.T) {
	for seed := range uint64(4) {
		f := newPeak(2*seed, 12)
		f.run(30 * time.Second)
		f.nodes[0].machine.taken = 2
		f.run(150 * time.Second)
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

func TestANodeWhoseCoresHaveJustComeBackCutsNothing(t *testing.T) {
	f := newPeak(1, 5)
	for _, n := range f.nodes {
		n.machine.collectCost = 0
	}
	f.nodes[0].machine.taken = 0.7
	f.mustRest(t, (measures-outliers/2)*MeasureEvery)
	f.nodes[0].machine.taken = 0
	f.mustRest(t, time.Minute)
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
		if got := f.nodes[0].connections; got < 14_500 || got > 16_200 != farPast {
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

// onSharedHosts runs a fleet whose hosts each take up to about half a core, by turns, and up to two once in so many seconds.
func (f *fleet) onSharedHosts(seed uint64, length time.Duration, robbedEvery int) {
	rng := rand.New(rand.NewPCG(seed, 2))
	usual, robbed, robbedFor := make([]float64, len(f.nodes)), make([]float64, len(f.nodes)), make([]int, len(f.nodes))
	for range length / time.Second {
		for i, n := range f.nodes {
			if rng.IntN(30) == 0 {
				usual[i] = 0.6 * rng.Float64()
			}
			robbedFor[i]--
			if rng.IntN(robbedEvery) == 0 {
				robbed[i], robbedFor[i] = 0.8+1.2*rng.Float64(), 2+rng.IntN(60)
			} else if robbedFor[i] <= 0 {
				robbed[i] = 0
			}
			n.machine.taken = max(usual[i], robbed[i])
			if i == 0 {
				n.machine.taken += readerCost
			}
		}
		f.run(time.Second)
	}
}

// newTightPeak has a fifth of its cores to spare, on hosts that differ. Go's collector makes each node a second or two late.
func newTightPeak(seed uint64) *fleet {
	f := newPeak(2*seed+1, 20)
	for _, n := range f.nodes {
		more := 0.15 + 0.3*n.machine.rng.Float64()
		n.machine.cost = func(users int) float64 { return batchedCost(users) + more }
		n.machine.collectCost, n.machine.collectFor = 3, 2*time.Second
	}
	return f
}

func TestCollectionsAndHostsThatWaverMoveFewClients(t *testing.T) {
	const length = 5 * time.Minute
	f := newTightPeak(0)
	f.onSharedHosts(0, length, math.MaxInt)
	if advised := float64(f.moves+f.inVain) / length.Seconds(); advised > 100 {
		t.Errorf("%.0f clients a second were advised", advised)
	}
}

func TestWeightsDoNotSinkTogether(t *testing.T) {
	f := newTightPeak(1)
	f.onSharedHosts(2, 10*time.Minute, 900)
	var cuts []float64
	for _, n := range f.nodes {
		cuts = append(cuts, n.verdict.Load.Cut)
	}
	if slices.Sort(cuts); cuts[len(cuts)/2] > 0.3 {
		t.Errorf("the nodes have cut %.2f", cuts)
	}
}

func TestANodeThatIsLateAloneGivesUpClientsWhateverItsCores(t *testing.T) {
	for _, late := range []int{1, 4} {
		var b, other Balancer
		var cut float64
		peers := slices.Repeat([]member.Load{{Known: true, Ready: true, Calm: true, Connections: 5000}}, 3)
		for now := time.Duration(0); now < 15*time.Second; now += Every {
			r := Reading{Now: now, Fresh: true, Lag: time.Second / 2, MeanLag: time.Second / 2, Connections: 5000}
			if now%MeasureEvery == 0 {
				r.Cores = &cores.Use{Known: true, Own: 0.3, Spare: 0.6}
			}
			delay := other.Judge(r).Load.Delay
			for i := range late - 1 {
				peers[i].Delay = delay
			}
			r.Peers = peers
			cut = b.Judge(r).Load.Cut
		}
		if (cut > 0) != (late == 1) {
			t.Errorf("with %d of 4 nodes late, it cuts %.2f", late, cut)
		}
	}
}
