package gateway

import (
	"bytes"
	"net/url"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// firstAdviceGap is how long a client that has not followed advice gets no more. It grows fourfold each
// time, up to maxAdviceGap, since such a client probably has nowhere to go. At a node that is stopping, it has no
// better chance than to try again after stoppingAdviceGap.
const (
	firstAdviceGap    = 20 * time.Second
	maxAdviceGap      = time.Hour
	stoppingAdviceGap = time.Second
)

var errOverloaded = &delivery.Refusal{Message: "this node is overloaded, and another one is not", RetryAfter: time.Second}

// Load is how the node stands, by itself and among the others.
type Load struct {
	// Pressed slows handshakes, because the log or the connected users need the cores.
	Pressed bool
	// Crowded all but stops them, because resumes are queueing. A client that has signed in waits for its
	// turn however long that takes, and one in the gate tries other nodes meanwhile.
	Crowded bool
	// TurnAway refuses every hello.
	TurnAway bool
	// Stopping says that the node is handing its clients over.
	Stopping bool
	// Standing has a pong's flags besides protocol.Ready.
	Standing protocol.Standing
	// HoldBeforeMicros keeps the clients here whose last commit is older than that. Only this node
	// still has their steps.
	HoldBeforeMicros int64
}

// advised says when a connection was last given advice, and how long after that it may get more.
type advised struct {
	at  time.Time
	gap time.Duration
}

// SetLoad replaces the Load, which starts as the zero one.
func (g *Gateway) SetLoad(load Load) { g.load.Store(&load) }

// Connections counts the clients' connections, with those that have yet to sign in.
func (g *Gateway) Connections() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.connections) - len(g.plain) - g.spareCount
}

// Serving reports whether some connection has signed in. A balancer's health check never does.
func (g *Gateway) Serving() bool { return g.sessions.Load() > 0 }

// Advisable counts the connections that have signed in and take advice.
func (g *Gateway) Advisable() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.advisable)
}

// Handshakes counts those that wait for a core.
func (g *Gateway) Handshakes() int { return g.gate.waiting() }

// HandshakeWait is how long the first of them has waited.
func (g *Gateway) HandshakeWait() time.Duration { return g.gate.longestWait() }

// Advise gives each piece of advice to a client that takes it, as far as there are such. It ends no connection: a client
// goes only once it has a better one.
func (g *Gateway) Advise(advice ...protocol.Advice) {
	var chosen []*connection
	now, stopping := time.Now(), g.load.Load().Stopping
	g.mu.Lock()
	for c, last := range g.advisable {
		if len(chosen) == len(advice) {
			break
		}
		if since := now.Sub(last.at); (since > last.gap || stopping && since > stoppingAdviceGap) && !c.held() {
			chosen, g.advisable[c] = append(chosen, c), advised{now, min(max(4*last.gap, firstAdviceGap), maxAdviceGap)}
		}
	}
	g.mu.Unlock()
	for i, c := range chosen {
		c.reply(protocol.AppendAdvice(newBatch(), advice[i]))
	}
	g.metrics.advised.Add(float64(len(chosen)))
}

// noteRequest reads the URI that opens a WebSocket.
func (c *connection) noteRequest(uri []byte) error {
	_, query, _ := bytes.Cut(uri, []byte("?"))
	values, _ := url.ParseQuery(string(query)) // It skips what it cannot read, which may be a proxy's.
	c.takesAdvice = values.Has(protocol.AdviceParameter)
	c.takesOffers = values.Get(protocol.AdviceParameter) == protocol.TakesOffers
	return nil
}

// offerAdvice follows signing in.
func (c *connection) offerAdvice() {
	if g := c.gateway; c.takesAdvice {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.advisable[c] = advised{}
	}
}

func (c *connection) held() bool {
	reached := c.reachedMicros.Load()
	return reached != 0 && reached < c.gateway.load.Load().HoldBeforeMicros
}

func (c *connection) standing() (standing protocol.Standing) {
	if c.takesAdvice {
		standing = c.gateway.load.Load().Standing | protocol.Continues
		if c.held() {
			standing |= protocol.Hold
		}
		if c.gateway.config.FindReceipt != nil {
			standing |= protocol.Receipts
		}
	}
	if c.gateway.config.Ready() {
		standing |= protocol.Ready
	}
	return standing
}
