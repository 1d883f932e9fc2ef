package source

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/pacing"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/tables/store"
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
	return linkThrough(t, host, func(server net.Conn) net.Conn { return throttled{server, slow} })
}

func linkThrough(t *testing.T, host string, wrap func(server net.Conn) net.Conn) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
			if server, err := net.Dial("tcp", host); err == nil {
				go func() { _, _ = io.Copy(node, wrap(server)); node.Close() }()
				go func() { _, _ = io.Copy(wrap(server), node); server.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestAStreamKnowsThatItsLinkIsTooSlow(t *testing.T) {
	t.Parallel()
	t.Run("small commits", func(t *testing.T) {
		eventually(t, "the stream to be choked", overload(t, pgtest.Start(t).URL(), 3000, 20*time.Millisecond).Choked)
	})
	t.Run("commits that take seconds", func(t *testing.T) {
		stream, since := overload(t, pgtest.Start(t).URL(), 50_000, time.Second), time.Now()
		eventually(t, "the stream to stay choked between two", func() bool {
			if !stream.Choked() {
				since = time.Now()
			}
			return time.Since(since) > 2*chokeEvery
		})
	})
	t.Run("on the stand-in", func(t *testing.T) {
		eventually(t, "the stream to be choked", overload(t, primarytest.Start(t).URL(), 3000, 20*time.Millisecond).Choked)
	})
}

// With no database to ask, the sender counts as waiting while commits queue on the way.
func TestBusyCoresAreNoSlowLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		waits, works       time.Duration
		choked, slowSender bool
	}{
		"a node that only waits":              {waits: 75 * time.Millisecond, choked: true},
		"one whose commits are sent late":     {waits: 75 * time.Millisecond, slowSender: true},
		"one that works a third of each turn": {waits: 50 * time.Millisecond, works: 25 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			stream := &Stream{socket: &pacing.Conn{Born: time.Now()}}
			go stream.watchLink(t.Context())
			time.Sleep(time.Millisecond / 2) // No turn then ends at the moment of a probe.
			choked, age := false, func() int64 { return int64(time.Since(stream.socket.Born)) }
			for age() < int64(10*chokeLag) {
				stream.socket.WaitsSince.Store(age())
				time.Sleep(c.waits)
				stream.socket.WaitsSince.Store(0)
				stream.socket.Waited.Add(int64(c.waits))
				stream.committedAt.Store(age() / 2)
				if stream.transit.Store(1); !c.slowSender {
					stream.transit.Store(age() / 2)
				}
				time.Sleep(c.works)
				choked = choked || stream.Choked()
			}
			wantEqual(t, "whether it blames its link, as "+name, choked, c.choked)
		})
	}
}

func TestAFirstCopyKnowsThatItsLinkCrawls(t *testing.T) {
	t.Parallel()
	for name, url := range map[string]string{"PostgreSQL": pgtest.Start(t).URL(), "the stand-in": primarytest.Start(t).URL()} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, url, "CREATE TABLE wide (id int PRIMARY KEY, body text); INSERT INTO wide SELECT n, repeat('x', 100000) FROM generate_series(1, 400) n")
			var slow atomic.Bool
			slow.Store(true)
			m.source.Close()
			s := open(t, Config{URL: withHosts(t, m.engineURL, slowLink(t, hostOf(t, m.engineURL), &slow)), Roles: []string{"postgres"}})
			ctx, stop := context.WithCancel(t.Context())
			var copying sync.WaitGroup
			defer copying.Wait()
			defer stop()
			copying.Go(func() { _, _ = s.Copy(ctx, 1, store.Options{}) }) // It is cancelled.
			eventually(t, "the copy to be choked", s.Choked)
			slow.Store(false)
			stop()
			eventually(t, "that to end with the copy", func() bool { return !s.Choked() })
		})
	}
}

// overload gives a stream whose link is slower than commits of some 32-byte words each.
func overload(t *testing.T, ownerURL string, words int, pause time.Duration) *Stream {
	m := prepare(t, ownerURL, "CREATE TABLE wide (id int PRIMARY KEY, body text); INSERT INTO wide VALUES (1, '')")
	var slow atomic.Bool
	m.followAt(slowLink(t, hostOf(t, m.engineURL), &slow))
	wantEqual(t, "whether a fast link is choked", m.stream.Choked(), false)
	slow.Store(true)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	owner := pgtest.Connect(t, m.ownerURL)
	t.Cleanup(func() { stop(); load.Wait() })
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pause) {
			_, _ = owner.Exec(ctx, "UPDATE wide SET body = $1", strings.Repeat(rand.Text()+"......", words)) // The last is cancelled.
		}
	})
	load.Go(func() {
		for err := error(nil); err == nil; {
			_, err = m.stream.Next(ctx)
		}
	})
	return m.stream
}
