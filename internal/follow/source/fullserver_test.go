package source

import (
	"net"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// beginLogin takes one of a server's places until the test ends, with a process that waits for a password.
func beginLogin(t *testing.T, host, replication string) {
	eventually(t, "a request for a password", func() bool {
		socket := must(net.Dial("tcp", host))(t)
		t.Cleanup(func() { socket.Close() })
		client := pgproto3.NewFrontend(socket, socket)
		client.Send(&pgproto3.StartupMessage{
			ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "fanlight_postgres", "database": "postgres", "replication": replication},
		})
		check(t, client.Flush())
		_, asked := must(client.Receive())(t).(*pgproto3.AuthenticationSASL)
		return asked
	})
}

func TestAServerThatIsFullOfLoginsOwnsItsRefusal(t *testing.T) {
	const places, senders = 20, 10
	p := newStrangers(t, "max_connections="+strconv.Itoa(places), "max_wal_senders="+strconv.Itoa(senders), "authentication_timeout=600")
	p.first.Restart(t) // That ends all sessions.
	p.second.Restart(t)
	name, move := movingName(t, p.host(p.first))
	url := withHosts(t, p.engineURL, name)
	list, conn := open(t, Config{URL: url}).conns.Hosts, pgtest.Connect(t, url)
	owns := func(server *pgtest.Server) bool {
		move(p.host(server))
		_, refusal := list.LogIn(t.Context(), name)
		wantEqual(t, "the refusal", sqlstate.Of(refusal), "53300")
		return list.Owns(t.Context(), func(use func(*pgconn.PgConn) error) error { return use(conn.PgConn()) }, "", refusal)
	}
	for range places {
		beginLogin(t, p.host(p.second), "off")
	}
	wantEqual(t, "whether a server with room owns another's refusal", owns(p.second), false)
	for range places - 1 {
		beginLogin(t, p.host(p.first), "off")
	}
	wantEqual(t, "whether a full server owns its refusal", owns(p.first), true)
	wantEqual(t, "whether it owns another's", owns(p.second), false)
	for range senders {
		beginLogin(t, p.host(p.first), "database")
	}
	wantEqual(t, "whether a server that can show nothing owns a refusal", owns(p.first), false)
}

// takeAllPlaces has an application log in wherever it can until the test ends. It returns once the server has refused it.
func takeAllPlaces(t *testing.T, login string) {
	var refused atomic.Bool
	var taker sync.WaitGroup
	t.Cleanup(taker.Wait)
	taker.Go(func() {
		for wait.Sleep(t.Context(), time.Millisecond) == nil {
			conn, err := pgconn.Connect(t.Context(), login)
			if err == nil {
				defer conn.Close(t.Context())
			} else if sqlstate.Of(err) == "53300" {
				refused.Store(true)
			}
		}
	})
	eventually(t, "a full server", refused.Load)
}

// These are what an operator tries when the application has taken every connection.
func TestAReaderKeepsItsSessionsOnAFullServer(t *testing.T) {
	t.Parallel()
	// The reader and the application share 17 places. The others are for the test's own logins, beside
	// processes that are ending or about to be refused, which hold a place meanwhile.
	server := pgtest.Start(t, "max_connections=47", "superuser_reserved_connections=30")
	m := follow(t, server.URL(), notes+"; CREATE ROLE web LOGIN PASSWORD 'web'")
	m.verify()
	m.beatAndApply() // The fence's first look has closed the pool's sessions.
	m.keepASession()
	application := must(url.Parse(m.engineURL))(t)
	application.User = url.UserPassword("web", "web")
	eventually(t, "a session beside the lookout", func() bool { return m.source.pool.Stat().IdleConns() > 0 })
	takeAllPlaces(t, application.String())
	for _, sql := range []string{
		"SELECT pg_reload_conf()",
		"ALTER ROLE web SET search_path = ''",
		"ALTER DATABASE postgres SET statement_timeout = '1min'",
		"ALTER SYSTEM SET bytea_output = escape",
		"SELECT pg_reload_conf()",
	} {
		m.exec(sql)
		m.exec("UPDATE notes SET id = id + 1")
		m.verify()
	}
	eventually(t, "the server's new setting", func() bool {
		m.beatAndApply()
		return m.catalog().Settings["bytea_output"].Value == "escape"
	})
}

// A login for replication would be the cluster's ninth, and this server has no sender for one.
func TestTheRolesOwnLimitIsToldWithoutAnotherSender(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	engineURL := must(setup.Install(t.Context(), server.URL(), setup.Options{}))(t)
	pgtest.Exec(t, server.URL(), "ALTER ROLE fanlight_postgres NOREPLICATION CONNECTION LIMIT 2")
	server.WriteFile(t, "data/pg_hba.conf", []byte("host all all all trust\n"))
	server.Restart(t)
	list, conn, visitor := open(t, Config{URL: engineURL}).conns.Hosts, pgtest.Connect(t, engineURL), pgtest.Connect(t, engineURL)
	_, refusal := pgconn.Connect(t.Context(), engineURL)
	wantEqual(t, "the refusal", sqlstate.Of(refusal), "53300")
	owns := func() bool {
		return list.Owns(t.Context(), func(use func(*pgconn.PgConn) error) error { return use(conn.PgConn()) }, "", refusal)
	}
	wantEqual(t, "whether the server owns it at the limit", owns(), true)
	check(t, visitor.Close(t.Context()))
	wantEqual(t, "whether it does once the visitor has left", owns(), true)
}
