package source

import (
	"context"
	"net"
	"net/url"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// listingFirst puts a server that takes connections, and says nothing, before those of a URL.
func listingFirst(t *testing.T, engineURL, options string) (both string, silent net.Listener) {
	silent = must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { silent.Close() })
	address := must(url.Parse(engineURL))(t)
	address.Host, address.RawQuery = silent.Addr().String()+","+address.Host, options
	return address.String(), silent
}

// visit gives each attempt as long as a node does.
func visit(t *testing.T, s *Source) (identity uint64) {
	eventually(t, "a login", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
		defer cancel()
		identity, _ = s.Visit(ctx)
		return identity != 0
	})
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
			m.source = open(t, Config{URL: both, Roles: []string{"postgres"}})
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
	m := prepare(t, pgtest.Start(t).URL(), notes)
	first := hostOf(t, m.twin().URL())
	both, silent := listingFirst(t, m.engineURL, "")
	s, want := open(t, Config{URL: both}), visit(t, open(t, Config{URL: withHosts(t, m.engineURL, first)}))
	if visit(t, s) == want {
		t.Fatal("the two servers have one identity")
	}
	go relay(silent, func() string { return first })
	eventually(t, "a login at the first server", func() bool { return visit(t, s) == want })
}
