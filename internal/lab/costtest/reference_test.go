package costtest

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// reference is PostgreSQL with the world's first rows. It says how many a query needs to read.
type reference struct {
	t    testing.TB
	conn *pgconn.PgConn
}

func newReference(t testing.TB, w *world) *reference {
	// These tables are small enough to scan. An application's are not, so it must plan as for those.
	url := pgtest.Start(t, "enable_seqscan=off", "random_page_cost=1.1", "max_parallel_workers_per_gather=0", "jit=off", "autovacuum=off").URL()
	pgtest.Exec(t, url, strings.Join(slices.Concat(w.schema, w.seeds, []string{"ANALYZE"}), ";\n"))
	return &reference{t: t, conn: pgtest.Connect(t, url).PgConn()}
}

// one runs statements as the owner, and gives the first value of the last.
func (r *reference) one(format string, args ...any) string {
	r.t.Helper()
	results, err := r.conn.Exec(r.t.Context(), fmt.Sprintf(format, args...)).ReadAll()
	testkit.Check(r.t, err)
	return string(results[len(results)-1].Rows[0][0])
}

func (r *reference) count(format string, args ...any) int {
	r.t.Helper()
	n, err := strconv.Atoi(r.one(format, args...))
	testkit.Check(r.t, err)
	return n
}

// readsSoFar counts the searches of the transaction, and the rows and index entries that they gave. Unlike
// EXPLAIN it sees inside functions.
const readsSoFar = `SELECT sum(pg_stat_get_xact_numscans(oid) + pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relnamespace = 'public'::regnamespace`

// ask gives a subscriber's result, and the rows read for it.
func (r *reference) ask(s *subscriber, st statement) (result []string, rows int) {
	r.t.Helper()
	before := r.count(`BEGIN; SET LOCAL request.jwt.claims = '%s'; SET LOCAL ROLE %s; %s`, s.claims(st.role), st.role, readsSoFar)
	var params [][]byte
	for _, param := range s.params(st) {
		params = append(params, []byte(*param))
	}
	answer := r.conn.ExecParams(r.t.Context(), st.sql, params, nil, nil, nil).Read()
	if answer.Err != nil {
		r.t.Fatalf("%v, in: %s", answer.Err, st.sql)
	}
	for _, row := range answer.Rows {
		result = append(result, string(bytes.Join(row, []byte("|"))))
	}
	after := r.count(readsSoFar)
	testkit.Check(r.t, r.conn.Exec(r.t.Context(), "ROLLBACK").Close())
	return result, after - before
}
