package connect

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

const stateBadPassword = "28P01"

// passwords lets logins go on while a role's password is replaced. After the database has refused one of the two,
// logins use the other.
type passwords struct {
	both    [2]string
	current atomic.Uint32
}

// inOrder gives the current one first.
func (p *passwords) inOrder() []string {
	if p.both[1] == "" {
		return p.both[:1]
	}
	current := p.current.Load()
	return []string{p.both[current], p.both[1-current]}
}

// offer makes a configuration's logins use the current password. Each must have a copy of the configuration.
func (p *passwords) offer(config *pgconn.Config) {
	if p.both[1] == "" {
		return
	}
	before, onError := config.AfterNetConnect, config.OnPgError
	config.AfterNetConnect = func(ctx context.Context, login *pgconn.Config, socket net.Conn) (_ net.Conn, err error) {
		if before != nil { // That may wait for other logins, which find out which password works.
			socket, err = before(ctx, login, socket)
		}
		used := p.current.Load()
		login.Password = p.both[used]
		login.OnPgError = func(conn *pgconn.PgConn, refusal *pgconn.PgError) bool {
			if refusal.Code == stateBadPassword {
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
	if refused && refusal.Code == stateBadPassword && c.passwords.both[1] != "" {
		return try()
	}
	return result, err
}
