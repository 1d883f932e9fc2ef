// Package source is the engine's only way to the database: the control row, the slot, the first
// copy of the tables and the stream of commits. PostgreSQL and the stand-in get the same statements,
// apart from those that make up for what PostgreSQL does not log, such as changes to its catalog.
package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

const (
	// copyWorkers is how many tables are copied at once. With one more connection for the control
	// row and one for the slot, the reader holds five.
	copyWorkers = 3

	// maxIdle is shorter than idle_session_timeout, so the database ends only the connections of a
	// node that is paused. Those would otherwise count against the role's limit for good.
	maxIdle        = time.Second
	connectTimeout = 5 * time.Second

	// NodePrefix starts the application_name of every node's connections.
	NodePrefix = "fanlight node "
	// maxName is the length that PostgreSQL cuts names to.
	maxName = 63
)

// Config says which database to use, and as what.
type Config struct {
	URL string
	// AlternatePassword, if set, is tried when the database refuses the one in the URL, and the other way round.
	AlternatePassword string
	// Secret is the cluster's, by which a reader knows the other nodes' commits. They may have AlternateSecret instead.
	Secret, AlternateSecret string
	// Node names this node in pg_stat_activity.
	Node string
	// Roles are those that clients may claim. On PostgreSQL, only the tables that they can reach are
	// published. Nil keeps those of the last source that gave any, or else anon and authenticated.
	Roles []string
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Private follows the database apart from the cluster, as an audit does. The slot is temporary
	// and has a name of its own, so Stream can be called once after Copy.
	Private bool
	// KeepSlot makes a private slot last until Close, so a stream can be opened again after a failure.
	KeepSlot bool
	// Applied, if set, gives the position of the node's tables. The copy of a rewritten table keeps pace with it.
	Applied func() lsn.Position
	// Dir, if set, takes what a large transaction cannot keep in memory. Its entry is then packed.
	Dir vfs.Dir
	// Timeline is what Source.Timeline last gave, before the node restarted.
	Timeline lsn.Timeline
	// Fenced is choice.Rule's. A private source has it, since no operator can name a host to one.
	Fenced bool

	// lookup, if set, replaces the resolver in tests.
	lookup pgconn.LookupFunc
}

// Source is a bounded pool of connections to the database. It holds none while it is not used.
// Its methods may be called concurrently, but only one Copy or Stream may run at a time.
// Those are for the node that has the lease and has evicted the others. See ration.
type Source struct {
	config      Config
	name        string // the application_name of pooled connections
	database    string
	slotPrefix  string
	pool        *pgxpool.Pool
	lookout     *fence.Lookout
	seals       decode.ClusterSeals
	replication *pgconn.Config
	// seat configures the connection that holds a seat.
	seat      *pgx.ConnConfig
	ration    *ration
	passwords passwords
	denial    grantWatch
	// readTurns is set if each read of a table needs a watchdog.
	readTurns *semaphore.Weighted
	// polling makes the statements of a node that has one place take turns.
	polling  *semaphore.Weighted
	clearing rate.Sometimes
	// window is for the next replication connection. See holdback.
	window atomic.Int64
	pin    atomic.Pointer[pin]
	hosts  *hosts.List
	// uncapped is what checkCap last found.
	uncapped atomic.Bool
	// waits has what holds up results, and notes what does not yet.
	waits, notes board
	// markedForFailover is what the last stream asked of its slot. standbyStalled has the next one go without that mark.
	markedForFailover, standbyStalled atomic.Bool

	// late is set while PostgreSQL is asked for whole commits.
	late          atomic.Bool
	maxEarlyBytes int
	maxHeldBytes  int
	costlyBytes   int

	mu sync.Mutex
	// slotHolder is the connection that a temporary slot lives in, between Copy and Stream.
	slotHolder *pgconn.PgConn
	failures   senderFailures
}

// querier is the pool, or one transaction.
type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// Open checks the URL. It does not connect.
func Open(config Config) (*Source, error) {
	pooled, err := dburl.Parse(config.URL)
	if err != nil {
		return nil, fmt.Errorf("reading the database URL: %w", err)
	}
	conn := &pooled.ConnConfig.Config
	conn.Database = cmp.Or(conn.Database, conn.User)
	conn.ConnectTimeout = cmp.Or(conn.ConnectTimeout, connectTimeout)
	open := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "fanlight_db_connections",
		Help: "Connections to the database that this node has logged in on and not closed, replication included.",
	})
	if config.Registerer != nil {
		if err := config.Registerer.Register(open); err != nil {
			return nil, err
		}
	}

	id := strings.ToLower(rand.Text()[:8])
	s := &Source{config: config, name: NodePrefix + id, database: conn.Database, slotPrefix: slotPrefix(conn.Database)}
	s.seals = decode.NewClusterSeals(config.Secret, config.AlternateSecret)
	s.maxEarlyBytes, s.maxHeldBytes, s.costlyBytes = maxEarlyBytes, maxHeldBytes, costlyBytes
	if config.Private {
		s.name, s.slotPrefix = "fanlight private "+id, slotPrefix("private_"+id)
	}
	if config.lookup != nil {
		conn.LookupFunc = config.lookup
	}
	s.hosts = s.listHosts(conn)
	silent := newSilentServers(conn.DialFunc)
	s.replication = conn.Copy()
	s.vetLogins(conn)
	s.vetLogins(s.replication)
	s.replication.DialFunc = paced(&s.window)
	conn.DialFunc = unblocked(conn.DialFunc)
	meter(conn, open)
	meter(s.replication, open)
	silent.passOver(conn)
	silent.passOver(s.replication)
	configure(conn, s.replication)
	maps.Copy(s.replication.RuntimeParams, map[string]string{"application_name": s.name + " log", "replication": "database"})
	s.name = fmt.Sprintf("%.*s", maxName, fmt.Sprintf("%s %+q", s.name, config.Node))
	conn.RuntimeParams["application_name"] = s.name

	s.ration, s.seat = newRation(config.Private), pooled.ConnConfig.Copy()
	s.rationLogins(conn, false)
	s.rationLogins(&s.seat.Config, true)
	s.passwords.both = [2]string{conn.Password, config.AlternatePassword}
	s.passwords.offer(conn)
	s.passwords.offer(&s.seat.Config)
	s.clearing.Interval, s.readTurns = clearEvery, newReadTurns(conn)

	pooled.MinConns, pooled.MinIdleConns, pooled.MaxConns = 0, 0, readerPlaces
	pooled.MaxConnIdleTime, pooled.HealthCheckPeriod = maxIdle, maxIdle/4
	pooled.BeforeConnect = func(ctx context.Context, login *pgx.ConnConfig) error { return s.hosts.Aim(ctx, &login.Config) }
	pooled.PrepareConn = s.vetSession
	s.pool, err = pgxpool.NewWithConfig(context.Background(), pooled)
	s.lookout, s.polling = fence.NewLookout(s.pool), semaphore.NewWeighted(1)
	return s, err
}

// Close ends the connections, and with them a private slot. Streams must be closed first.
func (s *Source) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	if holder := s.swapSlotHolder(nil); holder != nil {
		holder.Close(ctx)
	}
	if s.config.KeepSlot {
		if err := s.dropThrough(ctx, math.MaxUint64); err != nil {
			slog.Warn("a private slot was left behind", "prefix", s.slotPrefix, "error", err)
		}
	}
	s.lookout.Close()
	s.pool.Close()
}

func (s *Source) swapSlotHolder(conn *pgconn.PgConn) *pgconn.PgConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	conn, s.slotHolder = s.slotHolder, conn
	return conn
}
