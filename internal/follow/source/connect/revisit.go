package connect

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/wait"
)

// astrayFor is how long the URL may lead to no primary, in at least astrayVisits, before its last one counts as replaced.
// Another server's refusals need only the visits.
const astrayFor, astrayVisits = 6 * time.Second, 2

// ErrAstray ends a stream from a server that a new login no longer reaches.
var ErrAstray = errors.New("the database's address no longer leads to the server whose log is being read")

// WatchAddress is for the reader. It logs in anew now and then, until ctx ends or it fails. A login that reaches another
// server than the pinned one ends the stream by itself. One that is refused counts as astray, unless the pinned server
// shows that the refusal is its own, as after a change of the password.
func (c *Connections) WatchAddress(ctx context.Context) error {
	var since time.Time
	idleEnded := c.idle.watch()
	for astray := 0; c.idle.awaitRevisit(ctx, idleEnded, astray > 0); {
		began := time.Now()
		_, unchecked := c.idle.state()
		err := c.revisit(ctx)
		_, refused := errors.AsType[*pgconn.PgError](err)
		refused = refused && !errors.Is(err, dburl.ErrStandby)
		switch {
		case errors.Is(err, errNoPlace):
		case err == nil, refused && c.ownsRefusal(ctx, err):
			astray = 0
			c.idle.checked(unchecked)
		default:
			if astray++; astray == 1 {
				since = began
			}
			if astray >= astrayVisits && (refused || time.Since(since) >= astrayFor) {
				return fmt.Errorf("%w: %w", ErrAstray, err)
			}
		}
	}
	return nil
}

func (c *Connections) ownsRefusal(ctx context.Context, refusal error) bool {
	chosen, _ := c.Hosts.Chosen()
	return c.Hosts.Owns(ctx, func(use func(*pgconn.PgConn) error) error {
		return c.withOpen(ctx, func(conn *pgx.Conn) error { return use(conn.PgConn()) })
	}, chosen.Host, refusal)
}

// withOpen is With while logins fail. It waits for one of the sessions that are open.
func (c *Connections) withOpen(ctx context.Context, use func(*pgx.Conn) error) error {
	for deadline := time.Now().Add(Timeout); ; {
		err := c.With(ctx, use)
		if _, atLogin := errors.AsType[*pgconn.ConnectError](err); !atLogin || time.Now().After(deadline) || wait.Sleep(ctx, releasePoll) != nil {
			return err
		}
	}
}

func (c *Connections) revisit(ctx context.Context) error {
	config := &c.Pool.Login().Config
	config.AfterConnect = c.noteLogin // It needs no settings.
	if !c.Hosts.AimAtChosen(config) {
		return nil // The stream is ending.
	}
	release, err := c.Pool.Reserve(ctx)
	if err != nil {
		return errNoPlace
	}
	defer release()
	conn, err := pgconn.ConnectConfig(ctx, config)
	if c.Pool.NoteLogin(err); err == nil {
		conn.Close(ctx)
	}
	return err
}
