package hosts

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

// A server that refuses a login does not say which it is. It may be the one that a session is on, as after a change
// of the password, or another that the host's name has moved to. Only that session's server can tell.

const (
	// holdLogin is longer than another client takes to give its password.
	holdLogin = 500 * time.Millisecond
	// A server that is flooded with logins turns some away before it has read them. So it gets several.
	senderTries, senderPause = 40, 50 * time.Millisecond
)

// A process has a transaction while it waits for a password, and neither a role nor a database.
const askLoggingIn = `SET search_path = pg_catalog; SELECT pid FROM pg_locks WHERE locktype = 'virtualxid'
	EXCEPT SELECT pid FROM pg_stat_activity WHERE usesysid IS NOT NULL OR datid IS NOT NULL`

const (
	askRoleFull = `SELECT rolconnlimit >= 0 AND NOT rolsuper AND rolconnlimit <= (SELECT count(*) FROM pg_stat_activity
		WHERE usesysid = r.oid AND pid NOT IN (SELECT pid FROM pg_stat_get_wal_senders())) FROM pg_roles r WHERE rolname = session_user`
	// roleLimitRoutine tells that refusal from a full server's, in any language.
	roleLimitRoutine = "InitializeSessionUserId"
)

var errNoPasswordAsked = errors.New("the server asks for no password")

// Session runs something short on a session that is open.
type Session func(use func(*pgconn.PgConn) error) error

// Owns reports whether the refusal of a login at a host has come from a session's own server. With one host, its name may be empty.
func (l *List) Owns(ctx context.Context, session Session, host string, refusal error) bool {
	if !l.Several() {
		host = l.rule.Hosts[0]
	}
	if asked, seen := seesLogin(ctx, session, l.logins[host].Copy()); asked {
		return seen
	}
	return sqlState(refusal) == stateTooManyConnections && (l.limitsRole(ctx, session, host, refusal) || l.sendsFrom(ctx, session, host))
}

// limitsRole reports whether a session's server has all the sessions that the role may have, or admits a login at the host after
// all. That spares the login of sendsFrom, which the role's limit would not hold back.
func (l *List) limitsRole(ctx context.Context, session Session, host string, refusal error) bool {
	for range senderTries {
		var own uint64
		var full bool
		err := session(func(conn *pgconn.PgConn) (err error) {
			if own, err = Identify(ctx, conn); err == nil {
				err = askRow(ctx, conn, askRoleFull, "%t", &full)
			}
			return err
		})
		if err != nil || full {
			return full
		}
		// Nodes that visit come and go, so the one that had the last place may have left.
		if reason, _ := errors.AsType[*pgconn.PgError](refusal); reason == nil || reason.Routine != roleLimitRoutine || wait.Sleep(ctx, senderPause) != nil {
			return false
		}
		var conn *pgconn.PgConn
		if conn, refusal = l.LogIn(ctx, host); refusal == nil {
			defer conn.Close(ctx)
			reached, err := Identify(ctx, conn)
			return err == nil && reached == own
		}
	}
	return false
}

// sendsFrom reports whether a login for replication at a host reaches a session's server. One that has no process
// to spare for an ordinary login still has those for its senders.
func (l *List) sendsFrom(ctx context.Context, session Session, host string) bool {
	server := choice.Server{Host: host}
	err := session(func(conn *pgconn.PgConn) (err error) {
		server.Run, err = Identify(ctx, conn)
		return err
	})
	for try := 0; err == nil && try < senderTries; try++ {
		conn, refusal := l.logInToReplicate(ctx, server)
		if refusal == nil {
			conn.Close(ctx)
		}
		if sqlState(refusal) != stateTooManyConnections {
			return refusal == nil
		}
		err = wait.Sleep(ctx, senderPause)
	}
	return false
}

// seesLogin begins a login and withholds the password. It reports whether one was asked for, and whether the session's
// server had a new process that waited for one meanwhile.
func seesLogin(ctx context.Context, session Session, login *pgconn.Config) (asked, seen bool) {
	loggingIn := func() (pids []string, err error) {
		err = session(func(conn *pgconn.PgConn) error {
			pids, err = askColumn(ctx, conn, askLoggingIn)
			return err
		})
		return pids, err
	}
	before, err := loggingIn()
	if err != nil {
		return false, false
	}
	dialling, stop := context.WithCancel(ctx)
	defer stop()
	login.AfterNetConnect = func(attempt context.Context, _ *pgconn.Config, socket net.Conn) (net.Conn, error) {
		if err := awaitPasswordRequest(attempt, socket, login); err != nil {
			return socket, err
		}
		asked = true
		first, _ := loggingIn() // A failure shows no process.
		_ = wait.Sleep(ctx, holdLogin)
		last, _ := loggingIn()
		seen = slices.ContainsFunc(first, func(pid string) bool { return slices.Contains(last, pid) && !slices.Contains(before, pid) })
		stop()
		return socket, context.Canceled
	}
	_, _ = pgconn.ConnectConfig(dialling, login) // It always fails.
	return asked, seen
}

func awaitPasswordRequest(ctx context.Context, socket net.Conn, login *pgconn.Config) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	frontend := pgproto3.NewFrontend(socket, socket)
	frontend.Send(&pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": login.User, "database": login.Database},
	})
	if err := frontend.Flush(); err != nil {
		return err
	}
	switch answer, err := frontend.Receive(); answer.(type) {
	case *pgproto3.AuthenticationSASL, *pgproto3.AuthenticationMD5Password, *pgproto3.AuthenticationCleartextPassword:
		return nil
	default:
		return errors.Join(errNoPasswordAsked, err)
	}
}

// askColumn gives the first column of the last statement's rows.
func askColumn(ctx context.Context, conn *pgconn.PgConn, sql string) (values []string, err error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(results)-1].Rows {
		values = append(values, string(row[0]))
	}
	return values, nil
}
