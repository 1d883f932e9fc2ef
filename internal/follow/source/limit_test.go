package source

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// seize has a new source take the lease and evict the others.
func (m *mirror) seize(node string) {
	m.t.Helper()
	ctx := m.t.Context()
	m.source = open(m.t, Config{URL: m.engineURL, Node: node})
	m.beat = must(m.source.Seize(ctx, must(m.source.Control(ctx))(m.t), m.beat.Term+1, node))(m.t).Beat
	check(m.t, m.source.Evict(ctx))
}

// Every reader goes on asking for all the connections that it can get, as a paused one does when it wakes.
func TestReadersThatWereReplacedGetOneConnectionEach(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.likeAnOwner()
	ctx, stop := context.WithCancel(t.Context())
	var greedy sync.WaitGroup
	defer greedy.Wait()
	defer stop()
	owner := pgtest.Connect(t, m.ownerURL)
	count := func() (all, own int) {
		check(t, owner.QueryRow(ctx, "SELECT ("+countEngine+"), ("+countEngine+" AND application_name = $1)", m.source.conns.Name).Scan(&all, &own))
		if all > 8 {
			t.Fatalf("the nodes hold %d connections", all)
		}
		return all, own
	}
	for replaced := range 4 {
		if replaced > 0 {
			m.seize("next")
			check(t, m.connect())
		}
		s := m.source
		for range 2 * connect.ReaderPlaces {
			greedy.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					_, _ = s.pool.Exec(ctx, "SELECT pg_sleep(0.02)") // Most are refused.
				}
			})
		}
		eventually(t, "the reader to use all its places", func() bool { _, own := count(); return own == connect.ReaderPlaces })
		for end := time.Now().Add(300 * time.Millisecond); time.Now().Before(end); {
			count()
		}
	}
}

func TestAPlaceIsFreeOnlyWhenItsSessionHasEnded(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	s := open(t, Config{URL: m.engineURL, Node: "hasty"})
	check(t, s.conns.With(ctx, func(conn *pgx.Conn) error {
		conn.PgConn().Exec(ctx, "SELECT pg_sleep(0.5)")
		return conn.Close(ctx)
	}))
	var own int
	check(t, s.conns.With(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, countEngine+" AND application_name = $1", s.conns.Name).Scan(&own)
	}))
	if own != 1 {
		t.Errorf("the node holds %d connections", own)
	}
}
