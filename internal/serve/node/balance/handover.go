package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A node that is stopping first hands its clients over by advice, so each has its next connection before it leaves.
// Meanwhile the others make room for them.

const (
	// A move costs as much as many seconds of deliveries. So the advice takes adviceShare of DrainTime, unless that would be under
	// leastPerSecond, or the peers grant more, up to briskPerSecond. The hand-over ends by handOverShare of it, which leaves time to send the rest away.
	adviceShare, handOverShare     = 0.7, 0.85
	leastPerSecond, briskPerSecond = 50, 250
)

// handOver is the state of one.
type handOver struct {
	// movedAt is when a client last got its first advice, or left.
	began, movedAt time.Duration
	perSecond      float64
	// unadvised counts the clients that have yet to get advice, and left those that were still here at movedAt.
	unadvised, left int
}

func anyStopping(peers []member.Load) bool {
	return slices.ContainsFunc(peers, func(peer member.Load) bool { return peer.Stopping })
}

// judgeStop completes the verdict of a node that is stopping.
func (b *Balancer) judgeStop(r Reading, elapsed time.Duration, all shares, v *Verdict) {
	if b.handOver == nil {
		perSecond := max(float64(r.Advisable)/(adviceShare*b.DrainTime.Seconds()), leastPerSecond)
		b.handOver = &handOver{began: r.Now, movedAt: r.Now, perSecond: perSecond, unadvised: r.Advisable, left: r.Advisable}
	}
	h := b.handOver
	// In a rolling restart, the last peer may be ready without having said so yet.
	anyStays := slices.ContainsFunc(r.Peers, func(peer member.Load) bool { return !peer.Stopping })
	timeLeft := handOverShare*b.DrainTime.Seconds() - (r.Now - h.began).Seconds()
	// A node that has fallen behind is no place to wait.
	if v.HandedOver = r.Advisable == 0 || !anyStays || timeLeft <= 0 || r.Now-h.movedAt > followTime || max(r.Staleness, r.Lag) > protocol.StaleAfter; v.HandedOver {
		return
	}
	// A peer that grants nothing just now gets its part of what all grants leave over, or the last one with room would get it all.
	takers := slices.DeleteFunc(slices.Clone(r.Peers), func(peer member.Load) bool {
		return !peer.Room && (!peer.Ready || peer.Full || !peer.KnowsGrant || peer.Grant > 0)
	})
	// Clients that found no room get advice again, which must not make the last ones late.
	perSecond := max(h.perSecond, min(all.granted(takers), briskPerSecond), float64(r.Advisable)/max(timeLeft, followTime.Seconds()/2))
	flows := all.spread(perSecond, takers, float64(r.Advisable)/perSecond)
	v.Advice = b.advise(r, flows, elapsed)
	if h.unadvised > 0 && len(v.Advice) > 0 || len(flows) > 0 && r.Advisable < h.left {
		h.movedAt, h.left, h.unadvised = r.Now, r.Advisable, h.unadvised-len(v.Advice)
	}
}
