package gateway

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A spare is a connection with no hello, from a client of another node. It is warned when that node falls
// silent, and needs no handshake when its client comes. See journal/leaving-a-lost-node.md.

const (
	// offersPerSecond bounds the handshakes that a node's offers cause, to about a sixth of a core.
	offersPerSecond = 200
	// warnEvery repeats a warning, since a client that was still reading older output ignores one.
	warnEvery = 500 * time.Millisecond
	// shortQueue is more handshakes than spares alone keep waiting.
	shortQueue = 8
)

var (
	errNoSpare = errors.New("this node keeps no spare link for that one now")
	// errParked says that another goroutine will go on with the connection.
	errParked = errors.New("the connection is parked")
)

// Spares is what a node offers to its own clients, and grants to those of its peers.
type Spares struct {
	// Offer is for any client, but for its To, which is one of Backups. There is none without those.
	Offer   protocol.Offer
	Backups []protocol.Name
	// Watched has the peers whose clients may keep a spare here.
	Watched map[protocol.NodeID]Watched
}

// Watched is a peer.
type Watched struct {
	// Most is the number of spares beyond which no new one is granted, and old ones are ended in turn. Zero only grants none.
	Most   int
	Silent bool
}

// watchers are the spares of one peer's clients. The gateway's mu guards them.
type watchers struct {
	connections map[*connection]bool
	warned      time.Time
}

// SetSpares warns the spares of silent peers, and ends those of peers that are no longer watched.
func (g *Gateway) SetSpares(spares Spares) {
	g.spares.Store(&spares)
	var warned, ended []*connection
	g.mu.Lock()
	for id, w := range g.watchers {
		if peer, ok := spares.Watched[id]; !ok {
			ended = slices.AppendSeq(ended, maps.Keys(w.connections))
		} else if peer.Silent && time.Since(w.warned) >= warnEvery {
			warned, w.warned = slices.AppendSeq(warned, maps.Keys(w.connections)), time.Now()
		} else if peer.Most > 0 && len(w.connections) > peer.Most && !peer.Silent {
			for c := range w.connections {
				ended = append(ended, c)
				break
			}
		}
	}
	g.mu.Unlock()
	for _, c := range warned {
		c.warn()
	}
	for _, c := range ended {
		c.endSpare()
	}
}

// SpareCount counts the spares, which Connections leaves out.
func (g *Gateway) SpareCount() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.spareCount
}

// TakesSpares reports whether the node has files left for more, and no queue of handshakes.
func (g *Gateway) TakesSpares() bool {
	queued := g.Handshakes()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hasFree(sparesLeave) && queued < shortQueue
}

// unwatch needs mu.
func (g *Gateway) unwatch(c *connection) {
	if w := g.watchers[c.watches]; w != nil && w.connections[c] {
		g.spareCount--
		if delete(w.connections, c); len(w.connections) == 0 {
			delete(g.watchers, c.watches)
		}
	}
}

// offer follows signing in, and each request for a spare. The first allows none, since many may be signing in.
func (c *connection) offer(asked bool) {
	g := c.gateway
	if spares := g.spares.Load(); c.takesOffers && len(spares.Backups) > 0 {
		offer := spares.Offer
		offer.To, offer.Keep = spares.Backups[rand.IntN(len(spares.Backups))], offer.Keep && asked && g.offers.Allow()
		c.reply(protocol.AppendOffer(newBatch(), offer))
	}
}

// watch makes the connection a spare. One for a silent peer is always granted, since its hello will follow.
func (c *connection) watch(id protocol.NodeID) error {
	g := c.gateway
	peer, known := g.spares.Load().Watched[id]
	g.mu.Lock()
	w := g.watchers[id]
	if w == nil {
		w = &watchers{connections: map[*connection]bool{}}
	}
	granted := known && c.watches == 0 && (peer.Silent || len(w.connections) < peer.Most && g.hasFree(sparesLeave))
	if granted {
		c.watches, g.watchers[id], w.connections[c] = id, w, true
		g.spareCount++
	}
	g.mu.Unlock()
	if !granted {
		return errNoSpare
	}
	if peer.Silent {
		c.warn()
	}
	c.pong()
	return nil
}

func (c *connection) warn() { c.reply(protocol.AppendWarning(newBatch())) }

// endSpare leaves alone a connection whose hello has come meanwhile.
func (c *connection) endSpare() {
	g := c.gateway
	g.mu.Lock()
	w := g.watchers[c.watches]
	spare := w != nil && w.connections[c]
	g.unwatch(c)
	g.mu.Unlock()
	if spare {
		c.end(errNoSpare)
	}
}

// standBy follows each request before the hello. It lets a spare wait for the next with no goroutine.
func (c *connection) standBy(ctx context.Context) error {
	if c.watches == 0 {
		return nil
	}
	if err := c.expectInput(protocol.SilenceLimit); err != nil {
		return err
	}
	err := c.input.peek()
	if !errors.Is(err, errWouldWait) {
		return err
	}
	if c.socket.park(func() { c.enter(ctx) }) {
		return errParked
	}
	return nil
}

// leaveSpares follows the hello.
func (c *connection) leaveSpares() {
	if g := c.gateway; c.watches != 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.unwatch(c)
	}
}
