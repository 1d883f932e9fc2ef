package source

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// likeAnOwner gives the engine's role no limit and no sight of pg_authid, as an owner's login has.
func (m *mirror) likeAnOwner() {
	role := pgx.Identifier{must(pgx.ParseConfig(m.engineURL))(m.t).User}.Sanitize()
	m.exec("ALTER ROLE " + role + " CONNECTION LIMIT -1; CREATE OR REPLACE FUNCTION fanlight.role_versions() " +
		"RETURNS TABLE (id oid, version xid) LANGUAGE sql AS $$ SELECT 0::oid, '0'::xid WHERE false $$")
}

// Each standby is paused when it has its lookout.
func TestPausedStandbysLeaveTheReaderItsFiveConnections(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.likeAnOwner()
	m.beatAndApply()
	owner := pgtest.Connect(t, m.ownerURL)
	for range 4 {
		standby := open(t, Config{URL: m.engineURL, Node: "standby"})
		eventually(t, "the standby's lookout to be the only one", func() bool {
			must(standby.Control(ctx))(t)
			var all, own int
			check(t, owner.QueryRow(ctx, `SELECT count(*), count(*) FILTER (WHERE application_name = $1)
				FROM pg_stat_activity WHERE application_name LIKE '%"standby"'`, standby.conns.Name).Scan(&all, &own))
			if all > 2 || own > 1 {
				t.Fatalf("the standbys hold %d connections, and the newest %d", all, own)
			}
			standby.StandBy(ctx)
			watches, _ := standby.conns.Lookout.Borrow(func(*pgx.Conn) error { return nil })
			return watches && all == 1
		})
		// A paused node closes nothing.
		go standby.conns.Lookout.Borrow(func(*pgx.Conn) error { <-ctx.Done(); return nil }) //nolint:errcheck // It gives nil.
	}
	m.beatAndApply() // The reader has kept its own.
}
