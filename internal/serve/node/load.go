package node

import (
	"context"
	"log/slog"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/node/balance"
)

// manyResumes is how many may wait for a core before handshakes give way to them.
const manyResumes = 128

// ready reports whether both the tables and the deliveries are fresh, and clients can sign in.
func (n *node) ready() bool { return n.member.Ready() && !n.overloaded.Load() && !n.verifier.Keyless() }

// watchLoad keeps the node's work in order: the log and connected users first, then
// resumes, handshakes and new subscriptions. It also tells peers and clients where there is room.
// Once ctx has ended, it returns when the clients that can be handed over have been.
func (n *node) watchLoad(ctx context.Context, front *gateway.Gateway, metrics prometheus.Registerer) {
	overloaded := promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "fanlight_overloaded", Help: "1 while the node is not ready because its deliveries are late."})
	spare := promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "fanlight_spare_cpu_ratio", Help: "The part of its cores that the node could have had besides, in the last second."})
	share := promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "fanlight_share_ratio", Help: "The part of an equal share of the clients that the node asks for."})
	balancer := balance.Balancer{History: n.config.History, DrainTime: front.DrainTime()}
	if own, err := url.Parse(n.clientURL(n.member.Status().Address)); err == nil {
		balancer.Name = protocol.NameOf(own)
	}
	var lookout balance.Lookout
	var meter cores.Meter
	var measureAt time.Duration
	var coresInReach float64
	var keepsWaiting bool // It is set from when handshakes give way to resumes, until none waits.
	for started := time.Now(); ; {
		stopping, handshakes := ctx.Err() != nil, front.Handshakes()
		reading := balance.Reading{
			Now: time.Since(started), Fresh: n.member.Ready() && !stopping, Stopping: stopping, Staleness: max(0, n.member.Staleness()-n.member.IdleLag()),
			Lag: n.engine.Lag(), MeanLag: n.engine.MeanLag(), Advisable: front.Advisable(), Keyless: n.verifier.Keyless(), Full: front.IsNearlyFull(),
			Connections: max(front.Connections()-handshakes, 0), Collecting: memory.IsMarkingGently(),
		}
		if reading.Now >= measureAt {
			reading.Cores, measureAt = new(meter.Read()), reading.Now+balance.MeasureEvery
			coresInReach = (reading.Cores.Own + reading.Cores.Spare) * cores.Allowed()
		}
		reading.TailLag = n.engine.TailLag(reading.MeanLag)
		reading.Wait = max(n.engine.ResumeWait(), front.HandshakeWait())
		if reading.MeanLag > protocol.StaleAfter {
			reading.Owed = n.engine.MeanOwed()
		}
		reading.Peers, reading.Majority = n.member.PeerLoads()
		verdict := balancer.Judge(reading)
		spare.Set(verdict.Load.Spare)
		share.Set(1 - verdict.Load.Cut)
		verdict.Load.TakesSpares, verdict.Load.Serving, verdict.Load.Cores = front.TakesSpares(), front.Serving(), coresInReach
		n.member.SetLoad(verdict.Load)
		own, peers := n.member.Neighbours()
		front.SetSpares(lookout.Judge(reading.Now, own, peers))
		n.engine.HoldBackResumes(verdict.Pressed)
		n.engine.HoldBackNew(verdict.Pressed || handshakes > 0)
		load := gateway.Load{Pressed: verdict.Pressed, Crowded: n.engine.WaitingResumes() > manyResumes, TurnAway: verdict.TurnAway, Stopping: stopping, Standing: verdict.Standing}
		if verdict.Hold {
			load.HoldBeforeMicros = holdBefore(n.engine.HeadMicros(), reading.Staleness, n.config.History)
		}
		front.SetLoad(load)
		keepsWaiting = load.Crowded || keepsWaiting && handshakes > 0
		n.engine.StopHistory(keepsWaiting || verdict.ShutsOut)
		if len(verdict.Advice) > 0 {
			front.Advise(verdict.Advice...)
		}
		switch was := n.overloaded.Swap(verdict.Overloaded); {
		case verdict.Overloaded && !was:
			overloaded.Set(1)
			slog.Warn("deliveries are late, so this node is not ready", "lag", reading.Lag.String(), "connections", reading.Connections)
		case was && !verdict.Overloaded:
			overloaded.Set(0)
			slog.Info("deliveries have caught up", "connections", reading.Connections)
		}
		switch {
		case verdict.HandedOver:
			return
		case stopping:
			time.Sleep(balance.Every)
		default:
			_ = wait.Sleep(ctx, balance.Every)
		}
	}
}

// holdBefore is the commit time before which a client that moved would be reset, given a quarter of the
// history for the move. A node whose own tables are that stale may be cut off, and holds nobody.
func holdBefore(headMicros int64, staleness, history time.Duration) int64 {
	if staleness > history/4 {
		return 0
	}
	return headMicros + (staleness - history*3/4).Microseconds()
}

// clientURL is where clients reach the node that its peers know by an address.
func (n *node) clientURL(advertised string) string {
	if n.config.PublicURL != "" {
		return n.config.PublicURL
	}
	return publicURL("ws", n.tls != nil, n.clientAddress, advertised)
}
