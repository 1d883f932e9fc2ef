// Package gateway serves the engine to clients over WebSockets.
//
// On Linux an idle connection has no goroutine. One starts when a request arrives, and ends when there
// is no more to read. Output needs none: the engine's own goroutine encodes a step into the connection's
// buffer and writes it to the socket without blocking. Only while a socket is full does another
// goroutine exist, to wait on it.
package gateway

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

const (
	// drainGap is the time between clients that a node sends elsewhere, unless Limits.DrainTime is too
	// short for that. Even one other node can resume them at this rate.
	drainGap = time.Millisecond
	// drainGrace is how long it then waits for them to hang up.
	drainGrace = time.Second
	// acceptPause follows an error in accepting, such as running out of files.
	acceptPause = 50 * time.Millisecond
)

// Config is what a gateway needs. AlternateCursorSecret and the fields from TLS on may be left out.
type Config struct {
	Engine   delivery.Engine
	Verifier *auth.Verifier
	// CursorSecret signs cursors and seals TLS tickets. Nodes that share it can resume each other's clients.
	CursorSecret string
	// AlternateCursorSecret verifies cursors too, while the secret is being replaced.
	AlternateCursorSecret string
	// FreshAsOf is the latest local instant at which a position was known to cover every commit, or
	// zero. It is called at every flush.
	FreshAsOf func(lsn.History, lsn.Position) time.Time
	// Ready reports whether the node's tables and deliveries are fresh. Clients leave one that is not for one that is.
	Ready      func() bool
	Registerer prometheus.Registerer

	// TLS, if set, is required of every client.
	TLS *tls.Config
	// Rouse is called before a client is served, and may block until FreshAsOf can be relied on. It reports false if that will never be.
	Rouse func() bool
	// Origins are the web origins whose pages may connect, such as "https://app.example.com". Empty
	// allows all, which is safe because a page must hold a token: no cookie signs it in.
	Origins []string
	// FindReceipt says what has become of a write in a history, at least as far as a position.
	FindReceipt func(receipt.Receipt, lsn.History, lsn.Position) receipt.Finding
	// Compress has large batches compressed for clients that offer it. Their sizes then tell of their text.
	Compress bool
	// Allow fails for a query that clients may not subscribe to.
	Allow Allow
	// HTTP answers the requests that open no WebSocket. A response must end by itself in a drain.
	HTTP http.Handler
	// HandedOver puts off the drain until it is closed, so that clients can first leave by advice.
	HandedOver <-chan struct{}
	Limits     Limits
	// Memory is the account that the gateway shares with the rest of its node.
	Memory *memory.Node
	// Audit and Tracer hear of each sign-in and subscription.
	Audit  *auditlog.Log
	Tracer trace.Tracer
}

// Gateway accepts clients and joins each to a session of the engine.
type Gateway struct {
	config            Config
	metrics           *metrics
	poller            *poller
	alarms            alarms
	gate              *gate
	reading, printing *places
	load              atomic.Pointer[Load]
	spares            atomic.Pointer[Spares]
	offers            *rate.Limiter
	sessions          atomic.Int64
	// clockZero is when the clock that clients see read zero. It is long enough ago that every
	// instant that matters has a positive reading.
	clockZero time.Time
	// queryMemory is that of requests, and of the subscriptions' texts and parameters.
	queryMemory *Budget
	// outputMemory is that of sockets' backlogs and of spools.
	outputMemory *Budget
	plainMemory  *Budget
	quotas       quotas
	waiters      waiters
	names        *parse.Redactor
	// dialedFor has the address of the request behind each connection of SelfDialer, by that one's own.
	dialedFor sync.Map

	mu          sync.Mutex
	connections map[*connection]struct{}
	// arrivals has an arrival for each whose handshake has yet to begin, oldest first.
	arrivals list.List
	// dialed counts the sockets of DialSelf.
	dialed int
	// plain marks those that Config.HTTP serves.
	plain map[*connection]bool
	// advisable has those that have signed in and take advice.
	advisable map[*connection]advised
	// watchers has the spares, by their clients' node.
	watchers   map[protocol.NodeID]*watchers
	spareCount int
	ended      sync.WaitGroup
}

// New makes a gateway and registers its metrics.
func New(config Config) (*Gateway, error) {
	if config.CursorSecret == "" {
		return nil, errors.New("the secret that signs cursors is empty")
	}
	var err error
	if config.Limits, err = config.Limits.withDefaults(); err != nil {
		return nil, err
	}
	if config.TLS != nil {
		config.TLS = config.TLS.Clone()
		// Small records would make several packets of one batch.
		config.TLS.DynamicRecordSizingDisabled = true
		shareTickets(config.TLS, config.CursorSecret, config.AlternateCursorSecret)
	}
	config.Memory = cmp.Or(config.Memory, new(memory.Node))
	g := &Gateway{config: config, clockZero: time.Now().Add(-time.Hour), connections: map[*connection]struct{}{}}
	g.plain, g.quotas.users = map[*connection]bool{}, map[string]*usage{}
	g.advisable, g.gate = map[*connection]advised{}, newGate(&g.load)
	g.waiters.all, g.names = map[*connection]struct{}{}, parse.NewRedactor()
	g.reading, g.printing = newPlaces(), newPlaces()
	g.outputMemory = NewBudget(config.Memory, memory.Output, config.Limits.NodeBacklogBytes, 0)
	g.queryMemory = NewBudget(config.Memory, memory.Requests, config.Limits.NodeQueryBytes, smallQueryBytes)
	g.plainMemory = NewBudget(config.Memory, memory.Streams, config.Limits.NodePlainBytes, smallQueryBytes)
	g.watchers, g.offers = map[protocol.NodeID]*watchers{}, rate.NewLimiter(offersPerSecond, offersPerSecond)
	g.SetLoad(Load{})
	g.SetSpares(Spares{})
	if g.poller, err = newPoller(); err != nil {
		return nil, err
	}
	g.metrics = newMetrics(config.Registerer, g)
	return g, nil
}

// Serve accepts TCP connections until ctx ends. Then it closes the listener, sends its clients to
// other nodes a few at a time, and returns within about a second of Limits.DrainTime.
// Keep the engine running until then.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer g.poller.close()
	defer g.drain(ctx)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err == nil {
			err = g.admit(context.WithoutCancel(ctx), conn)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept clients: %w", err)
		case err != nil:
			slog.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

func (g *Gateway) admit(ctx context.Context, conn net.Conn) error {
	c, err := newConnection(g, conn)
	if err != nil {
		conn.Close()
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.awaitFile() {
		// Saying why would take a handshake, and a client goes elsewhere just the same.
		conn.Close()
		g.metrics.closed.WithLabelValues(causeFull).Inc()
		return nil
	}
	g.connections[c] = struct{}{}
	c.arrival = g.arrivals.PushBack(arrival{c, time.Now()})
	g.ended.Add(1)
	go c.start(ctx)
	return nil
}

func (g *Gateway) forget(c *connection) {
	_ = c.chargeTo("", false) // No user has no quota.
	c.mu.Lock()
	c.subscriptions.resize(0)
	c.mu.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.connections, c)
	delete(g.plain, c)
	delete(g.advisable, c)
	g.unwatch(c)
	g.arrivals.Remove(c.arrival)
	g.ended.Done()
}

func (g *Gateway) openConnections() []*connection {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.connections))
}

// DrainTime is that of the Limits, or its default.
func (g *Gateway) DrainTime() time.Duration { return g.config.Limits.DrainTime }

func (g *Gateway) drain(ctx context.Context) {
	deadline := time.Now().Add(g.DrainTime())
	if g.config.HandedOver != nil && ctx.Err() != nil {
		slog.Info("handing the clients over to other nodes", "connections", g.Connections())
		<-g.config.HandedOver
	}
	connections := g.openConnections()
	g.mu.Lock()
	connections = slices.DeleteFunc(connections, func(c *connection) bool { return g.plain[c] })
	g.mu.Unlock()
	gap := min(drainGap, max(time.Until(deadline), 0)/time.Duration(cmp.Or(len(connections), 1)))
	slog.Info("sending the clients to other nodes", "connections", len(connections), "over", (gap * time.Duration(len(connections))).String())
	start := time.Now()
	for i, c := range connections {
		time.Sleep(time.Until(start.Add(time.Duration(i) * gap)))
		c.end(errShutdown)
	}
	force := time.AfterFunc(drainGrace, func() {
		for _, c := range g.openConnections() {
			c.socket.Close()
		}
		g.gate.shut()
	})
	defer force.Stop()
	g.ended.Wait()
}

// clock is the reading at t of the clock that clients see, or zero for the zero time.
func (g *Gateway) clock(t time.Time) time.Duration { return max(t.Sub(g.clockZero), 0) }
