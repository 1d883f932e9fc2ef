package trial

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/local"
)

const (
	// usersPerProcess keeps a server or a crowd within 20,000 open files.
	usersPerProcess = 19_000
	// zeroUsersPerProcess is small because each of Zero's clients runs its queries itself.
	zeroUsersPerProcess = 40
	startProbePeriod    = 100 * time.Millisecond
)

// A peer gets indexes beyond the workload's own. Keeping them up in PostgreSQL falls on the
// writer's cores, not the peer's. Zero's spare it a filter and a sort.
var zeroIndexes = []string{
	"CREATE INDEX ON jobs (status, region_id, skill, created_at, id)",
	"CREATE INDEX ON technicians (dispatcher_id, id)",
}

// pollingIndexes let every scan of a region's jobs do without the table.
var pollingIndexes = []string{
	"CREATE INDEX ON jobs (region_id, status) INCLUDE (price, confidential, assignee_id) WHERE status IN ('open', 'assigned', 'started')",
	"CREATE INDEX ON jobs (region_id, created_at, id) INCLUDE (skill, customer_id, " + openColumns + ") WHERE status = 'open'",
	"CREATE INDEX ON jobs (region_id, skill, created_at, id) INCLUDE (" + openColumns + ") WHERE status = 'open'",
}

const openColumns = "priority, price, confidential, assignee_id, status, title, due_at"

// system is something that serves live queries.
type system struct {
	urls      []string
	jwtSecret string
	// roles are those of its sessions in the database.
	roles []string
	// crowd is the command that holds its clients, at most crowdSize in one process.
	crowd     []string
	crowdSize int
	// inexpressible names the queries that it cannot serve.
	inexpressible []string
}

func (t *trial) serversNeeded() int { return (slices.Max(t.Users)-1)/usersPerProcess + 1 }

func (t *trial) startFanlight(ctx context.Context) (*system, error) {
	return t.startNodes(ctx, t.database.systemURL, t.serversNeeded(), t.pinned)
}

func (t *trial) startReference(ctx context.Context) (*system, error) {
	return t.startNodes(ctx, t.database.ownerURL, 1, func(command ...string) []string { return command })
}

func (t *trial) startNodes(ctx context.Context, db string, nodes int, wrap func(...string) []string) (*system, error) {
	cluster, err := local.Start(ctx, local.Config{Binary: t.Fanlight, Nodes: nodes, DB: db})
	if err != nil {
		return nil, err
	}
	t.cleanUps = append(t.cleanUps, cluster.Close)
	if err := cluster.PrepareNodes(ctx, nil); err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		node.Command = wrap(node.Command...)
		if err := node.Start(); err != nil {
			return nil, err
		}
	}
	local.OnExit(ctx, cluster.Processes(), t.died)
	return &system{
		urls: cluster.URLs(), jwtSecret: cluster.JWTSecret, roles: []string{systemRole, "fanlight_" + trialDatabase},
		crowd: []string{t.Self, "fanlight-crowd"}, crowdSize: usersPerProcess / 4,
	}, cluster.WaitReady(ctx)
}

func (t *trial) startPolling(ctx context.Context) (*system, error) {
	if err := execute(ctx, t.database.ownerURL, pollingIndexes...); err != nil {
		return nil, err
	}
	s := &system{jwtSecret: local.NewSecret(), roles: []string{systemRole}, crowd: []string{t.Self, "polling-crowd"}, crowdSize: usersPerProcess / 4}
	servers := t.serversNeeded()
	for i := range servers {
		address := t.address()
		err := t.startServer(ctx, address.String(), &local.Process{
			Name: fmt.Sprint("polling", i+1),
			Command: t.pinned(t.Self, "polling-server", "--listen", address.String(),
				"--batch-size", strconv.Itoa(t.PollBatch), "--connections", strconv.Itoa((t.PollConnections-1)/servers+1)),
			Env: map[string]string{"POLLING_DB": t.database.systemURL, "POLLING_JWT_SECRET": s.jwtSecret, "GOGC": "400"},
		})
		if err != nil {
			return nil, err
		}
		s.urls = append(s.urls, "ws://"+address.String())
	}
	return s, nil
}

// startZero runs zero-cache as one node. The application's query endpoint, which Zero needs but
// asks only at sign-in, runs outside the system's cores.
func (t *trial) startZero(ctx context.Context) (*system, error) {
	const store = "peers_zero"
	if err := execute(ctx, t.database.ownerURL, slices.Concat(zeroIndexes,
		[]string{"CREATE PUBLICATION tallyhouse FOR TABLE region_members, technicians, customers, jobs"})...); err != nil {
		return nil, err
	}
	if err := t.database.recreate(ctx, store, "template0"); err != nil {
		return nil, err
	}
	endpoint, cache, streamer, folder := t.address(), t.address(), t.address(), filepath.Join(t.Root, "peers", "zero")
	s := &system{
		urls: []string{"http://" + cache.String()}, jwtSecret: local.NewSecret(), roles: []string{systemRole},
		crowd: []string{"node", filepath.Join(folder, "crowd.ts")}, crowdSize: zeroUsersPerProcess, inexpressible: []string{"totals"},
	}
	if err := t.startServer(ctx, endpoint.String(), &local.Process{
		Name: "endpoint", Command: []string{"node", filepath.Join(folder, "endpoint.ts")},
		Env: map[string]string{"PORT": strconv.Itoa(endpoint.Port), "JWT_SECRET": s.jwtSecret},
	}); err != nil {
		return nil, err
	}
	return s, t.startServer(ctx, cache.String(), &local.Process{
		Name: "zero-cache", Command: t.pinned(filepath.Join(folder, "node_modules", ".bin", "zero-cache")),
		Env: map[string]string{
			"NODE_ENV": "production", "DO_NOT_TRACK": "1", "ZERO_ENABLE_TELEMETRY": "false", "ZERO_LOG_LEVEL": "warn",
			"ZERO_UPSTREAM_DB": t.database.systemURL, "ZERO_APP_PUBLICATIONS": "tallyhouse",
			"ZERO_CVR_DB": t.database.asSystem(store), "ZERO_CHANGE_DB": t.database.asSystem(store),
			"ZERO_REPLICA_FILE": filepath.Join(t.dir, "replica.db"), "ZERO_ADMIN_PASSWORD": local.NewSecret(),
			"ZERO_PORT": strconv.Itoa(cache.Port), "ZERO_CHANGE_STREAMER_PORT": strconv.Itoa(streamer.Port),
			"ZERO_QUERY_URL": "http://" + endpoint.String() + "/query", "ZERO_MUTATE_URL": "http://" + endpoint.String() + "/unused",
			"ZERO_NUM_SYNC_WORKERS": strconv.Itoa(t.ZeroWorkers), "ZERO_CHANGE_STREAMER_STARTUP_DELAY_MS": "0",
			"ZERO_ENABLE_CRUD_MUTATIONS": "false", "ZERO_ENABLE_QUERY_COVERING": "false", "ZERO_LOG_QUERY_STATS_INTERVAL_SECONDS": "0",
		},
	})
}

// startServer starts a process, and waits until it listens.
func (t *trial) startServer(ctx context.Context, address string, p *local.Process) error {
	// Whatever else listens there would pass for the server.
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("choose another --port: %w", err)
	}
	_ = listener.Close()
	p.Log = filepath.Join(t.dir, p.Name+".log")
	if err := p.Start(); err != nil {
		return err
	}
	t.cleanUps = append(t.cleanUps, func() error {
		_ = syscall.Kill(-p.PID, syscall.SIGKILL) // Its group has any workers that it started.
		p.Kill()
		return nil
	})
	local.OnExit(ctx, []*local.Process{p}, t.died)
	for {
		if conn, err := net.Dial("tcp", address); err == nil {
			return conn.Close()
		}
		if err := wait.Sleep(ctx, startProbePeriod); err != nil {
			return err
		}
	}
}

// address hands out the ports from Port on. A server listens long after it is told where, so a port
// that the kernel picked could have gone to an outgoing connection by then.
func (t *trial) address() *net.TCPAddr {
	t.portsTaken++
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: t.Port + t.portsTaken - 1}
}
