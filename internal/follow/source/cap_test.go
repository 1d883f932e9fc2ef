package source

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestALostCapIsReportedUnlessTheSetupAcceptedIt(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	uncapped := func() bool {
		check(t, m.source.checkCap(t.Context(), m.generation))
		return m.source.Uncapped()
	}
	eventually(t, "the setup's cap", func() bool { return !uncapped() })
	m.exec("ALTER SYSTEM SET max_slot_wal_keep_size = -1")
	m.exec("SELECT pg_reload_conf()")
	eventually(t, "the stream to notice", m.source.Uncapped)
	m.exec("SELECT pg_create_physical_replication_slot('standby')")
	must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true}))(t)
	wantEqual(t, "whether it is still reported", uncapped(), false)
}

func TestTheTransactionThatEndangersTheSlotIsNamed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "max_slot_wal_keep_size=64MB", "fsync=off", "autovacuum=off")
	elsewhere := pgtest.Connect(t, server.NewDatabase(t))
	m := prepare(t, server.URL(), notes)
	m.source.holdsAfter = capEvery
	m.copy()
	check(t, m.connect())
	m.beatAndApply() // As on any node, others have committed since PostgreSQL last logged what is running.
	must(elsewhere.Exec(t.Context(), "SET application_name = nightly; BEGIN; CREATE TABLE report ()"))(t)
	m.exec("SELECT pg_logical_emit_message(false, 'filler', repeat('x', 1 << 20)) FROM generate_series(1, 36)")
	m.awaitWait("max_slot_wal_keep_size", "once the nodes have caught up")
	eventually(t, "the transaction to be named", func() bool {
		m.beatAndApply()
		m.confirm()
		return strings.Contains(fmt.Sprint(m.source.Waits()), "nightly")
	})
	m.awaitWait("max_slot_wal_keep_size", `"nightly"`, fmt.Sprintf("pg_terminate_backend(%d)", elsewhere.PgConn().PID()))
	if used := m.source.CapUsed(); used < 0.5 || used >= 1 {
		t.Errorf("%v of the cap is used", used)
	}
	must(elsewhere.Exec(t.Context(), "COMMIT"))(t)
	eventually(t, "the warning to end", func() bool {
		m.beatAndApply()
		m.confirm()
		return len(m.source.Waits()) == 0
	})
}
