package hosts

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// These may run before the session has its search_path.
const (
	// A copy of a server's disk has its system identifier and its OIDs, but not the microsecond of its start.
	identityQuery = `SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time()), oid
		FROM pg_catalog.pg_database WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database()`
	systemQuery  = `SELECT system_identifier FROM pg_catalog.pg_control_system()`
	primaryQuery = `SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_lsn(), '0/0')`
	standbyQuery = `SELECT greatest(timeline_id, min_recovery_end_timeline) FROM pg_catalog.pg_control_checkpoint(), pg_catalog.pg_control_recovery()`
	streamsQuery = `SELECT EXISTS (SELECT FROM pg_catalog.pg_stat_wal_receiver)`
)

const identityKey = "identity"

// The SQLSTATEs that this package tells apart.
const (
	stateUnsupported        = "0A000"
	stateBadPassword        = "28P01"
	stateNoPrivilege        = "42501"
	stateTooManyConnections = "53300"
	stateCannotConnectNow   = "57P03"
	// These classes have a start, a shutdown and a standby's conflict with its recovery.
	classIntervention, classRollback = "57", "40"
)

var errPromoted = errors.New("the standby was promoted while it was asked")

// Identify names a session's database, for as long as its server runs. It is not zero, and costs one statement for each connection.
func Identify(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	if identity, found := conn.CustomData()[identityKey].(uint64); found {
		return identity, nil
	}
	return IdentifyAfter(ctx, conn, "")
}

// IdentifyAfter is Identify, which on PostgreSQL first runs some statements in the same round trip.
func IdentifyAfter(ctx context.Context, conn *pgconn.PgConn, first string) (uint64, error) {
	name := conn.ParameterStatus("fanlight_run")
	if !setup.IsStandIn(conn) {
		results, err := conn.Exec(ctx, first+";"+identityQuery).ReadAll()
		if err != nil {
			return 0, err
		}
		name = string(bytes.Join(slices.Concat(results[len(results)-1].Rows...), []byte(" ")))
	}
	identity := xxhash.Sum64String(name) | 1
	conn.CustomData()[identityKey] = identity
	return identity, nil
}

// LogIn opens a session at one of the hosts, also if it is a standby. The caller closes it.
func (l *List) LogIn(ctx context.Context, host string) (*pgconn.PgConn, error) {
	return l.logIn(ctx, l.loginAt(host))
}

// logIn leaves alone the password that other logins use, since another host may be behind or ahead in a change of it.
func (l *List) logIn(ctx context.Context, config *pgconn.Config) (conn *pgconn.PgConn, err error) {
	for _, password := range l.passwords() {
		config.Password = password
		conn, err = pgconn.ConnectConfig(ctx, config)
		if sqlState(err) != stateBadPassword {
			break
		}
	}
	return conn, err
}

// ask gives an Unreachable server, and why, unless the host tells all that the choice needs.
func (l *List) ask(ctx context.Context, host string, known lsn.Timeline) (choice.Server, error) {
	conn, found, err := l.visit(ctx, host)
	if conn != nil {
		conn.Close(ctx)
	}
	if watched, ok := l.watched.Load(host); ok && found.Refuses {
		found = watched.(choice.Server)
	}
	switch {
	case found.State == choice.Standby:
		return found, dburl.ErrStandby
	case err == nil && choice.NeedsFork(known, found):
		var left fork
		left, err = l.askFork(ctx, found, known.Number)
		found.Fork, found.StoppedAt = left.at, left.stoppedAt
	}
	return found, err
}

// visit gives what a host is, and a session there unless it fails. The caller closes that.
// It takes many round trips, and so ends only after longWait without a byte.
func (l *List) visit(ctx context.Context, host string) (*pgconn.PgConn, choice.Server, error) {
	config := l.loginAt(host)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	silence, dial := time.AfterFunc(longWait, giveUp), config.DialFunc
	config.DialFunc = func(dialling context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(dialling, network, address)
		if err != nil {
			return nil, err
		}
		return heardConn{socket, func() {
			if ctx.Err() == nil {
				silence.Reset(longWait)
			}
		}}, nil
	}
	if config.ConnectTimeout > longWait {
		config.ConnectTimeout = max(config.ConnectTimeout, slowestVisit)
	}
	found := choice.Server{Host: host}
	addresses, lookup := 1, config.LookupFunc
	config.LookupFunc = func(ctx context.Context, name string) ([]string, error) {
		all, err := lookup(ctx, name)
		addresses = len(all)
		return all, err
	}
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		server, err := describe(ctx, conn)
		if err != nil {
			return err
		}
		found, found.Host = server, host
		if server.State == choice.Standby && addresses > 1 {
			return dburl.ErrStandby // The name's next address may be the primary's.
		}
		return nil
	}
	conn, err := l.logIn(ctx, config)
	if !silence.Stop() && err != nil {
		err = errNoAnswer
	}
	found.Refuses = found.State == choice.Unreachable && refuses(err)
	return conn, found, err
}

// heardConn calls heard after each read.
type heardConn struct {
	net.Conn
	heard func()
}

func (c heardConn) Read(p []byte) (int, error) {
	defer c.heard()
	return c.Conn.Read(p)
}

func describe(ctx context.Context, conn *pgconn.PgConn) (choice.Server, error) {
	standby := dburl.IsStandby(conn)
	run, err := Identify(ctx, conn)
	if err != nil {
		return choice.Server{}, err
	}
	server := choice.Server{State: choice.Writable, Run: run}
	if setup.IsStandIn(conn) {
		server.Number = 1
		return server, nil
	}
	server.Major, _, _ = strings.Cut(conn.ParameterStatus("server_version"), ".")
	if standby {
		server.State = choice.Standby
		err = unlessWithheld(askRow(ctx, conn, standbyQuery, "%d", &server.Number))
		if server.Number != 0 { // A log from an unknown timeline vouches for no primary.
			err = unlessWithheld(askRow(ctx, conn, streamsQuery, "%t", &server.Streams))
		}
	} else {
		err = askRow(ctx, conn, primaryQuery, "%8x%s %d", &server.Number, new(string), &server.Position)
	}
	if err != nil {
		return server, err
	}
	var system int64
	if err := unlessWithheld(askRow(ctx, conn, systemQuery, "%d", &system)); err != nil {
		return server, err
	}
	server.System = uint64(system)
	if dburl.IsStandby(conn) != standby {
		return server, errPromoted
	}
	return server, nil
}

// unlessWithheld is for what a host may keep to itself, or lack, as Aurora lacks a receiver. The field then stays zero, for unknown.
func unlessWithheld(err error) error {
	if state := sqlState(err); state == stateNoPrivilege || state == stateUnsupported {
		return nil
	}
	return err
}

// askRow scans the text of a query's one row.
func askRow(ctx context.Context, conn *pgconn.PgConn, sql, format string, into ...any) error {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return err
	}
	_, err = fmt.Sscanf(string(bytes.Join(slices.Concat(results[0].Rows...), []byte(" "))), format, into...)
	return err
}

// refuses tells a server that is up, and turns the login away, from one that is stopped, starting or cut off.
func refuses(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	state := sqlState(err)
	return untrusted || state != "" && !strings.HasPrefix(state, classIntervention) && !strings.HasPrefix(state, classRollback)
}

func sqlState(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}
