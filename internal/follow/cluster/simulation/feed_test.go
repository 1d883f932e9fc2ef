package simulation

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// senderTimeout is how long the primary keeps a replication connection that has gone quiet.
const senderTimeout = 10 * second

// silentStream is how long the source keeps a stream on which nothing comes.
const silentStream = 4 * second

type feed struct {
	member.Feed
	n       *node
	session *session
}

func (n *node) Feed(next member.Feed) {
	if old := n.feed.session; old != nil {
		n.w.transmit(n.place, n.w.primary.process, func() { old.expires = 0 })
	}
	if next.Kind.Installs() {
		n.held = nil
	}
	f := &feed{Feed: next, n: n}
	n.feed = f
	switch next.Kind {
	case member.Follow:
		f.dial()
	case member.Fetch:
		f.onPeer(f.fetch)
	case member.Reopen:
		f.reopen()
	case member.Stream:
		n.checkCatalog()
		head := n.held.head.Position
		n.travel(50, func() { f.onPrimary(1, func() { f.stream(head) }) })
	case member.Copy:
		if check := n.w.primary.beforeCopy; check != nil {
			check(n)
		}
		f.onPrimary(copyConnections, f.copy)
	}
}

// reply runs something on the feed's own node, when the replica has room. An event may reach the
// member after the feed was replaced, as it can in a real node.
func (f *feed) reply(from int, run func()) {
	var attempt func()
	attempt = func() {
		if h := f.n.held; f.n.feed == f && h != nil && h.Backlogged() {
			f.n.w.after(50*ms, f.n.process, attempt)
		} else {
			run()
		}
	}
	f.n.w.transmit(from, f.n.process, attempt)
}

func (f *feed) fail(from int, err error) { f.reply(from, func() { f.n.member.Ended(f.ID, err) }) }

func (f *feed) onPeer(serve func(*node, *holding)) {
	target := f.n.w.machine(f.Peer)
	peer := target.node
	if peer.dead && !target.dark {
		f.fail(target.place, errDown)
	}
	f.n.w.transmit(f.n.place, peer.process, func() {
		peer.finished = append(peer.finished, func() { f.fail(peer.place, errClosed) })
		if peer.held == nil || peer.held.History() != f.History {
			f.fail(peer.place, errClosed)
		} else {
			serve(peer, peer.held)
		}
	})
}

func (f *feed) dial() {
	if w := f.n.w; w.dialDelay > 0 {
		w.after(w.dialDelay, f.n.process, func() { f.onPeer(f.follow) })
	} else {
		f.onPeer(f.follow)
	}
}

func (f *feed) follow(peer *node, held *holding) {
	f.n.w.after(0, f.n.process, func() { f.n.member.Connected(f.ID) })
	cursor := held.Cursor(f.After)
	var pump func()
	pump = func() {
		if peer.held != held {
			f.fail(peer.place, errClosed)
			return
		}
		batches, _, err := cursor.Next()
		if err != nil {
			f.fail(peer.place, err)
			return
		}
		if len(batches) == 0 {
			held.waiters = append(held.waiters, pump)
			return
		}
		var frames [][]byte
		for _, batch := range batches {
			header, body := batch.Encode(nil)
			frames = append(frames, append(header, body...))
		}
		f.relay(peer, frames, pump)
	}
	pump()
}

func (f *feed) relay(peer *node, frames [][]byte, then func()) {
	f.reply(peer.place, func() {
		for len(frames) > 0 && (f.n.held == nil || !f.n.held.Backlogged()) {
			batch, err := chain.Decode(frames[0])
			if err != nil {
				f.n.w.violate("a batch does not survive encoding: %v", err)
				return
			}
			f.n.member.Relayed(f.n.clock(), f.ID, batch)
			frames = frames[1:]
			if peer.machine.slowRelay || f.n.machine.slowIntake {
				f.n.w.after(200*ms, f.n.process, func() { f.relay(peer, frames, then) })
				return
			}
		}
		switch {
		case f.n.feed != f:
		case len(frames) > 0:
			f.relay(peer, frames, then)
		default:
			f.n.w.after(0, peer.process, then)
		}
	})
}

func (f *feed) fetch(peer *node, held *holding) {
	var checkpoint bytes.Buffer
	if err := held.Send(&checkpoint); err != nil {
		f.n.w.violate("%s cannot send its checkpoint: %v", f.Peer, err)
	}
	f.n.w.after(f.n.w.between(ms, second), peer.process, func() {
		f.install(peer.place, func() (*replica.Replica, error) {
			return replica.Receive(f.n.machine.disk, f.n.machine.options(), &checkpoint)
		})
	})
}

func (f *feed) reopen() {
	n := f.n
	n.w.after(n.w.between(ms, second), n.process, func() {
		if n.feed != f {
			return
		}
		held, err := replica.Open(n.machine.disk, n.machine.options())
		if err == nil && held.History() == f.History {
			f.install(n.place, func() (*replica.Replica, error) { return held, nil })
		} else {
			n.member.Ended(f.ID, errClosed)
		}
	})
}

func (f *feed) install(from int, create func() (*replica.Replica, error)) {
	f.reply(from, func() {
		if f.n.feed != f {
			return
		}
		made, err := create()
		if err != nil {
			f.n.diskFailed(err)
			return
		}
		if head, _ := made.Head(); f.n.member.Installed(f.ID, head) {
			f.n.hold(made)
		}
	})
}

// onPrimary evicts the other nodes and connects.
func (f *feed) onPrimary(connections int, serve func()) {
	w, p := f.n.w, f.n.w.primary
	f.session = &session{node: f.n, connections: connections, end: func() { f.fail(p.place, errClosed) }}
	connected := false
	w.after(5*second, f.n.process, func() {
		if !connected {
			f.n.member.Ended(f.ID, errTimeout)
		}
	})
	if p.dead {
		f.fail(p.place, errDown)
	}
	w.transmit(f.n.place, p.process, func() {
		connected = true
		if f.n.feed != f {
			return
		}
		p.disconnect(func(s *session) bool { return s != f.n.control })
		f.session.expires = w.now + senderTimeout
		if err := p.connect(f.session); err != nil {
			f.fail(p.place, err)
			return
		}
		w.after(w.between(ms, 30*ms), p.process, serve)
		f.watch()
	})
}

// watch stands for the source's check on a quiet stream, and for TCP's keepalive during a copy,
// which Go sends far less often.
func (f *feed) watch() {
	w, period := f.n.w, 2*second
	if f.Kind == member.Copy {
		period = 15 * second
	}
	w.after(period, f.n.process, func() {
		if f.n.feed == f {
			w.transmit(f.n.place, w.primary.process, func() { f.lost() })
			f.watch()
		}
	})
}

// lost tells the node if the primary has ended the feed's session.
func (f *feed) lost() bool {
	lost := f.session.expires <= f.n.w.now
	if lost {
		f.fail(f.n.w.primary.place, errClosed)
	}
	return lost
}

func (f *feed) copy() {
	w, p := f.n.w, f.n.w.primary
	if f.lost() {
		return
	}
	base := p.head()
	maps.DeleteFunc(p.slots, func(generation uint64, _ lsn.Position) bool { return generation < f.Generation })
	p.slots[f.Generation] = base.Position
	delete(p.savedSlots, f.Generation)
	p.copies++
	f.session.expires += p.copyTakes
	w.after(p.copyTakes+w.between(ms, second), p.process, func() {
		if f.lost() {
			return
		}
		f.session.connections = 0
		f.install(p.place, func() (*replica.Replica, error) { return f.n.machine.copy(f.History, base) })
	})
}

func (m *machine) copy(history lsn.History, base *commit) (*replica.Replica, error) {
	m.w.origins[history] = base
	loader := store.NewLoader(base.catalog, base.Position, m.options().Store)
	base.eachRow(func(table catalog.TableID, row value.Row) { loader.Add(table, row) })
	tables, err := loader.Finish()
	if err != nil {
		return nil, err
	}
	return replica.Create(m.disk, m.options(), history, tables, quiet)
}

// stream is less careful than the real source, which also compares the primary's head with the node's.
func (f *feed) stream(head lsn.Position) {
	w, p := f.n.w, f.n.w.primary
	sent, found := p.slots[f.Generation]
	if !found {
		f.fail(p.place, member.ErrHistory)
		return
	}
	var pump func()
	// acknowledge keeps the session alive, if the node's word gets through.
	acknowledge := func() {
		if f.n.feed == f {
			w.transmit(f.n.place, p.process, pump)
		}
	}
	pump = func() {
		if f.lost() {
			return
		}
		f.session.expires = w.now + senderTimeout
		maps.DeleteFunc(p.slots, func(generation uint64, _ lsn.Position) bool { return generation != f.Generation })
		if f.n.machine.starved {
			w.after(silentStream, f.n.process, func() { f.n.member.Ended(f.ID, errTimeout) })
			return
		}
		run := p.runAfter(sent, head)
		if run == nil || w.now < p.decodingUntil {
			p.waiters = append(p.waiters, pump)
			return
		}
		sent = run.Items()[len(run.Items())-1].Position
		f.reply(p.place, func() {
			if f.n.member.Streamed(f.n.clock(), f.ID, run); f.n.machine.crowded {
				w.after(time.Duration(len(run.Items()))*100*ms, f.n.process, acknowledge)
			} else {
				acknowledge()
			}
		})
	}
	confirmed := sent
	if p.head().Position >= head {
		sent = max(sent, f.Skip)
	}
	f.reply(p.place, func() { f.n.member.Opened(f.ID, confirmed); acknowledge() })
}

// runAfter returns some of the commits after a position. Those up to known come without their rows.
func (p *primary) runAfter(after, known lsn.Position) *chain.Run {
	first, _ := slices.BinarySearchFunc(p.log, after+1, func(c *commit, at lsn.Position) int { return int(c.Position) - int(at) })
	var entries []*entry.Entry
	for _, c := range p.log[first:min(len(p.log), first+1+p.w.rng.IntN(40))] {
		e := c.Entry
		if e.Position <= known {
			e.Ops = nil
		}
		// As on PostgreSQL, readers that started at different commits tell of a migration in different ways.
		if slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return op.Kind == entry.SetCatalog }) {
			e.Reader = uint64(known) + 1
		}
		entries = append(entries, &e)
	}
	if len(entries) == 0 {
		return nil
	}
	run, _, err := chain.NewRun(entries, nil)
	if err != nil {
		p.w.violate("cannot encode entries: %v", err)
	}
	return run
}
