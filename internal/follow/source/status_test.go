package source

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Neither side takes the other for dead while no commit gets through, and memory stays bounded.
func TestUnreadStreamWaits(t *testing.T) {
	t.Parallel()
	const commits, rowBytes = 170, 1 << 20
	m := prepare(t, pgtest.Start(t).URL(), notes)
	connect.AfterLogin(m.source.conns.Replication, "SET wal_sender_timeout = '3s';", "")
	m.copy()
	check(t, m.connect())
	conn := pgtest.Connect(t, m.ownerURL)
	for i := range commits {
		must(conn.Exec(t.Context(), "INSERT INTO notes VALUES ($1, repeat('x', $2))", i+2, rowBytes))(t)
	}
	eventually(t, "a full queue", func() bool { return m.stream.ready.Bytes() >= queue.MaxBytes })
	time.Sleep(2*quietLimit + time.Second)
	if got := m.stream.ready.Bytes() + m.stream.commits.Bytes(); got > 4*(queue.MaxBytes+rowBytes) {
		t.Errorf("the queue holds %d bytes", got)
	}
	wantEqual(t, "inserts", countOps(m.catchUp(), entry.Insert), commits)
}

// lossyConn loses everything in both directions once it is cut, the end of the connection included.
type lossyConn struct {
	net.Conn
	cut    *atomic.Bool
	closed context.Context
	close  context.CancelFunc
}

func (c lossyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.cut.Load() {
		<-c.closed.Done()
		return 0, net.ErrClosed
	}
	return n, err
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c lossyConn) NetConn() net.Conn { return c.Conn }

func (c lossyConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func TestSilentlyDeadStreamFails(t *testing.T) { onEachPrimary(t, testSilentlyDeadStreamFails) }

func testSilentlyDeadStreamFails(t *testing.T, db string) {
	m := prepare(t, db, notes)
	m.copy()
	var cut atomic.Bool
	dial := m.source.conns.Replication.DialFunc
	connect.AfterLogin(m.source.conns.Replication, "SET wal_sender_timeout = '2000';", "")
	m.source.conns.Replication.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		lossy := lossyConn{Conn: conn, cut: &cut}
		lossy.closed, lossy.close = context.WithCancel(t.Context())
		return lossy, err
	}
	check(t, m.connect())
	cut.Store(true)
	m.exec("INSERT INTO notes VALUES (2, 'unheard')")
	_, err := m.tryCatchUp()
	wantError(t, err, errAbandoned)
	m.stream.Close()
	cut.Store(false)
	check(t, m.connect())
	m.verify()
}
