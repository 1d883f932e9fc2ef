package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// startUnconfirming gives a server on which a synchronous commit is logged, and then waits for good.
func startUnconfirming(t *testing.T) *pgtest.Server {
	return pgtest.Start(t, "autovacuum=off", "synchronous_standby_names=absent", "synchronous_commit=local", "max_prepared_transactions=1")
}

// logOnly runs statements on such a server. The last one's commit is in the log, and ends when end is called.
func (r *rig) logOnly(conn *pgx.Conn, statements ...string) (end func()) {
	ctx, last := r.t.Context(), len(statements)-1
	for _, sql := range append(statements[:last:last], "SET synchronous_commit = on") {
		_, err := conn.Exec(ctx, sql)
		check(r.t, err)
	}
	result := conn.PgConn().Exec(ctx, statements[last])
	testkit.Eventually(r.t, "the commit to be logged", func() (waits bool) {
		check(r.t, r.owner.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'SyncRep')", conn.PgConn().PID()).Scan(&waits))
		return waits
	})
	return func() {
		_, err := r.owner.Exec(ctx, "SELECT pg_cancel_backend($1)", conn.PgConn().PID())
		check(r.t, err)
		check(r.t, result.Close())
		_, err = conn.Exec(ctx, "RESET synchronous_commit")
		check(r.t, err)
	}
}

// passWrite runs rounds until a new commit is cleared, and tells what is then in doubt.
func (r *rig) passWrite() string {
	r.hold(r.commitOf("SELECT"))
	r.commitOf("SELECT")
	testkit.Eventually(r.t, "the write to pass", func() bool {
		cleared, err := r.round(r.t.Context())
		check(r.t, err)
		return cleared == 1
	})
	r.hold()
	return r.doubts()
}

func TestAWriteAfterAMigrationThatIsOnlyLoggedPassesInDoubt(t *testing.T) {
	t.Parallel()
	r := newRig(t, startUnconfirming(t), true)
	migrator := pgtest.Connect(t, r.url)
	r.exec("CREATE FUNCTION gone() RETURNS int RETURN 1")
	r.settle()
	r.readLogAfter = 0
	for _, c := range [][]string{
		{"", "INSERT INTO private VALUES (1)"},
		{"", "CREATE INDEX ON teams (code)"},
		{"notes", "ALTER POLICY seen ON notes USING (false)"},
		{"notes", "CREATE POLICY bar ON notes AS RESTRICTIVE USING (false)"},
		{"teams", "BEGIN; SAVEPOINT s; REVOKE SELECT ON teams FROM authenticated; RELEASE s", "COMMIT"},
		{"shown", "BEGIN; CREATE OR REPLACE FUNCTION shown(id int) RETURNS boolean RETURN false; PREPARE TRANSACTION 'm'", "COMMIT PREPARED 'm'"},
		{"gone", "BEGIN; SELECT FROM pg_proc WHERE proname = 'gone' FOR SHARE; SAVEPOINT s; DROP FUNCTION gone", "COMMIT"},
		{"lower", "CREATE FUNCTION lower(varchar) RETURNS text RETURN ''"},
		{"md5", "REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC"},
		{"diary", "CREATE TABLE early.diary ()"},
		{"mood", "ALTER TYPE mood ADD VALUE 'glad'"},
		{"code", "ALTER DOMAIN code ADD CHECK (VALUE < 'b')"},
		{"@auditor", "GRANT barred TO auditor"},
		{"@clerk", "REVOKE staff FROM clerk"},
		{"@barred", "ALTER ROLE barred SET search_path = early"},
		{"everyone", "ALTER ROLE auditor NOBYPASSRLS"},
	} {
		end := r.logOnly(migrator, c[1:]...)
		if got := r.passWrite(); got != c[0] {
			t.Errorf("after %q, a write passes with %q in doubt, want %q", c[1:], got, c[0])
		}
		end()
		r.settle()
	}
}

func TestAWriteDoesNotWaitForAMigrationThatIsSeenToBeOpen(t *testing.T) {
	r := parallelRig(t)
	r.readLogAfter = time.Hour
	_, err := pgtest.Connect(t, r.url).Exec(t.Context(), "BEGIN; REVOKE SELECT ON teams FROM authenticated")
	check(t, err)
	for range 3 {
		if got := r.passWrite(); got != "" {
			t.Errorf("%q is in doubt", got)
		}
	}
}

// Nothing shows what a prepared transaction is at, as nothing does for a long statement.
func TestAnOpenMigrationThatIsNotInTheLogDoubtsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=1"), true)
	r.readLogAfter = 0
	r.exec("BEGIN; CREATE ROLE visitor; GRANT SELECT ON teams TO visitor; PREPARE TRANSACTION 'open'")
	for range 2 {
		if got := r.passWrite(); got != "" {
			t.Errorf("%q is in doubt", got)
		}
	}
	r.exec("ROLLBACK PREPARED 'open'")
}

// Only the log shows these to have committed. The fence does not ask why a session is held up.
func TestAWriteAfterAMigrationThatIsHeldUpInItsCommitPassesInDoubt(t *testing.T) {
	t.Parallel()
	r := newRig(t, startUnconfirming(t), true)
	r.readLogAfter = 0
	const migration = "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER POLICY seen ON notes USING (false)"
	want := func(when string) {
		if got := r.passWrite(); got != "notes" {
			t.Errorf("%s, a write passes with %q in doubt", when, got)
		}
	}
	end := r.logOnly(pgtest.Connect(t, r.url), migration, "COMMIT")
	r.exec("SELECT pg_switch_wal()")
	want("at first")
	want("later")

	// The head of the next reader lies after the commit record.
	head := r.account.catalog.Doubting(&catalog.Doubt{Reason: catalog.ReasonSchema, Names: []string{"notes"}})
	r.start(head)
	r.config.Head, r.readLogAfter = r.commitOf("SELECT").Position, 0
	r.findings()
	want("after a takeover")
	end()
}

// Each case has what is in doubt, and then statements that end in a prepared migration, which nothing but the log shows to be open.
// An ordinary transaction is open beside it, and has no record in the tail.
func TestOnlyTheTailOfALongLogIsSearched(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=2"), true)
	r.readLogAfter = 0
	const migration, backfill = "BEGIN; REVOKE SELECT ON teams FROM authenticated;", "SELECT pg_logical_emit_message(true, 'test', repeat('x', 100000)) FROM generate_series(1, 200);"
	const open, beside = "PREPARE TRANSACTION 'open'", "BEGIN; INSERT INTO private VALUES (1); PREPARE TRANSACTION 'beside'"
	for _, c := range [][]string{
		{"", beside, migration + backfill + open},
		{"teams", beside, migration + open, backfill},
	} {
		r.exec(c[1:]...)
		if got := r.passWrite(); got != c[0] {
			t.Errorf("after %q, a write passes with %q in doubt", c[1:], got)
		}
		r.exec("ROLLBACK PREPARED 'open'", "ROLLBACK PREPARED 'beside'")
		r.settle()
	}
}

func TestAMigrationInASavepointIsSeenToBeOpen(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE OR REPLACE FUNCTION fanlight.working_sessions() RETURNS SETOF int LANGUAGE sql AS 'SELECT 0'")
	r.settle()
	r.readLogAfter = time.Hour
	_, err := pgtest.Connect(t, r.url).Exec(t.Context(), "BEGIN; SAVEPOINT s; REVOKE SELECT ON teams FROM authenticated")
	check(t, err)
	if got := r.passWrite(); got != "" {
		t.Errorf("%q is in doubt", got)
	}
}

func TestAMigrationIsDoubtedIfTheLogCannotBeRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, startUnconfirming(t), true)
	r.readLogAfter = 0
	r.config.Replicate = func(context.Context) (*pgconn.PgConn, error) { return nil, errors.New("no sender is free") }
	end := r.logOnly(pgtest.Connect(t, r.url), "ALTER POLICY seen ON notes USING (false)")
	if got := r.passWrite(); got != "notes" {
		t.Errorf("%q is in doubt", got)
	}
	end()
	r.settle()

	r.exec("BEGIN; REVOKE SELECT ON teams FROM authenticated; PREPARE TRANSACTION 'open'")
	var needless error
	if r.passWrite() != "" {
		needless = errors.New("a migration that has not committed is doubted")
	}
	testkit.KnownBug(t, "withheld-log-resets", needless)
}

func TestAMigrationThatRunsItsDeferredTriggersDoubtsNobody(t *testing.T) {
	r, ctx := parallelRig(t), t.Context()
	r.exec(`CREATE FUNCTION spin() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); LOOP END LOOP; END';
		CREATE CONSTRAINT TRIGGER spin AFTER INSERT ON private INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION spin()`)
	r.settle()
	r.readLogAfter = 0
	conn := pgtest.Connect(t, r.url).PgConn()
	check(t, conn.Exec(ctx, "BEGIN; INSERT INTO private VALUES (1); CREATE ROLE visitor").Close())
	commit := conn.Exec(ctx, "COMMIT")
	testkit.Eventually(t, "the commit to begin", func() (begun bool) {
		check(t, r.owner.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = $1)", conn.PID()).Scan(&begun))
		return begun
	})
	if got := r.passWrite(); got != "" {
		t.Errorf("%q is in doubt", got)
	}
	_, err := r.owner.Exec(ctx, "SELECT pg_cancel_backend($1)", conn.PID())
	if check(t, err); commit.Close() == nil {
		t.Error("the commit was not held up")
	}
}

// Only the log shows what a prepared transaction is at, and here nothing may wait for that.
func TestAWriteWaitsOnlyForAMigrationThatReachesReaders(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=1"), true)
	r.exec("CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n")
	r.settle()
	r.readLogAfter = time.Hour
	r.exec("BEGIN; REFRESH MATERIALIZED VIEW totals; ALTER TABLE private ADD n int; PREPARE TRANSACTION 'open'")
	if got := r.passWrite(); got != "private totals" {
		t.Errorf("%q is in doubt", got)
	}
	for _, name := range []string{"teams", "recent", "shown", "unknown"} {
		if !reachesReaders(namesDoubt([]string{"totals", name}), r.account.catalog) {
			t.Errorf("a doubt of %s is not waited for", name)
		}
	}
	r.exec("ROLLBACK PREPARED 'open'")
}

func TestATickListsTheTransactionsThatWaitForALock(t *testing.T) {
	r, ctx := parallelRig(t), t.Context()
	r.exec("BEGIN; INSERT INTO teams VALUES (1)")
	waiter := pgtest.Connect(t, r.url)
	var id uint32
	check(t, waiter.PgConn().Exec(ctx, "BEGIN").Close())
	check(t, waiter.QueryRow(ctx, "SELECT pg_current_xact_id()::xid").Scan(&id))
	waiting := func() []uint32 {
		seen, err := r.watch.tick(ctx)
		check(t, err)
		return seen.Waiting
	}
	if got := waiting(); len(got) > 0 {
		t.Errorf("%d are taken to wait", got)
	}
	insert := waiter.PgConn().Exec(ctx, "INSERT INTO teams VALUES (1)")
	testkit.Eventually(t, "just the second writer to wait", func() bool { return slices.Equal(waiting(), []uint32{id}) })
	r.exec("ROLLBACK")
	check(t, insert.Close())
}

// A witness that has seen the commit leaves its transaction harmless up to the last byte of that record, and may then be lost.
func TestASearchFindsACommitThatBeginsOnAnEarlierPage(t *testing.T) {
	t.Parallel()
	r := newRig(t, startUnconfirming(t), true)
	r.readLogAfter = 0
	migrator := pgtest.Connect(t, r.url)
	for _, sequences := range []int{100, 1000} { // The second record is too long to be read from its start.
		var id uint32
		var before uint64
		check(t, migrator.PgConn().Exec(t.Context(), fmt.Sprintf(`BEGIN; ALTER POLICY seen ON notes USING (false);
			DO 'BEGIN FOR i IN 1..%d LOOP CREATE SEQUENCE passing; DROP SEQUENCE passing; END LOOP; END'`, sequences)).Close())
		check(t, migrator.QueryRow(t.Context(), "SELECT pg_current_xact_id()::xid, pg_current_wal_insert_lsn() - '0/0'").Scan(&id, &before))
		end := r.logOnly(migrator, "COMMIT")
		r.watch.migrations.MarkHarmless(lsn.Position(before)+lsn.Position(100*sequences), id)
		if got := r.passWrite(); got != "notes" {
			t.Errorf("after %d sequences, a write passes with %q in doubt", sequences, got)
		}
		end()
		r.settle()
	}
}
