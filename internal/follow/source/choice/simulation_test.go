package choice

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

var seeds = flag.Uint64("seeds", 2000, "how many worlds to simulate")

const stepsPerSeed = 300

// machine is one host's server.
type machine struct {
	host   string
	up     bool
	run    uint64
	branch lsn.Branch
	// upstream is nil unless the server is a standby. It streams for as long as that has the same data.
	upstream *data
	data     *data
}

// data is one line of writes. A promotion or a copy starts another.
type data struct {
	end   lsn.Position
	forks map[uint64]lsn.Position
	// shutdown is the position of the last clean stop in this log, and stops has that for each fork that came right after it.
	shutdown lsn.Position
	stops    map[uint64]lsn.Position
	// era is zero unless the application has written here, and is then higher for each later primary.
	era int
}

type simulatedNode struct {
	record lsn.Timeline
	cut    map[string]bool
	// reads is the server of its stream, if it has one.
	reads Server
	// namedEra is the last primary's that the operator has named to this node.
	namedEra int
	// chosenAt is how far the log of its recorded server went when it last chose that.
	chosenAt lsn.Position
}

// world knows which server the application uses, as no node does.
type world struct {
	t        *testing.T
	random   *rand.Rand
	rule     Rule
	machines []*machine
	nodes    []*simulatedNode
	primary  *machine
	clock    uint64
	story    []string
	counts   map[string]int
}

func pick[T any](w *world, among []T) T { return among[w.random.IntN(len(among))] }

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf(format, args...))
}

func (w *world) fail(format string, args ...any) {
	w.t.Fatalf("%s\n%s", strings.Join(w.story, "\n"), fmt.Sprintf(format, args...))
}

func (w *world) start(m *machine) {
	fenced := w.rule.Fenced && m.upstream == nil && m != w.primary
	if !m.up && !fenced {
		w.clock++
		m.up, m.run = true, w.clock
		w.tell("%s starts", m.host)
	}
}

func (w *world) streams(m *machine) bool {
	return m.up && slices.ContainsFunc(w.machines, func(from *machine) bool { return from.up && from.data == m.upstream })
}

func (w *world) write() {
	for _, m := range w.machines {
		if m.up && m.upstream == nil {
			m.data.end++
		}
	}
	for _, m := range w.machines {
		if w.streams(m) {
			m.data.end = m.upstream.end
		}
	}
}

func (w *world) stop(m *machine, clean bool) {
	if !m.up {
		return
	}
	w.write()
	w.tell("%s stops, cleanly: %t", m.host, clean)
	for _, standby := range w.machines {
		if clean && standby.upstream == m.data && w.streams(standby) {
			standby.data.shutdown = m.data.end
		}
	}
	m.up = false
	for _, n := range w.nodes {
		if n.reads.Run == m.run && clean && !n.cut[m.host] {
			n.record = Ended(n.record, n.reads, m.data.end)
		}
	}
}

func (w *world) promote(m *machine, forReal bool) {
	if !m.up || m.upstream == nil {
		return
	}
	if forReal && w.rule.Fenced {
		w.stop(w.primary, false)
	}
	w.write()
	m.data.forks[m.branch.Number] = m.data.end
	if m.data.shutdown == m.data.end {
		m.data.stops = map[uint64]lsn.Position{m.branch.Number: m.data.end}
	}
	m.upstream = nil
	m.branch.Number++
	w.tell("%s is promoted to %d, for real: %t", m.host, m.branch.Number, forReal)
	if forReal {
		m.data.era, w.primary = w.primary.data.era+1, m
	}
	w.write()
}

// rebuild makes a server a standby of the primary, or a copy by a dump.
func (w *world) rebuild(m *machine, dump bool) {
	if m == w.primary || !w.primary.up {
		return
	}
	w.tell("%s is rebuilt, by a dump: %t", m.host, dump)
	from := w.primary.data
	m.up, m.branch, m.upstream, m.data = false, w.primary.branch, from, &data{end: from.end, forks: maps.Clone(from.forks)}
	if dump {
		m.branch.Number, m.branch.System, m.upstream, m.data.forks = 1, w.clock+100, nil, map[uint64]lsn.Position{}
	}
	w.start(m)
}

func (w *world) survey(n *simulatedNode) (seen []Server) {
	for _, m := range w.machines {
		s := Server{Host: m.host}
		if m.up && !n.cut[m.host] {
			s.State, s.Branch, s.Run, s.Position = Writable, m.branch, m.run, m.data.end+1
		}
		if s.State == Writable && m.upstream != nil {
			s.State, s.Streams = Standby, w.streams(m)
		}
		if NeedsFork(n.record, s) {
			s.Fork, s.StoppedAt = m.data.forks[n.record.Number], m.data.stops[n.record.Number]
		}
		seen = append(seen, s)
	}
	return seen
}

// choose judges the node's choice by what only the world knows.
func (w *world) choose(n *simulatedNode) *machine {
	before := n.record
	chosen, next, err := w.rule.Choose(before, w.survey(n))
	n.record, n.reads = next, chosen
	w.tell("node %d chooses %q (%v): %+v", slices.Index(w.nodes, n), chosen.Host, err, next)
	if before.Replaces(next) {
		w.fail("the record goes back")
	}
	if err != nil {
		w.counts["stale"]++
		return nil
	}
	m := w.machines[slices.Index(w.rule.Hosts, chosen.Host)]
	moves := before.Host != m.host || before.Branch != m.branch
	// A node whose last news is a clean stop cannot tell a drill from a switchover.
	likeSwitchover := before.EndedAt != 0 && m.data.forks[before.Number] >= before.EndedAt ||
		before.SeenAt != 0 && m.data.stops[before.Number] >= max(before.SeenAt, n.chosenAt+1)
	n.chosenAt = m.data.end
	switch {
	case m == w.primary:
		w.counts["right"]++
		if likeSwitchover {
			w.counts["switchover"]++
		}
	case w.primary.up && !n.cut[w.primary.host]:
		w.fail("it can reach the primary, %s", w.primary.host)
	case m.data.era == 0 && moves && !likeSwitchover:
		w.fail("the application never used that server")
	case m.data.era != 0 && m.data.era < n.namedEra:
		w.fail("the operator has named a later primary to it")
	default:
		w.counts["excused"]++
	}
	return m
}

func (w *world) name(n *simulatedNode) {
	seen := w.survey(n)
	if named := seen[slices.Index(w.machines, w.primary)]; named.State == Writable {
		w.clock, n.chosenAt = w.clock+1, 0
		n.record, n.namedEra = w.rule.Name(n.record, seen, named, w.clock*stepsPerSeed), w.primary.data.era
		w.tell("node %d is told to follow %s", slices.Index(w.nodes, n), named.Host)
	}
}

func (w *world) gossip(from, to *simulatedNode) {
	if w.rule.Accepts(to.record, from.record) {
		if from.record.Host != to.record.Host || from.record.Branch != to.record.Branch {
			to.chosenAt = 0
		}
		to.record = Merged(from.record, to.record)
		w.tell("node %d hears node %d", slices.Index(w.nodes, to), slices.Index(w.nodes, from))
	}
	if !w.rule.Holds(to.record, to.reads) {
		to.reads = Server{}
	}
}

func (w *world) step() {
	m, n := pick(w, w.machines), pick(w, w.nodes)
	switch roll := w.random.IntN(100); {
	case roll < 30:
		w.choose(n)
	case roll < 48:
		w.gossip(pick(w, w.nodes), n)
	case roll < 58:
		w.start(m)
	case roll < 66:
		w.stop(m, roll%4 != 0)
	case roll < 74:
		w.promote(m, w.rule.Fenced || roll%2 == 0)
	case roll < 86:
		w.rebuild(m, false)
	case roll < 87 && !w.rule.Fenced:
		w.rebuild(m, true)
	case roll < 94:
		n.cut[m.host] = roll%3 == 0
		w.tell("node %d is cut off from %s: %t", slices.Index(w.nodes, n), m.host, n.cut[m.host])
	case roll < 98:
		w.name(n)
	case roll < 99:
		*n = simulatedNode{cut: n.cut}
		w.tell("node %d loses its disk", slices.Index(w.nodes, n))
	}
}

// settle requires that one command brings every node to the primary, whatever the other hosts do.
func (w *world) settle() {
	w.start(w.primary)
	for _, n := range w.nodes {
		clear(n.cut)
	}
	told := pick(w, w.nodes)
	w.name(told)
	for _, n := range w.nodes {
		w.gossip(told, n)
		if w.choose(n) != w.primary {
			w.fail("the command has not settled it")
		}
	}
}

func TestSimulation(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seeds {
		w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts, story: []string{fmt.Sprint("seed ", seed)}}
		w.rule = Rule{Hosts: []string{"a", "b", "c"}[:2+seed%2], Fenced: seed%8 < 2}
		for _, host := range w.rule.Hosts {
			w.machines = append(w.machines, &machine{host: host})
			w.nodes = append(w.nodes, &simulatedNode{cut: map[string]bool{}})
		}
		w.primary = w.machines[0]
		w.primary.branch, w.primary.data = on(1), &data{era: 1, forks: map[uint64]lsn.Position{}}
		w.start(w.primary)
		for _, m := range w.machines {
			w.rebuild(m, false)
		}
		for range stepsPerSeed {
			w.step()
		}
		w.settle()
	}
	t.Log(counts)
	for _, outcome := range []string{"right", "stale", "switchover", "excused"} {
		if counts[outcome] == 0 {
			t.Errorf("no choice was %s", outcome)
		}
	}
}
