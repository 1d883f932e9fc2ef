package setup

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// StandbyNeeds says what a standby must have to keep a copy of the slot.
const StandbyNeeds = "A standby needs sync_replication_slots = on, hot_standby_feedback = on, a primary_slot_name, and a dbname in its primary_conninfo."

// HasFailoverSlots reports whether the server's standbys can copy its logical slots.
func HasFailoverSlots(conn *pgconn.PgConn) bool {
	version := conn.ParameterStatus("server_version")
	major, _ := strconv.Atoi(strings.TrimSuffix(version, strings.TrimLeftFunc(version, unicode.IsDigit))) // Zero is too old.
	return major >= 17 && !IsStandIn(conn)
}

// hasStandbys takes a sender without a database for a standby's, which any login can see.
const hasStandbys = `SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
	OR EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL)`

// reportFailover says what a failover costs, if the server has standbys. Their own settings cannot be seen from here.
func reportFailover(ctx context.Context, conn *pgx.Conn) error {
	var has bool
	if err := conn.QueryRow(ctx, hasStandbys).Scan(&has); err != nil || !has {
		return err
	}
	if HasFailoverSlots(conn.PgConn()) {
		slog.Info("A failover copies no table if the standby has the nodes' slot. " + StandbyNeeds + " Add each primary_slot_name to the primary's synchronized_standby_slots.")
	} else {
		slog.Info("A failover copies all tables again, since standbys can keep the nodes' slot only from PostgreSQL 17.")
	}
	return nil
}
