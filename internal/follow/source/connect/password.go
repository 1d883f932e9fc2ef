package connect

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
)

const stateBadPassword = "28P01"

// passwords lets logins go on while a role's password is replaced. After the database has refused one of the two,
// logins use the other.
type passwords struct {
	url string
	// first is what the URL gave at the start. It stands in while the URL's files give none.
	first, alternate string
	current          atomic.Uint32
}

// both reads the URL's own again, since that may come from a file.
func (p *passwords) both() [2]string {
	return [2]string{cmp.Or(dburl.Password(p.url), p.first), p.alternate}
}

// inOrder gives the current one first.
func (p *passwords) inOrder() []string {
	both, current := p.both(), p.current.Load()
	if p.alternate == "" {
		return both[:1]
	}
	return []string{both[current], both[1-current]}
}

// offer makes a configuration's logins use the current password. Each must have a copy of the configuration.
func (p *passwords) offer(config *pgconn.Config) {
	before, onError := config.AfterNetConnect, config.OnPgError
	config.AfterNetConnect = func(ctx context.Context, login *pgconn.Config, socket net.Conn) (_ net.Conn, err error) {
		if before != nil { // That may wait for other logins, which find out which password works.
			socket, err = before(ctx, login, socket)
		}
		used := p.current.Load()
		login.Password = p.both()[used]
		login.OnPgError = func(conn *pgconn.PgConn, refusal *pgconn.PgError) bool {
			if refusal.Code == stateBadPassword && p.alternate != "" {
				p.current.CompareAndSwap(used, 1-used)
			}
			return onError(conn, refusal)
		}
		return socket, err
	}
}

// WithEitherPassword runs something again if a login in it was refused and there is another password.
func WithEitherPassword[T any](c *Connections, try func() (T, error)) (T, error) {
	result, err := try()
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	if refused && refusal.Code == stateBadPassword && c.passwords.alternate != "" {
		return try()
	}
	return result, err
}
