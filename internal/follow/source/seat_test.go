package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

const (
	countEngine  = "SELECT count(*) FROM pg_stat_activity WHERE usename LIKE 'fanlight%'"
	countStreams = countEngine + " AND backend_type = 'walsender'"
)

// Each node takes itself for the reader, and some of them evict the others.
func TestNoNumberOfReadersGetsANinthConnection(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.source.pool.Reset()
	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	var opened, refused atomic.Int64
	// All get their places before any starts, since an eviction would end that login too.
	var sources [5]*Source
	for i := range sources {
		sources[i] = open(t, Config{URL: m.engineURL})
		check(t, sources[i].widen(t.Context()))
	}
	for i, s := range sources {
		nodes.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(i) * 70 * time.Millisecond) {
				if i%2 == 0 {
					_ = s.Evict(ctx) // Another node may have evicted this one.
				}
				conn, err := s.conns.Replicate(ctx)
				if err == nil {
					opened.Add(1)
					time.Sleep(800 * time.Millisecond)
					conn.Close(ctx)
				} else if errors.Is(err, connect.ErrNoSeat) || Busy(err) {
					refused.Add(1)
				}
			}
		})
	}
	defer nodes.Wait()
	defer stop()
	owner := pgtest.Connect(t, m.ownerURL)
	eventually(t, "streams to be opened and refused", func() bool {
		var all, streams int
		check(t, owner.QueryRow(ctx, "SELECT ("+countEngine+"), ("+countStreams+")").Scan(&all, &streams))
		if all > 8 || streams > connect.Seats {
			t.Fatalf("the nodes hold %d connections, of which %d are streams", all, streams)
		}
		return opened.Load() >= 6 && refused.Load() >= 6
	})
}

// pausedConn stands for a node that is paused when it has a seat, and is about to log in.
type pausedConn struct {
	net.Conn
	paused, resume chan struct{}
}

func (c *pausedConn) Write(data []byte) (int, error) {
	if len(data) > 8 { // The request for TLS is shorter.
		queue.Signal(c.paused)
		<-c.resume
	}
	return c.Conn.Write(data)
}

func TestANodeThatIsPausedBeforeItsLoginKeepsItsSeat(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	ctx := t.Context()
	sleeper := open(t, Config{URL: m.engineURL})
	check(t, errors.Join(sleeper.widen(ctx), m.source.widen(ctx)))
	paused, resume, woke, dial := make(chan struct{}, 1), make(chan struct{}), make(chan error, 1), sleeper.conns.Replication.DialFunc
	sleeper.conns.Replication.AfterConnect, sleeper.conns.Replication.ConnectTimeout = nil, patience
	sleeper.conns.Replication.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return &pausedConn{conn, paused, resume}, err
	}
	go func() {
		conn, err := sleeper.conns.Replicate(ctx)
		if woke <- err; err == nil {
			<-ctx.Done()
			conn.Close(ctx)
		}
	}()
	<-paused

	time.Sleep(2500 * time.Millisecond) // Any other idle connection has ended by then.
	check(t, m.source.Evict(ctx))
	defer must(m.source.conns.Replicate(ctx))(t).Close(ctx)
	_, err := m.source.conns.Replicate(ctx)
	wantError(t, err, connect.ErrNoSeat)

	close(resume)
	check(t, <-woke)
	check(t, m.source.Evict(ctx))
	defer must(m.source.conns.Replicate(ctx))(t).Close(ctx)
}

func TestTwoSeatsThatHaveStalledDoNotKeepAllFromReading(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	for _, node := range []string{"a", "b"} {
		must(pgtest.Connect(t, m.engineURL).Exec(t.Context(), "SET application_name = '"+connect.SeatPrefix+node+" log'"))(t)
	}
	eventually(t, "a third node to get a seat", func() bool {
		conn, err := m.source.conns.Replicate(t.Context())
		return err == nil && conn.Close(t.Context()) == nil
	})
}

func TestASeatIsEvictedByItsOwnNodesTimeForALogin(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	patient, hasty := pgtest.Connect(t, m.engineURL), pgtest.Connect(t, m.engineURL)
	must(patient.Exec(t.Context(), "SET application_name = '"+connect.SeatPrefix+"a log x 600000ms'"))(t)
	must(hasty.Exec(t.Context(), "SET application_name = '"+connect.SeatPrefix+"b log x 1ms'"))(t)
	eventually(t, "a third node to get a seat", func() bool {
		conn, err := m.source.conns.Replicate(t.Context())
		if err != nil {
			return false
		}
		wantEqual(t, "its name has its own time", strings.HasSuffix(conn.ParameterStatus("application_name"), " 5000ms"), true)
		return conn.Close(t.Context()) == nil
	})
	check(t, patient.Ping(t.Context()))
}

// deafened passes nothing more to the server from the first write with lostWord on, not even the connection's end.
type deafened struct {
	net.Conn
	until <-chan struct{}
}

const lostWord = "-- lost"

func (d deafened) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(lostWord)) {
		<-d.until
	}
	return d.Conn.Write(p)
}

func TestTheSenderOfAWitnessThatWasLostInSilenceIsEnded(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.source.Close()
	link := linkThrough(t, hostOf(t, m.engineURL), func(server net.Conn) net.Conn { return deafened{server, t.Context().Done()} })
	s := open(t, Config{URL: withHosts(t, m.engineURL, link)})
	check(t, s.widen(t.Context()))
	var sender uint32
	check(t, s.conns.LendBeside(t.Context(), func(_ context.Context, conn *pgconn.PgConn) error {
		sender = conn.PID()
		_, err := conn.Conn().Write([]byte(lostWord))
		return err
	}))
	check(t, must(s.conns.ReplicateBeside(t.Context()))(t).Close(t.Context()))
	eventually(t, "the sender to end", func() bool {
		return m.ask(fmt.Sprint("SELECT count(*) FROM pg_stat_activity WHERE pid = ", sender)) == "0"
	})
}
