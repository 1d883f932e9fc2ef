package hosts

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

// A primary that a name has left may come back as a standby, with its slot. Only its IP address still leads there.

const (
	// An address is tried for rememberFor after the last login there, and only the newest maxRemembered are.
	rememberFor   = 24 * time.Hour
	maxRemembered = 8
	// discreetMethods show no password to a stranger who has the address by now.
	discreetMethods = "scram-sha-256,none"
)

// acquaintance is an address at which a host has led to the primary.
type acquaintance struct {
	host string
	at   net.Addr
	// run is the server's, or zero if no session has asked.
	run   uint64
	metAt time.Time
}

// Met notes where a login to the primary has led.
func (l *List) Met(conn *pgconn.PgConn) {
	met := acquaintance{host: l.rule.Hosts[0], at: conn.Conn().RemoteAddr(), metAt: time.Now()}
	met.run, _ = conn.CustomData()[identityKey].(uint64)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Several() {
		met.host = l.chosen.Host
	}
	if met.host != "" && met.at.Network() == "tcp" && l.logins[met.at.String()] == nil {
		l.met = append(slices.DeleteFunc(l.met, func(a acquaintance) bool { return a.at.String() == met.at.String() }), met)
		l.met = l.met[max(0, len(l.met)-maxRemembered):]
	}
}

// TendFormer is for the reader. It calls tend for each standby of the primary at an address that a host no longer leads to.
// That address serves as its Host, and is forgotten once tend is done with it.
func (l *List) TendFormer(ctx context.Context, streamedFrom net.Addr, onPrimary Session, tend func(standby, primary choice.Server) (done bool)) error {
	l.mu.Lock()
	left := slices.DeleteFunc(slices.Clone(l.met), func(a acquaintance) bool { return a.at.String() == streamedFrom.String() })
	l.mu.Unlock()
	if len(left) == 0 {
		return nil
	}
	var primary choice.Server
	err := onPrimary(func(conn *pgconn.PgConn) (err error) {
		primary, err = describe(ctx, conn)
		return err
	})
	if err != nil {
		return err
	}
	for _, a := range left {
		done := a.run == primary.Run || time.Since(a.metAt) > rememberFor || l.Several() && listensAt(ctx, l.logins[a.host], a.at)
		if !done {
			conn, found, err := l.visit(ctx, a.at.String())
			if conn != nil {
				conn.Close(ctx)
			}
			switch {
			case conn == nil:
				done = found.Refuses && sqlState(err) != stateTooManyConnections
			case found.Run == primary.Run || found.System == 0 || found.System != primary.System:
				done = true
			case found.State == choice.Standby:
				done = tend(found, primary)
			}
		}
		if done {
			l.mu.Lock()
			l.met = slices.DeleteFunc(l.met, func(other acquaintance) bool { return other == a })
			l.mu.Unlock()
		}
	}
	return nil
}

// loginAt gives a copy of the login at a host, or at an address that one has led to.
func (l *List) loginAt(host string) *pgconn.Config {
	if login := l.logins[host]; login != nil {
		return login.Copy()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	name := l.rule.Hosts[0]
	if i := slices.IndexFunc(l.met, func(a acquaintance) bool { return a.at.String() == host }); i >= 0 {
		name = l.met[i].host
	}
	login := l.logins[name].Copy()
	login.LookupFunc = func(context.Context, string) ([]string, error) { return []string{host}, nil }
	login.RequireAuth = cmp.Or(login.RequireAuth, discreetMethods)
	return login
}
