package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/serve/check"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// reloadPeriod is how often files are looked at. Looking, unlike a signal or a notice from the
// kernel, works the same for certbot, an editor and the swapped links of a Kubernetes volume.
const reloadPeriod = time.Second

// reloaded is a value that follows some files.
type reloaded[T any] struct {
	atomic.Pointer[T]
	flag   string
	paths  []string
	load   func() (*T, error)
	failed atomic.Bool
	// tried is the state of the files at the last load, and seen that at the last look.
	tried, seen string
}

// follow loads a value, and again whenever its files change, until ctx ends.
func follow[T any](ctx context.Context, metrics prometheus.Registerer, flag string, load func() (*T, error), paths ...string) (*reloaded[T], error) {
	r := &reloaded[T]{flag: flag, paths: paths, load: load, tried: stateOf(paths)}
	value, err := load()
	if err != nil {
		return nil, fmt.Errorf("reading --%s: %w", flag, err)
	}
	r.Store(value)
	reportReload(metrics, flag, r.failed.Load)
	go func() {
		for wait.Sleep(ctx, reloadPeriod) == nil {
			r.look()
		}
	}()
	return r, nil
}

func reportReload(metrics prometheus.Registerer, flag string, failed func() bool) {
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanlight_reload_failed", Help: "1 while what a flag names cannot be used, and its earlier content is.", ConstLabels: prometheus.Labels{"flag": flag},
	}, func() float64 {
		if failed() {
			return 1
		}
		return 0
	})
}

// look loads files that have changed and then stood still, so that it does not meet them half written.
// It keeps trying after a failure, whose cause may be mended with no sign on the files, as by chown.
func (r *reloaded[T]) look() {
	state := stateOf(r.paths)
	settled := state == r.seen
	if r.seen = state; !settled || state == r.tried && !r.failed.Load() {
		return
	}
	value, err := r.load()
	if stateOf(r.paths) != state {
		return
	}
	if err != nil && state != r.tried {
		slog.Error("a changed file cannot be used, so the node keeps what it had", "flag", r.flag, "error", err)
	}
	if r.tried = state; err != nil {
		r.failed.Store(true)
		return
	}
	r.Store(value)
	r.failed.Store(false)
	slog.Info("reloaded", "flag", r.flag)
}

// stateOf changes when any of the files does, or anything in a directory among them.
func stateOf(paths []string) string {
	var state strings.Builder
	note := func(path string) {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&state, path, info.Size(), info.Mode(), info.ModTime().UnixNano())
		}
	}
	for _, path := range paths {
		note(path)
		_ = fs.WalkDir(os.DirFS(path), ".", func(name string, _ fs.DirEntry, _ error) error {
			note(filepath.Join(path, name))
			return nil
		})
	}
	return state.String()
}

// followCertificate gives a configuration whose handshakes use the files' latest pair.
func followCertificate(ctx context.Context, metrics prometheus.Registerer, certFile, keyFile string) (*tls.Config, error) {
	certificate, err := follow(ctx, metrics, "tls-cert", func() (*tls.Certificate, error) {
		pair, err := textfile.LoadKeyPair(certFile, keyFile)
		return &pair, err
	}, certFile, keyFile)
	if err != nil {
		return nil, err
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanlight_certificate_expiry_timestamp_seconds", Help: "When the certificate in use expires, in Unix time.",
	}, func() float64 { return float64(certificate.Load().Leaf.NotAfter.Unix()) })
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Load(), nil }}, nil
}

var errNotAllowed = sqlerr.New(sqlerr.InsufficientPrivilege, "this query is not on the node's list of allowed queries")

var errNoNames = sqlerr.New(sqlerr.SyntaxError, "a query's name needs a node with --allowed-queries")

const (
	refusalsLoggedPerSecond = 1
	refusalsLoggedAtOnce    = 20
	loggedQueryBytes        = 4096
)

// followAllowed gives a function that fails for a query that is not in the files.
func followAllowed(ctx context.Context, metrics prometheus.Registerer, path string) (gateway.Allow, error) {
	if path == "" {
		return allowAll, nil
	}
	list, err := follow(ctx, metrics, "allowed-queries", func() (*check.Allowed, error) { return check.ReadAllowed(path) }, path)
	if err != nil {
		return nil, err
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanlight_allowed_queries", Help: "Queries on the list of those that are allowed.",
	}, func() float64 { return float64(list.Load().Len()) })
	logging := rate.NewLimiter(refusalsLoggedPerSecond, refusalsLoggedAtOnce)
	return func(role, sent string) (gateway.Permit, error) {
		if query, found := list.Load().Find(role, sent); found {
			return gateway.Permit{SQL: query.SQL, ByRole: query.Roles != nil}, nil
		}
		if logging.Allow() {
			text, _ := parse.Redact(sent) // Literals may be private. It is empty for what cannot be scanned.
			slog.Warn("refused a query that is not allowed", "role", role, "query", text[:min(len(text), loggedQueryBytes)])
		}
		return gateway.Permit{}, errNotAllowed
	}, nil
}

func allowAll(_, sent string) (gateway.Permit, error) {
	if strings.HasPrefix(sent, "@") {
		return gateway.Permit{}, errNoNames
	}
	return gateway.Permit{SQL: sent}, nil
}
