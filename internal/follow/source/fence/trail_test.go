package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// readLog lets the present fence read the physical log, and wait for it however slow the machine is.
func (r *rig) readLog() {
	f := r.Fence
	f.trailWait, f.readLogLimit, f.config.MayRetrace = time.Minute, time.Minute, func() bool { return true }
	ctx, stop := context.WithCancel(r.t.Context())
	var nudging sync.WaitGroup
	nudging.Go(func() { f.nudger.run(ctx, f.pool, "") })
	r.stopReadingLog = sync.OnceFunc(func() {
		f.dismissWitness()
		stop()
		nudging.Wait()
	})
	r.t.Cleanup(r.stopReadingLog)
}

// witnessFromNow returns once the fence has a witness that sees all later transactions whole.
func (r *rig) witnessFromNow() {
	if r.stopReadingLog == nil {
		r.readLog()
	}
	r.config.Witness = func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
		conn, err := r.replicate(ctx)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return use(ctx, conn)
	}
	r.callWitness(r.t.Context(), r.flushed())
	testkit.Eventually(r.t, "a witness", func() bool {
		r.flushed()
		r.findings()
		history, _ := r.gate.History()
		return history.SawAllOf(r.interval.from.UnseenFrom) && len(r.interval.from.Running) == 0
	})
}

func (r *rig) flushed() (at lsn.Position) {
	r.exec("SELECT pg_logical_emit_message(true, 'test', '')")
	check(r.t, r.owner.QueryRow(r.t.Context(), "SELECT pg_current_wal_flush_lsn() - '0/0'").Scan((*uint64)(&at)))
	return at
}

// retraceFrom replaces the fence with one that searches the log from a head on.
func (r *rig) retraceFrom(cat *catalog.Catalog, head lsn.Position) {
	r.start(cat)
	r.config.Head = head
	r.readLog()
}

// toANewPage leaves room beside a table's own row, since only an update within a page shows what it has kept.
const toANewPage = `DO $$ DECLARE pages int8 := pg_relation_size('pg_class') / 8192; BEGIN
	WHILE (SELECT (ctid::text::point)[0] < pages FROM pg_class WHERE relname = 'diary') LOOP ALTER TABLE diary SET (fillfactor = 90); END LOOP; END $$`

// Each case has a query, steps that must not put it in doubt, and their twin that must. A step that begins a transaction has another session.
var trailCases = []struct {
	query, before   string
	harmless, twins []string
}{
	{ // an open grant
		query:    "SELECT id FROM teams",
		harmless: []string{"GRANT staff TO barred", "REVOKE staff FROM barred", "BEGIN; GRANT auditor TO authenticated"},
		twins:    []string{"GRANT staff TO barred", "GRANT staff TO authenticated", "REVOKE staff FROM authenticated"},
	},
	{ // partitions in a row
		query: "SELECT yr FROM visits",
		harmless: []string{"CREATE TABLE a PARTITION OF visits FOR VALUES IN (1)", "CREATE TABLE b PARTITION OF visits FOR VALUES IN (2)",
			"CREATE TABLE c (yr int NOT NULL)", "BEGIN; ALTER TABLE visits ATTACH PARTITION c FOR VALUES IN (3)"},
		twins: []string{"CREATE TABLE d PARTITION OF visits FOR VALUES IN (4)", "INSERT INTO d VALUES (4)", "DROP TABLE d"},
	},
	{ // a dropped tenant
		query:    "SELECT id FROM teams",
		before:   "CREATE SCHEMA tenant CREATE TABLE teams (id int PRIMARY KEY)",
		harmless: []string{"GRANT INSERT ON diary TO barred", "DROP SCHEMA tenant CASCADE", "CREATE TABLE other ()"},
		twins:    []string{"CREATE SCHEMA authenticated CREATE TABLE teams ()", "DROP SCHEMA authenticated CASCADE"},
	},
	{ // a tenant that is being made
		query:    "SELECT id FROM teams",
		harmless: []string{"CREATE TABLE other ()", "GRANT INSERT ON diary TO barred", "BEGIN; CREATE SCHEMA tenant CREATE TABLE teams ()"},
		twins:    []string{"ALTER TABLE other SET SCHEMA early", "ALTER TABLE early.other RENAME TO teams", "DROP TABLE early.teams"},
	},
	{ // two grants at once, beside another migration
		query:    "SELECT id FROM teams",
		harmless: []string{"GRANT INSERT ON teams TO barred; GRANT INSERT ON teams TO auditor", "CREATE TABLE other ()"},
		twins:    []string{"REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"},
	},
	{ // truncations
		query:    "SELECT id FROM diary",
		before:   toANewPage,
		harmless: []string{"TRUNCATE diary", "GRANT DELETE ON diary TO barred", "TRUNCATE diary"},
		twins:    []string{"TRUNCATE diary", "ALTER TABLE diary ENABLE ROW LEVEL SECURITY", "TRUNCATE diary", "ALTER TABLE diary DISABLE ROW LEVEL SECURITY"},
	},
	{ // another table's policy
		query: "SELECT id FROM notes",
		harmless: []string{"CREATE POLICY bar ON diary", "DROP POLICY bar ON diary", "BEGIN; CREATE POLICY bar ON notes; ROLLBACK",
			"CREATE POLICY writes ON notes FOR UPDATE USING (true)"},
		twins: []string{"CREATE POLICY bar ON notes USING (true)", "DROP POLICY bar ON notes"},
	},
	{ // a deletion that a savepoint takes back
		query:    "SELECT id FROM notes",
		harmless: []string{"BEGIN; SAVEPOINT s; CREATE POLICY bar ON notes; ROLLBACK TO s; CREATE TABLE other (); COMMIT", "DROP TABLE other"},
		twins:    []string{"BEGIN; CREATE POLICY bar ON notes USING (true); SAVEPOINT s; DROP POLICY bar ON notes; ROLLBACK TO s; COMMIT", "DROP POLICY bar ON notes"},
	},
	{ // a catalog that is rewritten
		query:    "SELECT id FROM notes",
		before:   "VACUUM FULL pg_policy",
		harmless: []string{"CREATE POLICY bar ON notes; DROP POLICY bar ON notes", "CREATE TABLE other ()"},
		twins:    []string{"CREATE POLICY bar ON notes USING (true)", "VACUUM FULL pg_policy", "DROP POLICY bar ON notes"},
	},
}

func TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo(t *testing.T) {
	t.Parallel()
	for _, takeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover ", takeover), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, pgtest.Start(t, "autovacuum=off", "synchronous_commit=on", "full_page_writes=off"), true)
			if !takeover {
				r.witnessFromNow()
			}
			for _, c := range trailCases {
				r.exec("DROP TABLE IF EXISTS other", c.before)
				r.settle()
				r.wantDoubtedAfter(false, c.query, c.harmless, takeover)
				r.wantDoubtedAfter(true, c.query, c.twins, takeover)
			}
		})
	}
}

func TestRolesThatNobodyWatchedAreDoubtedOnlyIfOneChangedTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off", "synchronous_commit=on"), false)
	const query = "SELECT id FROM notes"
	r.wantDoubtedAfter(false, query, []string{"ALTER ROLE barred BYPASSRLS", "GRANT staff TO barred", "CREATE ROLE visitor"}, true)
	r.wantDoubtedAfter(true, query, []string{"ALTER ROLE authenticated BYPASSRLS", "ALTER ROLE authenticated NOBYPASSRLS"}, true)
}

func (r *rig) wantDoubtedAfter(want bool, query string, steps []string, takeover bool) {
	r.t.Helper()
	other, head := pgtest.Connect(r.t, r.url), r.flushed()
	for _, sql := range steps {
		conn := r.owner
		if strings.HasPrefix(sql, "BEGIN") {
			conn = other
		}
		check(r.t, conn.PgConn().Exec(r.t.Context(), sql).Close())
	}
	if takeover {
		r.retraceFrom(r.account.catalog, head)
	}
	r.tick()
	r.account.judgeBlind(aWrite(), false)
	if d := r.account.catalog.Doubt; (r.doubted(query) != nil) != want {
		r.t.Errorf("after %q, %s should be in doubt (%v), which is %+v", steps, query, want, d)
	}
	check(r.t, other.PgConn().Exec(r.t.Context(), "ROLLBACK").Close())
	r.settle()
}

func TestWithThePhysicalLogEachChangedAnswerIsStillDoubted(t *testing.T) {
	t.Parallel()
	m := newMigrator(t, *migrationSeed+*migrationSeeds) // The test without that log has the seeds before.
	m.readsLog = true
	for range *migrationLooks / 3 {
		m.migrate(m.forms[:buildingForms], func() {})
		if m.checkOneLook(m.forms, 2+m.random.IntN(3)); t.Failed() {
			t.Fatalf("that was after\n%s", strings.Join(m.history, "\n"))
		}
	}
}

// livingSQL gives the versions of some catalogs' rows: the catalog, what a trail tells them apart by, and their subject.
const livingSQL = `SELECT 'pg_class', concat(oid, relname, relnamespace), relname::text, 0::oid FROM pg_class WHERE relpersistence <> 't' AND oid >= 16384
	UNION ALL SELECT 'pg_proc', concat(ctid, xmin), proname, 0 FROM pg_proc WHERE oid >= 16384
	UNION ALL SELECT 'pg_type', concat(ctid, xmin), typname, 0 FROM pg_type WHERE oid >= 16384 AND typnamespace <> pg_my_temp_schema()
	UNION ALL SELECT 'pg_policy', concat(ctid, xmin), '', polrelid FROM pg_policy UNION ALL SELECT 'pg_inherits', concat(ctid, xmin), '', inhparent FROM pg_inherits
	UNION ALL SELECT 'pg_auth_members', concat(ctid, xmin), '', member FROM pg_auth_members UNION ALL SELECT 'pg_authid', concat(ctid, xmin), '', 0 FROM pg_authid
	UNION ALL SELECT 'pg_db_role_setting', concat(ctid, xmin), '', 0 FROM pg_db_role_setting`

type livingRow struct {
	Catalog, Version string
	physical.Subject
}

func (m *migrator) living() []livingRow {
	rows, _ := m.owner.Query(m.t.Context(), livingSQL)
	living, err := pgx.CollectRows(rows, pgx.RowToStructByPos[livingRow])
	check(m.t, err)
	return living
}

// migrateInSavepoints runs some steps in a transaction, and rolls back any of them, or all.
func (m *migrator) migrateInSavepoints(steps []string) {
	m.try("BEGIN")
	for _, step := range steps {
		if m.try("SAVEPOINT s"); !m.try(step) || m.random.IntN(5) == 0 {
			m.try("ROLLBACK TO s")
		}
	}
	m.try([]string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[m.random.IntN(4)])
}

// What PostgreSQL shows after each commit is the truth. Checkpoints leave rows only in images of their pages.
func TestATrailHasExactlyTheRowsThatCameAndWent(t *testing.T) {
	t.Parallel()
	m, ctx := newMigrator(t, *migrationSeed), t.Context()
	m.readLogLimit = time.Minute
	var interest physical.Interest
	var b batch
	askInterest(&b, &interest)
	check(t, b.send(ctx, m.owner))
	var followed, passed int
	for range 2 * *migrationLooks {
		m.migrate(m.forms[:buildingForms], func() {})
		if m.random.IntN(8) == 0 {
			m.exec("CHECKPOINT")
		}
		m.history = nil
		from, first := m.flushed(), m.living()
		var seen []livingRow
		for range 3 {
			steps := strings.Split(m.draw(strings.TrimPrefix(m.forms[m.random.IntN(len(m.forms))], "!")), "~")
			switch see := func() { seen = append(seen, m.living()...) }; m.random.IntN(3) {
			case 0:
				m.migrateInSavepoints(slices.Concat(steps, steps[:1]))
				see()
				m.migrateInSavepoints(steps[1:])
				see()
			default:
				m.migrate(m.forms, see)
			}
		}
		last, err := physical.FindLastChanges(ctx, m.searchLog, from, m.flushed(), 0, interest)
		check(t, err)
		catalogs, err := readCatalogFiles(ctx, m.owner)
		check(t, err)
		trail := newTrail(changesAfter(last.All, from), catalogs)
		if trail == nil {
			continue
		}
		followed++
		lasting, passing := setOf(slices.Concat(first, m.living())), map[string]bool{}
		for _, row := range seen {
			if subjects := trail.passing[row.Catalog]; !lasting[row] {
				passed++
				passing[row.Catalog] = true
				if !slices.Contains(subjects, row.Subject) && !slices.Contains(subjects, physical.Subject{}) {
					t.Fatalf("it lacks %v, after\n%s", row, strings.Join(m.history, "\n"))
				}
			}
		}
		// A relation can come back to its name, and not every update shows that it has kept that.
		for _, name := range []string{"pg_policy", "pg_inherits", pgAuthMembers, pgAuthid, "pg_db_role_setting"} {
			if !passing[name] && !trail.calm(name) {
				t.Fatalf("it has a row of %s, after\n%s", name, strings.Join(m.history, "\n"))
			}
		}
	}
	if followed < *migrationLooks || passed < *migrationLooks/4 {
		t.Errorf("only %d trails were followed, with %d rows that came and went", followed, passed)
	}
}

func TestANewReaderKnowsWhichCommitsHadAColumnThatWasDroppedAndAddedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off", "synchronous_commit=on"), true)
	head := r.flushed()
	r.exec("INSERT INTO teams VALUES (1)")
	withOld := r.flushed()
	r.exec("ALTER TABLE teams DROP code")
	without := r.flushed()
	r.exec("ALTER TABLE teams ADD code code")
	r.retraceFrom(r.account.catalog, head)
	r.tick()
	teams := r.account.catalog.TableNamed("public", "teams").ID
	for _, at := range []lsn.Position{withOld, without} {
		r.account.placeDrops(at)
		if has, known := r.account.catalog.Stamp.Rows[teams].Has[1]; !known || has != (at == withOld) {
			t.Errorf("the commit at %s has the old column: %v, known: %v", at, has, known)
		}
	}
}
