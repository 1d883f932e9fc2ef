package source

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// writeUntil runs the transactions that next gives, on a connection for each writer, until stop.
func writeUntil(t *testing.T, url string, writers int, next func(writer int, random *rand.Rand) string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for writer := range writers {
		conn, random := pgtest.Connect(t, url), rand.New(rand.NewPCG(1, uint64(writer)))
		group.Go(func() error {
			for ctx.Err() == nil {
				sql := next(writer, random)
				if _, err := conn.Exec(t.Context(), sql); err != nil {
					return fmt.Errorf("%s: %w", sql, err)
				}
			}
			return nil
		})
	}
	return func() {
		t.Helper()
		cancel()
		check(t, group.Wait())
	}
}

func TestCopyUnderWrites(t *testing.T) { onEachPrimary(t, testCopyUnderWrites) }

func testCopyUnderWrites(t *testing.T, db string) {
	m := prepare(t, db, `
		CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
		CREATE TABLE ledger (account int, amount int);
		INSERT INTO accounts SELECT i, 0, md5(i::text) FROM generate_series(0, 19999) i`)
	stop := writeUntil(t, m.ownerURL, 3, func(_ int, random *rand.Rand) string {
		return fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = %d; INSERT INTO ledger VALUES (%[2]d, %[1]d)",
			random.IntN(100), random.IntN(20000))
	})
	m.copy()
	check(t, m.connect())
	m.catchUp()
	stop()
	m.verify()
}

// A transaction that wrote before its table was published is in neither the log nor an early snapshot.
func TestCopyWaitsForWritesFromBeforeTheSetup(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, notes)
	writer := pgtest.Connect(t, db)
	must(writer.Exec(t.Context(), "BEGIN; INSERT INTO notes VALUES (2, 'in flight')"))(t)
	m := prepare(t, db, "")
	var copying errgroup.Group
	copying.Go(func() (err error) {
		m.tables, err = m.source.Copy(t.Context(), m.generation, store.Options{})
		return err
	})
	eventually(t, "the slot to be created", func() bool { return m.slot().Exists })
	must(writer.Exec(t.Context(), "INSERT INTO notes VALUES (3, 'later'); COMMIT"))(t)
	check(t, copying.Wait())
	check(t, m.connect())
	m.exec("UPDATE notes SET body = 'after'")
	m.verify()
}

// Each migration commits or not as a whole, whatever others do, and none fails because of Fanlight.
func TestConcurrentMigrations(t *testing.T) {
	t.Parallel()
	const writers = 3
	schema := ""
	for i := range writers {
		schema += fmt.Sprintf(`CREATE TABLE t%d (id int PRIMARY KEY, n int); INSERT INTO t%[1]d VALUES (1, 1), (2, 2);
			CREATE POLICY p ON t%[1]d USING (n > 0);`, i)
	}
	m := follow(t, pgtest.Start(t).URL(), schema)
	stop := writeUntil(t, m.ownerURL, writers, func(writer int, random *rand.Rand) string {
		return fmt.Sprintf([]string{
			"ALTER TABLE t%d ALTER id TYPE int USING id + 2; UPDATE t%[1]d SET n = %d",
			"ALTER POLICY p ON t%d USING (n > %d)",
			"DROP TABLE IF EXISTS copy%d; CREATE TABLE copy%[1]d AS SELECT id, %d AS n FROM t%[1]d",
			"UPDATE t%d SET n = n + %d",
		}[random.IntN(4)], writer, random.IntN(1000))
	})
	for commits := 0; commits < 60; {
		commits += len(m.beatAndApply())
	}
	stop()
	m.verify()
	var policy string
	check(t, pgtest.Connect(t, m.ownerURL).QueryRow(t.Context(), "SELECT qual FROM pg_policies WHERE tablename = 't0'").Scan(&policy))
	if got := m.table("t0").Policies[0].Using; got != policy {
		t.Errorf("the policy is %s, want %s", got, policy)
	}
}

// PostgreSQL shows an old snapshot some changes that came after it. A copy must leave such a table for later.
func TestCopyNoticesLaterChanges(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, change := range []string{
		"TRUNCATE a",
		"ALTER TABLE a ALTER y TYPE mood USING 'sad'",
		"DROP TABLE a",
		"ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b",
		"ALTER TABLE a RENAME x TO z; ALTER TABLE a RENAME y TO x; ALTER TABLE a RENAME z TO y",
		"ALTER TABLE a DROP x",
		"BEGIN; LOCK a",
	} {
		m := prepare(t, server.NewDatabase(t), `CREATE TYPE mood AS ENUM ('sad', 'glad');
			CREATE TABLE a (x mood, y mood); CREATE TABLE b (LIKE a); INSERT INTO a VALUES ('sad', 'glad')`)
		c := &copier{source: m.source, published: must(m.source.publishFirst(t.Context()))(t)}
		exporter := must(pgtest.Connect(t, m.ownerURL).BeginTx(t.Context(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead}))(t)
		check(t, exporter.QueryRow(t.Context(), "SELECT pg_export_snapshot()").Scan(&c.snapshot))
		must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), change))(t)
		m.tables = must(c.run(t.Context(), 1, store.Options{}))(t)
		if m.table("a").Copying == 0 {
			t.Errorf("%s: the table was taken for copied", change)
		}
		check(t, exporter.Rollback(t.Context()))
	}
}

// COPY prints an enum's latest labels, whatever its snapshot.
func TestALabelThatIsRenamedDuringTheFirstCopyIsNoticed(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE a (x mood PRIMARY KEY); INSERT INTO a VALUES ('sad')")
	c := &copier{source: m.source, published: must(m.source.publishFirst(t.Context()))(t)}
	sender := must(m.source.conns.Replicate(t.Context()))(t)
	slot := must(pglogrepl.CreateReplicationSlot(t.Context(), sender, m.source.slotName(0), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{SnapshotAction: "EXPORT_SNAPSHOT"}))(t)
	m.exec("DELETE FROM a; INSERT INTO a VALUES ('sad'); ALTER TYPE mood RENAME VALUE 'sad' TO 'low'")
	c.snapshot = slot.SnapshotName
	m.tables = must(c.run(t.Context(), must(lsn.Parse(slot.ConsistentPoint))(t), store.Options{}))(t)
	check(t, sender.Close(t.Context()))
	check(t, m.connect())
	m.verify()
}

func TestPrivateFollowerLeavesNoSlot(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, keep := range []bool{false, true} {
		m := follow(t, server.NewDatabase(t), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
		audit := &mirror{t: t, ownerURL: m.ownerURL, beat: m.beat, source: must(Open(Config{URL: m.ownerURL, Private: true, KeepSlot: keep}))(t)}
		audit.copy()
		m.exec("INSERT INTO t VALUES (2)")
		m.verify()
		check(t, m.source.Evict(t.Context()))
		check(t, audit.connect())
		audit.beat = m.beat
		audit.verify()
		audit.stream.Close()
		audit.source.Close()
		conn := pgtest.Connect(t, m.ownerURL)
		eventually(t, "only the engine's slot to be left", func() bool {
			var slots int
			check(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_replication_slots WHERE database = current_database()").Scan(&slots))
			return slots == 1
		})
	}
}

func TestASlotsSnapshotMayEndBeforeItsOldestTransaction(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	const ahead = 100_000
	for exported, want := range map[string]bool{"4:3:": false, "3:5:4": false, fmt.Sprintf("%d:3:", ahead): true} {
		var hidden bool
		check(t, conn.QueryRow(t.Context(), hiddenCommits, wellFormed(exported)).Scan(&hidden))
		wantEqual(t, "whether "+exported+" sees what queries do not", hidden, want)
	}
}
