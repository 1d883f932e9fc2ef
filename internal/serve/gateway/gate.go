package gateway

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Once the oldest newcomer has waited for longQueue, the newest goes first. In order of arrival, an
	// impatient client would reach the front just as it gave up, and no handshake would ever finish.
	longQueue = 500 * time.Millisecond
	// sweepEvery is how often the queue is cleared of clients that have gone, whose sockets take up room.
	sweepEvery = 250 * time.Millisecond
	// While the node is pressed, a place rests for restRatio times as long as it was used. Rests are
	// saved up to leastRest, since timers are coarse. maxUse leaves out time spent waiting for a core.
	restRatio = 3
	leastRest = 5 * time.Millisecond
	maxUse    = 10 * time.Millisecond
	// After yieldEvery of use, a place waits behind all that is ready to run. On few cores, handshakes would
	// otherwise each find a free place, and queue in Go's scheduler ahead of the log and the deliveries.
	yieldEvery = time.Millisecond
	// crowdedRest follows each use while the node is crowded. The trickle lets health checks through.
	crowdedRest = 25 * time.Millisecond
)

var errAbandoned = errors.New("the client gave up before its handshake")

// gate bounds the cores that handshakes take. A handshake holds a place only while it computes, so
// an idle or slow socket holds none, and one that has begun goes ahead of all newcomers.
type gate struct {
	load *atomic.Pointer[Load]

	mu   sync.Mutex
	free int
	// begun and newcomers are in order of arrival.
	begun, newcomers     []*handshake
	owedRest, sinceYield time.Duration
	sweeping, isShut     bool
}

func newGate(load *atomic.Pointer[Load]) *gate {
	return &gate{load: load, free: max(1, runtime.GOMAXPROCS(0)/2)}
}

// handshake is a socket's passage through the gate. Only its reader calls its methods.
type handshake struct {
	socket *socket
	// begin is called at the first place. It reports false if the socket has been given up meanwhile.
	begin func() bool
	begun bool
	// plain is set for what seems to be an ordinary HTTP request, which may close its half as soon as it is sent.
	plain bool
	// queued is when it last asked for a place, and entered when it got the one that it holds, or zero.
	queued, entered time.Time
	granted         chan bool
}

// read gives up the place whenever it must wait for the client.
func (h *handshake) read(p []byte) (int, error) {
	if !h.entered.IsZero() {
		if n := h.socket.readArrived(p); n > 0 {
			return n, nil
		}
		h.leave()
	}
	n, err := h.socket.TCPConn.Read(p)
	if err != nil {
		return n, err
	}
	h.plain = h.socket.gateway.config.TLS == nil && isPlainRequest(p[:n])
	return n, h.enter()
}

func (h *handshake) enter() error {
	g := h.socket.gateway
	h.queued = time.Now()
	if !g.gate.enter(h) {
		return errAbandoned
	}
	h.entered = time.Now()
	waited := h.entered.Sub(h.queued)
	if !h.begun {
		g.metrics.handshakeWaits.Observe(waited.Seconds())
	}
	// It may have given up in the kernel's queue too. But without TLS there is little to save.
	if !h.begun && (g.config.TLS != nil || waited > longQueue) && h.abandoned() {
		return errAbandoned
	}
	if !h.begun && !h.begin() {
		return errAbandoned
	}
	h.begun = true
	return h.socket.extendDeadline(waited)
}

func (h *handshake) abandoned() bool { return !h.plain && h.socket.hungUp() }

func isPlainRequest(start []byte) bool {
	whole := bytes.Contains(start, []byte("\r\n\r\n"))
	return bytes.HasPrefix(start, []byte("POST ")) || whole && !bytes.Contains(bytes.ToLower(start), []byte("\nsec-websocket-key:"))
}

func (h *handshake) leave() {
	if !h.entered.IsZero() {
		h.socket.gateway.gate.leave(time.Since(h.entered))
		h.entered = time.Time{}
	}
}

// enter waits for a place. It reports false if the client has gone meanwhile.
func (g *gate) enter(h *handshake) bool {
	g.mu.Lock()
	switch {
	case g.isShut:
		g.mu.Unlock()
		return false
	case g.free > 0:
		g.free--
		g.mu.Unlock()
		return true
	}
	h.granted = make(chan bool, 1)
	if h.begun {
		g.begun = append(g.begun, h)
	} else {
		g.newcomers = append(g.newcomers, h)
		if !g.sweeping {
			g.sweeping = true
			time.AfterFunc(longQueue, g.sweep)
		}
	}
	g.mu.Unlock()
	return <-h.granted
}

func (g *gate) leave(used time.Duration) {
	var rest time.Duration
	if load := g.load.Load(); load.Crowded {
		rest = crowdedRest
	} else if load.Pressed {
		g.mu.Lock()
		if g.owedRest += restRatio * min(used, maxUse); g.owedRest >= leastRest {
			rest, g.owedRest = g.owedRest, 0
		}
		g.mu.Unlock()
	}
	switch {
	case rest > 0:
		time.AfterFunc(rest, g.pass)
	case g.owesYield(used):
		go func() {
			runtime.Gosched()
			g.pass()
		}()
	default:
		g.pass()
	}
}

func (g *gate) owesYield(used time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sinceYield += used
	if g.sinceYield < yieldEvery {
		return false
	}
	g.sinceYield = 0
	return true
}

// pass gives a place to whoever is next.
func (g *gate) pass() {
	g.mu.Lock()
	defer g.mu.Unlock()
	var next *handshake
	switch last := len(g.newcomers) - 1; {
	case len(g.begun) > 0:
		next, g.begun[0], g.begun = g.begun[0], nil, g.begun[1:]
	case last < 0:
		g.free++
		return
	case time.Since(g.newcomers[0].queued) > longQueue:
		next, g.newcomers[last], g.newcomers = g.newcomers[last], nil, g.newcomers[:last]
	default:
		next, g.newcomers[0], g.newcomers = g.newcomers[0], nil, g.newcomers[1:]
	}
	next.granted <- true
}

// sweep ends the long waits of clients that have gone. It does not hold mu while it asks the kernel.
func (g *gate) sweep() {
	g.mu.Lock()
	waiting := slices.DeleteFunc(slices.Clone(g.newcomers), func(h *handshake) bool { return time.Since(h.queued) < longQueue })
	g.mu.Unlock()
	gone := map[*handshake]bool{}
	for _, h := range waiting {
		if h.abandoned() {
			gone[h] = true
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.newcomers = slices.DeleteFunc(g.newcomers, func(h *handshake) bool {
		if gone[h] {
			h.granted <- false
		}
		return gone[h]
	})
	if g.sweeping = len(g.newcomers) > 0; g.sweeping {
		time.AfterFunc(sweepEvery, g.sweep)
	}
}

// shut fails all who wait, and all who come later. A drain would otherwise wait for each to have its turn.
func (g *gate) shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, h := range slices.Concat(g.begun, g.newcomers) {
		h.granted <- false
	}
	g.begun, g.newcomers, g.isShut = nil, nil, true
}

func (g *gate) waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.begun) + len(g.newcomers)
}

func (g *gate) longestWait() (wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, queue := range [...][]*handshake{g.begun, g.newcomers} {
		if len(queue) > 0 {
			wait = max(wait, time.Since(queue[0].queued))
		}
	}
	return wait
}

// hungUp reports whether the socket is closed at either end, even if input is still unread.
func (s *socket) hungUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fd == closedFD || peerHungUp(s.fd)
}

// extendDeadline keeps the node's own delay from counting against the client. It leaves alone a
// deadline that had passed before, which is how a connection is ended.
func (s *socket) extendDeadline(by time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = s.deadline.Add(by)
	return s.applyDeadline()
}
