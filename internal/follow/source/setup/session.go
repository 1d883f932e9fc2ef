package setup

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/silence"
)

// AsLogin runs one statement with the rights of the login itself. A role that the login sets by default may
// own the tables, but has no right to its sessions or to slots.
func AsLogin(ctx context.Context, conn *pgx.Conn, use func(*pgx.Conn) error) error {
	if IsStandIn(conn.PgConn()) {
		return use(conn)
	}
	// The driver's own transactions close the session if ctx ends amid them.
	_, err := conn.Exec(ctx, "BEGIN; SET LOCAL ROLE NONE")
	if err == nil {
		err = use(conn)
	}
	end := "COMMIT"
	if err != nil {
		end = "ROLLBACK"
	}
	_, endErr := conn.Exec(ctx, end)
	return cmp.Or(err, endErr)
}

// ExecAsLogin is AsLogin in one round trip, for a statement with no parameters on PostgreSQL. It gives the rows.
func ExecAsLogin(ctx context.Context, conn *pgconn.PgConn, sql string) ([][][]byte, error) {
	results, err := conn.Exec(ctx, "SET LOCAL ROLE NONE;"+sql).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

// SessionOf gives none for the stand-in, which does not show what its sessions wait for.
func SessionOf(conn *pgconn.PgConn) silence.Session {
	if IsStandIn(conn) {
		return silence.Session{}
	}
	return silence.Session{PID: conn.PID(), Name: conn.ParameterStatus("application_name")}
}

// commandWorkLimit is long, since nobody tries a command's statement again with more patience.
const commandWorkLimit = time.Hour

// boundSilence gives a command's login a bound on silence.
func boundSilence(plain *pgx.ConnConfig) *pgx.ConnConfig {
	judge := &silence.Judge{Ask: func(ctx context.Context, sql string, args ...any) (value string, err error) {
		conn, err := pgx.ConnectConfig(ctx, plain)
		if err != nil {
			return "", err
		}
		defer conn.Close(ctx)
		err = AsLogin(ctx, conn, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql, args...).Scan(&value) })
		return value, err
	}, WorkLimit: commandWorkLimit}
	config := plain.Copy()
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := plain.DialFunc(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &silence.Socket{Conn: conn}, nil
	}
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		socket := silence.UnderTLS(conn.Conn()).(*silence.Socket)
		judge.Watch(socket, SessionOf(conn), socket.Close)
		return plain.AfterConnect(ctx, conn)
	}
	return config
}
