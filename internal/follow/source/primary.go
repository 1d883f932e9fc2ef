package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

var errStandby = errors.New("the server is a standby, and nodes need the primary")

func isStandby(conn *pgconn.PgConn) bool { return conn.ParameterStatus("in_hot_standby") == "on" }

// passOverStandby sends a login on to the URL's next address. A standby takes no heartbeat, and a node
// that learnt its identity would take its own peers for another database's.
func passOverStandby(_ context.Context, conn *pgconn.PgConn) error {
	if isStandby(conn) {
		return errStandby
	}
	return nil
}
