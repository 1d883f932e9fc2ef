package physical

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const (
	analyze, shared = "ANALYZE plain", "SAVEPOINT s; ALTER ROLE anon SET app.x = 1"
	// statisticsFile is that of pg_statistic.
	statisticsFile = 2619
)

// Each is a transaction's work, and says whether that writes to a catalog.
var works = []struct {
	sql     string
	changes bool
}{
	{"INSERT INTO plain VALUES (1)", false},
	{"SAVEPOINT s; INSERT INTO plain VALUES (1); SAVEPOINT t; INSERT INTO plain VALUES (2); ROLLBACK TO t", false},
	{"LOCK plain; SELECT pg_logical_emit_message(true, 'test', repeat('x', 20000))", false},
	{analyze, true},
	{"GRANT SELECT ON plain TO PUBLIC", true},
	{shared, true},
	{"DROP TABLE spare; CREATE TABLE spare (id int PRIMARY KEY, a text)", true},
	{"DO $$ BEGIN FOR i IN 1..300 LOOP BEGIN COMMENT ON TABLE plain IS 'x'; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$", true},
	{"SAVEPOINT s; UPDATE pg_inherits SET inhseqno = inhseqno", true}, // No session caches that.
}

// history is a server's log between two positions, with the transactions that changed a catalog there.
type history struct {
	conn     *pgx.Conn
	from, to lsn.Position
	changes  []Change
	// edits has those of them that carry no invalidation.
	edits    []uint32
	interest Interest
}

func newHistory(t *testing.T) *history {
	server, ctx, random := pgtest.Start(t, "max_prepared_transactions=1", "autovacuum=off"), t.Context(), rand.New(rand.NewPCG(1, 0))
	var conns []*pgx.Conn
	for range 2 {
		url := server.NewDatabase(t)
		pgtest.Exec(t, url, "CREATE TABLE plain (id int); CREATE TABLE heir () INHERITS (plain); CREATE TABLE spare (); INSERT INTO plain VALUES (1); ANALYZE plain")
		conns = append(conns, pgtest.Connect(t, url))
	}
	h := &history{conn: conns[0], interest: Interest{InertFiles: []uint32{statisticsFile}}}
	testkit.Check(t, h.conn.QueryRow(ctx, "SELECT oid FROM pg_database WHERE datname = current_database()").Scan(&h.interest.Database))
	exec := func(conn *pgx.Conn, sql string) { testkit.Check(t, conn.PgConn().Exec(ctx, sql).Close()) }
	exec(conns[1], "SELECT pg_replication_origin_create('o'), pg_replication_origin_session_setup('o'); SELECT pg_replication_origin_xact_setup('1/1', now())")
	exec(h.conn, "SELECT pg_switch_wal()")
	h.from = h.flushed(t)
	for i := range 400 {
		conn, work := conns[random.IntN(2)], works[random.IntN(len(works))]
		var id uint32
		exec(conn, fmt.Sprintf("BEGIN; SELECT pg_logical_emit_message(true, 'test', repeat('x', %d))", random.IntN(100)))
		testkit.Check(t, conn.QueryRow(ctx, "SELECT pg_current_xact_id()::xid").Scan(&id))
		exec(conn, work.sql)
		end := []string{"COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(3)]
		if work.changes && end == "COMMIT" {
			h.changes = append(h.changes, Change{Transaction: id, Inert: work.sql == analyze || conn != h.conn && work.sql != shared})
		}
		if work == works[len(works)-1] {
			h.edits = append(h.edits, id)
		}
		if random.IntN(3) == 0 {
			exec(conn, "PREPARE TRANSACTION 'p'")
			end += " PREPARED 'p'"
		}
		exec(conn, end)
		if i%150 == 100 {
			exec(conn, "VACUUM plain") // That writes to pg_class in place.
			exec(conn, "SELECT pg_switch_wal()")
		}
	}
	exec(h.conn, works[0].sql)
	h.to = h.flushed(t)
	return h
}

func (h *history) flushed(t *testing.T) (at lsn.Position) {
	testkit.Check(t, h.conn.QueryRow(t.Context(), "SELECT pg_current_wal_flush_lsn() - '0/0'").Scan((*uint64)(&at)))
	return at
}

func replicate(t *testing.T, conn *pgx.Conn) *pgconn.PgConn {
	config := &conn.Config().Config
	config.RuntimeParams["replication"] = "database"
	sender, err := pgconn.ConnectConfig(t.Context(), config)
	testkit.Check(t, err)
	t.Cleanup(func() { sender.Close(context.WithoutCancel(t.Context())) })
	return sender
}

// testimony follows the whole history.
func (h *history) testimony(t *testing.T) Testimony {
	ctx, stop := context.WithCancel(t.Context())
	news, ended, sender := make(chan struct{}, 1), make(chan error, 1), replicate(t, h.conn)
	w := NewWitness(news)
	go func() { ended <- w.Follow(ctx, sender, h.from, h.interest) }()
	var all Testimony
	for w.Await(h.to); all.To < h.to; {
		select {
		case <-news:
		case err := <-ended:
			t.Fatal(err)
		}
		next := w.Take()
		all = Testimony{next.From, next.To, append(all.Changes, next.Changes...)}
	}
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	return all
}

// lists ignores Inert, which depends on where a witness began.
func lists(changes []Change, c Change) bool {
	return slices.ContainsFunc(changes, func(other Change) bool { return other.End == c.End && other.Transaction == c.Transaction })
}

func TestAWitnessListsJustTheCommitsThatChangeACatalog(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	all := h.testimony(t)
	if !slices.EqualFunc(all.Changes, h.changes, func(got, want Change) bool { return got.Transaction == want.Transaction && got.Inert == want.Inert }) || all.From > h.from {
		t.Fatalf("from %s on it lists %v, want %v", all.From, all.Changes, h.changes)
	}
	first := h.from - h.from%PageBytes
	log := make([]byte, h.to-first)
	_, err := io.ReadFull(Open(t.Context(), replicate(t, h.conn), first, 0), log)
	testkit.Check(t, err)

	// A stretch starts at any page, and is cut anywhere. Most lack a piece.
	random := rand.New(rand.NewPCG(2, 0))
	var refused int
	for i := range 3000 {
		start := all.Changes[random.IntN(len(all.Changes))].End
		start = max(first, start-start%PageBytes-PageBytes*lsn.Position(random.IntN(3)))
		stretch := slices.Clone(log[start-first : min(start+5*PageBytes, h.to)-first])
		damaged := i%3 != 0
		if at := min(len(stretch), PageBytes+alignment*random.IntN(3*PageBytes/alignment)); damaged && len(stretch) == 5*PageBytes {
			stretch = slices.Delete(stretch, at, at+alignment*(1+random.IntN(40)))
		}
		finder := newChangeFinder(start, h.interest)
		for err = nil; len(stretch) > 0 && err == nil; {
			n := min(len(stretch), alignment*(1+random.IntN(1<<random.IntN(12))))
			err, stretch = finder.scan(stretch[:n]), stretch[n:]
		}
		if err != nil {
			if refused++; !damaged {
				t.Fatalf("from %s: %v", start, err)
			}
			continue
		}
		for _, c := range finder.changes {
			if !lists(all.Changes, c) {
				t.Fatalf("from %s it invents %v", start, c)
			}
		}
		// A direct edit shows only in the rows that it wrote, which may lie before the stretch.
		missed := slices.DeleteFunc(slices.Clone(all.Changes), func(c Change) bool {
			return c.End <= finder.from || c.End > finder.to || lists(finder.changes, c)
		})
		if len(missed) > 1 || len(missed) == 1 && !slices.Contains(h.edits, missed[0].Transaction) {
			t.Fatalf("from %s it misses %v", start, missed)
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}
