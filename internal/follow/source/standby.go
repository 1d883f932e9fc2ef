package source

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

const clearEvery = 250 * time.Millisecond

// clearSpare ends the connections that other standbys have stopped using, while some node has a stream.
// A paused one would keep its lookout for a minute.
const clearSpare = `WITH nodes AS MATERIALIZED (
		SELECT pid, split_part(application_name, ' ', 3) AS node, split_part(application_name, ' ', 4) = 'log' AS streams,
			application_name <> $1 AND state = 'idle' AND state_change < now() - interval '500 ms' AS unused
		FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user AND application_name LIKE '` + NodePrefix + `%')
	SELECT count(CASE WHEN unused AND EXISTS (SELECT FROM nodes WHERE streams) THEN pg_terminate_backend(pid) END)
	FROM nodes WHERE node NOT IN (SELECT node FROM nodes WHERE streams)`

// StandBy is for a node that may have to read the log next, which calls it a few times a second. On PostgreSQL
// it may make the node's connection a lookout, so that taking over resets no subscriber.
func (s *Source) StandBy(ctx context.Context) {
	if is, err := s.conns.OnPostgreSQL(ctx); !is || err != nil {
		return
	}
	s.clearing.Do(func() {
		_ = s.conns.AsLogin(ctx, func(conn *pgx.Conn) error { // The next call tries again.
			_, err := conn.Exec(ctx, clearSpare, s.conns.Name)
			return err
		})
	})
	s.conns.KeepLookout(ctx)
}

// StandDown closes the node's connection, so that another node can have its place.
func (s *Source) StandDown() { s.conns.StandDown() }
