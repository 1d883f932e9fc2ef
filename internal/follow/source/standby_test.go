package source

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Like an owner's login, the role has no limit and cannot read pg_authid. Each standby is paused when it has both its connections.
func TestPausedStandbysLeaveTheReaderItsFiveConnections(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	m := follow(t, pgtest.Start(t).URL(), notes)
	role := pgx.Identifier{must(pgx.ParseConfig(m.engineURL))(t).User}.Sanitize()
	m.exec("ALTER ROLE " + role + " CONNECTION LIMIT -1; CREATE OR REPLACE FUNCTION fanlight.role_versions() " +
		"RETURNS TABLE (id oid, version xid) LANGUAGE sql AS $$ SELECT 0::oid, '0'::xid WHERE false $$")
	m.beatAndApply()
	owner := pgtest.Connect(t, m.ownerURL)
	for range 4 {
		standby := open(t, Config{URL: m.engineURL, Node: "standby"})
		eventually(t, "the standby's two connections", func() bool {
			must(standby.Control(ctx))(t)
			var all, own int
			check(t, owner.QueryRow(ctx, `SELECT count(*), count(*) FILTER (WHERE application_name = $1)
				FROM pg_stat_activity WHERE application_name LIKE '%"standby"'`, standby.name).Scan(&all, &own))
			if all > spareConnections {
				t.Fatalf("the standbys hold %d connections", all)
			}
			standby.StandBy(ctx)
			return own == 2 && all == 2
		})
		// A paused node closes nothing.
		t.Cleanup(must(standby.pool.Acquire(ctx))(t).Release)
	}
	m.beatAndApply() // The reader has kept its own.
}
