package simulation

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/live/engine"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// machine outlives the nodes that run on it.
type machine struct {
	w       *world
	place   int
	address string
	join    []string
	disk    *vfs.Memory
	node    *node
	// dark is set while the machine has no power, and so refuses nothing.
	dark bool
	// proxied is set if something else listens at its address, and so refuses nothing either.
	proxied bool
	zone    string
	// unready keeps its node from being ready for clients.
	unready bool
	// strained and cut are what its node says of its cores.
	strained bool
	cut      float64
	// crowded leaves its node a third of a core, which is too little to read the primary's log.
	crowded bool
	// serving has its node say that it has a client.
	serving bool
	// slowDisk and slowTables count the faults that delay syncing and applying.
	slowDisk, slowTables int
	// stalled is set while no sync returns, and starved while its streams from the primary bring nothing.
	stalled, starved bool
	// slowRelay makes what the node relays slower than the log grows, slowIntake what peers relay to it, and slowStream what the primary sends it.
	slowRelay, slowIntake, slowStream bool
	// distance is added to each call to the primary, and many times over to opening a stream.
	distance time.Duration
	// warmUp is how long its node must have polled before its session has watched the roles.
	warmUp time.Duration
	// costly has the node's stream be amid a large transaction.
	costly bool
	// excused is set once a peer may have had reason not to wait for the node: its port was closed, it could take no log, or it left the lease alone.
	excused bool
	// notes are on the disk beside the replica, and secret is the cluster's.
	notes  notes
	secret string
	// stranger has its nodes find a copy of the database, in which the lease is another node's.
	stranger bool
}

func newMachine(w *world, place int) *machine {
	m := &machine{w: w, place: place, address: fmt.Sprintf("n%02d", place), disk: vfs.NewMemory()}
	m.node = &node{process: &process{place: place, dead: true}}
	return m
}

func (w *world) machine(address string) *machine {
	return w.machines[int(address[1]-'0')*10+int(address[2]-'0')]
}

// node is the simulated member.Host.
type node struct {
	*process
	w       *world
	machine *machine
	bornAt  time.Duration
	member  *member.Member
	engine  *engine.Engine // nil in a world without clients
	served  *holding       // the engine keeps it while the node fetches or copies another
	held    *holding
	feed    *feed
	control *session
	evicted bool
	// calling is set while a call to the database is under way.
	calling bool
	// Its calls have been answered without a break from warmFrom to answeredAt.
	warmFrom, answeredAt time.Duration
	// unheard loses the node's statuses, while its other connections work.
	unheard bool
	// excusedUntil has the peers of which this process was told that they are of no use.
	excusedUntil map[string]time.Duration
	usefulAt     map[string]time.Duration
	proofs       []chain.Proof
	noting
	// wanted is the instant that the engine has just asked to have proved, and wakes counts the member's alarms.
	wanted   time.Duration
	wakes    int
	finished []func() // run when the node dies, to break its connections
}

// holding is a replica in use.
type holding struct {
	*replica.Replica
	tables *store.Store
	cursor *replica.Cursor
	// loaded is the position of the checkpoint that the tables began with.
	loaded lsn.Position
	// head is the last commit appended, and applied the last in the tables.
	head, applied *commit
	appliedAt     time.Duration
	// arrivedAt has when each commit was applied, from the first client on. It is nil until then.
	arrivedAt map[*commit]time.Duration
	applying  bool
	waiters   []func()
}

func (m *machine) options() replica.Options {
	return replica.Options{MaxLogBytes: m.w.logBytes, Store: store.Options{Retain: retain, ShareCatalogs: true}, Images: fakeImages{}}
}

func (m *machine) start() {
	if !m.node.dead {
		return
	}
	w := m.w
	n := &node{process: &process{place: m.place}, w: w, machine: m, bornAt: w.now, feed: &feed{}, usefulAt: map[string]time.Duration{}}
	m.node, m.dark = n, false
	if len(w.clients) > 0 {
		n.engine = n.newEngine()
	}
	config := member.Config{Address: m.address, Join: m.join, Zone: m.zone, Rand: rand.New(rand.NewPCG(w.rng.Uint64(), 0)), Logger: w.logger(m.address)}
	config.IdleAfter = w.idleAfter
	held, err := replica.Open(m.disk, m.options())
	if err == nil {
		config.History = held.History()
		config.Head, _ = held.Head()
		n.hold(held)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.diskFailed(err)
		return
	}
	config.Memory, config.OtherSecret = n.loadNotes()
	config.LeastFormat = leastFormat
	n.member = member.New(config, n)
	n.control = &session{node: n, connections: 1, end: func() { n.evicted = true }}
	w.every(func() time.Duration { return member.TickEvery }, n.process, func() {
		load := member.Load{Known: true, Ready: n.fresh() && !m.unready, Serving: m.serving, Strained: m.strained, Cut: m.cut, KnowsSpare: true, Spare: 0.5, Cores: 1}
		if m.crowded {
			load.Spare, load.Cores = 0, 0.3
		}
		n.member.SetLoad(load)
		n.member.Tick(n.clock())
		n.keepNotes()
	})
	w.every(func() time.Duration { return w.between(50*ms, 150*ms) << (5 * min(m.slowDisk, 1)) }, n.process, n.sync)
}

// clock has a different origin on each node, so mixing up two clocks shows.
func (n *node) clock() time.Duration { return n.w.now - n.bornAt }

func (n *node) die() {
	n.dead = true
	n.useEngine((*engine.Engine).Close)
}

// kill ends the process. The kernel closes its sockets, and keeps its unsynced writes.
func (m *machine) kill() {
	if n := m.node; !n.dead {
		n.die()
		m.w.primary.disconnect(func(s *session) bool { return s.node == n })
		for _, finish := range n.finished {
			finish()
		}
	}
}

func (m *machine) cutPower() {
	m.node.die()
	m.dark = true
	m.disk = m.disk.PowerCut(m.w.rng)
}

func (n *node) diskFailed(err error) {
	switch {
	case errors.Is(err, vfs.ErrPowerCut):
		n.machine.cutPower()
	case errors.Is(err, syscall.ENOSPC):
		n.machine.kill()
	default:
		n.w.violate("%s cannot use its disk: %v", n.machine.address, err)
	}
}

func (n *node) hold(held *replica.Replica) {
	h := &holding{Replica: held}
	tables, err := held.Load(quiet)
	if err != nil {
		n.diskFailed(err)
		return
	}
	head, _ := held.Head()
	h.tables, h.cursor, h.head = tables, held.Cursor(tables.Head()), n.w.commitAt(held.History(), head)
	h.applied, h.loaded = h.head.at(tables.Head()), tables.Head()
	n.held, n.served = h, h
	n.useEngine(func(e *engine.Engine) { e.Install(held.History(), tables) })
	n.checkTables()
	n.noteSynced()
	n.applySoon()
}

func quiet(int) error { return nil }

func (n *node) sync() {
	h := n.held
	if h == nil || n.machine.stalled {
		return
	}
	err := h.Sync()
	if err == nil {
		n.noteSynced()
		_, err = h.Maintain(h.tables, quiet)
	}
	if err != nil {
		n.diskFailed(err)
		return
	}
	n.checkLogSize()
}

func (n *node) applySoon() {
	h := n.held
	if h.applying {
		return
	}
	h.applying = true
	n.w.after(n.w.between(0, ms)+time.Duration(n.machine.slowTables)*2*second, n.process, func() {
		h.applying = false
		for more := n.held == h; more; {
			more = n.apply()
		}
	})
}

func (n *node) apply() (more bool) {
	h := n.held
	batches, _, err := h.cursor.Next()
	if err == nil && len(batches) == 0 {
		return false
	}
	commits, applyErr := new(replica.Applier).Apply(h.tables, batches)
	if err = errors.Join(err, applyErr); err != nil {
		n.w.violate("%s cannot apply its log: %v", n.machine.address, err)
		return false
	}
	for _, c := range commits {
		h.applied, h.appliedAt = n.w.primary.byMicros[c.CommitMicros], n.w.now
		if h.arrivedAt != nil {
			h.arrivedAt[h.applied] = n.w.now
		}
	}
	n.checkTables()
	n.useEngine(func(e *engine.Engine) { e.Advance(commits) })
	return true
}

func (n *node) Append(batch *chain.Batch) {
	h := n.held
	n.checkBatch(batch)
	h.Append(batch)
	for _, wake := range h.waiters {
		n.w.after(0, n.process, wake)
	}
	h.waiters = nil
	n.applySoon()
}

func (n *node) Prove(proof chain.Proof) {
	n.checkProof(proof)
	n.proofs = append(n.proofs, proof)
	if n.engine != nil {
		n.w.after(0, n.process, func() { n.useEngine((*engine.Engine).Proved) })
	}
}

// fresh is what makes a real node ready.
func (n *node) fresh() bool {
	if n.dead || n.held == nil || n.clock()-n.informed.AsOf >= member.InformedFor {
		return false
	}
	for i := len(n.proofs) - 1; i >= 0 && n.clock()-n.proofs[i].At < second; i-- {
		if n.proofs[i].History == n.held.History() && n.proofs[i].Position <= n.held.applied.Position {
			return true
		}
	}
	return false
}

func (n *node) Disk() (disk member.Disk) {
	if n.held != nil {
		disk.Start, disk.Durable = n.held.Bounds()
		disk.Backlogged = n.held.Backlogged()
	}
	if n.machine.stalled {
		disk.Call = 1
	}
	disk.Choked = n.machine.slowStream && n.feed.Kind == member.Stream
	disk.Costly = n.machine.costly && n.feed.Kind == member.Stream
	n.machine.excused = n.machine.excused || disk.Backlogged || n.machine.stalled
	return disk
}

func (n *node) Send(to string, status member.Status) {
	if n.unheard {
		return
	}
	n.addNotes(&status)
	target := n.w.machine(to)
	if peer := target.node; !peer.dead {
		n.w.post(n.place, peer.process, func() {
			peer.noteExcuse(status.From, status.Disk.Stalled || status.Disk.Backlogged)
			peer.noteDurable(status)
			peer.member.Receive(peer.clock(), status)
		})
	} else if !target.dark && !target.proxied {
		target.excused = true
		n.w.post(target.place, n.process, func() { n.noteExcuse(to, true); n.member.Gone(to) })
	}
}

func (n *node) Redial(string) {}

// Stop is right only for a node that has never had any data and cannot reach the database.
func (n *node) Stop(err error) {
	if n.held != nil || len(n.proofs) > 0 {
		n.w.violate("%s stopped: %v", n.machine.address, err)
	}
	n.w.after(0, n.process, n.machine.kill)
}

func (n *node) Call(call member.Call) {
	n.checkDesertion(call)
	w, p, answered := n.w, n.w.primary, false
	n.calling = true
	if call.Idle {
		w.idleBeats = append(w.idleBeats, call.Beat)
	}
	answer := func(row member.Row, err error) {
		if answered {
			return
		}
		answered, n.calling = true, false
		if err != nil {
			n.member.Failed(n.clock(), err)
		} else {
			if call.Kind != member.Visit && call.Kind != member.EarlyBeat {
				n.readLease(row.Document)
			}
			row.Distance, row.WatchedFrom = n.machine.distance+ms/5, n.watchedFrom()
			n.member.Answered(n.clock(), row)
		}
	}
	w.after(5*second, n.process, func() { answer(member.Row{}, errTimeout) })
	if p.dead {
		w.transmit(p.place, n.process, func() { answer(member.Row{}, errDown) })
		return
	}
	w.transmit(n.place, p.process, func() {
		row, err := member.Row{}, errClosed
		if !n.evicted {
			n.control.expires = w.now + second
			if err = p.connect(n.control); err == nil {
				row, err = p.executeFor(n, call)
			}
			if call.Kind == member.Visit {
				n.control.expires = w.now + w.latency // It hangs up before it tells its peers.
			}
		}
		n.evicted = false
		n.travel(1, func() { w.transmit(p.place, n.process, func() { answer(row, err) }) })
	})
}

// travel goes on after some round trips over the machine's distance.
func (n *node) travel(trips time.Duration, next func()) {
	if n.machine.distance == 0 {
		next()
	} else {
		n.w.after(trips*n.machine.distance, n.process, next)
	}
}

func (n *node) Confirm(position lsn.Position) {
	n.checkConfirm(position)
	p, f := n.w.primary, n.feed
	n.w.transmit(n.place, p.process, func() {
		if confirmed, found := p.slots[f.Generation]; found && f.session.expires > n.w.now {
			p.slots[f.Generation] = max(confirmed, position)
		}
	})
}
