package pgtest

import (
	"io"
	"maps"
	"net"
	"net/url"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Proxy gives the URL of a proxy for a server. Like Neon's, it drops all parameters of a login but five.
// Then edit, if set, may change them further. It offers no TLS, and passes on no request to cancel.
func Proxy(t testing.TB, serverURL string, edit func(login map[string]string)) string {
	t.Helper()
	address, err := url.Parse(serverURL)
	testkit.Check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func(host string) {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client, host, edit)
		}
	}(address.Host)
	address.Host = listener.Addr().String()
	return address.String()
}

func relay(client net.Conn, host string, edit func(map[string]string)) {
	defer client.Close()
	login := readLogin(client)
	if login == nil {
		return
	}
	maps.DeleteFunc(login.Parameters, func(name, _ string) bool {
		return !slices.Contains([]string{"user", "database", "options", "application_name", "replication"}, name)
	})
	if edit != nil {
		edit(login.Parameters)
	}
	server, err := net.Dial("tcp", host)
	if err != nil {
		return
	}
	defer server.Close()
	message, _ := login.Encode(nil) // It was decoded a moment ago.
	if _, err := server.Write(message); err == nil {
		go func() { _, _ = io.Copy(server, client); server.Close() }()
		_, _ = io.Copy(client, server)
	}
}

func readLogin(client net.Conn) *pgproto3.StartupMessage {
	for backend := pgproto3.NewBackend(client, client); ; {
		message, _ := backend.ReceiveStartupMessage()
		if _, asksForTLS := message.(*pgproto3.SSLRequest); !asksForTLS {
			login, _ := message.(*pgproto3.StartupMessage)
			return login
		}
		if _, err := client.Write([]byte{'N'}); err != nil {
			return nil
		}
	}
}
