// Package source is the engine's only way to the database: the control row, the slot, the first
// copy of the tables and the stream of commits. PostgreSQL and the stand-in get the same statements,
// apart from those that make up for what PostgreSQL does not log, such as changes to its catalog.
package source

import (
	"context"
	"crypto/rand"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/follow/source/pacing"
	"github.com/fanlight/fanlight/internal/follow/source/silence"
)

const (
	// copyWorkers is how many tables are copied at once. That leaves the reader a connection for the control row.
	copyWorkers = connect.ReaderPlaces - 1

	// NodePrefix starts the application_name of every node's connections.
	NodePrefix = connect.NodePrefix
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
	// and has a name of its own, so Open can be called once after Copy.
	Private bool
	// KeepSlot makes a private slot last until Close, so a stream can be opened again after a failure.
	KeepSlot bool
	// Applied, if set, gives the position of the node's tables. The copy of a rewritten table keeps pace with it.
	Applied func() lsn.Position
	// HasEarlierPeer, if set, reports whether a node of an earlier release is about. No column is dropped for being unread until none is.
	HasEarlierPeer func() bool
	// Dir, if set, takes what a large transaction cannot keep in memory. Its entry is then packed.
	Dir vfs.Dir
	// Timeline is what Source.Timeline last gave, before the node restarted.
	Timeline lsn.Timeline
	// Fenced is choice.Rule's. A private source has it, since no operator can name a host to one.
	Fenced bool

	// LogicalOnly takes no commit from the physical log, though it is followed.
	LogicalOnly bool

	// lookup, if set, replaces the resolver in tests.
	lookup pgconn.LookupFunc
}

// Source follows one database. It holds no connection while it is not used.
// Its methods may be called concurrently, but only one Copy or Stream may run at a time.
// Unless the source is private, those are for the node that has the lease, and a Copy comes after Evict.
type Source struct {
	config     Config
	database   string
	slotPrefix string
	conns      *connect.Connections
	// pool is that of conns.
	pool        *lender.Pool
	seals       decode.ClusterSeals
	denial      grantWatch
	lastControl controlCache
	options     optionsMemory
	restorers   restoreLatch
	// racedReads has a tableRead's raced for each catalog.TableID.
	racedReads sync.Map
	setbacks   setbacks
	copies     copyGauge
	copyLimits copyLimits
	starvedFor time.Duration
	holdsAfter time.Duration
	// readTurns is set if each read of a table needs a watchdog.
	readTurns *semaphore.Weighted
	clearing  rate.Sometimes
	distance  distance
	// onStandIn is what StandBy last found.
	onStandIn atomic.Bool
	// roundTrip is for the next replication connection. See package pacing.
	roundTrip atomic.Int64
	// chokedReads counts the first copy's reads whose link crawls.
	chokedReads atomic.Int32
	// uncapped is what checkCap last found.
	uncapped       atomic.Bool
	capUsedPercent atomic.Int64
	// waits has what holds up results, and notes what does not yet.
	waits, notes board
	refusal      atomic.Pointer[refusal]
	// markedForFailover is what the last stream asked of its slot. standbyStalled has the next one go without that mark.
	markedForFailover, standbyStalled atomic.Bool
	// standbyReturning is set if it kept the mark for a standby that has yet to connect after a restart.
	standbyReturning atomic.Bool

	transcription transcription

	// late is set while PostgreSQL is asked for whole commits.
	late          atomic.Bool
	maxEarlyBytes int
	maxHeldBytes  int
	costlyBytes   int
	surplusFor    time.Duration
	// senderLimit is the first for a sender that seems busy, and sends nothing.
	senderLimit    time.Duration
	senderPatience silence.Patience
	stallLimit     time.Duration
	stallPatience  silence.Patience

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
	id := strings.ToLower(rand.Text()[:8])
	s := &Source{config: config, senderLimit: 2 * silence.WorkLimit, stallLimit: stallLimit, starvedFor: starvedFor, holdsAfter: holdsAfter, copyLimits: defaultCopyLimits}
	s.seals = decode.NewClusterSeals(config.Secret, config.AlternateSecret)
	s.maxEarlyBytes, s.maxHeldBytes, s.costlyBytes, s.surplusFor = maxEarlyBytes, maxHeldBytes, costlyBytes, surplusFor
	conns, err := connect.Open(connect.Config{
		URL: config.URL, AlternatePassword: config.AlternatePassword, ID: id, Node: config.Node, Private: config.Private,
		Timeline: config.Timeline, Fenced: config.Fenced || config.Private, Registerer: config.Registerer, Lookup: config.lookup,
		DialBeside:      pacing.Dialer(new(atomic.Int64)),
		DialReplication: pacing.Dialer(&s.roundTrip), BeforeReplication: func(pooled *pgconn.PgConn) { s.roundTrip.Store(int64(pacing.TripTo(pooled))) },
	})
	if err != nil {
		return nil, err
	}
	if err := s.transcription.start(config); err != nil {
		conns.Close()
		return nil, err
	}
	login := &conns.Pool.Login().Config
	s.conns, s.pool, s.database, s.slotPrefix = conns, conns.Pool, login.Database, slotPrefix(login.Database)
	if config.Private {
		s.slotPrefix = slotPrefix("private_" + id)
	}
	s.clearing.Interval, s.readTurns = clearEvery, newReadTurns(login)
	return s, nil
}

// Close ends the connections, and with them a private slot. Streams must be closed first.
func (s *Source) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), connect.Timeout)
	defer cancel()
	if holder := s.swapSlotHolder(nil); holder != nil {
		holder.Close(ctx)
	}
	if s.config.KeepSlot {
		if err := s.dropThrough(ctx, math.MaxUint64); err != nil {
			slog.Warn("a private slot was left behind", "prefix", s.slotPrefix, "error", err)
		}
	}
	s.conns.Lookout.Close()
	s.pool.Close()
}

func (s *Source) swapSlotHolder(conn *pgconn.PgConn) *pgconn.PgConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	conn, s.slotHolder = s.slotHolder, conn
	return conn
}
