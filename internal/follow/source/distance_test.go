package source

import (
	"bytes"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/connect"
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

// overheard keeps the requests that pass to the server.
type overheard struct {
	net.Conn
	mu   *sync.Mutex
	text *[]byte
}

func (o overheard) Write(p []byte) (int, error) {
	o.mu.Lock()
	*o.text = append(*o.text, p...)
	o.mu.Unlock()
	return o.Conn.Write(p)
}

func TestAStandbyTakesOverOnTheSessionThatItHasPrepared(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	m := follow(t, pgtest.Start(t).URL(), notes)
	var mu sync.Mutex
	var text []byte
	link := linkThrough(t, hostOf(t, m.engineURL), func(server net.Conn) net.Conn { return overheard{server, &mu, &text} })
	standby := open(t, Config{URL: withHosts(t, m.engineURL, link), Roles: []string{"postgres"}})
	heard := func(part string) int {
		mu.Lock()
		defer mu.Unlock()
		return bytes.Count(text, []byte(part))
	}
	m.stream.Close()
	// The 3 s outlast the limits on an idle session. A standby that stalls rightly loses its own, so the test then starts again.
	eventually(t, "the standby to prepare, and to stand by without a stall", func() bool {
		standby.StandDown()
		mu.Lock()
		text = nil
		mu.Unlock()
		for began, last := time.Now(), time.Now(); time.Since(began) < 3*time.Second || heard(askSlot) == 0; last = time.Now() {
			time.Sleep(100 * time.Millisecond)
			if standby.StandBy(ctx); time.Since(last) > time.Second || time.Since(began) > patience {
				return false
			}
		}
		return true
	})
	m.source = standby
	m.beat = must(standby.Seize(ctx, must(standby.Control(ctx))(t), m.beat.Term+1, "standby"))(t).Beat
	m.stream = must(standby.Lead(ctx, Start{Generation: m.generation, Head: m.tables.Head(), Catalog: m.catalog()}))(t)
	wantEqual(t, "the seats on a session that was open", heard("SET application_name = '"+connect.SeatPrefix), 1)
	m.exec("INSERT INTO notes (id) VALUES (1000)")
	m.verify()
	wantEqual(t, "the times that the seizure was prepared", heard("write_control($1::int8, NULL::int8, $2::int8"), 1)
	wantEqual(t, "the lookouts that were opened", heard("wal_block_size"), 1)
}
