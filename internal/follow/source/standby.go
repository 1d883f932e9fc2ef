package source

import (
	"context"

	"github.com/jackc/pgx/v5"
)

const (
	// spareConnections is what the reader's five leave of the cluster's eight.
	spareConnections = 3

	// clearSpare counts the connections of the nodes that have no stream. While some node has one, it also ends
	// those that another standby has stopped using: a paused one would keep its lookout for a minute.
	clearSpare = `WITH nodes AS MATERIALIZED (
			SELECT pid, split_part(application_name, ' ', 3) AS node, split_part(application_name, ' ', 4) = 'log' AS streams,
				application_name <> $1 AND state = 'idle' AND state_change < now() - interval '500 ms' AS unused
			FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user AND application_name LIKE '` + NodePrefix + `%')
		SELECT count(*), count(CASE WHEN unused AND EXISTS (SELECT FROM nodes WHERE streams) THEN pg_terminate_backend(pid) END)
		FROM nodes WHERE node NOT IN (SELECT node FROM nodes WHERE streams)`
)

// StandBy is for a node that may have to read the log next, which calls it a few times a second. On PostgreSQL
// it may hold one connection meanwhile, so that taking over resets no subscriber.
func (s *Source) StandBy(ctx context.Context) { s.lookout.Keep(ctx, s.makeRoom) }

// makeRoom reports whether this node may have a lookout. An owner's login has no limit that would refuse it.
func (s *Source) makeRoom(ctx context.Context) bool {
	if s.polling.Acquire(ctx, 1) != nil {
		return false
	}
	defer s.polling.Release(1)
	if is, err := s.onPostgreSQL(ctx); !is || err != nil {
		return false
	}
	var held int
	err := s.asLogin(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, clearSpare, s.name).Scan(&held, nil) })
	return err == nil && held < spareConnections
}
