package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// A fault does some harm, and returns what undoes it.
type fault struct {
	name  string
	begin func(w *world, victim *machine) (undo func())
}

func (w *world) reader() *machine {
	for _, m := range w.machines {
		if !m.node.dead && m.node.pauses == 0 && m.node.member.View().Role == member.RoleReader {
			return m
		}
	}
	return nil
}

// slotAge is the age of the oldest commit that a slot keeps.
func (w *world) slotAge() (age time.Duration) {
	for _, confirmed := range w.primary.slots {
		age = max(age, w.now-w.primary.head().at(confirmed).madeAt)
	}
	return age
}

func (w *world) cut(from, to []int) (undo func()) {
	change := func(by int) {
		for _, a := range from {
			for _, b := range to {
				w.cuts[[2]int{a, b}] += by
			}
		}
	}
	change(1)
	return func() { change(-1) }
}

func (w *world) sever(a, b []int) (undo func()) {
	there, back := w.cut(a, b), w.cut(b, a)
	return func() { there(); back() }
}

func (w *world) others(places ...int) (rest []int) {
	for _, m := range w.machines {
		if !slices.Contains(places, m.place) {
			rest = append(rest, m.place)
		}
	}
	return rest
}

func (w *world) pause(p *process) (undo func()) {
	p.pauses++
	return func() { w.resume(p) }
}

var (
	kill     = fault{"kill", func(_ *world, m *machine) func() { m.kill(); return m.start }}
	powerCut = fault{"power cut", func(_ *world, m *machine) func() { m.cutPower(); return m.start }}
	pause    = fault{"pause", func(w *world, m *machine) func() { return w.pause(m.node.process) }}
	stop     = fault{"clean stop", func(w *world, m *machine) func() {
		if n := m.node; !n.dead {
			w.after(0, n.process, func() { w.together = false; n.member.Leave(); m.kill() })
		}
		return m.start
	}}
	cutFromPrimary = fault{"cut from the primary", func(w *world, m *machine) func() {
		return w.sever([]int{m.place}, []int{w.primary.place})
	}}
	cutFromPeers = fault{"cut from peers", func(w *world, m *machine) func() { return w.sever([]int{m.place}, w.others(m.place)) }}
	mute         = fault{"peers cannot hear it", func(w *world, m *machine) func() { return w.cut([]int{m.place}, w.others(m.place)) }}
	deaf         = fault{"it cannot hear peers", func(w *world, m *machine) func() { return w.cut(w.others(m.place), []int{m.place}) }}
	slowDisk     = fault{"slow disk", func(_ *world, m *machine) func() { m.slowDisk++; return func() { m.slowDisk-- } }}
	stalledDisk  = fault{"stalled disk", func(_ *world, m *machine) func() { m.stalled = true; return func() { m.stalled = false } }}
	starved      = fault{"it gets no log from the primary", func(_ *world, m *machine) func() { m.starved = true; return func() { m.starved = false } }}
	slowTables   = fault{"slow tables", func(_ *world, m *machine) func() { m.slowTables++; return func() { m.slowTables-- } }}
	emptyDisk    = fault{"empty disk", func(_ *world, m *machine) func() {
		m.kill()
		m.disk, m.notes = vfs.NewMemory(), notes{}
		return m.start
	}}
	oldDisk = fault{"old disk", func(_ *world, m *machine) func() {
		backup, notes := m.disk.Clone(), m.notes
		return func() { m.kill(); m.disk, m.notes = backup, notes; m.start() }
	}}
	killAll = fault{"kill all", func(w *world, _ *machine) func() {
		for _, m := range w.machines {
			m.cutPower()
		}
		return func() {
			for _, m := range w.machines {
				w.after(w.between(0, 3*second), nil, m.start)
			}
		}
	}}
	loseSlot = fault{"the slot is dropped", func(w *world, _ *machine) func() {
		w.primary.disconnect(func(*session) bool { return true })
		clear(w.primary.slots)
		return func() {}
	}}
	restorePrimary = fault{"the primary is restored", func(w *world, _ *machine) func() {
		backup := w.primary.backup()
		return func() {
			w.primary.crash()
			w.primary.database = backup
			w.primary.restart()
			w.noteLease()
		}
	}}
)

// mild faults lose nothing that was synced, so they must never cost a new copy.
var mild = []fault{
	kill, powerCut, pause, stop, cutFromPrimary, cutFromPeers, mute, deaf, slowDisk, slowTables, killAll,
	{"power cut in the middle of a write", func(w *world, m *machine) func() {
		m.disk.FailAfter(w.rng.IntN(30))
		return func() { m.cutPower(); m.start() }
	}},
	{"full disk", func(w *world, m *machine) func() {
		disk := m.disk
		disk.SetCapacity(w.rng.Int64N(w.logBytes))
		return func() { disk.SetCapacity(math.MaxInt64); m.start() }
	}},
	{"partition", func(w *world, _ *machine) func() {
		places := w.rng.Perm(len(w.machines) + 1)
		split := w.rng.IntN(len(places))
		return w.sever(places[:split], places[split:])
	}},
	{"one link is cut one way", func(w *world, m *machine) func() {
		return w.cut([]int{m.place}, []int{w.rng.IntN(len(w.machines))})
	}},
	{"bad network", func(w *world, _ *machine) func() {
		w.latency, w.loss = w.between(ms, 300*ms), w.rng.Float64()/3
		return func() { w.latency, w.loss = ms, 0 }
	}},
	{"the primary crashes", func(w *world, _ *machine) func() {
		w.primary.crash()
		return func() {
			if w.primary.dead {
				w.primary.restart()
			}
		}
	}},
	{"a large transaction", func(w *world, _ *machine) func() {
		w.primary.decodingUntil = math.MaxInt64
		return func() { w.primary.decodingUntil = 0 }
	}},
	{"the primary pauses", func(w *world, _ *machine) func() { return w.pause(w.primary.process) }},
}

// harsh faults may cost a new copy, and still never a wrong answer.
var harsh = []fault{
	emptyDisk, loseSlot, restorePrimary, restorePrimary, restorePrimary,
	{"a disk from another database", func(w *world, m *machine) func() {
		undo := emptyDisk.begin(w, m)
		if _, err := m.copy(lsn.History(w.rng.Uint64()), firstCommit(1<<40, "foreign")); err != nil {
			w.violate("cannot make a disk: %v", err)
		}
		return undo
	}},
	oldDisk,
}

// torment begins faults at random for some time. Each lasts up to longest, and all are over when it returns.
func (w *world) torment(faults []fault, duration, longest time.Duration) {
	logger, gap := w.logger("fault"), w.between(200*ms, 6*second)
	for end := w.now + duration; w.now < end && w.violation == nil; w.run(min(w.between(0, gap), end-w.now)) {
		f, victim := faults[w.rng.IntN(len(faults))], w.machines[w.rng.IntN(len(w.machines))]
		if reader := w.reader(); reader != nil && w.rng.IntN(2) == 0 {
			victim = reader
		}
		logger.Info("begin: "+f.name, "victim", victim.address)
		undo := f.begin(w, victim)
		w.after(min(w.between(0, longest>>w.rng.IntN(6)), end-w.now), nil, func() {
			logger.Info("end: "+f.name, "victim", victim.address)
			undo()
		})
	}
	w.run(ms)
}
