// Package primarytest runs a stand-in database inside a test, on a loopback port.
package primarytest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/pgwire"
)

const secret = "test"

// Server is a running stand-in. It stops when the test ends.
type Server struct {
	DB      *primary.DB
	Address string
	// Stop closes every connection and the database. It may be called again.
	Stop func()
}

// Start serves a new database that has no disk.
func Start(t testing.TB) *Server { return StartIn(t, vfs.NewMemory(), primary.Options{}) }

// StartIn serves the database in a directory.
func StartIn(t testing.TB, dir vfs.Dir, options primary.Options) *Server {
	t.Helper()
	db, err := primary.Open(dir, options)
	if err != nil {
		t.Fatal(err)
	}
	server, err := pgwire.NewServer(db, map[string]string{primary.Superuser: secret, primary.EngineRole: secret})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := errors.Join(<-served, db.Close()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return &Server{DB: db, Address: listener.Addr().String(), Stop: stop}
}

// URL is the superuser's.
func (s *Server) URL() string { return s.url(primary.Superuser) }

// EngineURL is that of the nodes' role.
func (s *Server) EngineURL() string { return s.url(primary.EngineRole) }

func (s *Server) url(role string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/%s?sslmode=disable", role, secret, s.Address, primary.Database)
}
