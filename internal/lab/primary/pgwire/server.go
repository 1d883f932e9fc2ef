// Package pgwire serves the stand-in over PostgreSQL's protocols: simple and extended queries,
// COPY and logical replication.
package pgwire

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/password"
)

// Server serves one database.
type Server struct {
	db *primary.DB
	// secrets holds the passwords that the operator gave. They take the place of stored ones.
	secrets map[string]string
	// run is random. It tells nodes this server from any other, also from one on a copy of its directory.
	run string
}

// NewServer takes the passwords of the roles that have theirs from the operator.
func NewServer(db *primary.DB, passwords map[string]string) (*Server, error) {
	s := &Server{db: db, secrets: map[string]string{}, run: rand.Text()}
	for role, text := range passwords {
		if text == "" {
			return nil, fmt.Errorf("the role %s needs a password", role)
		}
		var err error
		if s.secrets[role], err = password.Secret(text); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// acceptPause is how long to wait when no connection can be taken, as when files have run out.
const acceptPause = 50 * time.Millisecond

// Serve runs until ctx ends or the database fails, then closes the listener and every connection.
// It returns the database's failure, if there was one.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var connections sync.WaitGroup
	defer connections.Wait()
	defer cancel()
	database := s.db.Storage().Context()
	defer context.AfterFunc(database, cancel)()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { s.serve(ctx, socket) })
		case errors.Is(err, net.ErrClosed):
			return context.Cause(database)
		default:
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		}
	}
}
