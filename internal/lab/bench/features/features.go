// Package features times each kind of query and policy, migrations, the first copy and a restart,
// through the public client on a cluster of its own. Results are compared with the primary's.
// docs/internals/timings.md defines every figure.
package features

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
)

var (
	//go:embed schema.sql
	schemaSQL string
	//go:embed seed.sql
	seedSQL string
	//go:embed drop.sql
	dropSQL string
)

// The bounds of Config.Rows and Config.Users.
const (
	MinRows  = 2000
	MaxUsers = 1000
)

const (
	rolePrefix = "features_"
	// featuresPerStart keeps the indexes that earlier features had built from using up the table's allowance.
	featuresPerStart = 5
)

// Config describes a run.
type Config struct {
	local.Config
	// NodeCores is the GOMAXPROCS of each node.
	NodeCores int
	// Rows is the size of the main table, and Users how many subscribe to each feature.
	Rows, Users int
	// Only selects features and events by name.
	Only *regexp.Regexp
	Log  *slog.Logger
}

// run is the state of one benchmark.
type run struct {
	*Config
	cluster *local.Cluster
	db      *pgconn.PgConn
	report  Report
	// features is the list and the extensions. drop removes all that was made for them.
	features []feature
	drop     string
	// ticks is the value in the table tick.
	ticks int
}

// Run runs the benchmark. A result that differs from the primary's is an error.
func Run(ctx context.Context, config *Config) (_ *Report, err error) {
	r := &run{Config: config, report: Report{Rows: config.Rows}, features: slices.Clone(list), drop: dropSQL}
	if r.cluster, err = local.Start(ctx, config.Config); err != nil {
		return nil, err
	}
	created := false
	defer func() {
		err = errors.Join(err, r.cluster.Close())
		if created && config.DB != "" {
			err = errors.Join(err, dropTables(context.WithoutCancel(ctx), config.DB, r.drop))
		}
	}()
	if err := workload.Prelude(ctx, r.cluster.DB); err != nil {
		return nil, err
	}
	if r.db, err = dburl.ConnectRaw(ctx, r.cluster.DB); err != nil {
		return nil, err
	}
	defer r.db.Close(ctx)
	if err := r.exec(ctx, schemaSQL); err != nil {
		return nil, fmt.Errorf("creating the tables, which needs an empty database: %w", err)
	}
	created = true
	r.Log.Info("seeding", "rows", r.Rows)
	if err := r.exec(ctx, strings.ReplaceAll(seedSQL, ":rows", strconv.Itoa(r.Rows))); err != nil {
		return nil, err
	}
	if err := r.addExtensions(ctx); err != nil {
		return nil, err
	}
	return &r.report, r.measure(ctx)
}

func dropTables(ctx context.Context, db, sql string) error {
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Exec(ctx, sql).Close()
}

func (r *run) exec(ctx context.Context, sql string) error { return r.db.Exec(ctx, sql).Close() }

func (r *run) measure(ctx context.Context) error {
	if err := r.firstCopy(ctx); err != nil {
		return fmt.Errorf("the first copy: %w", err)
	}
	for _, f := range r.features {
		if !r.Only.MatchString(f.name) {
			continue
		}
		if done := len(r.report.Features); done > 0 && done%featuresPerStart == 0 {
			r.stopNodes()
			if err := r.startNodes(ctx); err != nil {
				return err
			}
		}
		r.Log.Info("timing", "feature", f.name)
		if err := r.timeFeature(ctx, &f); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	return r.timeEvents(ctx)
}

func roles() string {
	var names []string
	for _, f := range list {
		names = append(names, f.databaseRole())
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ",")
}

func (r *run) firstCopy(ctx context.Context) error {
	if err := r.cluster.PrepareNodes(ctx, map[string]string{"FANLIGHT_ROLES": roles(), "GOMAXPROCS": strconv.Itoa(r.NodeCores)}); err != nil {
		return err
	}
	start := time.Now()
	if err := r.startNodes(ctx); err != nil {
		return err
	}
	first, err := r.signIn(ctx, &list[0], 1)
	if err != nil {
		return err
	}
	defer first.client.Close()
	r.report.add("first copy", time.Since(start))
	return r.compare(ctx, first)
}

func (r *run) stopNodes() {
	for _, node := range r.cluster.Nodes {
		node.Stop()
	}
}

func (r *run) startNodes(ctx context.Context) error {
	for _, node := range r.cluster.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return r.cluster.WaitReady(ctx)
}
