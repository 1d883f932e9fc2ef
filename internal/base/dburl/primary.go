package dburl

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// ErrStandby is why a login has passed over a host.
var ErrStandby = errors.New("the server is a standby: use the primary")

// IsStandby goes by what the server last reported.
func IsStandby(conn *pgconn.PgConn) bool { return conn.ParameterStatus("in_hot_standby") == "on" }

// PassOverStandby sends a login on to the URL's next address. A standby takes no setup and no heartbeat, and a node
// that learnt its identity would take its own peers for another database's.
func PassOverStandby(_ context.Context, conn *pgconn.PgConn) error {
	if IsStandby(conn) {
		return ErrStandby
	}
	return nil
}
