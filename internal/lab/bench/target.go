package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const (
	reachTimeout = 10 * time.Second
	// catchUpTimeout is how long a running cluster may take to apply the seed.
	catchUpTimeout = 15 * time.Minute
)

// Target is how to reach a cluster's nodes.
type Target struct {
	URLs, Admins []string
	JWTSecret    string
	// Certificates, as PEM, are trusted in place of the system's if there are any.
	Certificates []byte
}

// reach signs in, and waits until a node is at a position.
func (t *Target) reach(ctx context.Context, position client.Position, timeout time.Duration) (err error) {
	var lost error
	config := client.Config{URLs: t.URLs, OnEvent: func(e *client.Event) {
		if e.Kind == client.EventDisconnected {
			lost = e.Err
		}
	}}
	if config.TLS, err = textfile.Trusting(t.Certificates); err != nil {
		return err
	}
	if config.Token, err = auth.Sign(t.JWTSecret, map[string]any{"role": "authenticated"}); err != nil {
		return err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = c.WaitFor(ctx, position)
	if c.Close(); err != nil {
		return fmt.Errorf("no node serves at %s: %w", t.URLs, errors.Join(lost, err))
	}
	return nil
}
