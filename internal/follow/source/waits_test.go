package source

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// slowlyVacuumed makes a table on which autovacuum works for many minutes.
func slowlyVacuumed(name, key string) string {
	return fmt.Sprintf(`CREATE TABLE %[1]s (id int %[2]s, body text) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1, fillfactor = 10);
		INSERT INTO %[1]s SELECT n, repeat('x', 500) FROM generate_series(1, 3000) n;`, name, key)
}

func (m *mirror) awaitVacuums(count string) {
	eventually(m.t, "autovacuum to start", func() bool {
		return m.ask("SELECT count(*) FROM pg_stat_progress_vacuum JOIN pg_class c ON c.oid = relid WHERE relnamespace = 'public'::regnamespace") == count
	})
}

// awaitWait keeps the stream going until one sentence has all the words.
func (m *mirror) awaitWait(words ...string) {
	m.t.Helper()
	eventually(m.t, fmt.Sprintf("a wait with %q", words), func() bool {
		if m.stream != nil {
			m.beatAndApply()
		}
		return slices.ContainsFunc(m.source.Waits(), func(sentence string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(sentence, word) })
		})
	})
}

func (m *mirror) awaitNoWait() {
	m.verify()
	eventually(m.t, "the waits to end", func() bool { return len(m.source.Waits()) == 0 })
}

func TestTheFirstCopyHasTheTablesThatAutovacuumIsWorkingOn(t *testing.T) {
	t.Parallel()
	for _, login := range []string{"superuser", "owner"} {
		t.Run(login, func(t *testing.T) {
			t.Parallel()
			admin, url := pgtest.Start(t, "autovacuum_naptime=1s").NewOwnedDatabase(t)
			if login == "superuser" {
				url = admin
			}
			m := prepare(t, url, slowlyVacuumed("keyed", "PRIMARY KEY")+slowlyVacuumed("keyless", ""))
			m.ownerURL = admin
			m.awaitVacuums("2")
			m.copy()
			wantEqual(t, "the tables that are left for later", len(m.catalog().Copying()), 0)
			check(t, m.connect())
			m.verify()
		})
	}
}

func TestATableThatIsGrantedBesideAutovacuumIsServed(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "autovacuum_naptime=1s").URL(), notes+";"+slowlyVacuumed("later", "PRIMARY KEY"))
	m.source.config.Roles = []string{"authenticated"}
	m.copy()
	check(t, m.connect())
	m.awaitVacuums("1")
	m.exec("GRANT SELECT ON later TO authenticated")
	eventually(t, "the table's rows", func() bool { m.catchUp(); return len(m.storedRows(m.table("later"))) == 3000 })
}

// The build waits for every older snapshot. A lock stands for a vacuum that stays, so a wait that does not yield lasts 10 s.
func TestAWaitBehindAutovacuumGivesWayToAnIndexBuild(t *testing.T) {
	t.Parallel()
	_, url := pgtest.Start(t, "deadlock_timeout=1h").NewOwnedDatabase(t)
	m := prepare(t, url, notes)
	m.copy()
	m.exec("CREATE TABLE held (id int)")
	must(pgtest.Connect(t, url).Exec(t.Context(), "BEGIN; LOCK held IN SHARE UPDATE EXCLUSIVE MODE"))(t)
	var table uint32
	check(t, m.source.pool.QueryRow(t.Context(), "SELECT 'public.held'::regclass::oid").Scan(&table))
	var waiting sync.WaitGroup
	var built atomic.Bool
	waiting.Go(func() {
		for !built.Load() {
			if yielded, _ := m.source.waitBehindAutovacuum(t.Context(), table); yielded {
				return
			}
		}
		t.Error("the build waited until the lock timed out")
	})
	defer waiting.Wait()
	defer built.Store(true)
	eventually(t, "the wait to begin", func() bool {
		return m.ask("SELECT count(*) FROM pg_locks WHERE relation = 'held'::regclass AND NOT granted") == "1"
	})
	m.exec("CREATE INDEX CONCURRENTLY ON notes (id)")
}

func TestWhatATableWaitsForIsNamed(t *testing.T) {
	t.Parallel()
	for name, hold := range map[string]string{
		"a lock":           "LOCK held IN SHARE UPDATE EXCLUSIVE MODE",
		"an early writer":  "INSERT INTO held VALUES (1)",
		"a keyless reader": "SELECT FROM held",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), notes)
			m.copy()
			m.exec("CREATE TABLE held (id int)")
			if name != "a keyless reader" {
				m.exec("ALTER TABLE held ADD PRIMARY KEY (id)")
			}
			holder := pgtest.Connect(t, m.ownerURL)
			must(holder.Exec(t.Context(), "SET application_name = report; BEGIN;"+hold))(t)
			check(t, m.connect())
			m.awaitWait("public.held", `"report"`, fmt.Sprintf("pg_terminate_backend(%d)", holder.PgConn().PID()))
			must(holder.Exec(t.Context(), "COMMIT"))(t)
			m.awaitNoWait()
		})
	}
}

func TestAKeylessTableThatIsNeverFreeIsNamedWithItsRemedy(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	m.exec(`CREATE TABLE "Clicks" (page text)`)
	cat := m.catalog()
	var id uint32
	check(t, m.source.pool.QueryRow(t.Context(), `SELECT 'public."Clicks"'::regclass::oid`).Scan(&id))
	unpublished := *cat.TableNamed("public", "notes")
	unpublished.Publication = ""
	sentences := must(m.source.explainTables(t.Context(), map[uint32]*waitingTable{id: {Table: &unpublished}}, new(holders.Seen)))(t)
	if len(sentences) != 1 || !strings.HasSuffix(sentences[0], `ALTER TABLE public."Clicks" REPLICA IDENTITY FULL.`) {
		t.Errorf("the waits are %q", sentences)
	}
}

func TestATransactionThatHoldsUpTheFirstCopyIsNamed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := prepare(t, server.URL(), notes)
	elsewhere := pgtest.Connect(t, server.NewDatabase(t))
	must(elsewhere.Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()"))(t)
	var copying sync.WaitGroup
	copying.Go(m.copy)
	m.awaitWait("all tables", fmt.Sprintf("pg_terminate_backend(%d)", elsewhere.PgConn().PID()))
	must(elsewhere.Exec(t.Context(), "COMMIT"))(t)
	copying.Wait()
	wantEqual(t, "the waits", len(m.source.Waits()), 0)
}

func TestQueriesStopWaitingForAKeylessTableThatIsNeverFree(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE logs (n int) PARTITION BY LIST (n); CREATE TABLE busy PARTITION OF logs DEFAULT; INSERT INTO logs VALUES (1)")
	m.source.starvedFor = 0
	first, second := pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL)
	must(first.Exec(t.Context(), "BEGIN; SELECT FROM logs"))(t)
	m.copy()
	check(t, m.connect())
	m.awaitWait("busy", fmt.Sprint("process ", first.PgConn().PID()))
	m.beatAndApply()
	wantEqual(t, "the failure behind one transaction", m.table("busy").CopyFailure, "")

	must(second.Exec(t.Context(), "BEGIN; SELECT FROM logs"))(t)
	check(t, first.Close(t.Context()))
	eventually(t, "its queries to fail", func() bool { m.beatAndApply(); return m.table("busy").CopyFailure == sqlstate.LockTimeout })
	check(t, second.Close(t.Context()))
	m.awaitNoWait()
	wantEqual(t, "the failure once it is published", m.table("busy").CopyFailure, "")
}

// A query on a less trusted owner's table, as for a generated column or a range, needs the lock that a vacuum has.
func TestACopyThatWaitsBehindAVacuumNamesIt(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), `CREATE ROLE app;
		CREATE TABLE held (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * id) STORED); ALTER TABLE held OWNER TO app; INSERT INTO held VALUES (1, 1)`)
	m.verify()
	m.stream.Close()
	m.exec("ALTER TABLE held ALTER n TYPE bigint")
	holder := pgtest.Connect(t, m.ownerURL)
	must(holder.Exec(t.Context(), "BEGIN; LOCK held IN SHARE UPDATE EXCLUSIVE MODE"))(t)
	check(t, m.connect())
	m.awaitWait("public.held", fmt.Sprintf("pg_terminate_backend(%d)", holder.PgConn().PID()))
	must(holder.Exec(t.Context(), "COMMIT"))(t)
	m.awaitNoWait()
}
