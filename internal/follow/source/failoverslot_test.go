package source

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The server has just started, and the one that it awaits has not connected since.
func TestAStandbyIsAwaitedAfterARestartAndNotAfterAPromotion(t *testing.T) {
	t.Parallel()
	pgtest.NeedRelease(t, 17)
	server := pgtest.Start(t, "synchronized_standby_slots=other")
	pgtest.Exec(t, server.URL(), "SELECT pg_create_physical_replication_slot('other', true)")
	pgtest.Exec(t, server.URL(), "SELECT pg_create_logical_replication_slot('marked', 'pgoutput', failover => true)")
	s := prepare(t, server.URL(), notes).source
	for timeline, awaited := range map[string]bool{"00000001": true, "00000002": false} {
		head := &catalog.Catalog{Stamp: &catalog.Stamp{Server: catalog.Server{Timeline: timeline}}}
		check(t, s.conns.With(t.Context(), func(conn *pgx.Conn) error { return s.decideMark(t.Context(), conn, "marked", head) }))
		wantEqual(t, "whether the mark stays for a head on the timeline "+timeline, s.markedForFailover.Load(), awaited)
	}
}
