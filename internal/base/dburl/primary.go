package dburl

import (
	"context"
	"errors"
	"net"
	"strconv"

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

// EachHost gives the hosts of a login in their order, and for each a login that goes only there and takes any server.
func EachHost(all *pgconn.Config) (hosts []string, logins map[string]*pgconn.Config) {
	logins = map[string]*pgconn.Config{}
	for _, w := range waysOf(all) {
		host := net.JoinHostPort(w.Host, strconv.Itoa(int(w.Port)))
		if login := logins[host]; login != nil {
			login.Fallbacks = append(login.Fallbacks, w)
			continue
		}
		login := all.Copy()
		login.Host, login.Port, login.TLSConfig, login.Fallbacks, login.ValidateConnect = w.Host, w.Port, w.TLSConfig, nil, nil
		logins[host], hosts = login, append(hosts, host)
	}
	return hosts, logins
}
