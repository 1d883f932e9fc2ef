package source

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// waitingStatement starts one of the owner's, and returns once that waits for another transaction.
func (m *mirror) waitingStatement(sql string) <-chan error {
	conn, outcome := pgtest.Connect(m.t, m.ownerURL), make(chan error, 1)
	go func() {
		_, err := conn.Exec(m.t.Context(), sql)
		outcome <- err
	}()
	eventually(m.t, "the statement to wait", func() bool {
		return m.ask("SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted") == "1"
	})
	return outcome
}

func TestARepairFailsNoEditOfAPublication(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE SEQUENCE held; CREATE SEQUENCE freed")
	p := &publisher{Source: m.source, seen: map[string]time.Time{}}
	whole := func() string { return m.ask("SELECT concat(every(whole)) FROM fanlight.publications") }
	repairLater := func() error {
		p.editedAt = p.editedAt.Add(-settleFor)
		return p.repair(t.Context(), false)
	}
	m.exec("ALTER PUBLICATION fanlight SET (publish = 'insert')")
	check(t, repairLater())
	wantEqual(t, "whether it is repaired just after the edit", whole(), "f")

	m.exec(`ALTER PUBLICATION fanlight SET (publish = 'update')`)
	check(t, repairLater())
	m.exec(`CREATE FUNCTION hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM nextval('public.held') WHERE session_user <> current_user;
			WHILE session_user <> current_user AND NOT (SELECT is_called FROM public.freed) LOOP PERFORM pg_sleep(0.01); END LOOP;
		END $$;
		CREATE EVENT TRIGGER hold ON ddl_command_end EXECUTE FUNCTION hold(); ALTER EVENT TRIGGER hold ENABLE ALWAYS`)
	repaired := make(chan error, 1)
	go func() { repaired <- repairLater() }()
	eventually(t, "the repair to be under way", func() bool { return m.ask("SELECT concat(is_called) FROM held") == "t" })
	edited := m.waitingStatement("ALTER PUBLICATION fanlight SET (publish = 'delete')")
	m.exec("SELECT nextval('freed')")
	wantEqual(t, "how the repair ended", sqlstate.Of(<-repaired), sqlstate.LockTimeout)
	check(t, <-edited)

	check(t, repairLater())
	check(t, repairLater())
	wantEqual(t, "whether it is repaired in the end", whole(), "t")
}
