// Package demo serves the Tallyhouse app of fanlight dev: its pages, and the small backend that an
// application would have, which signs tokens and writes. Results reach the pages only from the nodes.
package demo

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/workloads"
)

// fanlight.js is the built TypeScript client. It is committed so that building the command needs no Node.js.
//
//go:generate npm run --silent --prefix ../../../clients/js bundle -- --outfile=../../internal/lab/demo/static/fanlight.js
//go:embed static/*.html static/*.css static/*.js static/*.svg
var static embed.FS

const (
	size       = "small"
	trafficTPS = 20
)

// Demo is the app, on one cluster.
type Demo struct {
	// URL is the address of the page.
	URL string

	cluster  *local.Cluster
	workload *workload.Workload
	listener net.Listener
	server   *http.Server
	db       *pgxpool.Pool
	// life is the context of the traffic, which outlives the request that starts it.
	life context.Context

	// mu guards traffic and the nodes' processes.
	mu      sync.Mutex
	traffic *workload.Writer
}

// Load takes the demo's port, and gives the cluster's database its tables. Call Close after it.
func Load(ctx context.Context, cluster *local.Cluster) (*Demo, error) {
	if err := checkSpare(ctx, cluster); err != nil {
		return nil, err
	}
	folder, err := workloads.Demo()
	if err != nil {
		return nil, err
	}
	pooled, err := dburl.Parse(cluster.DB)
	if err != nil {
		return nil, err
	}
	d := &Demo{cluster: cluster, life: ctx}
	if d.workload, err = workload.Read(folder, size); err != nil {
		return nil, err
	}
	if d.listener, err = cluster.ListenForApp(); err != nil {
		return nil, err
	}
	d.URL = "http://" + d.listener.Addr().String()
	d.server = &http.Server{Handler: d.handler(), ReadTimeout: 10 * time.Second, BaseContext: func(net.Listener) context.Context { return ctx }}
	if d.db, err = pgxpool.NewWithConfig(ctx, pooled); err != nil {
		return nil, errors.Join(err, d.listener.Close())
	}
	if err := d.workload.LoadWhole(ctx, cluster.DB, slog.New(slog.DiscardHandler)); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// checkSpare refuses an application's database. The demo's tables would stay there, and its traffic
// would write to any that have the same names.
func checkSpare(ctx context.Context, cluster *local.Cluster) error {
	if cluster.Primary != nil {
		return nil
	}
	table, err := workload.ForeignTable(ctx, cluster.DB)
	if err == nil && table != "" {
		err = fmt.Errorf("the demo would add its tables beside yours, such as %q: give --empty to leave it out, or use an empty database", table)
	}
	return err
}

// Start begins the light traffic and serves the app. From here until Close, the demo may stop and start the nodes.
func (d *Demo) Start() error {
	// The seed puts each team on a straight line.
	for _, u := range users {
		if _, err := d.scatterTeam(d.life, u); err != nil {
			return err
		}
	}
	if err := d.setTraffic(true); err != nil {
		return err
	}
	go func() { _ = d.server.Serve(d.listener) }() // It ends at Close.
	return nil
}

// Close stops the app and the traffic.
func (d *Demo) Close() {
	_ = d.server.Close()
	_ = d.listener.Close() // Without Start, the server does not have it.
	_ = d.setTraffic(false)
	d.db.Close()
}

func (d *Demo) setTraffic(on bool) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case on && d.traffic == nil:
		d.traffic, err = d.workload.StartWriter(d.life, workload.WriterConfig{DB: d.cluster.DB, TPS: trafficTPS, Seed: rand.Uint64(), Log: slog.Default()})
	case !on && d.traffic != nil:
		d.traffic.Stop()
		d.traffic = nil
	}
	return err
}

func (d *Demo) handler() http.Handler {
	pages, _ := fs.Sub(static, "static") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(pages))
	for name, action := range d.actions() {
		mux.Handle("POST /api/"+name, action)
	}
	policy := "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self' " + strings.Join(d.cluster.URLs(), " ")
	// Every action is a POST, which this refuses from any other origin.
	guarded := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A page whose own name has been pointed at this address would pass for the same origin.
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "127.0.0.1" && host != "localhost" {
			http.Error(w, "open the demo at "+d.URL, http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		guarded.ServeHTTP(w, r)
	})
}
