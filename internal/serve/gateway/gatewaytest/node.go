// Package gatewaytest runs a real gateway in front of an engine that a test plays by hand.
package gatewaytest

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/gateway"
)

const (
	// Secret verifies the tokens of every Node.
	Secret = "secret for tests"
	// History is the history of the steps that Session's methods send.
	History lsn.History = 7
	// Patience is how long a test waits for what must happen.
	Patience = 30 * time.Second
)

// Node is a gateway on a loopback port. It stops when the test ends.
type Node struct {
	URL     string
	Address string
	Gateway *gateway.Gateway
	// Stop drains the gateway, and returns when it has.
	Stop func()
	// Behind makes the node say that it is not ready, and has never been fresh.
	Behind atomic.Bool
	// Revocations are enforced.
	Revocations revocation.Register

	t        testing.TB
	engine   engine
	registry *prometheus.Registry
}

// Start runs a node, with its configuration changed by each of adjust.
func Start(t testing.TB, adjust ...func(*gateway.Config)) *Node {
	t.Helper()
	n := &Node{t: t, engine: engine{t: t, opened: make(chan *Session, 64)}, registry: prometheus.NewRegistry()}
	verifier, err := auth.NewVerifier(t.Context(), auth.Config{Issuer: auth.Issuer{Secrets: []string{Secret}}, Revocations: &n.Revocations})
	Check(t, err)
	config := gateway.Config{
		Engine: &n.engine, Verifier: verifier, CursorSecret: "cluster secret", Registerer: n.registry,
		FreshAsOf: n.freshAsOf, Ready: func() bool { return !n.Behind.Load() },
		Limits: gateway.Limits{UserConnections: math.MaxInt32, UserSubscriptions: math.MaxInt32}, // Tests have one user stand for many.
	}
	for _, change := range adjust {
		change(&config)
	}
	g, err := gateway.New(config)
	Check(t, err)
	n.Revocations.OnNews(g.Revoke)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	n.Gateway, n.Address = g, listener.Addr().String()
	n.URL = "ws://" + n.Address
	if config.TLS != nil {
		n.URL = "wss://" + n.Address
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- g.Serve(ctx, listener) }()
	n.Stop = sync.OnceFunc(func() {
		cancel()
		Check(t, <-served)
	})
	t.Cleanup(n.Stop)
	return n
}

func (n *Node) freshAsOf(lsn.History, lsn.Position) time.Time {
	if n.Behind.Load() {
		return time.Time{}
	}
	return time.Now()
}

// Session waits for the next connection to reach the engine.
func (n *Node) Session() *Session {
	n.t.Helper()
	return Receive(n.t, n.engine.opened)
}

// Opened is the number of sessions that Session has not yet returned.
func (n *Node) Opened() int { return len(n.engine.opened) }

// Metric is the sum of a counter or a gauge, over the series that have the label's value if one is given.
func (n *Node) Metric(name string, label ...string) (sum float64) {
	families, err := n.registry.Gather()
	Check(n.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && (len(label) == 0 || metric.GetLabel()[0].GetValue() == label[0]) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// Token signs a user's token, with more claims given as names and values in turn.
func Token(t testing.TB, user string, more ...any) string {
	claims := map[string]any{"role": "authenticated", "sub": user}
	for i := 0; i < len(more); i += 2 {
		claims[more[i].(string)] = more[i+1]
	}
	token, err := auth.Sign(Secret, claims)
	Check(t, err)
	return token
}

// Check stops the test at an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Receive waits for a value.
func Receive[T any](t testing.TB, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(Patience):
		t.Fatalf("no %T arrived", value)
	}
	return value
}
