package source

import (
	"context"
	"strconv"
	"strings"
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
	var pids []string
	end := func(conn *pgx.Conn) (err error) {
		pids, err = s.endOthers(ctx, conn, pids)
		return err
	}
	err := s.conns.With(ctx, end)
	for deadline := time.Now().Add(evictWait); err == nil && len(pids) > 0 && time.Now().Before(deadline); {
		if err = wait.Sleep(ctx, releasePoll); err == nil {
			err = s.conns.With(ctx, end)
		}
	}
	return explain("ending other nodes' connections", err)
}

// endOthers gives the processes that it has told to end. If among has any, it tells no others.
func (s *Source) endOthers(ctx context.Context, conn *pgx.Conn, among []string) (pids []string, err error) {
	sql := "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE '" + NodePrefix + "%'"
	if len(among) > 0 {
		sql += " AND pid IN (" + strings.Join(among, ", ") + ")"
	}
	if setup.IsStandIn(conn.PgConn()) {
		var pid int
		rows, _ := conn.Query(ctx, sql+" AND datname = $1 AND application_name <> $2", s.database, s.conns.Name)
		_, err = pgx.ForEachRow(rows, []any{&pid, nil}, func() error { pids = append(pids, strconv.Itoa(pid)); return nil })
		return pids, err
	}
	rows, err := setup.ExecAsLogin(ctx, conn.PgConn(), sql+` AND datname = current_database() AND application_name <> current_setting('application_name')
		AND (usename = session_user OR current_setting('is_superuser') = 'on')`)
	for _, row := range rows {
		pids = append(pids, string(row[0]))
	}
	return pids, err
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
