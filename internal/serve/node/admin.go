package node

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/node/dashboard"
	"github.com/fanlight/fanlight/internal/serve/node/status"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// maxBodyBytes allows for a query, its parameters and a token, with JSON's escapes.
const maxBodyBytes = 4 << 20

const codeCannotConnectNow sqlerr.Code = "57P03"

func listenAdmin(address, password string) (net.Listener, error) {
	listener, err := wait.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listening for the admin address: %w", err)
	}
	if password == "" && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		listener.Close()
		return nil, fmt.Errorf("the admin address %s is beyond loopback: set --admin-password", address)
	}
	return listener, nil
}

func (n *node) serveAdmin(ctx context.Context, listener net.Listener, metrics prometheus.Gatherer) error {
	guarded := http.NewServeMux()
	guarded.Handle("GET /", dashboard.Handler())
	guarded.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	guarded.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, n.member.Status()) })
	guarded.HandleFunc("GET /cluster", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, n.survey()) })
	guarded.HandleFunc("POST /explain", n.serveExplain)
	guarded.Handle("POST /follow", http.NewCrossOriginProtection().Handler(http.HandlerFunc(n.serveFollow)))
	guarded.Handle("POST /inspect", http.NewCrossOriginProtection().Handler(http.HandlerFunc(n.serveInspect)))
	guarded.HandleFunc("GET /revocations", n.serveRevocations)
	guarded.Handle("POST /revocations", http.NewCrossOriginProtection().Handler(http.HandlerFunc(n.serveRevoke)))
	guarded.HandleFunc("GET /debug/pprof/", pprof.Index)
	guarded.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	guarded.HandleFunc("GET /debug/pprof/symbol", pprof.Symbol)
	guarded.HandleFunc("GET /debug/pprof/cmdline", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "The command line is not shown, because it may hold secrets.")
	})
	guarded.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	mux := n.healthChecks()
	if n.config.AdminPassword == "" {
		mux.Handle("/", requireOwnName(n.config.Admin, guarded))
	} else {
		mux.Handle("/", requirePassword(n.config.AdminPassword, n.audit, guarded))
	}
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute, ConnState: newOperators().track,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// healthChecks are served to anyone, on both the admin address and the one for clients.
func (n *node) healthChecks() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch n.state() {
		case status.Ready:
			fmt.Fprintln(w, "ready")
		case status.Draining:
			http.Error(w, "shutting down", http.StatusServiceUnavailable)
		default:
			http.Error(w, "not up to date with the database", http.StatusServiceUnavailable)
		}
	})
	return mux
}

func (n *node) serveExplain(w http.ResponseWriter, r *http.Request) {
	malformed := func(err error) error {
		return sqlerr.New(sqlerr.ProtocolViolation, "want a JSON object with token, sql and params: %v", err)
	}
	body, err := readJSON(http.MaxBytesReader(w, r.Body, maxBodyBytes), malformed)
	if err != nil {
		writeFailure(w, err)
		return
	}
	var request ExplainRequest
	if err := json.Unmarshal(body, &request); err != nil {
		writeFailure(w, malformed(err))
		return
	}
	if err := gateway.CheckSQLBytes(request.SQL, n.config.GatewayLimits.SQLBytes); err != nil {
		writeFailure(w, err)
		return
	}
	explanation, err := n.explain(r.Context(), &request)
	if err != nil {
		writeFailure(w, err)
		return
	}
	writeJSON(w, http.StatusOK, explanation)
}

func setJSONHeaders(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	text, err := json.Marshal(body)
	if err != nil {
		writeFailure(w, err)
		return
	}
	setJSONHeaders(w)
	w.WriteHeader(code)
	_, _ = w.Write(append(text, '\n')) // It fails only if the caller has gone.
}

// writeFailure answers with a SQLSTATE, and the HTTP status that comes closest to it.
func writeFailure(w http.ResponseWriter, err error) {
	failure, passes := sqlerr.From(err), false
	if refusal, ok := errors.AsType[*delivery.Refusal](err); ok {
		failure = &sqlerr.Error{Code: codeCannotConnectNow, Message: refusal.Message}
	} else if reported, ok := errors.AsType[*client.Error](err); ok {
		failure, passes = &sqlerr.Error{Code: sqlerr.Code(reported.Code), Message: reported.Message}, reported.RetryAfter > 0
	} else if errors.Is(err, context.Canceled) {
		failure = &sqlerr.Error{Code: codeCannotConnectNow, Message: "the request was cancelled: ask again"}
	}
	code := http.StatusBadRequest
	if passes || strings.HasPrefix(string(failure.Code), "53") { // The class of insufficient resources.
		code = http.StatusServiceUnavailable
	}
	switch failure.Code {
	case sqlerr.InvalidAuthorization:
		code = http.StatusUnauthorized
	case sqlerr.InsufficientPrivilege:
		code = http.StatusForbidden
	case sqlerr.TooManyConnections:
		code = http.StatusTooManyRequests
	case codeCannotConnectNow:
		code = http.StatusServiceUnavailable
	case sqlerr.Internal:
		code = http.StatusInternalServerError
	}
	writeJSON(w, code, Failure{failure.Code, failure.Message, blamedBy(err)})
}

// requirePassword asks for HTTP basic authentication, with any user name.
func requirePassword(password string, audit *auditlog.Log, next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(password)) // Comparing hashes hides its length too.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, given, _ := r.BasicAuth()
		if got := sha256.Sum256([]byte(given)); subtle.ConstantTimeCompare(got[:], want[:]) != 1 {
			if given != "" { // A browser first asks without one.
				audit.Write(&auditlog.Line{Event: auditlog.Refusal, Party: auditlog.Party{Remote: r.RemoteAddr}, Reason: "the admin password is wrong"})
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="fanlight"`)
			http.Error(w, "the admin password is needed", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// requireOwnName guards a loopback address that has no password. Any web page in a browser on this
// machine could otherwise read it, by pointing a name of its own at loopback.
func requireOwnName(address string, next http.Handler) http.Handler {
	own := (&url.URL{Host: address}).Hostname()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := (&url.URL{Host: r.Host}).Hostname()
		if net.ParseIP(name) == nil && !strings.EqualFold(name, "localhost") && !strings.EqualFold(name, own) {
			http.Error(w, "set --admin-password to reach the admin address by this name", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
