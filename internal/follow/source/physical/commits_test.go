package physical

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The records' sizes vary, so that commits begin at many places of a page, and some searches inside a long record or a blank page.
func TestJustTheCommitsInAStretchOfTheLogAreFound(t *testing.T) {
	url, ctx := pgtest.Start(t, "max_prepared_transactions=1").NewDatabase(t), t.Context()
	conn := pgtest.Connect(t, url)
	ask := func(sql string, into ...any) { testkit.Check(t, conn.QueryRow(ctx, sql).Scan(into...)) }
	exec := func(sql string) { testkit.Check(t, conn.PgConn().Exec(ctx, sql).Close()) }
	var ids, committed []uint32
	var starts []lsn.Position
	var end lsn.Position
	for i := range 2000 {
		var id uint32
		var start uint64
		exec("BEGIN")
		ask("SELECT pg_current_xact_id()::xid, pg_current_wal_insert_lsn() - '0/0'", &id, &start)
		exec(fmt.Sprintf("SELECT pg_logical_emit_message(true, 'test', repeat('x', %d))", i*i%97+i%100/99*3*PageBytes))
		ids, starts = append(ids, id), append(starts, lsn.Position(start))
		switch i % 50 {
		case 1:
			exec("ROLLBACK")
		case 2, 3:
			exec("PREPARE TRANSACTION 'p'")
			exec([]string{"COMMIT", "ROLLBACK"}[i%2] + " PREPARED 'p'")
		default:
			exec("COMMIT")
		}
		if i%50 != 1 && i%50 != 3 {
			committed = append(committed, id)
		}
		if i == 1000 {
			exec("SELECT pg_switch_wal(), pg_replication_origin_create('o'), pg_replication_origin_session_setup('o'); SELECT pg_replication_origin_xact_setup('1/1', now())")
		}
	}
	ask("SELECT pg_current_wal_flush_lsn() - '0/0'", (*uint64)(&end))

	find := func(from, to lsn.Position) []uint32 {
		signs, _, err := Search(ctx, replicate(t, conn), from, to, ids)
		testkit.Check(t, err)
		return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return signs[id] != Committed })
	}
	if found := find(starts[0], end); !slices.Equal(found, committed) {
		t.Fatalf("found %d commits of %d", len(found), len(committed))
	}
	for i, from := range map[int]lsn.Position{99: starts[99] + 2*PageBytes, 500: starts[500], 1004: starts[1001] - 2*PageBytes} {
		if found := find(from, starts[i+1]); !slices.Contains(found, ids[i]) || slices.Contains(found, ids[i+1]) {
			t.Errorf("from %s to after the commit of %d, found %d", from, ids[i], found)
		}
	}
}

func TestASearchGoesOnThroughAPromotion(t *testing.T) {
	t.Parallel()
	first, ctx := pgtest.Start(t, "autovacuum=off", "wal_keep_size=1GB", "synchronous_commit=on"), t.Context()
	second := first.NewStandby(t)
	h := &history{conn: pgtest.Connect(t, first.URL())}
	var want []uint32
	migrate := func() {
		testkit.Check(t, h.conn.PgConn().Exec(ctx, fmt.Sprintf("CREATE TABLE t%d ()", len(want))).Close())
		want = append(want, 0)
		testkit.Check(t, h.conn.QueryRow(ctx, "SELECT xmin FROM pg_class WHERE relname = $1", fmt.Sprint("t", len(want)-1)).Scan(&want[len(want)-1]))
	}
	h.start(t)
	migrate()
	pgtest.Exec(t, first.URL(), "SELECT pg_switch_wal()")
	migrate()
	first.Stop(t)
	second.Promote(t)
	h.conn = pgtest.Connect(t, second.URL())
	migrate()

	lend := func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
		return use(ctx, replicate(t, h.conn))
	}
	last, err := FindLastChanges(ctx, lend, h.from, h.flushed(t), 1, h.interest)
	testkit.Check(t, err)
	var got []uint32
	for _, c := range last.All {
		if c.End > h.from {
			got = append(got, c.Transaction)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("found the changes of %d, want %d", got, want)
	}
	if _, err := FindLastChanges(ctx, lend, h.from, h.flushed(t), 0, h.interest); err == nil {
		t.Error("the present timeline has all of the log")
	}
}
