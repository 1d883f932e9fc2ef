// Package bench runs a workload against a cluster, measures the delay from each commit to each
// client, and audits what was delivered. docs/internals/bench.md defines every figure.
//
// The process that calls Run writes to the database and keeps the audit's log. The clients are in
// worker processes, here or on other machines, so that neither disturbs the other's timing.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
)

// Config describes a run.
type Config struct {
	Workload *workload.Workload
	Size     string
	// WarmUp is how long the full load runs, once every user is signed in, before Duration is measured.
	WarmUp, Duration time.Duration
	// TPS is the rate of the weighted transactions.
	TPS  float64
	Seed uint64
	// Users, if positive, is how many of the workload's users sign in. They are drawn at random.
	Users int
	// Merge makes every connection ask for merged steps.
	Merge bool
	// AtOnce signs all users in at the same moment.
	AtOnce bool
	// Faults are caused in the run's own nodes, and in its database.
	Faults []Fault
	// Timeline, if not nil, is sent a line of JSON for each second of the measurement.
	Timeline io.Writer

	// Config is the cluster to start, unless Running has URLs. Its DB and Binary count either way.
	local.Config
	// Postgres, if set, is the directory of PostgreSQL's programs. The run then starts a server in place of DB.
	Postgres string
	// NodeCores, if positive, is the GOMAXPROCS of each node that is started.
	NodeCores int
	Running   Target

	// Workers is the least number of workers to start. If WorkerListen is set, it is instead the
	// number to wait for at that address.
	Workers                    int
	WorkerListen, WorkerSecret string

	Log *slog.Logger
}

// run is the state of one benchmark.
type run struct {
	*Config
	// died ends the run when one of its processes does.
	died func(*local.Process)
	// spared holds the IDs of the processes that faults have ended.
	spared sync.Map

	cluster  *local.Cluster // nil for a running one
	postgres postgres
	db       string
	target   Target
	users    []workload.User
	auditor  *audit.Auditor
	monitor  *monitor
	fleet    fleet
}

// Run runs the benchmark. A wrong result is no error: the Report counts it.
func Run(ctx context.Context, config *Config) (*Report, error) {
	ctx, abort := context.WithCancelCause(ctx)
	r := &run{Config: config, died: func(p *local.Process) { abort(p.ExitError()) }, db: config.DB, target: config.Running}
	err := r.prepare(ctx)
	var report *Report
	if err == nil {
		report, err = r.measure(ctx)
	}
	if err != nil {
		// The death of a process breaks whatever talks to it, and is the better explanation.
		if cause := wait.Sleep(ctx, deathNotice); cause != nil {
			err = cause
		}
	}
	abort(nil)
	return report, errors.Join(err, r.close())
}

// deathNotice is how long after a broken connection the end of its process has been noticed.
const deathNotice = 200 * time.Millisecond

func (r *run) close() error {
	r.fleet.close()
	if r.auditor != nil {
		r.auditor.Close()
	}
	var err error
	if r.cluster != nil {
		err = r.cluster.Close()
	}
	return errors.Join(err, r.postgres.close())
}

// prepare gets the database, the nodes, the audit and the workers ready. The database is seeded
// before the nodes of the run's own cluster start, so they take one copy and replay nothing.
func (r *run) prepare(ctx context.Context) (err error) {
	if err := r.startDatabase(ctx); err != nil {
		return err
	}
	if err := r.Workload.Load(ctx, r.db, r.Log); err != nil {
		return err
	}
	if r.users, err = r.Workload.Users(ctx, r.db); err != nil {
		return err
	}
	if r.users, err = draw(r.users, r.Users, r.Seed); err != nil {
		return err
	}
	if err := r.postgres.startStandby(ctx); err != nil {
		return err
	}
	if r.cluster != nil {
		if err := r.startNodes(ctx); err != nil {
			return err
		}
	}
	r.monitor = startMonitor(ctx, r.target.Admins)
	r.Log.Info("copying the tables for the audit")
	if r.auditor, err = audit.Start(ctx, r.db, r.Log); err != nil {
		return err
	}
	// The copy leaves much garbage. Collecting it now puts the next collection far beyond the run's start.
	debug.FreeOSMemory()
	r.Log.Info("waiting for the nodes")
	if r.cluster != nil {
		err = r.cluster.WaitReady(ctx)
	} else {
		err = r.target.reach(ctx, r.auditor.Position(), catchUpTimeout)
	}
	if err == nil {
		err = awaitCopies(ctx, r.target.Admins, r.Log)
	}
	if err != nil {
		return err
	}
	return r.fleet.gather(ctx, r.Config, len(r.users), len(r.target.URLs), r.died)
}

func (r *run) startDatabase(ctx context.Context) (err error) {
	if len(r.target.URLs) > 0 {
		if err := local.Reach(ctx, r.db); err != nil {
			return err
		}
		// A wrong URL or secret should show before a long seeding.
		return r.target.reach(ctx, 1, reachTimeout)
	}
	config := r.Config.Config
	if r.Postgres != "" {
		if err := r.postgres.start(ctx, r.Postgres, slices.ContainsFunc(r.Faults, Fault.Promotes)); err != nil {
			return err
		}
		config.DB = r.postgres.url()
	}
	if r.cluster, err = local.Start(ctx, config); err != nil {
		return err
	}
	r.db = r.cluster.DB
	r.watch(ctx, r.cluster.Processes()...)
	return nil
}

func (r *run) startNodes(ctx context.Context) error {
	env := map[string]string{"FANLIGHT_ROLES": strings.Join(roles(r.users), ",")}
	if budget := r.Workload.NodeMemoryMB; budget > 0 {
		env["GOMEMLIMIT"] = fmt.Sprint(budget, "MiB")
	}
	if r.postgres.standby != nil { // It is promoted only once the primary has ended.
		env["FANLIGHT_DB_FENCED"] = "true"
	}
	if r.NodeCores > 0 {
		env["GOMAXPROCS"] = fmt.Sprint(r.NodeCores)
	}
	if err := r.cluster.StartNodes(ctx, env); err != nil {
		return err
	}
	r.watch(ctx, r.cluster.Processes()...)
	r.target = Target{URLs: r.cluster.URLs(), JWTSecret: r.cluster.JWTSecret, Certificates: r.cluster.Certificate}
	for _, node := range r.cluster.Nodes {
		r.target.Admins = append(r.target.Admins, node.Admin)
	}
	r.Log.Info("started the nodes", "admin", strings.Join(r.target.Admins, ","), "logs", r.cluster.Dir)
	return nil
}
