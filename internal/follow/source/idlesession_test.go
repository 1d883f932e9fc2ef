package source

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// The server ends a session after 2 s without a statement, however often the node has had it in hand.
func TestALoanWithoutAStatementDoesNotPassForUse(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	for range 12 {
		must(m.source.conns.OnPostgreSQL(t.Context()))(t)
		time.Sleep(lender.MaxIdle / 4)
	}
	check(t, m.source.pool.Ping(t.Context()))
}

// A short limit stands for a node that stalls with the session in hand. Where others could take the
// schema's name, a check goes before each statement, and it is that which meets the session's end.
func TestAHeartbeatOutlastsASessionThatWasIdleTooLong(t *testing.T) {
	t.Parallel()
	for name, grant := range map[string]string{"by itself": "", "after a check": "GRANT CREATE ON DATABASE postgres TO anon"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), notes+";"+grant)
			owner := pgtest.Connect(t, m.ownerURL)
			var pid uint32
			check(t, m.source.conns.With(t.Context(), func(conn *pgx.Conn) error {
				pid = conn.PgConn().PID()
				return conn.PgConn().Exec(t.Context(), "SET idle_session_timeout = 10").Close()
			}))
			eventually(t, "the session to end", func() bool {
				return must(owner.Exec(t.Context(), fmt.Sprint("SELECT FROM pg_stat_activity WHERE pid = ", pid)))(t).RowsAffected() == 0
			})
			m.beat.Number++
			must(m.source.Heartbeat(t.Context(), m.beat))(t)
		})
	}
}
