package source

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// counted counts the requests that pass to the server.
type counted struct {
	net.Conn
	requests *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) {
	c.requests.Add(1)
	return c.Conn.Write(p)
}

func TestAStreamOpensInTimeForATakeoverAtADistance(t *testing.T) {
	const roundTrip, takeover = 80 * time.Millisecond, 1500 * time.Millisecond
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	m.source.Close()
	var requests atomic.Int64
	link := linkThrough(t, hostOf(t, m.engineURL), func(server net.Conn) net.Conn { return counted{server, &requests} })
	m.source = open(t, Config{URL: withHosts(t, m.engineURL, link), Roles: []string{"postgres"}})
	check(t, m.connect())
	var slow error
	if count := requests.Load(); time.Duration(count)*roundTrip > takeover {
		slow = fmt.Errorf("it took %d requests", count)
	}
	testkit.KnownBug(t, "core-distant-readers-pass-lease-round", slow)
}
