package setup

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

// WithoutPhysicalLog says what it costs if the reader cannot follow that.
const WithoutPhysicalLog = "commits wait some milliseconds longer, and tens of them beside a batch job or a temporary table"

const (
	// wantedSenders are one for the slot, one for the physical log, and the two that the reader leaves for a backup.
	wantedSenders = 4
	tryLogFor     = 3 * time.Second
	physicalSQL   = `SELECT pg_current_wal_flush_lsn() - '0/0',
		int4in(textout(current_setting('max_wal_senders'))) - (SELECT count(*) FROM pg_stat_replication WHERE application_name NOT LIKE 'fanlight %')`
)

// reportPhysicalLog warns if nodes will have to do without it. Some services allow only logical replication, and say so only when asked.
func reportPhysicalLog(ctx context.Context, conn *pgx.Conn) error {
	var flushed lsn.Position
	var free int
	if err := conn.QueryRow(ctx, physicalSQL).Scan((*uint64)(&flushed), &free); sqlState(err) == stateNoPrivilege {
		return nil // In a hardened database, the status tells.
	} else if err != nil {
		return err
	}
	if free < wantedSenders {
		slog.Warn("too few WAL senders are free for nodes to follow the physical log, so "+WithoutPhysicalLog,
			"free", free, "wanted", wantedSenders, "remedy", "raise max_wal_senders, and restart the server")
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tryLogFor)
	defer cancel()
	sender, err := replicate(ctx, conn)
	if err == nil {
		defer sender.Close(ctx)
		_, err = physical.Open(ctx, sender, flushed-1, 0).Read(make([]byte, 1))
	}
	if errors.Is(err, physical.ErrUnavailable) && ctx.Err() == nil { // Any other failure says nothing about the log.
		slog.Warn("the server withholds its physical log, so "+WithoutPhysicalLog, "error", err)
	}
	return nil
}
