package fence

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// nothingFound gives an error if a round doubts anything, given that rows are being written.
func (r *rig) nothingFound() error { return r.onlyFound("") }

func (r *rig) onlyFound(want string) error {
	if got := r.findings(); got != want {
		return fmt.Errorf("found %q", got)
	}
	return nil
}

// outlastDeadRows returns once nothing keeps those that there are now, as after a minute in real use.
func (r *rig) outlastDeadRows() {
	var last string
	check(r.t, r.owner.QueryRow(r.t.Context(), "SELECT pg_current_xact_id()::xid::text").Scan(&last))
	testkit.Eventually(r.t, "all horizons to move on", func() (moved bool) {
		r.letGo()
		check(r.t, r.owner.QueryRow(r.t.Context(), `SELECT max(age(id)) < age($1::text::xid)
			FROM (SELECT catalog_xmin FROM pg_replication_slots UNION ALL SELECT backend_xmin FROM pg_stat_activity) horizons (id)`, last).Scan(&moved))
		return moved
	})
}

func TestATruncationDisturbsNobody(t *testing.T) {
	r := parallelRig(t)
	r.exec("TRUNCATE notes")
	check(t, r.nothingFound())
}

func TestTwoGrantsAtOnceDisturbNobodyElse(t *testing.T) {
	r := parallelRig(t)
	r.exec("GRANT INSERT ON notes TO barred; GRANT INSERT ON notes TO auditor")
	check(t, r.nothingFound())
	r.exec("REVOKE INSERT ON notes FROM barred", "REVOKE INSERT ON notes FROM auditor")
	testkit.KnownBug(t, "promises-8", r.nothingFound())
}

func TestADeadRowThatCannotBeCountedIsDoubtedOnce(t *testing.T) {
	r := parallelRig(t)
	r.exec("ALTER ROLE clerk SET app.x = 1", "ALTER ROLE clerk RESET ALL")
	r.settle()
	r.start(r.account.catalog)
	testkit.KnownBug(t, "promises-2", r.nothingFound())
}

// The login may not read pg_authid, no role has changed, and the physical log is not searched.
func TestAnOutageDisturbsNobodyWithoutTheRolesVersions(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), false)
	r.start(r.account.catalog)
	testkit.KnownBug(t, "upstream-6", r.nothingFound())
}

// The policy on notes names teams, and does not change.
func TestAnIndexBesideAnotherTablesLockDisturbsNobody(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE INDEX ON notes (a)", "BEGIN; LOCK TABLE teams")
	check(t, r.nothingFound())
	r.exec("COMMIT")
}

func TestRebuildingAnIdentitysIndexDisturbsNobody(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE UNIQUE INDEX identity ON teams (id)", "ALTER TABLE teams REPLICA IDENTITY USING INDEX identity")
	r.findings()
	r.exec("REINDEX INDEX identity")
	check(t, r.nothingFound())
	r.exec("REINDEX INDEX CONCURRENTLY identity")
	check(t, r.nothingFound())
	r.exec("ALTER TABLE teams REPLICA IDENTITY FULL; DROP INDEX identity; CREATE UNIQUE INDEX identity ON teams (id); ALTER TABLE teams REPLICA IDENTITY USING INDEX identity")
	if got := r.findings(); got != "+teams" {
		t.Errorf("after a time with another kind of identity, found %q", got)
	}
}

func TestAnEmptyPartitionThatIsLockedNeedsNoCopy(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE TABLE visits_31 PARTITION OF visits FOR VALUES IN (2031)", "BEGIN; LOCK TABLE visits_31")
	testkit.KnownBug(t, "core-locked-empty-partition-resets", r.onlyFound("visits_31"))
}

func TestATableWithoutAKeyLosesAColumnWithoutACopy(t *testing.T) {
	r := parallelRig(t)
	r.execTicking([]string{"ALTER TABLE teams DROP CONSTRAINT teams_pkey, REPLICA IDENTITY FULL", "", "ALTER TABLE teams DROP code"})
	testkit.KnownBug(t, "record-column-comes-and-goes", r.onlyFound("teams"))
}

func TestATableThatIsRewrittenWithTheColumnsCatalogNeedsNoCopy(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][2]string{{"", "VACUUM FULL teams"}, {"teams +teams", "ALTER TABLE teams ALTER n TYPE int USING n + 1"}} {
		r.execTicking([]string{"ALTER TABLE teams DROP IF EXISTS n", "", "ALTER TABLE teams ADD n int DEFAULT 3", ""})
		r.outlastDeadRows()
		r.exec(c[1], "VACUUM FULL pg_attribute")
		check(t, r.onlyFound(c[0]))
	}
}

func TestATableThatIsVacuumedAndGetsAColumnNeedsNoCopy(t *testing.T) {
	r := parallelRig(t)
	r.exec("VACUUM FULL teams", "ALTER TABLE teams ADD n int")
	testkit.KnownBug(t, "record-two-changes-copy-table", r.onlyFound("public.teams+n"))
}

func TestATableThatIsTruncatedAndRewrittenNeedsNoCopy(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][2]string{{"teams", "VACUUM FULL teams"}, {"teams +teams", "ALTER TABLE teams ALTER n TYPE int USING n + 1"}} {
		r.execTicking([]string{"ALTER TABLE teams DROP IF EXISTS n", "", "ALTER TABLE teams ADD n int DEFAULT 3", "", "TRUNCATE teams", "TRUNCATE teams", c[1]})
		check(t, r.onlyFound(c[0]))
	}
}

func TestANewReaderDoubtsNoCommitThatTheLastHadCleared(t *testing.T) {
	r := parallelRig(t)
	cleared := r.commitOf("SELECT")
	check(t, r.nothingFound())
	r.exec("ALTER TABLE teams ENABLE ROW LEVEL SECURITY")
	r.start(r.account.catalog)
	r.tick()
	_, err := r.account.pass(cleared, nil)
	if check(t, err); r.account.logged.Doubt != nil {
		err = fmt.Errorf("it passes with %q in doubt", r.doubts())
	}
	testkit.KnownBug(t, "record-reset-reaches-back", err)
}

// Each case has a bug, and the steps after which a query is in doubt for nothing. This fence has no physical log.
func TestOtherHarmlessChangesDisturbNobody(t *testing.T) {
	r := parallelRig(t)
	show := func(bug, query string, steps func()) {
		t.Run(bug, func(t *testing.T) {
			r.settle()
			steps()
			var wrong error
			if r.doubted(query) != nil {
				wrong = fmt.Errorf("%s is in doubt", query)
			}
			testkit.KnownBug(t, bug, wrong)
		})
	}
	show("known-64", "SELECT shown(1)", func() { r.exec("CREATE FUNCTION early.shown(int) RETURNS bool RETURN true") })
	show("withheld-log-resets", "SELECT id FROM teams", func() {
		r.exec("GRANT staff TO barred", "REVOKE staff FROM barred", "BEGIN; GRANT auditor TO authenticated")
		r.tick()
		r.exec("ROLLBACK")
	})
	show("withheld-log-resets", "SELECT yr FROM visits", func() {
		r.exec("CREATE TABLE a PARTITION OF visits FOR VALUES IN (1)", "CREATE TABLE b PARTITION OF visits FOR VALUES IN (2)",
			"BEGIN; CREATE TABLE c PARTITION OF visits FOR VALUES IN (3)")
		r.tick()
		r.exec("ROLLBACK")
	})
	show("withheld-log-resets", "SELECT id FROM diary", func() {
		r.exec("GRANT INSERT ON diary TO barred; GRANT INSERT ON diary TO auditor")
		r.start(r.account.catalog)
	})
	show("withheld-log-resets", "SELECT id FROM recent", func() {
		r.execTicking([]string{"CREATE TABLE early.recent ()", "", "DROP TABLE early.recent"})
		r.start(r.account.catalog)
	})
	show("operator-vacuum-full-copies-table", "SELECT id FROM teams", func() {
		r.execTicking([]string{"ALTER TABLE teams ADD n int DEFAULT 3", "", "VACUUM FULL teams, pg_attribute"})
	})
	show("known-62", "SELECT id FROM teams", func() {
		r.execTicking([]string{"GRANT INSERT ON teams TO barred", ""})
		r.failOver(r.account.catalog, 0)
	})
	show("known-24", "SELECT id FROM diary", func() {
		r.failOver(r.account.catalog, afterAll)
		r.tick()
		write := writeNow()
		write.CommitMicros = r.account.catalog.Stamp.LoadedMicros - 1
		r.account.attendedMicros = write.CommitMicros - blindlyUnwatchedAfter.Microseconds()
		r.account.judgeReload(write)
	})
}
