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

// model is a node whose deliveries fall behind while it has more clients than it can carry.
type model struct {
	Balancer
	connections, capacity int
	lag                   time.Duration
	keyless, stopping     bool
	// earlier makes it tell its peers only what a release before grants did.
	earlier bool
	verdict Verdict
	// machine, if set, decides the lag in place of capacity.
	machine *machine
	// passedOver has the time of advice for each client that is still here, and gets no more for now.
	passedOver []time.Duration
	looking    int
}

// fleet has clients that follow advice within half a second, if the other node's pong then suits them.
type fleet struct {
	nodes []*model
	rng   *rand.Rand
	now   time.Duration
	// advised has them by the time of their pong.
	advised       map[time.Duration][]advised
	moves, inVain int
	// lateSeconds and allSeconds are those of all users, who are late by over a second.
	lateSeconds, allSeconds float64
}

type advised struct {
	at       time.Duration
	from, to *model
}

func newFleet(connections ...int) *fleet {
	f := &fleet{rng: rand.New(rand.NewPCG(1, 1)), advised: map[time.Duration][]advised{}}
	for i, count := range connections {
		f.nodes = append(f.nodes, &model{Balancer: f.newBalancer(protocol.Name(i)), connections: count, capacity: 20_000})
	}
	return f
}

func (f *fleet) newBalancer(name protocol.Name) Balancer {
	return Balancer{Name: name, History: time.Minute, DrainTime: 10 * time.Second}
}

func (f *fleet) run(length time.Duration) {
	for end := f.now + length; f.now < end; f.now += Every {
		var loads []member.Load
		for _, n := range f.nodes {
			loads = append(loads, n.told())
		}
		for i, n := range f.nodes {
			n.verdict = n.Judge(n.read(f.now, slices.Delete(slices.Clone(loads), i, i+1)))
			f.advise(n)
			f.allSeconds += float64(n.connections) * Every.Seconds()
			if n.lag > time.Second {
				f.lateSeconds += float64(n.connections) * Every.Seconds()
			}
		}
		for _, a := range f.advised[f.now] {
			f.look(a)
		}
		delete(f.advised, f.now)
	}
}

func (n *model) told() member.Load {
	load := n.verdict.Load
	if n.earlier {
		return member.Load{Known: load.Known, Name: load.Name, Connections: load.Connections, Ready: load.Ready, Calm: load.Calm, Room: load.Room, Stopping: load.Stopping}
	}
	return load
}

func (n *model) read(now time.Duration, peers []member.Load) Reading {
	r := Reading{Now: now, Fresh: !n.stopping, Stopping: n.stopping, Advisable: n.connections, Connections: n.connections, Keyless: n.keyless, Peers: peers, Majority: true}
	if n.machine != nil {
		n.lag, r.Cores = n.machine.work(now, n.connections)
		r.Wait, r.Full, r.Collecting = n.machine.wait(now), n.connections >= nearlyFull, n.machine.isGentle && n.machine.collects(now)
	} else {
		n.lag = max(n.lag+Every*time.Duration(n.connections-n.capacity)/time.Duration(n.capacity), 0)
	}
	r.Lag, r.MeanLag, r.Owed = n.lag, n.lag, n.lag.Milliseconds()
	return r
}

func (f *fleet) advise(n *model) {
	gap := 20 * time.Second
	if n.stopping {
		gap = time.Second
	}
	n.passedOver = slices.DeleteFunc(n.passedOver, func(at time.Duration) bool { return f.now-at > gap })
	if n.verdict.Hold && n.lag > n.History*3/4 {
		return
	}
	for _, advice := range n.verdict.Advice[:min(len(n.verdict.Advice), max(n.connections-n.looking-len(n.passedOver), 0))] {
		due := f.now + Every*time.Duration(1+f.rng.IntN(10))
		f.advised[due] = append(f.advised[due], advised{f.now, n, f.nodes[advice.To]})
		n.looking++
	}
}

func (f *fleet) look(a advised) {
	if a.from.looking == 0 { // That node has restarted.
		return
	}
	a.from.looking--
	if !a.to.verdict.Load.Ready || a.to.verdict.Standing&protocol.Room == 0 && a.from.lag <= protocol.StaleAfter {
		a.from.passedOver = append(a.from.passedOver, a.at)
		f.inVain++
		return
	}
	a.from.connections--
	f.arrive(a.to)
	f.moves++
}

func (f *fleet) arrive(n *model) {
	n.connections++
	if n.machine != nil {
		n.machine.resumes = append(n.machine.resumes, f.now)
	}
}

// restart deals out the clients that a node still has at random, and empties it.
func (f *fleet) restart(n *model) {
	others := slices.DeleteFunc(slices.Clone(f.nodes), func(other *model) bool { return other == n })
	for range n.connections {
		f.arrive(others[f.rng.IntN(len(others))])
	}
	*n = model{Balancer: f.newBalancer(n.Name), capacity: n.capacity, machine: n.machine, earlier: n.earlier}
}

func (f *fleet) mustRest(t *testing.T, length time.Duration) {
	t.Helper()
	moves := f.moves
	if f.run(length); f.moves != moves {
		t.Errorf("%d more clients moved", f.moves-moves)
	}
}

// The costs are those of the peak, in cores or core-seconds: see journal/where-the-time-goes.md.
const (
	machineCores, fixedCost, userCost = 4, 0.7, 2.0 / 12_500
	readerCost, moveCost              = 0.6, 0.003
	nearlyFull                        = 18_050
)

func evenCost(users int) float64 { return fixedCost + userCost*float64(users) }

// batchedCost is that of a node whose writes get larger as it gets busier.
func batchedCost(users int) float64 { return 1.15 + 1.45*math.Sqrt(float64(users)/12_500) }

// machine is what a node runs on. Its load wavers, and it has collections and large transactions. Resumes get the
// cores that deliveries leave, and at least a quarter.
type machine struct {
	rng *rand.Rand
	// taken is what the host or the reader's work takes, and ownShare the part of the rest that is the node's own.
	taken, ownShare float64
	cost            func(users int) float64
	resumeCost      float64
	// A collection of 12,500 users takes collectCost for collectFor, once in collectEvery, from phase.
	collectCost                     float64
	collectFor, collectEvery, phase time.Duration
	isGentle                        bool
	waver, backlog, used            float64
	// resumes has when each that waits arrived, and resumed the work done for the first.
	resumes                 []time.Duration
	resumed                 float64
	longestLag, longestWait time.Duration
}

func (m *machine) collects(now time.Duration) bool {
	return (now+m.phase)%m.collectEvery < m.collectFor
}

func (m *machine) work(now time.Duration, connections int) (lag time.Duration, measured *cores.Use) {
	demand := m.cost(connections-len(m.resumes)) * (1 + m.waver)
	if m.collects(now) {
		demand += m.collectCost * float64(connections) / 12_500
	}
	if now%(20*time.Second) < 200*time.Millisecond {
		demand += 2
	}
	had := machineCores - m.taken
	step, asked := had*Every.Seconds(), m.resumeCost*float64(len(m.resumes))-m.resumed
	m.backlog += demand * Every.Seconds()
	resumed := min(asked, max(step/4, step-m.backlog))
	done := min(m.backlog, step-resumed)
	m.backlog, m.used = m.backlog-done, m.used+done+resumed
	for m.resumed += resumed; len(m.resumes) > 0 && m.resumed >= m.resumeCost*0.999; m.resumed -= m.resumeCost {
		m.resumes = m.resumes[1:]
	}
	if (now+m.phase)%MeasureEvery == 0 {
		measured = &cores.Use{Known: true, Own: m.ownShare * m.used / machineCores, Spare: max(had-m.used, 0) / machineCores}
		m.used, m.waver = 0, 0.05*m.rng.NormFloat64()
	}
	lag = time.Duration(m.backlog / demand * float64(time.Second))
	m.longestLag, m.longestWait = max(m.longestLag, lag), max(m.longestWait, m.wait(now))
	return lag, measured
}

func (m *machine) wait(now time.Duration) time.Duration {
	if len(m.resumes) == 0 {
		return 0
	}
	return now - m.resumes[0]
}

// newPeak has the gentle collector for even seeds, and Go's for the others.
func newPeak(seed uint64, nodes int) *fleet {
	f, rng := newFleet(slices.Repeat([]int{12_500}, nodes)...), rand.New(rand.NewPCG(seed, 0))
	for _, n := range f.nodes {
		n.machine = &machine{rng: rng, ownShare: 0.6, cost: evenCost, resumeCost: moveCost, taken: 0.1 * rng.Float64(), phase: Every * time.Duration(rng.IntN(2000))}
		if m := n.machine; seed%2 == 0 {
			m.collectCost, m.collectFor, m.collectEvery, m.isGentle = 0.6, 3*time.Second, 48*time.Second, true
		} else {
			m.collectCost, m.collectFor, m.collectEvery = 1.7, 1600*time.Millisecond, 85*time.Second
		}
	}
	return f
}

func (n *model) spareCores() float64 {
	return machineCores - n.machine.taken - n.machine.cost(n.connections)
}

// longest gives the worst delay of a delivery and of a resume so far.
func (f *fleet) longest() (lag, wait time.Duration) {
	for _, n := range f.nodes {
		lag, wait = max(lag, n.machine.longestLag), max(wait, n.machine.longestWait)
	}
	return lag, wait
}
