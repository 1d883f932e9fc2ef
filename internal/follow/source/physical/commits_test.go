package physical

import (
	"fmt"
	"slices"
	"testing"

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
