package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// delayedURL leads to the same database, and adds a round trip.
func delayedURL(tb testing.TB, address string, roundTrip time.Duration) string {
	parsed, err := url.Parse(address)
	check(tb, err)
	host := parsed.Host
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(tb, err)
	tb.Cleanup(func() { listener.Close() })
	go func() {
		for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
			if server, err := net.Dial("tcp", host); err == nil {
				go copyLate(node, server, roundTrip/2)
				go copyLate(server, node, roundTrip/2)
			}
		}
	}()
	return strings.Replace(address, host, listener.Addr().String(), 1)
}

func copyLate(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1<<12)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	defer close(packets)
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{append([]byte{}, buffer[:n]...), time.Now().Add(delay)}
	}
}

// pausing has migrations that can be repeated, with a number for #.
var pausing = [][2]string{
	{"policy", "CREATE POLICY p# ON orders USING (id > #)"},
	{"column", "ALTER TABLE orders ADD c# int"},
	{"function", "CREATE OR REPLACE FUNCTION answer() RETURNS int RETURN #"},
	{"table", "CREATE TABLE t# (id int PRIMARY KEY); GRANT SELECT ON t# TO authenticated"},
	{"backfill", "ALTER TABLE orders ADD b# int; UPDATE orders SET b# = id"},
	{"temporary", "CREATE TEMP TABLE scratch# (id int PRIMARY KEY, a text) ON COMMIT DROP"},
	{"lasting temporary", "CREATE TEMP TABLE kept# (id int PRIMARY KEY, a text)"},
}

// BenchmarkPause gives the longest delay of another table's commits around each kind of migration: at a distance in round
// trips, and beside many tables in ms.
func BenchmarkPause(b *testing.B) {
	for _, c := range []struct {
		roundTrip time.Duration
		tables    int
	}{{40 * time.Millisecond, 0}, {0, 200}, {0, 4000}} {
		b.Run(fmt.Sprintf("trip=%s/tables=%d", c.roundTrip, c.tables), func(b *testing.B) { measurePauses(b, c.roundTrip, c.tables) })
	}
}

func measurePauses(b *testing.B, roundTrip time.Duration, tables int) {
	ownerURL := pgtest.Start(b, "max_locks_per_transaction=1024").URL()
	pgtest.Exec(b, ownerURL, fmt.Sprintf(`CREATE TABLE ticks (id int PRIMARY KEY, n int); INSERT INTO ticks VALUES (1, 0);
		CREATE TABLE orders (id int PRIMARY KEY, a text); INSERT INTO orders SELECT i, i FROM generate_series(1, 5000) i;
		DO $$ BEGIN FOR i IN 1..%d LOOP
			EXECUTE format('CREATE TABLE other%%s (id int PRIMARY KEY, a text, b int); CREATE POLICY p ON other%%1$s USING (b > 0)', i);
		END LOOP; END $$; GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated; ANALYZE`, tables))
	engineURL, err := setup.Install(b.Context(), ownerURL, setup.Options{})
	check(b, err)
	unit, name := time.Millisecond, "ms"
	if roundTrip > 0 {
		engineURL, unit, name = delayedURL(b, engineURL, roundTrip), roundTrip, "trips"
	}
	s, err := Open(Config{URL: engineURL})
	check(b, err)
	defer s.Close()
	seized, err := s.Seize(b.Context(), Control{}, 7, "first")
	check(b, err)
	check(b, s.widen(b.Context()))
	copied, err := s.Copy(b.Context(), 1, store.Options{})
	check(b, err)
	stream, err := s.Stream(b.Context(), 1, copied.Head(), copied.PinHead().Snapshot().Catalog(), func(*entry.Part) {})
	check(b, err)
	defer stream.Close()

	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var longest, lateAt atomic.Int64
	running.Go(func() {
		noteDelays(ctx, b, s, stream, copied, func(delay time.Duration) {
			longest.Store(max(longest.Load(), int64(delay)))
			if delay > 3*roundTrip+10*time.Millisecond {
				lateAt.Store(time.Now().UnixNano())
			}
		})
	})
	writer, migrator := pgtest.Connect(b, ownerURL), pgtest.Connect(b, ownerURL)
	running.Go(func() {
		for ticks := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-ticks {
			_, _ = writer.Exec(ctx, "UPDATE ticks SET n = n + 1")
		}
	})
	running.Go(func() {
		for ticks, beat := time.Tick(250*time.Millisecond), seized.Beat; ctx.Err() == nil; <-ticks {
			beat.Number++
			_, _ = s.Heartbeat(ctx, beat)
		}
	})
	awaitCalm := func() {
		for lateAt.Store(time.Now().UnixNano()); time.Since(time.Unix(0, lateAt.Load())) < 2*time.Second+50*roundTrip; {
			time.Sleep(50 * time.Millisecond)
		}
	}
	awaitCalm()
	made := 0
	for _, m := range pausing {
		b.Run(m[0], func(b *testing.B) {
			var sum time.Duration
			for b.Loop() {
				made++
				longest.Store(0)
				_, err := migrator.Exec(ctx, strings.ReplaceAll(m[1], "#", strconv.Itoa(made)))
				check(b, err)
				awaitCalm()
				sum += time.Duration(longest.Load())
			}
			b.ReportMetric(float64(sum)/float64(unit)/float64(b.N), name)
			b.ReportMetric(0, "ns/op")
		})
	}
}

// noteDelays reads a stream until ctx ends, and opens it again if it asks for that.
func noteDelays(ctx context.Context, b *testing.B, s *Source, stream *Stream, copied *store.Store, note func(time.Duration)) {
	head, cat := copied.Head(), copied.PinHead().Snapshot().Catalog()
	for ctx.Err() == nil {
		entries, err := stream.Next(ctx)
		if errors.Is(err, ErrReopen) {
			stream.Close()
			stream, err = s.Stream(ctx, 1, head, cat, func(*entry.Part) {})
			check(b, err)
			b.Cleanup(stream.Close)
		} else if ctx.Err() == nil {
			check(b, err)
		}
		for _, e := range entries {
			if e.Position > head && len(e.Ops) > 0 {
				note(time.Since(time.UnixMicro(e.CommitMicros)))
			}
			head, cat = max(head, e.Position), lastCatalog(cat, e)
			stream.Confirm(head)
		}
	}
}
