package fence

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// readLog decodes all that the slot holds under the present catalog, as a stream that lags behind the looks does.
func (r *rig) readLog() (ops []entry.Op, misfits []decode.Misfit) {
	r.t.Helper()
	rows, _ := r.owner.Query(r.t.Context(), `SELECT data FROM pg_logical_slot_peek_binary_changes(current_database(), NULL, NULL,
		'proto_version', '1', 'publication_names', 'fanlight')`)
	messages, err := pgx.CollectRows(rows, pgx.RowTo[[]byte])
	check(r.t, err)
	decoder := decode.NewDecoder(0, r.account.catalog, nil)
	for _, message := range messages {
		c, err := decoder.Feed(message)
		if check(r.t, err); c != nil {
			check(r.t, c.Resolve(r.account.catalog))
			ops, misfits = append(ops, c.Ops...), append(misfits, c.Misfits...)
		}
	}
	return ops, misfits
}

// No commit passes here, so each look comes within the doubt of the one before.
func TestDroppedColumnsAreKnownByNameWhereverTheLooksFall(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	changes := []string{"DROP spare", "ADD fresh int DEFAULT 7", "DROP other"}
	for i, looksAfter := range [][]bool{{false, false, true}, {true, false, true}, {false, true, true}, {true, true, true}} {
		table := fmt.Sprint("t", i)
		r.exec("CREATE TABLE "+table+" (id int PRIMARY KEY, spare int, n int, other int, filled int DEFAULT 5)", "GRANT SELECT ON "+table+" TO anon",
			"SELECT fanlight.add_tables(ARRAY(SELECT id FROM fanlight.chores()), true)",
			"SELECT pg_replication_slot_advance(current_database(), pg_current_wal_flush_lsn())")
		r.findings()
		for j, change := range changes {
			r.exec(fmt.Sprintf("INSERT INTO %s (id, n) VALUES (1%d, 3); ALTER TABLE %[1]s %[3]s; INSERT INTO %[1]s (id, n) VALUES (2%d, 3)", table, j, change))
			if !looksAfter[j] {
				continue
			}
			r.tick()
			ops, misfits := r.readLog()
			if len(misfits) > 0 || len(ops) != 2*(j+1) {
				t.Errorf("with the looks %v, %d rows are read after %s: %v", looksAfter, len(ops), change, misfits)
			}
			for _, op := range ops {
				if n, filled := op.New.Value(2).Int(), op.New.Value(4).Int(); n != 3 || filled != 5 {
					t.Errorf("with the looks %v, a row has %d and %d after %s", looksAfter, n, filled, change)
				}
			}
		}
	}
}
