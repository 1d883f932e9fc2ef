package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"slices"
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

// reloaded is a value that follows the content of some files. Their sizes and times prove nothing: some
// releases give all files one time.
type reloaded[T any] struct {
	atomic.Pointer[T]
	flag   string
	read   func() ([]textfile.File, error)
	parse  func([]textfile.File) (*T, error)
	failed atomic.Bool
	// tried is what was last parsed, and seen what the last look found.
	tried, seen reading
}

type reading struct {
	files []textfile.File
	err   error
}

func (r reading) equal(other reading) bool {
	return slices.Equal(r.files, other.files) && (r.err == nil) == (other.err == nil)
}

// follow loads the value, and again whenever its files change, until ctx ends.
func (r *reloaded[T]) follow(ctx context.Context, metrics prometheus.Registerer, paths ...string) error {
	files, err := r.read()
	if err := r.load(reading{files, err}); err != nil {
		return fmt.Errorf("reading --%s: %w", r.flag, err)
	}
	reportReload(metrics, r.flag, r.failed.Load)
	if slices.ContainsFunc(paths, isPipe) {
		return nil
	}
	go func() {
		for wait.Sleep(ctx, reloadPeriod) == nil {
			r.look()
		}
	}()
	return nil
}

// isPipe reports whether a path can be read only once.
func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir() && !info.Mode().IsRegular()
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
func (r *reloaded[T]) look() {
	files, err := r.read()
	now := reading{files, err}
	settled := now.equal(r.seen)
	r.seen = now
	if !settled || now.equal(r.tried) {
		return
	}
	err = r.load(now)
	if r.failed.Store(err != nil); err != nil {
		slog.Error("a changed file cannot be used, so the node keeps what it had", "flag", r.flag, "error", err)
	} else {
		slog.Info("reloaded", "flag", r.flag)
	}
}

func (r *reloaded[T]) load(from reading) error {
	r.tried = from
	if from.err != nil {
		return from.err
	}
	value, err := r.parse(from.files)
	if err == nil {
		r.Store(value)
	}
	return err
}

// followCertificate gives a configuration whose handshakes use the files' latest pair.
func followCertificate(ctx context.Context, metrics prometheus.Registerer, certFile, keyFile string) (*tls.Config, error) {
	certificate := &reloaded[tls.Certificate]{
		flag: "tls-cert",
		read: func() ([]textfile.File, error) { return textfile.Read(certFile, keyFile) },
		parse: func(files []textfile.File) (*tls.Certificate, error) {
			pair, err := textfile.KeyPair(files[0], files[1], "")
			return &pair, err
		},
	}
	if err := certificate.follow(ctx, metrics, certFile, keyFile); err != nil {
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

func allowedAt(path string) *reloaded[check.Allowed] {
	return &reloaded[check.Allowed]{
		flag:  "allowed-queries",
		read:  func() ([]textfile.File, error) { return check.Files(path) },
		parse: func(files []textfile.File) (*check.Allowed, error) { return check.NewAllowed(path, files) },
	}
}

// followAllowed gives a function that fails for a query that is not in the files.
func (n *node) followAllowed(ctx context.Context, metrics prometheus.Registerer) (gateway.Allow, error) {
	path := n.config.AllowedQueries
	if path == "" {
		return allowAll, nil
	}
	list := allowedAt(path)
	if err := list.follow(ctx, metrics, path); err != nil {
		return nil, err
	}
	go n.indexAhead(ctx, list)
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanlight_allowed_queries", Help: "Queries on the list of those that are allowed.",
	}, func() float64 { return float64(list.Load().Len()) })
	logging := rate.NewLimiter(refusalsLoggedPerSecond, refusalsLoggedAtOnce)
	return func(role, sent string) (gateway.Permit, error) {
		if query, found := list.Load().Find(role, sent); found {
			return gateway.Permit{SQL: query.SQL, Canonical: query.Canonical, ByRole: query.Roles != nil}, nil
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
