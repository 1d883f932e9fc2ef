// Package node wires one node together: the cluster feeds the engine, the engine feeds the gateway,
// and the admin address watches all three.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/live/engine"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

// Config sets up a node.
type Config struct {
	// Compress is that of gateway.Config.
	Compress bool
	// Listen is the address for clients, and Admin the one for operators.
	Listen, Admin string
	// PublicURL is how clients name this node, if not by its advertised host and the port of Listen.
	PublicURL string
	// AdminPassword guards all of the admin address but its health checks.
	AdminPassword string
	// TLSCert and TLSKey are PEM files for clients, and with AdminTLS for operators too.
	TLSCert, TLSKey string
	AdminTLS        bool
	// AllowedQueries, if set, is the file or directory of all queries that clients may subscribe to.
	AllowedQueries string
	Origins        []string
	// AuditLog, if set, is the path for auditlog.Open.
	AuditLog string
	// OTLPEndpoint, if set, is sent spans for the share TraceRatio of sign-ins and subscriptions.
	OTLPEndpoint *url.URL
	TraceRatio   float64
	// History is how long a client can be away and still resume.
	History time.Duration
	Inherit bool
	Version string

	Cluster       cluster.Config
	Auth          auth.Config
	Summaries     summary.Limits
	WindowLimits  window.Limits
	GatewayLimits gateway.Limits
}

// historyMargin is retained beyond History, since a client's position was already a little old when
// it went away, and it needs a moment to come back.
const historyMargin = 5 * time.Second

// node is what the HTTP paths need of a running node.
type node struct {
	config      Config
	verifier    *auth.Verifier
	revocations revocation.Register
	memory      memory.Node
	// allow fails for a query that clients may not subscribe to.
	allow         gateway.Allow
	tls           *tls.Config
	clientAddress string
	adminAddress  string
	engine        *engine.Engine
	member        *cluster.Cluster
	recorder      *status.Recorder
	lastSurvey    lastSurvey
	overloaded    atomic.Bool
	callers       *callers
	// audit and tracer may be nil, and front is until clients are served.
	audit  *auditlog.Log
	tracer trace.Tracer
	front  atomic.Pointer[gateway.Gateway]
	// started is closed once all of the above is set, and stopping when the node begins to drain.
	started  chan struct{}
	stopping <-chan struct{}
}

// Run runs a node until ctx ends or the node fails. On its way out it first fails its readiness
// check and sends its clients to other nodes, and only then leaves the cluster.
func Run(ctx context.Context, config Config) error {
	// running outlasts ctx by the drain.
	running, leave := context.WithCancel(context.WithoutCancel(ctx))
	defer leave()
	group, ctx := errgroup.WithContext(ctx)
	metrics, process := newRegistries(config.Version)
	n := &node{config: config, started: make(chan struct{}), stopping: ctx.Done()}
	n.config.Auth.Revocations, config.Cluster.Revocations = &n.revocations, &n.revocations
	if err := n.loadGuards(ctx, metrics); err != nil {
		return err
	}
	closeRecords, err := n.openRecords(ctx, metrics)
	if err != nil {
		return err
	}
	defer closeRecords()
	clients, err := wait.Listen(config.Listen)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	defer clients.Close()
	operators, err := listenAdmin(config.Admin, config.AdminPassword)
	if err != nil {
		return err
	}
	defer operators.Close()
	if config.AdminTLS {
		operators = tls.NewListener(operators, n.tls)
	}

	config.Cluster.Retain, config.Cluster.Registerer, config.Cluster.Answer = config.History+historyMargin, metrics, n.answer
	config.Cluster.IdleAfter = config.History // Until then a client may come back to resume.
	n.engine = engine.New(engine.Config{
		Retain: config.Cluster.Retain, Limits: config.WindowLimits, Inherit: config.Inherit, Summaries: config.Summaries,
		Memory: &n.memory, Ready: n.caughtUp, Registerer: metrics,
		// These are first used for a connection, long after the member is set.
		WantProof: func(asOf time.Time) { n.member.WantProof(asOf) },
		FreshAsOf: func(history lsn.History, position lsn.Position) time.Time {
			return n.member.FreshAsOf(history, position)
		},
	})
	defer n.engine.Close()
	n.callers = newCallers(n.engine.IsBusy)
	config.Cluster.Proved, config.Cluster.Memory = n.engine.Proved, &n.memory
	showMemory(&n.memory, metrics)
	abandonStart := context.AfterFunc(ctx, leave) // It may wait for the database, and nobody is to be drained yet.
	n.member, err = cluster.Start(running, config.Cluster, n.engine)
	if abandonStart(); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	n.clientAddress, n.adminAddress, n.recorder = clients.Addr().String(), operators.Addr().String(), status.NewRecorder(metrics, process)
	close(n.started)

	go n.recorder.Run(running)
	go n.memory.FollowHeap(running)
	group.Go(n.member.Wait)
	group.Go(func() error {
		defer leave()
		defer n.member.AwaitSuccessor()
		return n.serveClients(ctx, clients, metrics)
	})
	group.Go(func() error { return n.serveAdmin(running, operators, prometheus.Gatherers{metrics, process}) })
	slog.Info("node started", "version", config.Version, "clients", clients.Addr().String(), "admin", operators.Addr().String(),
		"gentle_collector", memory.HasGentleCycles())
	return group.Wait()
}

// caughtUp may be called before the member is set: the engine applies the disk's steps while the member starts.
func (n *node) caughtUp() bool {
	select {
	case <-n.started:
		return n.member.Ready()
	default:
		return false
	}
}

// newRegistries gives one for Fanlight's own metrics, and one that holds Go's and the process's.
func newRegistries(version string) (metrics, process *prometheus.Registry) {
	metrics, process = prometheus.NewRegistry(), prometheus.NewRegistry()
	process.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
		Name: "fanlight_build_info", Help: "1, with the node's version as a label.", ConstLabels: prometheus.Labels{"version": version},
	}).Set(1)
	return metrics, process
}

// loadGuards reads the keys, the certificate and the allowed queries, and keeps them current until ctx ends.
func (n *node) loadGuards(ctx context.Context, metrics prometheus.Registerer) (err error) {
	// A node that has run before must follow the log, whatever becomes of the provider of its keys.
	stored, _ := os.ReadDir(n.config.Cluster.Dir)
	n.config.Auth.OutlastOutage = len(stored) > 0
	if n.verifier, err = auth.NewVerifier(ctx, n.config.Auth); err != nil {
		return err
	}
	if n.verifier.FetchesKeys() {
		reportKeyOutages(metrics, n.verifier)
	}
	if n.allow, err = n.followAllowed(ctx, metrics); err != nil || n.config.TLSCert == "" {
		return err
	}
	n.tls, err = followCertificate(ctx, metrics, n.config.TLSCert, n.config.TLSKey)
	return err
}

func (n *node) serveClients(ctx context.Context, listener net.Listener, metrics prometheus.Registerer) error {
	plain := n.healthChecks()
	plain.HandleFunc("GET /live", n.serveEvents)
	plain.HandleFunc("POST /live", n.serveEvents)
	plain.HandleFunc("POST /query", n.serveQuery)
	plain.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Upgrade", "websocket")
		http.Error(w, "this is a Fanlight node's address for clients, not its dashboard. It wants a WebSocket, so a proxy must pass on the headers Upgrade and Connection", http.StatusUpgradeRequired)
	})
	handedOver := make(chan struct{})
	front, err := gateway.New(gateway.Config{
		Engine: n.engine, Memory: &n.memory, Verifier: n.verifier, FreshAsOf: n.member.FreshAsOf, Ready: n.ready, HandedOver: handedOver,
		CursorSecret: n.config.Cluster.Secret, AlternateCursorSecret: n.config.Cluster.AlternateSecret,
		FindReceipt: n.member.FindReceipt, Rouse: n.member.Rouse, Audit: n.audit, Tracer: n.tracer,
		TLS: n.tls, Compress: n.config.Compress, Origins: n.config.Origins, Allow: n.allow, HTTP: plain, Limits: n.config.GatewayLimits, Registerer: metrics,
	})
	if err != nil {
		return err
	}
	n.front.Store(front)
	n.enforceRevocations(front)
	go func() {
		defer close(handedOver)
		n.watchLoad(ctx, front, metrics)
	}()
	return front.Serve(ctx, listener)
}
