package source

import (
	"errors"
	"io"
	"net"
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// hotStandby greets each login as a server in recovery does, and hangs up after this reply to its first message.
func hotStandby(t *testing.T, reply ...pgproto3.BackendMessage) (address string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	greet := func(conn io.ReadWriteCloser) {
		defer conn.Close()
		backend := pgproto3.NewBackend(conn, conn)
		if _, err := backend.ReceiveStartupMessage(); err != nil {
			return
		}
		backend.Send(&pgproto3.AuthenticationOk{})
		backend.Send(&pgproto3.ParameterStatus{Name: "in_hot_standby", Value: "on"})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if backend.Flush() == nil {
			_, _ = backend.Receive()
			for _, message := range reply {
				backend.Send(message)
			}
			_ = backend.Flush()
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go greet(conn)
		}
	}()
	return listener.Addr().String()
}

func TestALoginPassesOverAStandby(t *testing.T) {
	t.Parallel()
	primary, standby := must(url.Parse(pgtest.Start(t).URL()))(t), hotStandby(t)
	visit := func(hosts string) (uint64, error) {
		address := *primary
		address.Host, address.RawQuery = hosts, "sslmode=disable"
		return open(t, Config{URL: address.String()}).Visit(t.Context())
	}
	want := must(visit(primary.Host))(t)
	if got, err := visit(standby + "," + primary.Host); got != want {
		t.Errorf("got database %d and %v, want the primary's %d", got, err, want)
	}
	if _, err := visit(standby); !errors.Is(err, dburl.ErrStandby) {
		t.Errorf("a standby alone gave %v", err)
	}
}

func TestAStandbyMayBePromotedWhileItIsAskedItsTimeline(t *testing.T) {
	standby := hotStandby(t, &pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, 1)}, &pgproto3.CommandComplete{CommandTag: []byte("SELECT 0")},
		&pgproto3.ParameterStatus{Name: "in_hot_standby", Value: "off"}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
	conn := must(pgconn.Connect(t.Context(), "postgres://ann@"+standby+"?sslmode=disable"))(t)
	defer conn.Close(t.Context())
	if seen, err := timelineOf(t.Context(), conn); !errors.Is(err, dburl.ErrStandby) {
		t.Errorf("got %+v, %v", seen, err)
	}
}

// Each server of the tests has a password of its own.
func TestALoginPassesOverAHostThatRefusesIt(t *testing.T) {
	t.Parallel()
	address, reinstalled := must(url.Parse(pgtest.Start(t).URL()))(t), must(url.Parse(pgtest.Start(t).URL()))(t)
	address.Host = reinstalled.Host + "," + address.Host
	_, err := open(t, Config{URL: address.String()}).Visit(t.Context())
	testkit.KnownBug(t, "refusing-host", err)
}
