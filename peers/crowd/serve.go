package crowd

import (
	"context"
	"encoding/json"
	"io"
	"runtime/debug"

	"golang.org/x/sync/errgroup"
)

const (
	signingIn = 256
	// gcPercent makes collections rare. Each holds up clients that would not share a heap in real use.
	gcPercent = 400
	// backlog is how many notices may wait, so that reporting one does not hold up its client.
	backlog = 1 << 16
)

// Driver connects a user, and returns once each subscription has its first result. It goes on
// sending notices until the process ends.
type Driver func(ctx context.Context, user User, notices chan<- *Notice) error

// Serve is the body of a crowd's process.
func Serve(ctx context.Context, input io.Reader, output io.Writer, driver Driver) error {
	debug.SetGCPercent(gcPercent)
	var assignment Assignment
	if err := json.NewDecoder(input).Decode(&assignment); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel(nil)
	}()
	notices := make(chan *Notice, backlog)
	go func() {
		var group errgroup.Group
		group.SetLimit(signingIn)
		for _, user := range assignment.Users {
			group.Go(func() error { return driver(ctx, user, notices) })
		}
		if err := group.Wait(); err != nil {
			cancel(err)
			return
		}
		notices <- &Notice{Ready: true}
	}()
	for encoder := json.NewEncoder(output); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case n := <-notices:
			if err := encoder.Encode(n); err != nil {
				return err
			}
		}
	}
}
