package source

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// throttled carries about 400 kB a second while slow is set.
type throttled struct {
	net.Conn
	slow *atomic.Bool
}

func (c throttled) Read(p []byte) (int, error) {
	if !c.slow.Load() {
		return c.Conn.Read(p)
	}
	n, err := c.Conn.Read(p[:min(len(p), 8<<10)])
	time.Sleep(time.Duration(n) * time.Second / 400e3)
	return n, err
}

func slowLink(t *testing.T, host string, slow *atomic.Bool) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
			if server, err := net.Dial("tcp", host); err == nil {
				go func() { _, _ = io.Copy(node, struct{ io.Reader }{throttled{server, slow}}); node.Close() }()
				go func() { _, _ = io.Copy(server, node); server.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestAStreamKnowsThatItsLinkIsTooSlow(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE wide (id int PRIMARY KEY, body text); INSERT INTO wide VALUES (1, '')")
	var slow atomic.Bool
	m.followAt(slowLink(t, hostOf(t, m.engineURL), &slow))
	wantEqual(t, "whether a fast link is choked", m.stream.Choked(), false)
	slow.Store(true)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	owner := pgtest.Connect(t, m.ownerURL)
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = owner.Exec(ctx, "UPDATE wide SET body = repeat(md5(random()::text), 3000)") // The last is cancelled.
		}
	})
	load.Go(func() {
		for err := error(nil); err == nil; {
			_, err = m.stream.Next(ctx)
		}
	})
	eventually(t, "the stream to be choked", m.stream.Choked)
}
