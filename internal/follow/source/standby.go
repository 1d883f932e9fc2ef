package source

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

const clearEvery = 250 * time.Millisecond

// clearSpare ends the connections that other standbys have stopped using, while some node has a stream.
// A paused one would keep its lookout for a minute.
const clearSpare = `WITH nodes AS MATERIALIZED (
		SELECT pid, split_part(application_name, ' ', 3) AS node, split_part(application_name, ' ', 4) = 'log' AS streams,
			application_name <> current_setting('application_name') AND state = 'idle' AND state_change < now() - interval '500 ms' AS unused
		FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user AND application_name LIKE '` + NodePrefix + `%')
	SELECT count(CASE WHEN unused AND EXISTS (SELECT FROM nodes WHERE streams) THEN pg_terminate_backend(pid) END)
	FROM nodes WHERE node NOT IN (SELECT node FROM nodes WHERE streams)`

// StandBy is for a node that may have to read the log next, which calls it a few times a second. On PostgreSQL
// it makes the node's connection a lookout, so that taking over resets no subscriber, and prepares what a takeover runs there.
func (s *Source) StandBy(ctx context.Context) {
	s.Measure(ctx)
	is, err := s.conns.OnPostgreSQL(ctx)
	if s.onStandIn.Store(!is && err == nil); !is || err != nil {
		return
	}
	s.clearing.Do(func() {
		_ = s.conns.With(ctx, func(conn *pgx.Conn) error { // The next call tries again.
			_, err := setup.ExecAsLogin(ctx, conn.PgConn(), clearSpare)
			return errors.Join(err, setup.CheckRelease(ctx, conn)) // The session keeps that answer.
		})
	})
	seize, _ := seizure.onPostgreSQL(s.keepLease)
	beat, _ := beating.onPostgreSQL(s.logBeat(""))
	s.conns.KeepLookout(ctx, seize, beat, askAwaited, askSlot, askHead)
}

// WatchedFrom gives the position since which the session of StandBy has watched the roles, or the highest if there is none.
// On the stand-in, whose log has them, it is zero.
func (s *Source) WatchedFrom() lsn.Position {
	if s.onStandIn.Load() {
		return 0
	}
	return s.conns.Lookout.WatchedFrom()
}

// StandDown closes the node's connection, so that another node can have its place.
func (s *Source) StandDown() { s.conns.StandDown() }
