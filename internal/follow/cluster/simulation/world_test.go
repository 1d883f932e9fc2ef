package simulation

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

type event struct {
	at    time.Duration
	order uint64
	on    *process
	run   func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// process is one run of a program. Its events wait while it is paused, and die with it.
type process struct {
	place  int // on the network
	dead   bool
	pauses int
	held   []func()
}

type world struct {
	rng    *rand.Rand
	now    time.Duration
	agenda agenda
	events uint64

	primary  *primary
	machines []*machine
	clients  []*client
	tally    tally
	operator operator
	// cuts counts the faults that stop packets from one place to another. The primary's place is last.
	cuts    map[[2]int]int
	latency time.Duration
	loss    float64
	// logBytes is each node's bound on its log, and largestBatch the most that any has appended at once.
	logBytes, largestBatch int64
	// doubts makes the policy change inside spans of doubt, and not at exact commits.
	doubts bool

	// synced is the furthest that each machine has ever had on disk, for each history.
	synced map[lsn.History][]lsn.Position
	// origins has the commit at which each history was copied.
	origins map[lsn.History]*commit
	// dialDelay is what it takes to open a connection for a peer's log.
	dialDelay time.Duration
	// idleAfter is each node's Config.IdleAfter, and idleBeats has the heartbeats that were made while the cluster was idle.
	idleAfter time.Duration
	idleBeats []entry.Beat
	// clamourUntil is when the nodes stop wanting proofs all the time.
	clamourUntil time.Duration
	// together is set while no node has left, or waited long enough, for another to go on alone.
	together  bool
	violation error
	// shared is held by the world while it runs, and by an engine's goroutine while it calls back.
	shared sync.Mutex
}

func newWorld(seed uint64, nodes int) *world {
	w := &world{
		rng: rand.New(rand.NewPCG(seed, 0)), cuts: map[[2]int]int{}, latency: ms, logBytes: 1 << 20,
		synced: map[lsn.History][]lsn.Position{}, origins: map[lsn.History]*commit{},
	}
	for place := range nodes {
		w.machines = append(w.machines, newMachine(w, place))
	}
	w.primary = newPrimary(w, nodes)
	return w
}

// between returns a random time from low to high.
func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rng.Int64N(int64(high-low)+1))
}

// after schedules work for a process, or for the world itself if that is nil.
func (w *world) after(delay time.Duration, on *process, run func()) {
	w.events++
	heap.Push(&w.agenda, event{w.now + delay, w.events, on, run})
}

func (w *world) every(period func() time.Duration, on *process, run func()) {
	w.after(period(), on, func() {
		run()
		w.every(period, on, run)
	})
}

// runUntil runs until a condition holds, a promise is broken or the time is up.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for deadline := w.now + limit; w.violation == nil && w.now < deadline; {
		if done() {
			return true
		}
		w.run(10 * ms)
	}
	return false
}

func (w *world) run(duration time.Duration) {
	end := w.now + duration
	for w.violation == nil && w.agenda[0].at <= end {
		e := heap.Pop(&w.agenda).(event)
		w.now = max(w.now+1, e.at) // No two events share a reading of the clock.
		switch {
		case e.on == nil || !e.on.dead && e.on.pauses == 0:
			e.run()
		case !e.on.dead:
			e.on.held = append(e.on.held, e.run)
		}
	}
	w.now = max(w.now, end)
}

func (w *world) resume(p *process) {
	if p.pauses--; p.pauses > 0 {
		return
	}
	w.rng.Shuffle(len(p.held), func(i, j int) { p.held[i], p.held[j] = p.held[j], p.held[i] })
	for _, run := range p.held {
		w.after(0, p, run)
	}
	p.held = nil
}

func (w *world) delay() time.Duration { return w.between(w.latency/10, w.latency) }

// post sends a message that may be lost or overtaken.
func (w *world) post(from int, to *process, run func()) {
	if w.cuts[[2]int{from, to.place}] == 0 && w.rng.Float64() >= w.loss {
		w.after(w.delay(), to, run)
	}
}

// transmit sends a message over a connection: it needs both directions, and waits for them.
func (w *world) transmit(from int, to *process, run func()) {
	switch {
	case to.dead:
	case w.cuts[[2]int{from, to.place}]+w.cuts[[2]int{to.place, from}] > 0 || w.rng.Float64() < w.loss/10:
		w.after(w.between(200*ms, 400*ms), nil, func() { w.transmit(from, to, run) })
	default:
		w.after(w.delay(), to, run)
	}
}

func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) logger(who string) *slog.Logger {
	if !*narrate {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String(who, w.now.Round(ms).String())
			}
			return a
		},
	}))
}
