package source

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"
)

// endStalledRead runs in the server for as long as another session has its snapshot, and needs nothing from the node.
// It ends that session once it has been unable to send for a second while someone waits for it, or else for a minute.
// It commits before each pause, so that it keeps no lock or snapshot itself.
const endStalledRead = `DO $$
DECLARE
  reader constant int := %d;
  began constant timestamptz := clock_timestamp();
  moved timestamptz := began;
  sent bigint;
  sent_before bigint;
  waits_for text;
BEGIN
  LOOP
    SELECT wait_event, bytes_processed INTO waits_for, sent
    FROM pg_stat_get_activity(reader) LEFT JOIN pg_stat_progress_copy USING (pid) WHERE backend_xmin IS NOT NULL;
    EXIT WHEN NOT FOUND;
    IF waits_for IS DISTINCT FROM 'ClientWrite' OR sent IS DISTINCT FROM sent_before THEN
      moved := clock_timestamp();
      sent_before := sent;
    ELSIF clock_timestamp() - moved > interval '1 s' THEN
      PERFORM pg_terminate_backend(reader) WHERE sent IS NOT NULL AND clock_timestamp() - moved > interval '1 min'
        OR EXISTS (SELECT FROM pg_locks WHERE CASE WHEN NOT granted THEN reader = ANY (pg_blocking_pids(pid)) END);
    END IF;
    COMMIT;
    PERFORM pg_sleep_for(least((clock_timestamp() - began) / 4, interval '100 ms'));
  END LOOP;
END $$`

// A session that is blocked in a write ignores every timeout but tcp_user_timeout, which a Unix socket lacks.
// So over such a socket a second session watches each read of a table. Reads then take turns, to leave it a place.

// newReadTurns gives nil if reads need no watchdog.
func newReadTurns(config *pgconn.Config) *semaphore.Weighted {
	local := func(host *pgconn.FallbackConfig) bool {
		network, _ := pgconn.NetworkAddress(host.Host, host.Port)
		return network == "unix"
	}
	if local(&pgconn.FallbackConfig{Host: config.Host}) || slices.ContainsFunc(config.Fallbacks, local) {
		return semaphore.NewWeighted(1)
	}
	return nil
}

// withWatchdog runs a read, which calls watch when its session has a snapshot, and before it asks for rows.
// That session's transaction must be over when read returns.
func (s *Source) withWatchdog(ctx context.Context, read func(watch func(*pgconn.PgConn)) error) error {
	if s.readTurns == nil {
		return read(func(*pgconn.PgConn) {})
	}
	if err := s.readTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.readTurns.Release(1)
	return s.pool.Work(ctx, func(conn *pgx.Conn) error {
		var watching *pgconn.MultiResultReader
		err := read(func(reader *pgconn.PgConn) {
			watching = conn.PgConn().Exec(ctx, fmt.Sprintf(endStalledRead, reader.PID()))
		})
		if watching != nil {
			if err := watching.Close(); err != nil && ctx.Err() == nil {
				slog.Warn("the database could not watch a read for stalls", "error", err)
			}
		}
		return err
	})
}
