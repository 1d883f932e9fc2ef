package gateway

import (
	"errors"
	"time"
)

// In a storm each client has several dials under way, and only one of them will be used. So a dial that has not begun its
// handshake has a file only on loan, and a node turns a client away only if it is full of others. See journal/files-in-a-storm.md.

const (
	// Spares leave free one part in sparesLeave of the connections, so that ordinary churn ends none. Moves leave one in movesLeave.
	sparesLeave, movesLeave = 10, 20
	// A dial may keep its file for loanFor. By then its client has dialled again, and the gate serves newer ones first.
	loanFor = 1500 * time.Millisecond
	// While one part in stormShare of the connections are such dials, the next waits for a file, and the rest wait in
	// the kernel's queue, which takes none. With fewer, that queue would move too slowly.
	stormShare = 100
	filePoll   = 10 * time.Millisecond
)

var errDisplaced = errors.New("a newer connection needed the file")

// arrival is a connection whose handshake has yet to begin.
type arrival struct {
	connection *connection
	at         time.Time
}

// leaveArrivals reports false if the connection has been displaced.
func (c *connection) leaveArrivals() bool {
	g := c.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	g.arrivals.Remove(c.arrival)
	_, open := g.connections[c]
	return open
}

// IsNearlyFull reports whether the node should ask for no more clients. Spares would give way to those.
func (g *Gateway) IsNearlyFull() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.freeFiles()+g.spareCount < g.config.Limits.Connections/movesLeave
}

// freeFiles needs mu, as all that follows does.
func (g *Gateway) freeFiles() int { return g.config.Limits.Connections - len(g.connections) - g.dialed }

func (g *Gateway) hasFree(oneIn int) bool { return g.freeFiles() >= g.config.Limits.Connections/oneIn }

// awaitFile reports whether one more connection fits. It lets go of mu while it waits, which is for loanFor at most.
func (g *Gateway) awaitFile() bool {
	for !g.findFiles(1) {
		if g.arrivals.Len() <= g.config.Limits.Connections/stormShare {
			return g.dropSpares(1, func(Watched) bool { return true })
		}
		g.mu.Unlock()
		time.Sleep(filePoll)
		g.mu.Lock()
	}
	return true
}

// findFiles reports whether so many more connections fit. To that end it closes old arrivals, and then spares, but
// none of a silent peer: those are about to sign in.
func (g *Gateway) findFiles(count int) bool {
	for g.freeFiles() < count && g.arrivals.Len() > 0 {
		oldest, _ := g.arrivals.Front().Value.(arrival)
		if time.Since(oldest.at) < loanFor {
			break
		}
		c := oldest.connection
		g.arrivals.Remove(c.arrival)
		delete(g.connections, c)
		c.socket.displace()
	}
	return g.dropSpares(count, func(peer Watched) bool { return !peer.Silent })
}

// dropSpares closes those of some peers until so many files are free, and reports whether they are.
func (g *Gateway) dropSpares(count int, mayDrop func(Watched) bool) bool {
	watched := g.spares.Load().Watched
	for id, w := range g.watchers {
		if !mayDrop(watched[id]) {
			continue
		}
		for c := range w.connections {
			if g.freeFiles() >= count {
				return true
			}
			g.unwatch(c)
			delete(g.connections, c)
			c.socket.Close()
		}
	}
	return g.freeFiles() >= count
}

func (s *socket) displace() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = errDisplaced
	s.resetLocked()
}
