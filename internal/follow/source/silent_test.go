package source

import (
	"context"
	"net"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// listingFirst puts a server that takes connections, and says nothing, before a URL's own, as two addresses of one name.
func listingFirst(t *testing.T, engineURL, options string) (both Config, silent net.Listener) {
	silent = must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { silent.Close() })
	address := must(url.Parse(engineURL))(t)
	address.RawQuery = options
	lookup := func(context.Context, string) ([]string, error) {
		return []string{silent.Addr().String(), address.Host}, nil
	}
	return Config{URL: address.String(), Roles: []string{"postgres"}, lookup: lookup}, silent
}

// attempt gives a login as long as a node does. The identity is zero if it fails.
func attempt(t *testing.T, s *Source) uint64 {
	ctx, cancel := context.WithTimeout(t.Context(), connect.Timeout)
	defer cancel()
	identity, _ := s.Visit(ctx)
	return identity
}

func visit(t *testing.T, s *Source) (identity uint64) {
	eventually(t, "a login", func() bool { identity = attempt(t, s); return identity != 0 })
	return identity
}

func TestLoginsPassOverASilentServer(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"sslmode=prefer", "sslmode=disable"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), notes)
			m.source.Close()
			both, _ := listingFirst(t, m.engineURL, options)
			m.source = open(t, both)
			visit(t, m.source)
			m.copy()
			check(t, m.connect())
			m.exec("UPDATE notes SET id = id + 1")
			m.verify()
		})
	}
}

func TestASilentServerIsUsedAgainOnceItAnswers(t *testing.T) {
	t.Parallel()
	second := pgtest.Start(t)
	m := prepare(t, second.URL(), notes)
	first := hostOf(t, m.twin().URL())
	both, silent := listingFirst(t, m.engineURL, "")
	s, want := open(t, both), visit(t, open(t, Config{URL: withHosts(t, m.engineURL, first)}))
	if visit(t, s) == want {
		t.Fatal("the two servers have one identity")
	}
	go relay(silent, func() string { return first })
	second.Stop(t) // A node does not leave a server that works.
	eventually(t, "a login at the first server", func() bool { return visit(t, s) == want })
}

// hangAfterTLSRequest declines TLS and then says no more, until target names a server to pass new connections on to.
func hangAfterTLSRequest(listener net.Listener, target *atomic.Pointer[string], logins *atomic.Int64) {
	for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
		if host := target.Load(); host != nil {
			passOn(node, *host)
			continue
		}
		go func() {
			defer node.Close()
			backend := pgproto3.NewBackend(node, node)
			for message, err := backend.ReceiveStartupMessage(); err == nil; message, err = backend.ReceiveStartupMessage() {
				if _, tls := message.(*pgproto3.SSLRequest); tls {
					_, _ = node.Write([]byte("N"))
				} else {
					logins.Add(1)
				}
			}
		}()
	}
}

func TestLoginsPassOverAServerThatAnswersAndThenHangs(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"sslmode=prefer", "sslmode=disable"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			second := pgtest.Start(t)
			m := prepare(t, second.URL(), notes)
			both, hanging := listingFirst(t, m.engineURL, options)
			var target atomic.Pointer[string]
			var logins atomic.Int64
			go hangAfterTLSRequest(hanging, &target, &logins)
			s := open(t, both)
			eventually(t, "two logins to hang", func() bool { attempt(t, s); return logins.Load() >= 2 })
			eventually(t, "five logins in a row that do not wait for it", func() bool {
				before := logins.Load()
				for range 5 {
					if attempt(t, s) == 0 || logins.Load() != before {
						return false
					}
				}
				return true
			})

			first := hostOf(t, m.twin().URL())
			want := visit(t, open(t, Config{URL: withHosts(t, m.engineURL, first)}))
			target.Store(&first)
			second.Stop(t)
			wantEqual(t, "the server that is left", visit(t, s), want)
		})
	}
}
