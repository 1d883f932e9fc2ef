package source

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
)

const (
	chokeEvery = time.Second
	// chokeLag is how far a stream must have fallen behind its own best before the database is asked why.
	chokeLag = 2 * time.Second
	// The stand-in shows no waits. Its sender counts as waiting while a commit takes queuedAfter longer to arrive than it can.
	queuedAfter = 250 * time.Millisecond
	// crawlRate, in bytes a second, is so low that long work is worth starting again on another link.
	crawlRate = 1 << 20

	chokeProbes, chokeMisses = 12, 1
	probeEvery               = 20 * time.Millisecond
)

// Choked reports whether the stream is falling behind because its link is too slow: the node waits for
// bytes, while PostgreSQL's sender waits for room to write them. A slow sender would be no faster for another node.
func (st *Stream) Choked() bool { return st.choked.Load() }

// flow is a sample of a stream. lag and transit include the difference between the two clocks.
type flow struct {
	at, committedAt, lag, transit, waited time.Duration
	bytes                                 int64
}

func (st *Stream) sampleFlow() flow {
	at, committedAt := time.Since(st.socket.Born), time.Duration(st.committedAt.Load())
	return flow{at, committedAt, at - committedAt, time.Duration(st.transit.Load()), time.Duration(st.socket.Waited.Load()) + st.socket.Silence(), st.socket.Bytes.Load()}
}

func (st *Stream) watchLink(ctx context.Context) {
	var last flow
	var leastLag, leastTransit time.Duration
	// A commit must have come late. Otherwise nodes whose links are all slow could each give up in one long transaction.
	late := false
	for wait.Sleep(ctx, chokeEvery) == nil {
		now := st.sampleFlow()
		if last.committedAt == 0 || now.lag < leastLag {
			leastLag = now.lag
		}
		if last.transit == 0 || now.transit < leastTransit {
			leastTransit = now.transit
		}
		late = now.lag > leastLag+chokeLag && (late || now.committedAt > last.committedAt)
		slipping := late && now.lag > last.lag
		starved := 2*(now.waited-last.waited) > now.at-last.at
		queued := st.fence != nil || now.transit > leastTransit+queuedAfter
		worthLeaving := !st.Costly() || crawls(now.bytes-last.bytes, now.at-last.at)
		st.choked.Store(slipping && starved && queued && worthLeaving &&
			nearlyAlways(ctx, func() bool { return st.senderWaits(ctx, "WalSenderWriteData") && st.socket.Silence() != 0 }))
		last = now
	}
}

// Choked is Stream.Choked for the first copy.
func (s *Source) Choked() bool { return s.chokedReads.Load() > 0 }

// watchLink runs beside one table's read.
func (c *copier) watchLink(ctx context.Context, conn *pgconn.PgConn) {
	s := c.source
	senderWaits := func() (waits bool) {
		const sql = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'ClientWrite')"
		return c.published == nil || s.conns.AsLogin(ctx, func(other *pgx.Conn) error { return other.QueryRow(ctx, sql, conn.PID()).Scan(&waits) }) == nil && waits
	}
	var counted int32
	defer func() { s.chokedReads.Add(-counted) }()
	for at, bytes := time.Now(), c.bytes.Load(); wait.Sleep(ctx, chokeEvery) == nil; at, bytes = time.Now(), c.bytes.Load() {
		var choked int32
		if crawls(c.bytes.Load()-bytes, time.Since(at)) && nearlyAlways(ctx, func() bool { return senderWaits() && connect.Waits(conn.Conn()) }) {
			choked = 1
		}
		s.chokedReads.Add(choked - counted)
		counted = choked
	}
}

func crawls(bytes int64, in time.Duration) bool { return float64(bytes) < crawlRate*in.Seconds() }

// nearlyAlways takes a test of whether a link's two ends wait at the same moment. On busy cores they take turns.
func nearlyAlways(ctx context.Context, bothWait func() bool) bool {
	misses := 0
	for range chokeProbes {
		if !bothWait() {
			misses++
		}
		if misses > chokeMisses || wait.Sleep(ctx, probeEvery) != nil {
			return false
		}
	}
	return true
}
