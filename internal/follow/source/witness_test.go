package source

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

const (
	// tooFewSenders leaves room for a search of the physical log, and none for a witness.
	tooFewSenders = "max_wal_senders=3"
	witnesses     = "pg_stat_replication WHERE application_name LIKE 'fanlight node %' AND state <> 'startup' AND pid NOT IN (SELECT active_pid FROM pg_replication_slots WHERE active)"
)

// attendance is the witness's.
type attendance string

const present, absent, fitful attendance = "present", "absent", "fitful"

var attendances = []attendance{present, absent, fitful}

// followWith is follow on a server of its own.
func followWith(t *testing.T, witness attendance, schema string, settings ...string) *mirror {
	if witness == absent {
		settings = append(settings, tooFewSenders)
	}
	m := follow(t, pgtest.Start(t, settings...).URL(), schema)
	if witness == fitful {
		var ending sync.WaitGroup
		conn := pgtest.Connect(t, m.ownerURL)
		t.Cleanup(ending.Wait)
		ending.Go(func() {
			for wait.Sleep(t.Context(), 400*time.Millisecond) == nil {
				if _, err := conn.Exec(context.WithoutCancel(t.Context()), "SELECT pg_terminate_backend(pid) FROM "+witnesses); err != nil {
					t.Error(err)
				}
			}
		})
	}
	return m
}

func (m *mirror) witnessed() float64 { return testutil.ToFloat64(m.source.conns.Lookout.Witnessed) }

func (m *mirror) awaitWitness() {
	m.t.Helper()
	before := m.witnessed()
	eventually(m.t, "a witness to clear a commit", func() bool {
		m.beatAndApply()
		return m.witnessed() > before
	})
}

// The first witness starts after the migration, and each next one when the last has been ended.
func TestAWitnessUnderTLSClearsCommitsBesideAnOpenMigration(t *testing.T) {
	t.Parallel()
	server, certificate := startTLSOnly(t)
	m := follow(t, server.URL()+"?sslmode=verify-full&sslrootcert="+certificate, notes)
	m.verify()
	m.stream.Close()
	must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "BEGIN; SAVEPOINT s; CREATE ROLE visitor"))(t)
	check(t, m.connect())
	m.observe = func(e *entry.Entry) {
		if doubt := lastCatalog(m.catalog(), e).Doubt; doubt != nil && doubt.Everyone {
			t.Errorf("everyone is in doubt at %s", e.Position)
		}
	}
	for range 2 {
		m.awaitWitness()
		wantEqual(t, "the witnesses that are ended", m.ask("SELECT count(pg_terminate_backend(pid, 60000)) FROM "+witnesses), "1")
	}
	m.awaitWitness()
}

func TestAWriteAfterAMigrationThatWaitsForItsStandbyIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, witness := range attendances {
		t.Run(string(witness), func(t *testing.T) {
			m := followWith(t, witness, guarded, "synchronous_standby_names=away", "synchronous_commit=local", "max_prepared_transactions=1")
			const migration = "CREATE POLICY %s ON notes AS RESTRICTIVE USING (false)"
			for step, statements := range [][2]string{
				{"BEGIN; SAVEPOINT s;" + fmt.Sprintf(migration, "one"), "COMMIT"},
				{"BEGIN;" + fmt.Sprintf(migration, "two") + "; PREPARE TRANSACTION 'm'", "COMMIT PREPARED 'm'"},
			} {
				m.catchUp()
				conn := pgtest.Connect(t, m.ownerURL).PgConn()
				check(t, conn.Exec(t.Context(), statements[0]).Close())
				check(t, conn.Exec(t.Context(), "SET synchronous_commit = on").Close())
				if witness != absent {
					m.awaitWitness()
				}
				commit := conn.Exec(t.Context(), statements[1])
				eventually(t, "the commit to be logged", func() bool { return m.ask("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "1" })
				m.exec(fmt.Sprintf("INSERT INTO steps VALUES (%d)", step))
				m.observe = func(e *entry.Entry) {
					if countOps([]*entry.Entry{e}, entry.Insert) > 0 && rights(lastCatalog(m.catalog(), e))[0] != "" {
						t.Errorf("after %q, a write passes with no doubt", statements)
					}
				}
				wantEqual(t, "the writes that pass", countOps(m.beatAndApply(), entry.Insert), 1)
				m.exec(fmt.Sprintf("SELECT pg_cancel_backend(%d)", conn.PID()))
				check(t, commit.Close())
			}
			m.verify()
		})
	}
}

func TestTheStatusSaysWhyThereIsNoWitness(t *testing.T) {
	t.Parallel()
	m := followWith(t, absent, notes)
	eventually(t, "a note", func() bool {
		m.beatAndApply()
		return strings.Contains(fmt.Sprint(m.source.Notes()), "too few senders")
	})
	m.stream.Close()
	wantEqual(t, "the notes without a stream", len(m.source.Notes()), 0)
}

func TestAWitnessLeavesTwoSendersForABackup(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "max_wal_senders=4").URL(), notes)
	m.awaitWitness()
	defer must(pgconn.Connect(t.Context(), m.ownerURL+"?replication=database"))(t).Close(t.Context())
	eventually(t, "the witness to go", func() bool {
		m.beatAndApply()
		return m.ask("SELECT count(*) FROM "+witnesses) == "0"
	})
	m.verify()
}

func TestAWitnessFollowsAPromotedServerAndOneThatHasCrashed(t *testing.T) {
	t.Parallel()
	first := pgtest.Start(t)
	server := first.NewStandby(t)
	first.Stop(t)
	server.Promote(t)
	m := follow(t, server.URL(), notes)
	m.awaitWitness()
	server.Crash(t)
	m.stream.Close()
	server.Restart(t)
	eventually(t, "the stream to open", func() bool { return m.connect() == nil })
	m.awaitWitness()
	m.verify()
}

func TestWithoutALimitOnTheLoginAWitnessTakesOneOfTheReadersPlaces(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.exec("ALTER ROLE fanlight_postgres CONNECTION LIMIT -1")
	m.copy()
	check(t, m.connect())
	m.verify()
	m.awaitWitness()
	var taken []*lender.Session
	for range connect.ReaderPlaces - 1 {
		taken = append(taken, must(m.source.pool.Keep(t.Context()))(t))
	}
	beside := m.ask("SELECT count(*) FROM " + witnesses)
	for _, conn := range taken {
		conn.Release()
	}
	wantEqual(t, "the witnesses beside a full pool", beside, "0")
	m.awaitWitness()
}

// The commits beside the migration write no published row, so only the witness shows that they changed no catalog.
func TestAMigrationThatUndoesItselfResetsNobodyOnABusyServer(t *testing.T) {
	t.Parallel()
	m := followWith(t, present, notes+"; CREATE TABLE unpublished (n int); ALTER EXTENSION plpgsql ADD TABLE unpublished", "autovacuum=off")
	m.verify()
	m.awaitWitness()
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writer := pgtest.Connect(t, m.ownerURL)
	writing.Go(func() {
		for ctx.Err() == nil {
			_, _ = writer.Exec(ctx, "INSERT INTO unpublished VALUES (1)")
		}
	})
	var doubted bool
	m.observe = func(e *entry.Entry) { doubted = doubted || lastCatalog(m.catalog(), e).Doubt != nil }
	// The witness is not waited for, so a starved one may miss a look. None of 200 did on cores with three times their load.
	const migrations, allowed = 20, 3
	missed := 0
	for range migrations {
		m.catchUp()
		m.awaitWitness()
		doubted = false
		m.exec("ALTER TABLE notes ENABLE ROW LEVEL SECURITY; ALTER TABLE notes DISABLE ROW LEVEL SECURITY")
		if m.catchUp(); doubted {
			missed++
		}
	}
	if missed > allowed {
		t.Errorf("%d of %d were doubted", missed, migrations)
	}
}
