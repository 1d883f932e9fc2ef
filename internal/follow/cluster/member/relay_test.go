package member

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
)

// feedCounter is the Host of a follower, which needs no other method.
type feedCounter struct {
	noNotes
	feeds int
}

func (h *feedCounter) Feed(Feed)         { h.feeds++ }
func (*feedCounter) Send(string, Status) {}
func (*feedCounter) Disk() Disk          { return Disk{} }

func TestASlowNodeSeldomChangesItsUpstream(t *testing.T) {
	host := &feedCounter{}
	m := New(Config{Address: "slow", History: 1, Head: chain.Mark{Position: 1}, Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, host)
	m.database = 1
	for now := TickEvery; now < time.Minute; now += TickEvery {
		for _, address := range []string{"a", "b", "c", "d"} {
			status := Status{From: address, Incarnation: 1, Stamp: now, Database: 1, History: 1, Head: lsn.Position(now), For: m.incarnation, Echo: now}
			if address == "a" {
				status.Term, status.Leading, status.Parent = 1, true, "b"
			}
			m.Receive(now, status)
		}
		// Whichever peer it follows, it takes the log at half the rate of the writes.
		m.head.Position, m.feed.linked, m.feed.activeAt = lsn.Position(now/2), true, m.awake
		m.Tick(now)
	}
	if host.feeds < 3 || host.feeds > 10 {
		t.Errorf("it followed %d upstreams in a minute, want a few", host.feeds)
	}
}

func TestAFetchSettlesOnAPeerThatIsNotMuchSlowerThanAnother(t *testing.T) {
	for want, rates := range map[string]map[string]int{
		"reader": {"reader": 50 << 20, "b": 100 << 10, "c": 200 << 10},
		"b":      {"reader": 10 << 10, "b": 100 << 10, "c": 20 << 10},
	} {
		host := &feedCounter{}
		m := New(Config{Address: "new", Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, host)
		m.database, m.current = 1, 1
		supply(m, rates)
		if m.feed.Peer != want || host.feeds > 7 {
			t.Errorf("after %d changes it fetches from %s, want %s", host.feeds, m.feed.Peer, want)
		}
	}
}

func TestANodeLeavesAnUpstreamThatSendsALargeBatchSlowly(t *testing.T) {
	for _, c := range []struct {
		rates map[string]int
		want  string
		feeds int
	}{
		{map[string]int{"reader": 50 << 20, "b": 100 << 10, "c": 200 << 10}, "reader", 2},
		{map[string]int{"reader": 10 << 10, "b": 100 << 10, "c": 20 << 10}, "b", 4},
		{map[string]int{"reader": 50 << 20, "b": 5 << 20, "c": 50 << 20}, "b", 1},
	} {
		host := &feedCounter{}
		m := New(Config{Address: "late", History: 1, Head: chain.Mark{Position: 1}, Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, host)
		m.database, m.current = 1, 1
		supply(m, c.rates)
		if m.feed.Peer != c.want || host.feeds != c.feeds {
			t.Errorf("its upstream number %d is %s, want number %d to be %s", host.feeds, m.feed.Peer, c.feeds, c.want)
		}
	}
}

// supply has three peers send something large for two minutes, each at its bytes a second. The reader names b as the parent.
func supply(m *Member, rates map[string]int) {
	for now := TickEvery; now < 2*time.Minute; now += TickEvery {
		for _, address := range []string{"b", "c", "reader"} {
			status := Status{From: address, Incarnation: 1, Stamp: now, Database: 1, History: 1, Head: lsn.Position(now), For: m.incarnation, Echo: now}
			if address == "reader" {
				status.Term, status.Leading, status.Parent = 1, true, "b"
			}
			m.Receive(now, status)
		}
		if m.feed.Kind != NoFeed {
			m.Receiving(m.feed.ID)
			m.Fetched(m.feed.ID, rates[m.feed.Peer]/int(time.Second/TickEvery))
		}
		m.Tick(now)
	}
}
