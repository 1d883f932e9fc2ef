package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// farAway is the distance of a zone in another region.
const farAway = 20 * ms

// scatter gives a third of the seeds two or three zones, of which the first may be far from the primary.
func (w *world) scatter(seed uint64) {
	if seed%3 != 0 {
		return
	}
	rng := rand.New(rand.NewPCG(seed, 1))
	zones, far := 2+rng.IntN(2), rng.IntN(2) == 0
	for _, m := range w.machines {
		zone := rng.IntN(zones)
		m.zone = fmt.Sprint("zone ", zone)
		if far && zone == 0 {
			m.distance = farAway
		}
	}
}

func (w *world) withRole(role member.Role) (found []*machine) {
	for _, m := range w.machines {
		if !m.node.dead && m.node.pauses == 0 && m.node.member.View().Role == role {
			found = append(found, m)
		}
	}
	return found
}

// upstreams gives whom each running node takes the log from.
func (w *world) upstreams() map[string]string {
	upstreams := map[string]string{}
	for _, m := range w.machines {
		if !m.node.dead && m.node.feed.Kind == member.Follow {
			upstreams[m.address] = m.node.feed.Peer
		}
	}
	return upstreams
}

// misplaced says what is wrong with the roles and the tree, by the machines' true places.
func (w *world) misplaced() string {
	reader, standbys := w.reader(), w.withRole(member.RoleStandby)
	if reader == nil || len(standbys) != min(1, len(w.machines)-1) {
		return fmt.Sprintf("no reader, or %d standbys", len(standbys))
	}
	links, upstreams := map[string]int{}, w.upstreams()
	for _, m := range w.machines {
		switch {
		case m.distance < reader.distance:
			return "the reader is far"
		case m == reader:
			continue
		case m.distance < standbys[0].distance:
			return "the standby is far"
		case m.distance == standbys[0].distance && m.zone != reader.zone && standbys[0].zone == reader.zone:
			return "the standby is in the reader's zone"
		case upstreams[m.address] == "":
			return m.address + " follows nobody"
		}
		if from := w.machine(upstreams[m.address]); from.distance > m.distance {
			return m.address + " has the log from far away"
		} else if from.zone != m.zone {
			if links[m.zone]++; links[m.zone] > 1 || from != reader || m.zone == reader.zone {
				return "a needless link enters " + m.zone
			}
		}
	}
	return ""
}

func (w *world) awaitLayout(limit time.Duration) {
	for range 2 { // It must also last.
		if !w.runUntil(limit, func() bool { return w.misplaced() == "" && w.settled() }) {
			w.violate("after %v, %s", limit, w.misplaced())
		}
		w.run(second)
	}
}

// loseReaderAndStandby waits until one node has stood by for a moment, which none does while all have a backlog.
func (w *world) loseReaderAndStandby(f fault, limit time.Duration) {
	var standbys []*machine
	since := w.now
	steady := func() bool {
		if now := w.withRole(member.RoleStandby); len(now) != 1 || !slices.Equal(now, standbys) {
			standbys, since = now, w.now
		}
		return w.now-since >= 200*ms
	}
	if len(w.machines) < 3 {
		return
	}
	if !w.runUntil(10*second, steady) {
		w.violate("there is no steady standby")
		return
	}
	lost := append(slices.Clone(standbys), w.reader())
	for _, m := range lost {
		f.begin(w, m)
	}
	term := w.primary.row.Beat.Term
	if !w.runUntil(limit, func() bool { return w.primary.row.Beat.Term != term }) {
		w.violate("nobody has the lease %v after a %s of the reader and the standby", limit, f.name)
	}
}

// placed starts a node at each place, a zone's name or "far".
func placed(t *testing.T, seed uint64, named bool, places ...string) *world {
	w := newWorld(seed, len(places))
	t.Cleanup(func() {
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	})
	for i, m := range w.machines {
		if places[i] == "far" {
			m.distance = 4 * farAway
		}
		if named {
			m.zone = places[i]
		}
	}
	w.boot(3, 0)
	w.awaitLayout(20 * second)
	return w
}

func TestTheLeaseGoesNearTheDatabaseAndStays(t *testing.T) {
	for seed := range uint64(4) {
		w := placed(t, seed, seed%2 == 0, "far", "far", "far", "far", "far", "a", "far", "a", "a", "a")
		term := w.primary.row.Beat.Term
		if w.run(10 * second); w.primary.row.Beat.Term != term || w.primary.copies != 1 || w.primary.demand > connectionLimit {
			t.Errorf("seed %d: the lease has moved again, or there were %d copies or %d connections", seed, w.primary.copies, w.primary.demand)
		}
	}
}

func TestTheLeaseFollowsADatabaseThatMoves(t *testing.T) {
	w := placed(t, 1, true, "a", "a", "a", "far", "far")
	for _, m := range w.machines {
		m.distance = 4*farAway - m.distance
	}
	w.awaitLayout(140 * second)
}

func TestAZoneTakesItsReaderWithItAndNotItsStandby(t *testing.T) {
	w := placed(t, 1, true, "a", "a", "a", "b", "b", "b", "c", "c", "c")
	zone, term := w.reader().zone, w.primary.row.Beat.Term
	for _, m := range w.machines {
		if m.zone == zone {
			m.cutPower()
		}
	}
	if !w.runUntil(400*ms, func() bool { return w.primary.row.Beat.Term != term }) {
		t.Error("nobody has taken the lease")
	}
}

func TestTheSecondTakesOverFromTheReaderAndItsStandby(t *testing.T) {
	for seed := range uint64(4) {
		running(t, seed, 5).loseReaderAndStandby(kill, 300*ms)
		running(t, seed, 5).loseReaderAndStandby(powerCut, 1000*ms)
		w := running(t, seed, 5)
		w.run(10 * second) // Until then the silences of the start are allowed for.
		w.loseReaderAndStandby(powerCut, 700*ms)
	}
}

func TestOneLossMovesOnlyItsOwnChildren(t *testing.T) {
	for seed := range uint64(2) {
		w := placed(t, seed, seed == 1, slices.Repeat([]string{"a", "b"}, 8)...)
		for _, place := range w.rng.Perm(len(w.machines))[:6] {
			lost := w.machines[place]
			if lost.node.member.View().Role != member.RoleFollower {
				continue
			}
			before := w.upstreams()
			lost.kill()
			w.run(1500 * ms)
			after := w.upstreams()
			maps.DeleteFunc(before, func(node, parent string) bool {
				return node == lost.address || parent == lost.address || after[node] == parent
			})
			if len(before) > 0 {
				t.Errorf("seed %d: without %s, these have left their parents: %v", seed, lost.address, before)
			}
			lost.start()
			w.awaitLayout(5 * second)
		}
	}
}

func TestOnlyAReadyNodeStandsBy(t *testing.T) {
	w := running(t, 1, 3)
	first := w.withRole(member.RoleStandby)[0]
	first.unready = true
	if w.run(second); !slices.Equal(w.withRole(member.RoleFollower), []*machine{first}) {
		t.Error("a node that is not ready is the standby")
	}
}

// The reader is anywhere but first, since nobody can know then who comes last.
func TestARollingRestartMovesTheLeaseOnce(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 5)
		w.run(3 * second)
		order := w.others(w.reader().place)
		order = slices.Insert(order, 1+int(seed), w.reader().place)
		terms := map[uint64]bool{}
		for _, place := range order {
			terms[w.primary.row.Beat.Term] = true
			start := stop.begin(w, w.machines[place])
			w.run(500 * ms)
			start()
			w.settle(10 * second)
			w.run(500 * ms)
		}
		terms[w.primary.row.Beat.Term] = true
		if len(terms) != 2 {
			t.Errorf("seed %d: the lease moved %d times", seed, len(terms)-1)
		}
	}
}
