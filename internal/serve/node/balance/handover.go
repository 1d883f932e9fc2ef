package balance

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A node that is stopping first hands its clients over by advice, so each has its next connection before it leaves.
// Meanwhile the others make room for them.

const (
	// A move costs as much as many seconds of deliveries. So the advice takes adviceShare of DrainTime, unless that would
	// be under leastPerSecond. The hand-over ends by handOverShare of it, which leaves time to send the rest away.
	adviceShare, handOverShare = 0.7, 0.85
	leastPerSecond             = 250
	// followTime is how long a client may take to follow advice, and the peers to make room.
	followTime = time.Second
)

// handOver is the state of one.
type handOver struct {
	began, advisedAt time.Duration
	perSecond        float64
	// unadvised counts the clients that have yet to get advice.
	unadvised int
}

func anyStopping(peers []member.Load) bool {
	return slices.ContainsFunc(peers, func(peer member.Load) bool { return peer.Stopping })
}

// makesRoom reports whether a ready node should take clients of a peer that is stopping.
func makesRoom(r Reading, own member.Load) bool {
	if !anyStopping(r.Peers) {
		return false
	}
	share := sharesAfterStops(r.Peers, own).of(own)
	return float64(r.Connections) < share+shortOf(share)
}

// sharesAfterStops deals out the stopping nodes' clients too.
func sharesAfterStops(peers []member.Load, own member.Load) shares {
	return sharesOf(slices.DeleteFunc(append(slices.Clone(peers), own), func(load member.Load) bool { return !load.Ready && !load.Stopping }))
}

// judgeStop completes the verdict of a node that is stopping.
func (b *Balancer) judgeStop(r Reading, elapsed time.Duration, v *Verdict) {
	if b.handOver == nil {
		perSecond := max(float64(r.Advisable)/(adviceShare*b.DrainTime.Seconds()), leastPerSecond)
		b.handOver = &handOver{began: r.Now, advisedAt: r.Now, perSecond: perSecond, unadvised: r.Advisable}
	}
	h := b.handOver
	// In a rolling restart, the last peer may be ready without having said so yet.
	anyStays := slices.ContainsFunc(r.Peers, func(peer member.Load) bool { return !peer.Stopping })
	outOfTime := r.Now-h.advisedAt > followTime || (r.Now-h.began).Seconds() >= handOverShare*b.DrainTime.Seconds()
	// A node that has fallen behind is no place to wait.
	v.HandedOver = r.Advisable == 0 || !anyStays || outOfTime || max(r.Staleness, r.Lag) > protocol.StaleAfter

	to, found := drawTarget(r.Peers, sharesAfterStops(r.Peers, v.Load))
	if v.HandedOver || !found {
		return
	}
	b.owed += h.perSecond * elapsed.Seconds()
	v.Advised = min(int(b.owed), h.unadvised)
	v.Advice = protocol.Advice{From: b.Name, To: protocol.Name(to.Name), Looks: 2 * len(r.Peers)}
	b.owed -= float64(v.Advised)
	h.unadvised -= v.Advised
	if v.Advised > 0 {
		h.advisedAt = r.Now
	}
}

// drawTarget picks a peer that has room, by how far it is short of its share. Always taking the emptiest would
// give one node all the handshakes at a time. One that is late is picked only if all are.
func drawTarget(peers []member.Load, all shares) (to member.Load, found bool) {
	anyCalm := slices.ContainsFunc(peers, func(peer member.Load) bool { return peer.Room && peer.Calm })
	total := 0.0
	for _, peer := range peers {
		if !peer.Room || anyCalm && !peer.Calm {
			continue
		}
		odds := max(all.short(peer), 1)
		total += odds
		if rand.Float64()*total <= odds {
			to = peer
		}
	}
	return to, total > 0
}
