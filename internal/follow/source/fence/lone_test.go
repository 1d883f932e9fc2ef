package fence

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAnOpenGrantDisturbsNobodyAndHidesNoOther(t *testing.T) {
	r := parallelRig(t)
	const query = "SELECT id FROM teams"
	_, err := pgtest.Connect(t, r.url).Exec(t.Context(), "BEGIN; GRANT auditor TO authenticated")
	check(t, err)
	r.wantDoubted(false, query, "GRANT staff TO barred")
	r.wantDoubted(false, query, "BEGIN; GRANT staff TO authenticated; ROLLBACK", "REVOKE staff FROM barred")
	r.wantDoubted(true, query, "GRANT staff TO authenticated", "REVOKE staff FROM authenticated")
}

func TestWhatIsUndoneCountsOnlyIfItWasCommitted(t *testing.T) {
	r := parallelRig(t)
	const query = "SELECT id FROM notes"
	for _, c := range [][2]string{
		{"REVOKE SELECT ON notes FROM authenticated", "GRANT SELECT ON notes TO authenticated"},
		{"ALTER FUNCTION shown STRICT", "ALTER FUNCTION shown CALLED ON NULL INPUT"},
		{"CREATE POLICY bar ON notes USING (true)", "DROP POLICY bar ON notes"},
		{"ALTER ROLE authenticated SET search_path = early; ALTER ROLE authenticated SET work_mem = 100", "ALTER ROLE authenticated RESET search_path"},
	} {
		r.wantDoubted(false, query, c[0]+";"+c[1])
		r.wantDoubted(true, query, c[0], c[1])
	}
	r.wantDoubted(false, query, "ALTER ROLE authenticated RESET work_mem")
	r.wantDoubted(true, query, "ALTER ROLE authenticated SET work_mem = 100; ALTER ROLE authenticated SET app.tenant = 1")
	r.wantDoubted(true, query, "ALTER ROLE authenticated RESET ALL")
	r.wantDoubted(true, query, "GRANT INSERT ON notes TO barred; ALTER TABLE notes DISABLE ROW LEVEL SECURITY")
	r.wantTruth()
}

func TestEachCommitThatMayHaveChangedTheCatalogsCountsAgainstALook(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=1")
	r := newRig(t, server, true)
	const query, grant, revoke = "SELECT id FROM teams", "GRANT staff TO authenticated", "REVOKE staff FROM authenticated"
	for _, c := range [][2]string{
		{"BEGIN;" + grant, "COMMIT"},
		{"BEGIN; SAVEPOINT s;" + grant, "COMMIT"},
		{"BEGIN;" + grant + "; PREPARE TRANSACTION 'm'", "COMMIT PREPARED 'm'"},
	} {
		r.exec(c[0])
		pgtest.Exec(t, r.url, "INSERT INTO private VALUES (1)")
		r.settle()
		r.wantDoubted(true, query, c[1], revoke)
	}
	pgtest.Exec(t, server.URL(), grant)
	r.wantDoubted(true, query, revoke)

	for statement, doubted := range map[string]bool{"INSERT INTO teams VALUES (1)": false, "REVOKE SELECT ON teams FROM authenticated": true} {
		c := r.commitOf(statement)
		if !doubted {
			c.RecordAt = c.Position - gate.LeastChangingRecord + 1
		}
		check(t, r.config.In.Put(t.Context(), 0, c))
		r.wantDoubted(doubted, query, "GRANT INSERT ON teams TO barred; GRANT SELECT ON teams TO authenticated")
	}
}

func TestOneMigrationThatDropsAllCachesDoubtsNoRole(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), false)
	r.exec("VACUUM FULL pg_authid")
	check(t, r.nothingFound())
	r.exec("ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS")
	r.watch.rolesFailed = true
	if got := r.findings(); !strings.HasPrefix(got, "notes @") {
		t.Errorf("after two, found %q", got)
	}
}

// Transaction 7 is visible at the second tick and still has its lock, while 8 has ended.
func TestAnIntervalLastsWhileATransactionIsEnding(t *testing.T) {
	var i interval
	i.restart(&tick{Tick: gate.Tick{Snapshot: gate.Snapshot{Next: 7}}})
	i.restart(&tick{Tick: gate.Tick{Snapshot: gate.Snapshot{Next: 9}, Activity: gate.Activity{Running: []uint32{7}}}})
	if ids, _ := i.unexcused(gate.Activity{UnseenFrom: 9}, nil); len(ids) != 2 {
		t.Errorf("the interval has the transactions %d", ids)
	}
}
