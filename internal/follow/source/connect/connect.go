// Package connect keeps a node's connections to the database: how many it may have, which server they lead to, and
// their logins and settings. It knows nothing of slots, copies or the log.
package connect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/hosts"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/follow/source/silence"
)

const (
	// Timeout bounds a login, unless the URL does.
	Timeout = 5 * time.Second
	// releasePoll is the time between tries while a place or a seat is taken.
	releasePoll = 10 * time.Millisecond

	// NodePrefix starts the application_name of every node's connections.
	NodePrefix = "fanlight node "
	// maxName is the length that PostgreSQL cuts names to.
	maxName = 63
)

// Config says where to connect, and as what.
type Config struct {
	URL string
	// AlternatePassword, if set, is tried when the database refuses the one in the URL, and the other way round.
	AlternatePassword string
	// ID and Node name the connections in pg_stat_activity. The first is one word, and unique.
	ID, Node string
	// Private connections are no node's, so the cluster's limits leave them out.
	Private bool
	// Timeline and Fenced are for the choice among the URL's hosts.
	Timeline lsn.Timeline
	Fenced   bool
	// DialReplication opens the sockets of replication connections. Before a node's, BeforeReplication
	// is shown another connection to the same PostgreSQL.
	DialReplication   pgconn.DialFunc
	BeforeReplication func(*pgconn.PgConn)
	// DialBeside opens those of ReplicateBeside.
	DialBeside pgconn.DialFunc
	// Registerer and Lookup may be nil.
	Registerer prometheus.Registerer
	Lookup     pgconn.LookupFunc
}

// Connections holds none while it is not used. Its methods may be called concurrently.
type Connections struct {
	// Name is the application_name of pooled connections.
	Name    string
	Pool    *lender.Pool
	Lookout *fence.Lookout
	Hosts   *hosts.List
	// Replication is the login that Replicate starts from.
	Replication *pgconn.Config

	config Config
	// seat configures the connection that holds a seat. seatBeside lets other logins go on meanwhile, which takes a login with a limit.
	seat, seatBeside *pgx.ConnConfig
	dialBeside       pgconn.DialFunc
	limiter          *limiter
	passwords        passwords
	silence          silence.Judge
	// polling makes the statements of a node that has one place take turns.
	polling *semaphore.Weighted
	pin     atomic.Pointer[pin]
	idle    idleness
	// lent is the last session of LendBeside, from its end until the next login beside the stream.
	lent atomic.Pointer[silence.Session]
}

// Open checks the URL. It does not connect.
func Open(config Config) (*Connections, error) {
	pooled, err := dburl.Parse(config.URL)
	if err != nil {
		return nil, fmt.Errorf("reading the database URL: %w", err)
	}
	open := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "fanlight_db_connections",
		Help: "Connections to the database that this node has logged in on and not closed, replication included.",
	})
	if config.Registerer != nil {
		if err := config.Registerer.Register(open); err != nil {
			return nil, err
		}
	}
	c := &Connections{config: config, limiter: newLimiter(config.Private), polling: semaphore.NewWeighted(1)}
	c.silence.Ask = func(ctx context.Context, sql string, args ...any) (value string, err error) {
		err = c.AsLogin(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql, args...).Scan(&value) })
		return value, err
	}
	c.configureLogins(pooled.ConnConfig, open)

	c.Pool = lender.New(lender.Config{
		Login: pooled.ConnConfig, Places: ReaderPlaces,
		BeforeLogin: func(ctx context.Context, login *pgx.ConnConfig) error { return c.Hosts.Aim(ctx, &login.Config) },
		Vet:         func(ctx context.Context, conn *pgx.Conn) error { return c.Vet(ctx, conn.PgConn()) },
		Traffic:     func(conn *pgx.Conn) uint64 { return meteredOf(conn.PgConn().Conn()).Traffic() },
	})
	c.Lookout = fence.NewLookout(c.Pool)
	if config.Registerer != nil {
		err = errors.Join(config.Registerer.Register(c.Lookout.Missed), config.Registerer.Register(c.Lookout.Witnessed))
	}
	return c, err
}

// configureLogins completes the pool's login, and derives the others from it. Each step wraps the hooks of those before.
func (c *Connections) configureLogins(pooled *pgx.ConnConfig, open prometheus.Gauge) {
	login := &pooled.Config
	login.Database = cmp.Or(login.Database, login.User)
	login.ConnectTimeout = cmp.Or(login.ConnectTimeout, Timeout)
	if c.config.Lookup != nil {
		login.LookupFunc = c.config.Lookup
	}
	c.Hosts, c.Replication = c.listHosts(login), login.Copy()
	silent := newSilentServers(login.DialFunc)
	login.DialFunc, c.Replication.DialFunc = unblocked(login.DialFunc), c.config.DialReplication
	beside := &pgconn.Config{DialFunc: c.config.DialBeside}
	for _, config := range []*pgconn.Config{login, c.Replication, beside} {
		c.vetLogins(config)
		c.meter(config, open)
		silent.passOver(config)
	}
	c.dialBeside = beside.DialFunc
	configure(login, c.Replication)
	pooled.Tracer = schemaGuard{}

	name := NodePrefix + c.config.ID
	if c.config.Private {
		name = "fanlight private " + c.config.ID
	}
	maps.Copy(c.Replication.RuntimeParams, map[string]string{"application_name": name + " log", "replication": "database"})
	c.Name = fmt.Sprintf("%.*s", maxName, fmt.Sprintf("%s %+q", name, c.config.Node))
	login.RuntimeParams["application_name"] = c.Name

	c.seat, c.seatBeside = pooled.Copy(), pooled.Copy()
	c.limitLogins(login, false)
	c.limitLogins(&c.seat.Config, true)
	c.limitLogins(&c.seatBeside.Config, false)
	c.passwords.url, c.passwords.first, c.passwords.alternate = c.config.URL, login.Password, c.config.AlternatePassword
	c.passwords.offer(login)
	c.passwords.offer(&c.seat.Config)
	c.passwords.offer(&c.seatBeside.Config)
}

// listHosts takes the URL's configuration before anything meters or limits its logins.
func (c *Connections) listHosts(plain *pgconn.Config) *hosts.List {
	login := plain.Copy()
	login.RuntimeParams["application_name"] = "fanlight survey"
	dburl.SetAtLogin(login, loginSettings)
	return hosts.New(hosts.Config{Login: login, Passwords: c.passwords.inOrder, Fenced: c.config.Fenced, Stored: c.config.Timeline, Withdrawn: c.leavePinned})
}

// StandDown closes the ordinary connections. Others can be opened afterwards.
func (c *Connections) StandDown() {
	c.Lookout.Close()
	c.Pool.Reset()
}

// Close ends all but the replication connections.
func (c *Connections) Close() {
	c.Lookout.Close()
	c.Pool.Close()
}
