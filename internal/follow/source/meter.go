package source

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
)

// meter counts each connection from its login until its socket is closed. That includes one that has
// left the pool, and leaves out refused logins and cancel requests, which never become sessions.
func meter(config *pgconn.Config, open prometheus.Gauge) {
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &meteredConn{Conn: conn, open: open}, nil
	}
	config.AfterConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		open.Inc()
		meteredOf(conn.Conn()).counted.Store(true)
		return nil
	}
}

func meteredOf(socket net.Conn) *meteredConn {
	if layer, ok := socket.(interface{ NetConn() net.Conn }); ok { // as TLS is
		socket = layer.NetConn()
	}
	return socket.(*meteredConn)
}

type meteredConn struct {
	net.Conn
	open    prometheus.Gauge
	counted atomic.Bool
}

func (c *meteredConn) Close() error {
	if c.counted.Swap(false) {
		c.open.Dec()
	}
	return c.Conn.Close()
}
