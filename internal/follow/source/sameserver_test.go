package source

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// twin is another server that takes the engine's login, and whose notes have other rows.
func (m *mirror) twin() *pgtest.Server {
	server := pgtest.Start(m.t)
	pgtest.Exec(m.t, server.URL(), notes+"; UPDATE notes SET id = id + 1000")
	must(setup.Install(m.t.Context(), server.URL(), setup.Options{}))(m.t)
	password, _ := must(url.Parse(m.engineURL))(m.t).User.Password()
	pgtest.Exec(m.t, server.URL(), "ALTER ROLE fanlight_postgres PASSWORD '"+password+"'")
	return server
}

func hostOf(t *testing.T, address string) string { return must(url.Parse(address))(t).Host }

func withHosts(t *testing.T, address, hosts string) string {
	changed := must(url.Parse(address))(t)
	changed.Host = hosts
	return changed.String()
}

// movingName leads each new connection to the server that it names at the time.
func movingName(t *testing.T, first string) (name string, move func(string)) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	var target atomic.Pointer[string]
	target.Store(&first)
	go relay(listener, func() string { return *target.Load() })
	return listener.Addr().String(), func(host string) { target.Store(&host) }
}

func relay(listener net.Listener, target func() string) {
	for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
		passOn(node, target())
	}
}

func passOn(node net.Conn, host string) {
	pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }
	if server, err := net.Dial("tcp", host); err == nil {
		go pass(node, server)
		go pass(server, node)
	} else {
		node.Close()
	}
}

func (m *mirror) followAt(hosts string) {
	m.source.Close()
	m.source = open(m.t, Config{URL: withHosts(m.t, m.engineURL, hosts), Roles: []string{"postgres"}})
	if m.source.conns.Hosts.Several() {
		must(m.source.Follow(m.t.Context(), hostOf(m.t, m.engineURL)))(m.t)
	}
	m.copy()
	check(m.t, m.connect())
	m.verify()
}

func TestSessionsStayOnTheStreamsServerWhileAnEarlierHostTakesWrites(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.followAt(hostOf(t, m.twin().URL()) + "," + hostOf(t, m.engineURL))
	m.source.pool.Reset()
	m.exec("ALTER TABLE notes ALTER id TYPE bigint")
	m.verify()
	wantEqual(t, "streams", m.streams, 1)
}

func TestAStreamEndsWhenItsNameLeadsToAnotherServer(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	other := hostOf(t, m.twin().URL())
	name, move := movingName(t, hostOf(t, m.engineURL))
	m.followAt(name)
	move(other)
	m.source.pool.Reset()
	m.exec("ALTER TABLE notes ALTER id TYPE bigint")
	var err error
	eventually(t, "the stream to end", func() bool { _, err = m.stream.Next(t.Context()); return err != nil })
	if !errors.Is(err, connect.ErrOtherServer) {
		t.Errorf("it ended with %v", err)
	}
}

func TestASettledReaderNoticesThatItsNameHasMoved(t *testing.T) {
	t.Parallel()
	for _, want := range []error{connect.ErrOtherServer, connect.ErrAstray} {
		t.Run(want.Error(), func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t)
			m := prepare(t, server.URL(), notes)
			successor := server.NewStandby(t)
			if errors.Is(want, connect.ErrOtherServer) {
				successor.Promote(t)
			}
			name, move := movingName(t, hostOf(t, m.engineURL))
			m.followAt(name)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			for range connect.ReaderPlaces { // No session goes idle, so the pool makes no login.
				go func() {
					for wait.Sleep(ctx, releasePoll) == nil {
						_, _ = m.source.pool.Exec(ctx, "SELECT pg_sleep(0.05)")
					}
				}()
			}
			eventually(t, "the pool to fill", func() bool {
				stat := m.source.pool.Stat()
				return stat.IdleConns()+stat.TakenPlaces() == connect.ReaderPlaces
			})
			move(hostOf(t, successor.URL()))
			var err error
			for err == nil {
				_, err = m.stream.Next(ctx)
			}
			if !errors.Is(err, want) && !errors.Is(err, dburl.ErrStandby) {
				t.Errorf("the stream ended with %v", err)
			}
		})
	}
}
