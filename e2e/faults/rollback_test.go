package faults

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// PostgreSQL sends the next reader the subtransaction's rows, and not its rollback.
func TestTheReaderDiesInsideASubtransactionThatRollsBack(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 3)
	r.sql("CREATE TABLE imports (id int PRIMARY KEY); GRANT SELECT ON imports TO authenticated")
	v, run, writer := r.viewNow(client.Config{}, "SELECT count(*) FROM imports"), r.record(), pgtest.Connect(t, r.DB)
	write := func(sql string) {
		_, err := writer.Exec(t.Context(), sql)
		check(t, err)
		r.settle(run)
	}
	write("BEGIN; INSERT INTO imports VALUES (0); SAVEPOINT s; INSERT INTO imports SELECT generate_series(1, 10000)")
	written := r.position()
	eventually(t, "the slot to pass those rows", func() bool {
		return r.sql("SELECT bool_and(confirmed_flush_lsn > '"+written.String()+"') FROM pg_replication_slots") == "t"
	})
	r.withRole("reader").Kill()
	r.settle(run)
	write("INSERT INTO imports VALUES (-1)")
	write("ROLLBACK TO s; COMMIT")
	check(t, v.WaitFor(bounded(t), r.position()))
	if counts := v.values("update"); !slices.Equal(counts, []string{"1"}) {
		t.Errorf("the count went through %v, want only 1", counts)
	}
	seamless(t, run)
}
