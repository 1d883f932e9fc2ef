package fence

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// letGo moves the slot past all that has happened.
func (r *rig) letGo() {
	for range 3 {
		r.exec("SELECT pg_current_xact_id()", "CHECKPOINT", "SELECT pg_replication_slot_advance(current_database(), pg_current_wal_flush_lsn())")
	}
}

// settle ticks until the counts of dead rows stand still, and drops what that finds.
func (r *rig) settle() {
	for range 4 {
		r.findings()
	}
}

// quiet fails if anything is found while dead rows may be going.
func (r *rig) quiet(when string) {
	r.t.Helper()
	for range ticksToClear + 3 {
		if got := r.findings(); got != "" {
			r.t.Errorf("found %q %s", got, when)
		}
		time.Sleep(releaseWait / 2)
	}
}

// Each has what must be found, a catalog, and what makes a row of it come and go.
var passingRows = [][4]string{
	{"everyone", "pg_db_role_setting", "ALTER DATABASE THIS SET search_path = early", "ALTER DATABASE THIS RESET ALL"},
	{"mood", "pg_type", "CREATE DOMAIN early.mood AS int", "DROP DOMAIN early.mood"},
	{"everyone", "pg_cast", "CREATE CAST (int AS date) WITHOUT FUNCTION AS IMPLICIT", "DROP CAST (int AS date)"},
	{"code", "pg_constraint", "ALTER DOMAIN code ADD CONSTRAINT short CHECK (VALUE < 'b')", "ALTER DOMAIN code DROP CONSTRAINT short"},
	{"C", "pg_collation", `CREATE COLLATION "C" (locale = 'POSIX')`, `DROP COLLATION public."C"`},
	{"any order", "pg_opclass", "CREATE OPERATOR CLASS own FOR TYPE int USING hash AS OPERATOR 1 =, FUNCTION 1 hashint4(int)", "DROP OPERATOR FAMILY own USING hash"},
}

func TestAClearedDeadRowHidesNoNewOne(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for _, c := range passingRows {
		t.Run(c[2], func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.exec(c[2:]...)
			r.settle()
			r.letGo()
			r.exec("VACUUM (INDEX_CLEANUP on) "+c[1], c[2], c[3])
			if got := r.findings(); got != c[0] {
				t.Errorf("found %q, want %q", got, c[0])
			}
		})
	}
}

// The slot lets go long before a reader does, in any database.
func TestADeadRowThatAReaderKeptHidesNoNewOne(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	r, c, reader := newRig(t, server, true), passingRows[0], pgtest.Connect(t, server.URL())
	_, err := reader.Exec(t.Context(), beginLook+"; SELECT")
	check(t, err)
	r.exec(c[2:]...)
	r.settle()
	r.letGo()
	r.quiet("while a reader keeps the dead row")
	_, err = reader.Exec(t.Context(), "COMMIT")
	check(t, err)
	r.exec("VACUUM (INDEX_CLEANUP on) "+c[1], c[2], c[3])
	if got := r.findings(); got != c[0] {
		t.Errorf("found %q", got)
	}
}

func TestClearingDeadRowsDisturbsNobody(t *testing.T) {
	r := parallelRig(t)
	for _, c := range passingRows {
		r.exec(c[2:]...)
	}
	r.settle()
	r.letGo()
	r.quiet("as they went")
}

// The slot moves twice while one transaction is the oldest, and the session has asked in between what may be cleared.
func TestDeadRowsAreClearedBesideALongTransaction(t *testing.T) {
	r := parallelRig(t)
	r.exec(passingRows[2][2:]...)
	r.settle()
	r.exec("CHECKPOINT")
	between, err := insertPosition(t.Context(), r.owner)
	check(t, err)
	r.exec(passingRows[0][2:]...)
	_, err = pgtest.Connect(t, r.url).Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	check(t, err)
	r.settle()
	r.exec("SELECT pg_replication_slot_advance(current_database(), '" + between.String() + "')")
	r.quiet("as the first went")
	r.letGo()
	r.quiet("as the second went")
}

// Each change is found once. Its dead rows then mean nothing to a new fence, or when a probe fires for nothing.
func TestTheDeadRowsOfKnownRowsDisturbNobody(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE POLICY bar ON teams USING (true)", "CREATE CAST (int AS date) WITHOUT FUNCTION", "GRANT barred TO clerk",
		"ALTER DOMAIN code ADD CONSTRAINT short CHECK (VALUE < 'b')", "CREATE FUNCTION lower(int) RETURNS int RETURN 1",
		"CREATE OPERATOR = (leftarg = int, rightarg = int, function = int4ne)", `CREATE COLLATION "C" (locale = 'POSIX')`,
		"ALTER ROLE auditor SET app.x = 1", "ALTER DATABASE THIS SET app.x = 1")
	r.settle()
	changes := []string{"DROP TABLE visits_30", "ALTER POLICY seen ON notes RENAME TO shown", "DROP POLICY bar ON teams", "DROP CAST (int AS date)",
		"ALTER DOMAIN code DROP CONSTRAINT short", "DROP FUNCTION lower(int)", "DROP OPERATOR public.= (int, int)", `DROP COLLATION public."C"`,
		"REVOKE barred FROM clerk", "ALTER ROLE auditor RESET ALL", "ALTER DATABASE THIS RESET ALL", "REVOKE staff FROM clerk"}
	for _, change := range changes {
		r.findings() // A session's first tick gives no floor.
		if r.exec(change); r.findings() == "" {
			t.Errorf("%s went unnoticed", change)
		}
		r.exec("ANALYZE notes, teams; CREATE INDEX ON visits (yr); CREATE INDEX ON teams (code); CREATE TEMP TABLE scratch (); DROP TABLE scratch")
		if got := r.findings(); got != "" {
			t.Errorf("found %q again after %s", got, change)
		}
		if r.start(r.account.catalog); r.findings() != "" {
			t.Errorf("a new fence has doubts after %s", change)
		}
	}
	r.exec("CREATE POLICY bar ON teams USING (true)", "DROP POLICY bar ON teams")
	if r.start(r.account.catalog); r.findings() != "notes teams" {
		t.Error("an old dead row explained a new one")
	}
}

// The function's dead row has an OID that the stamp knows.
func TestAKnownFunctionThatBorrowsANameIsFound(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("GRANT SELECT ON teams TO anon")
	seen, err := r.watch.tick(t.Context())
	check(t, err)
	r.exec("ALTER FUNCTION shown RENAME TO abs", "ALTER FUNCTION public.abs RENAME TO shown")
	check(t, r.look(t.Context(), &seen.alarm))
	if got := r.findings(); got != "abs shown teams" {
		t.Errorf("found %q", got)
	}
}

func TestARowThatCameAndWentIsDoubtedOnce(t *testing.T) {
	r := parallelRig(t)
	for range 2 {
		r.exec("CREATE POLICY bar ON teams USING (true)", "DROP POLICY bar ON teams", "CREATE FUNCTION lower(int) RETURNS int RETURN 1", "DROP FUNCTION lower(int)")
		if got := r.findings(); got != "lower teams" {
			t.Errorf("found %q", got)
		}
		r.findings()
		if r.exec("ANALYZE teams"); r.findings() != "" {
			t.Error("it was found again")
		}
		if r.start(r.account.catalog); r.findings() != "" {
			t.Error("a new fence found it again")
		}
	}
}

// The row looks like a dead row while its transaction is open, and becomes one later.
func TestARowThatIsNotYetCommittedIsNotTakenForKnown(t *testing.T) {
	r := parallelRig(t)
	r.exec("BEGIN; CREATE POLICY bar ON diary USING (true)")
	r.start(r.account.catalog)
	r.settle()
	r.exec("COMMIT", "DROP POLICY bar ON diary")
	if got := r.findings(); got != "diary" {
		t.Errorf("found %q", got)
	}
}

func TestAKnownPartitionThatVisitsAnotherParentIsFound(t *testing.T) {
	r := parallelRig(t)
	r.exec("ALTER TABLE visits DETACH PARTITION visits_30")
	r.findings()
	r.exec("ALTER TABLE visits ATTACH PARTITION visits_30 DEFAULT", "ALTER TABLE visits DETACH PARTITION visits_30")
	if got := r.findings(); got != "visits visits_30" {
		t.Errorf("found %q", got)
	}
}

func TestASessionsFirstTemporaryTableHidesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	_, err := pgtest.Connect(t, r.url).Exec(t.Context(), "BEGIN; CREATE TEMP TABLE notes (); CREATE TEMP TABLE mood ()")
	check(t, err)
	r.exec("ANALYZE teams")
	if got := r.findings(); got != "" {
		t.Errorf("found %q", got)
	}
	if r.exec("CREATE SCHEMA brief CREATE TABLE teams ()", "DROP SCHEMA brief CASCADE"); !strings.Contains(r.findings(), "teams") {
		t.Error("a table in a schema that came and went was not found")
	}
}

// A range type brings a cast, as the types of extensions do.
func TestTheCastsAndClassesOfANewTypeDisturbNobodyElse(t *testing.T) {
	r := parallelRig(t)
	const create = `BEGIN; CREATE TYPE span AS RANGE (subtype = int); CREATE CAST (span[] AS text) WITH INOUT;
		CREATE OPERATOR CLASS own FOR TYPE span USING hash AS OPERATOR 1 = (anyrange, anyrange), FUNCTION 1 hash_range(anyrange)`
	for _, step := range []string{create, "ROLLBACK", create, "COMMIT", "DROP TYPE span CASCADE"} {
		r.exec(step)
		for range 3 {
			if r.findings() == "everyone" {
				t.Errorf("everyone is in doubt after %s", step)
			}
		}
	}
}

func TestDeadRowsThatStayAfterThePasswordIsReplacedCostNoSession(t *testing.T) {
	r := parallelRig(t)
	r.exec(passingRows[0][2:]...)
	r.settle()
	var replaced atomic.Bool
	config := r.pool.Login()
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if replaced.Load() {
			return nil, &pgconn.PgError{Code: "28P01"}
		}
		return dial(ctx, network, address)
	}
	r.pool = lender.New(lender.Config{Login: config, Places: 4})
	defer r.pool.Close()
	check(t, r.pool.Ping(t.Context()))
	replaced.Store(true)
	var seen alarm
	check(t, r.awaitRelease(t.Context(), &seen, passingRows[0][1], &release{oldest: r.watch.oldest}))
	if check(t, r.pool.Ping(t.Context())); !seen.raised() {
		t.Error("the dead row raised no alarm")
	}
}

func TestALookoutOpensThoughTheSpareHasUsedUpItsProbes(t *testing.T) {
	r := parallelRig(t)
	check(t, r.clearAfresh(t.Context(), []string{"pg_type"}))
	next := NewLookout(r.pool)
	defer next.Close()
	check(t, next.lend(t.Context(), func(*watch) error { return nil }))
}
