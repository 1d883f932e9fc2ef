package source

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// evictWait is how long a connection that was told to end is told again.
const evictWait = 500 * time.Millisecond

// Evict ends the connections of every other node, and any node's stream, this one's included.
// A new reader calls it first, because a paused one still holds the slot.
//
// Any login can take a node's name, so it leaves alone those that it has no right to end.
//
// A sender whose socket is full gets stuck in saying that it ends, and keeps the slot. Another signal
// frees it, so those that linger get more.
func (s *Source) Evict(ctx context.Context) error {
	sql := "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity " +
		"WHERE datname = $1 AND application_name LIKE '" + NodePrefix + "%' AND application_name <> $2"
	end := func(sql string, args ...any) (pids []int32, err error) {
		err = s.conns.AsLogin(ctx, func(conn *pgx.Conn) error {
			if !setup.IsStandIn(conn.PgConn()) {
				sql += " AND (usename = session_user OR current_setting('is_superuser') = 'on')"
			}
			rows, _ := conn.Query(ctx, sql, append([]any{s.database, s.conns.Name}, args...)...)
			pids, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (pid int32, err error) {
				err = row.Scan(&pid, nil)
				return pid, err
			})
			return err
		})
		return pids, err
	}
	pids, err := end(sql)
	for deadline := time.Now().Add(evictWait); err == nil && len(pids) > 0 && time.Now().Before(deadline); {
		if err = wait.Sleep(ctx, releasePoll); err == nil {
			pids, err = end(sql+" AND pid = ANY ($3)", pids)
		}
	}
	return explain("ending other nodes' connections", err)
}

// widen gives the node as many connections as a reader needs. The caller has evicted the other nodes.
func (s *Source) widen(ctx context.Context) error {
	if s.config.Private {
		return nil
	}
	row, err := s.Control(ctx)
	if err != nil {
		return err
	}
	return s.conns.TakeReaderPlaces(row.Beat.Term)
}
