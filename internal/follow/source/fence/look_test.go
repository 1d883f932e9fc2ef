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
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

var check = testkit.Check

const (
	roles  = `CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff; CREATE ROLE auditor BYPASSRLS; CREATE ROLE barred`
	schema = `CREATE SCHEMA early; CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE pair AS (x int); CREATE DOMAIN code AS text;
		CREATE TYPE moods AS RANGE (subtype = mood, multirange_type_name = spells);
		CREATE TABLE notes (id int PRIMARY KEY, a text, b varchar(9), at timestamp); ALTER TABLE notes ENABLE ROW LEVEL SECURITY, OWNER TO clerk;
		CREATE TABLE teams (id int PRIMARY KEY, code code); CREATE TABLE diary (id int PRIMARY KEY, spells spells, pairs pair[]);
		CREATE TABLE visits (yr int PRIMARY KEY) PARTITION BY LIST (yr); CREATE TABLE visits_30 PARTITION OF visits FOR VALUES IN (2030);
		CREATE FUNCTION shown(id int) RETURNS boolean LANGUAGE sql RETURN id > 0;
		CREATE POLICY seen ON notes USING (shown(id) AND id IN (SELECT id FROM teams)); CREATE VIEW recent AS SELECT id FROM teams;
		GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated; CREATE TABLE private (id int)`
)

// rig is a fence that ticks only when it is told to, on a database of its own.
type rig struct {
	*Fence
	t     testing.TB
	url   string
	owner *pgx.Conn
	// stopReadingLog is set while the fence may read the physical log.
	stopReadingLog func()
}

// newRig prepares a database. Unless versioned is set, the fence may not read pg_authid.
func newRig(t testing.TB, server *pgtest.Server, versioned bool) *rig {
	r := &rig{t: t, url: server.NewDatabase(t)}
	r.owner = pgtest.Connect(t, r.url)
	r.exec(roles, schema)
	engineURL, err := setup.Install(t.Context(), r.url, setup.Options{})
	check(t, err)
	config, err := pgx.ParseConfig(engineURL)
	check(t, err)
	if engine := config.User; !versioned {
		r.exec("REVOKE pg_read_all_data FROM "+engine, "GRANT USAGE ON SCHEMA fanlight TO "+engine, "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fanlight TO "+engine,
			"GRANT SELECT ON ALL TABLES IN SCHEMA public, fanlight TO "+engine)
	}
	r.exec("SELECT fanlight.repair(true); SELECT fanlight.add_tables(ARRAY(SELECT id FROM fanlight.chores()), true)",
		"SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput')")
	config.RuntimeParams["lock_timeout"] = "100"
	pool := lender.New(lender.Config{Login: config, Places: 4})
	t.Cleanup(pool.Close)
	kept, err := pool.Keep(t.Context()) // It stands for the lookout, beside which the pool keeps a spare.
	check(t, err)
	t.Cleanup(kept.Release)
	r.Fence = &Fence{pool: pool}
	r.start(r.truth())
	r.findings()
	return r
}

// parallelRig is the usual one, for a test that runs beside others.
func parallelRig(t *testing.T) *rig {
	t.Parallel()
	return newRig(t, pgtest.Start(t, "autovacuum=off"), true)
}

func (r *rig) close() {
	r.exec("SELECT pg_drop_replication_slot(current_database())", "DROP OWNED BY staff, clerk, auditor, barred CASCADE",
		"DROP ROLE IF EXISTS staff, clerk, auditor, barred, visitor", "ALTER ROLE ALL RESET ALL")
}

func (r *rig) exec(statements ...string) {
	r.t.Helper()
	for _, sql := range statements {
		_, err := r.owner.Exec(r.t.Context(), strings.ReplaceAll(sql, "THIS", r.owner.Config().Database))
		check(r.t, err)
	}
}

func (r *rig) connect() *pgx.Conn {
	conn, err := pgx.ConnectConfig(r.t.Context(), r.pool.Login())
	check(r.t, err)
	r.t.Cleanup(func() { conn.Close(r.t.Context()) })
	return conn
}

func (r *rig) replicate(ctx context.Context) (*pgconn.PgConn, error) {
	config := &r.pool.Login().Config
	config.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, config)
}

// truth describes the whole database afresh.
func (r *rig) truth() *catalog.Catalog {
	conn := r.connect()
	defer conn.Close(r.t.Context())
	_, err := conn.Exec(r.t.Context(), "SET search_path = pg_catalog; "+beginLook)
	check(r.t, err)
	cat, err := describeAll(r.t.Context(), conn, surveyOnce, nil)
	check(r.t, err)
	if r.Fence != nil && r.account != nil {
		cat.OrderSecret = r.account.catalog.OrderSecret
	}
	return cat
}

// surveyed holds for all servers of one build, since they read the same zone files.
var surveyed = struct {
	sync.Mutex
	zones map[string]string
}{zones: map[string]string{}}

func surveyOnce(ctx context.Context, conn *pgx.Conn) (string, error) {
	surveyed.Lock()
	defer surveyed.Unlock()
	build := conn.PgConn().ParameterStatus("server_version")
	if _, known := surveyed.zones[build]; !known {
		patches, err := zones.Survey(ctx, conn)
		if err != nil {
			return "", err
		}
		surveyed.zones[build] = patches
	}
	return surveyed.zones[build], nil
}

// start replaces the fence with one that knows only a stored catalog.
func (r *rig) start(cat *catalog.Catalog) {
	if r.stopReadingLog != nil {
		r.stopReadingLog()
		r.stopReadingLog = nil
	}
	if r.watch != nil {
		r.watch.conn.Close(r.t.Context())
	}
	r.Fence = r.fenceFrom(cat, 0)
	w, err := newWatch(r.t.Context(), r.connect())
	check(r.t, err)
	r.attach(w)
}

// round also counts the commits that are then cleared.
func (r *rig) round(ctx context.Context) (int, error) {
	err := r.Fence.round(ctx)
	return r.gate.Cleared(time.Now()), err
}

// hold replaces the commits that the gate holds.
func (r *rig) hold(commits ...*decode.Commit) {
	r.gate.Release(len(r.gate.Held()))
	r.gate.Hold(commits, time.Now())
}

func (r *rig) fenceFrom(cat *catalog.Catalog, head lsn.Position) *Fence {
	return New(Config{
		Lookout: NewLookout(r.pool), Replicate: r.replicate, Head: head, Catalog: cat.Clone(),
		In: queue.New[*decode.Commit](), Out: queue.New[*entry.Entry](), Expect: func(*catalog.Catalog) {},
	})
}

// tick runs rounds until one has answered for all so far, and for the survey that a reload asks for.
func (r *rig) tick() {
	r.t.Helper()
	for r.tickBeforeSurvey(); r.account.survey != nil; r.tickBeforeSurvey() {
		check(r.t, r.checkZones(r.t.Context()))
	}
}

func (r *rig) tickBeforeSurvey() {
	r.t.Helper()
	// A round that is excused has found nothing yet, as when autovacuum holds a catalog.
	for done := false; !done; done = !r.watch.failed && !r.owed.raised() && r.failures == 0 {
		_, err := r.round(r.t.Context())
		check(r.t, err)
	}
}

// findings ticks, and tells what is then in doubt or marked if rows were written meanwhile. It ends the doubts and the copies.
func (r *rig) findings() string {
	r.t.Helper()
	r.tick()
	return r.doubtsAfterAWrite()
}

func (r *rig) doubtsAfterAWrite() string {
	r.account.judgeBlind(aWrite(), false)
	return r.doubts()
}

func aWrite() []*decode.Commit {
	return []*decode.Commit{{Entry: &entry.Entry{Position: 1, Ops: []entry.Op{{Kind: entry.Insert}}}}}
}

// doubts is findings without a tick or a write.
func (r *rig) doubts() string {
	cat := r.account.catalog
	var found []string
	if d := cat.Doubt; d != nil && d.Everyone {
		found = []string{"everyone"}
	} else if d != nil {
		found = slices.Compact(slices.Sorted(slices.Values(d.Names)))
		for _, role := range slices.Compact(slices.Sorted(slices.Values(d.Roles))) {
			if role != "pg_fanlight_passing" { // That is no role. TestARoleThatCameAndWentIsDoubted shows whom it concerns.
				found = append(found, "@"+role)
			}
		}
	}
	for _, id := range cat.Copying() {
		found = append(found, "+"+cat.Table(id).Name)
	}
	r.account.spans = nil
	if r.account.reload != nil && r.account.reload.doubting {
		r.account.reload = nil
	}
	r.account.set(r.account.doubting(withMarks(cat, 0, cat.Copying()...)))
	return strings.Join(found, " ")
}

// Each case has what must be found, and then its transactions, all between two ticks. A name is in doubt,
// so is a role after @, and a table after + must be copied again.
var lookCases = [][]string{
	{"", "INSERT INTO notes VALUES (1)", "ANALYZE", "VACUUM (FREEZE)"},
	{"", "CREATE INDEX ON notes (a) WHERE id > 0", "CREATE INDEX CONCURRENTLY ON teams (code)", "REINDEX TABLE CONCURRENTLY diary"},
	{"", "CREATE TEMP TABLE notes (mood int)", "CREATE TEMP TABLE mood ()", "DROP TABLE pg_temp.notes"},
	{"", "BEGIN; DROP POLICY seen ON notes; CREATE POLICY other ON teams; GRANT barred TO clerk; ROLLBACK"},
	{"", "COMMENT ON TABLE notes IS 'x'", "ALTER DATABASE template1 SET work_mem = 100"},

	// These leave no version behind.
	{"notes", "CREATE POLICY bar ON notes AS RESTRICTIVE USING (false)", "DROP POLICY bar ON notes"},
	{"notes", "CREATE POLICY bar ON notes USING (true)", "DROP POLICY bar ON notes", "VACUUM FULL pg_policy"},
	{"visits", "CREATE TABLE visits_31 PARTITION OF visits FOR VALUES IN (2031)", "DROP TABLE visits_31"},
	{"@clerk", "GRANT barred TO clerk", "REVOKE barred FROM clerk"},
	{"@auditor", "CREATE ROLE bridge IN ROLE barred ROLE auditor", "DROP ROLE bridge"},
	{"@clerk", "ALTER ROLE clerk SET app.x = 1", "ALTER ROLE clerk RESET ALL"},
	{"everyone", "ALTER DATABASE THIS SET search_path = early", "ALTER DATABASE THIS RESET ALL"},
	{"everyone", "ALTER ROLE ALL SET app.x = 1", "ALTER ROLE ALL RESET ALL"},
	{"everyone", "CREATE CAST (int AS date) WITHOUT FUNCTION AS IMPLICIT", "DROP CAST (int AS date)"},
	{"code", "ALTER DOMAIN code ADD CONSTRAINT short CHECK (VALUE < 'b')", "ALTER DOMAIN code DROP CONSTRAINT short"},
	{"teams", "CREATE TABLE early.teams ()", "DROP TABLE early.teams"},
	{"private teams", "ALTER TABLE private SET SCHEMA early", "ALTER TABLE early.private RENAME TO teams", "ALTER TABLE early.teams RENAME TO private",
		"ALTER TABLE early.private SET SCHEMA public"},
	{"mood", "CREATE DOMAIN early.mood AS int", "DROP DOMAIN early.mood"},
	{"lower", "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql RETURN ''", "DROP FUNCTION lower(varchar)"},
	{"C", `CREATE COLLATION "C" (locale = 'POSIX')`, `DROP COLLATION public."C"`},
	{"=", "CREATE OPERATOR = (leftarg = int, rightarg = int, function = int4ne)", "DROP OPERATOR public.= (int, int)"},

	// Direct edits invalidate no relation.
	{"notes", "UPDATE pg_policy SET polroles = ARRAY['staff'::regrole::oid]"},
	{"notes", "UPDATE pg_policy SET polpermissive = false", "UPDATE pg_policy SET polpermissive = true"},
	{"recent", "UPDATE pg_rewrite SET ev_action = ev_action WHERE ev_class = 'recent'::regclass"},

	// These are restored.
	{"notes", "REVOKE SELECT ON notes FROM authenticated", "GRANT SELECT ON notes TO authenticated"},
	{"notes", "GRANT SELECT (a) ON notes TO anon", "REVOKE SELECT (a) ON notes FROM anon"},
	{"notes", "REASSIGN OWNED BY clerk TO barred", "REASSIGN OWNED BY barred TO clerk"},
	{"notes", "ALTER POLICY seen ON notes TO barred", "ALTER POLICY seen ON notes TO PUBLIC"},
	{"recent", "CREATE OR REPLACE VIEW recent AS SELECT -id AS id FROM teams", "CREATE OR REPLACE VIEW recent AS SELECT id FROM teams"},
	{"shown", "ALTER FUNCTION shown SECURITY DEFINER", "ALTER FUNCTION shown SECURITY INVOKER"},
	{"md5", "REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC", "GRANT EXECUTE ON FUNCTION md5(text) TO PUBLIC"},
	{"early", "GRANT USAGE ON SCHEMA early TO anon", "REVOKE USAGE ON SCHEMA early FROM anon"},
	{"pg_catalog", "REVOKE USAGE ON SCHEMA pg_catalog FROM PUBLIC", "GRANT USAGE ON SCHEMA pg_catalog TO PUBLIC"},
	{"code diary mood moods notes pair private public recent shown spells teams visits visits_30", "ALTER SCHEMA public RENAME TO x", "ALTER SCHEMA x RENAME TO public"},
	{"@auditor", "ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS"},
	{"@clerk", "REVOKE staff FROM clerk", "GRANT staff TO clerk"},
	{"@pg_database_owner", "ALTER DATABASE THIS OWNER TO clerk", "ALTER DATABASE THIS OWNER TO postgres"},

	// These last, and others' descriptions mention them.
	{"notes shown visible", "ALTER FUNCTION shown RENAME TO visible"},
	{"groups notes recent teams", "ALTER TABLE teams RENAME TO groups"},
	{"notes @barred @clerk", "ALTER ROLE clerk RENAME TO x; ALTER ROLE barred RENAME TO clerk; ALTER ROLE x RENAME TO barred"},
	{"fresh", "CREATE DOMAIN fresh AS int"},
	{"private +private", "GRANT SELECT ON private TO anon"},
	{"@visitor", "CREATE ROLE visitor"},

	// Only these make stored rows read differently.
	{"notes", "ALTER TABLE notes ADD c int DEFAULT 1, DROP a, ALTER b TYPE text"},
	{"notes", "TRUNCATE notes", "VACUUM FULL notes"},
	{"mood", "ALTER TYPE mood ADD VALUE 'glad' BEFORE 'sad'"},
	{"notes +notes", "ALTER TABLE notes ALTER a TYPE text USING upper(a)"},
	{"notes +notes", "SET TimeZone = UTC; ALTER TABLE notes ALTER at TYPE timestamptz"},
	{"notes +notes", "ALTER TABLE notes ADD r float8 DEFAULT random()"},
	{"teams +teams", "ALTER TABLE teams DROP CONSTRAINT teams_pkey, ADD PRIMARY KEY (code)"},
	{"+teams", "ALTER TABLE teams DROP CONSTRAINT teams_pkey", "ALTER TABLE teams ADD PRIMARY KEY (id)"},
	{"mood +diary", "ALTER TYPE mood RENAME VALUE 'sad' TO 'low'", "ALTER TYPE mood RENAME VALUE 'low' TO 'sad'"},
	{"pair +diary", "ALTER TYPE pair ADD ATTRIBUTE y int"},
	{"+teams", "ALTER PUBLICATION fanlight DROP TABLE teams", "ALTER PUBLICATION fanlight ADD TABLE teams"},
	{"+notes +teams +diary +visits_30", "ALTER PUBLICATION fanlight SET (publish = 'insert')",
		"ALTER PUBLICATION fanlight SET (publish = 'insert, update, delete, truncate')"},
}

// A new fence must find the same as one that watched. Both end with the catalog that a whole description gives.
func TestLooksFindAllThatMayHaveChangedAndNoMore(t *testing.T) {
	for _, mode := range []struct{ watched, versioned bool }{{true, true}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", mode), func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, "autovacuum=off", "enable_indexscan=off", "enable_indexonlyscan=off")
			for _, c := range lookCases {
				t.Run(c[1], func(t *testing.T) {
					r := newRig(t, server, mode.versioned)
					defer r.close()
					if r.exec(c[1:]...); !mode.watched {
						r.start(r.account.catalog)
					}
					r.tick()
					if got := r.doubts(); got != c[0] {
						t.Errorf("found %q before any write, want %q", got, c[0])
					}
					if got := r.doubtsAfterAWrite(); got != "" {
						t.Errorf("also found %q after a write", got)
					}
					if d := catalog.Changes(withoutMarks(r.truth()), withoutMarks(r.account.catalog)); d != nil {
						t.Errorf("the catalog is wrong in %+v", d)
					}
				})
			}
		})
	}
}

func TestAnUnwatchedSpanDoubtsWhatAttributesBearOnUnlessRolesHaveVersions(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), false)
	r.start(r.account.catalog)
	got := strings.Fields(r.findings())
	if !slices.Contains(got, "notes") || !slices.Contains(got, "@postgres") || slices.Contains(got, "teams") || slices.Contains(got, "@anon") {
		t.Errorf("found %q", got)
	}
	if inherits := slices.Contains(got, "@clerk"); inherits != (r.account.catalog.Release < 16) {
		t.Errorf("found %q on version %d", got, r.account.catalog.Release)
	}
}

// The session of the next in line has used up its probes, and has seen one change that the head knows of.
func TestAFenceThatWasKeptReadyDoubtsOnlyWhatChangedSinceItsHead(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), false)
	next := NewLookout(r.pool)
	defer next.Close()
	next.Keep(t.Context())
	r.exec("ALTER ROLE staff PASSWORD 'x'")
	next.Keep(t.Context())
	r.findings()
	r.exec("INSERT INTO notes VALUES (1)")
	head, err := insertPosition(t.Context(), r.owner)
	check(t, err)
	r.exec("ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS", "CREATE POLICY bar ON teams", "DROP POLICY bar ON teams")
	next.Keep(t.Context())
	r.Fence = r.fenceFrom(r.account.catalog, head)
	check(t, next.lend(t.Context(), func(w *watch) error {
		r.attach(w)
		if got := r.findings(); got != "teams @auditor" {
			t.Errorf("found %q", got)
		}
		return nil
	}))
}

// Looking a role up by name would put it back into the cache that its probe watches.
func TestDescribingHidesNoChangeFromTheProbes(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), false)
	r.exec("SELECT fanlight.serve_roles('{authenticated, auditor}'); COMMENT ON SCHEMA fanlight IS 'Describe everything again.'")
	seen, err := r.watch.tick(t.Context())
	check(t, err)
	r.exec("ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS")
	check(t, r.look(t.Context(), &seen.alarm))
	if got := r.findings(); !strings.Contains(got, "@auditor") {
		t.Errorf("found %q", got)
	}
}

func TestWhatATickSawIsDoubtedThoughItIsGoneByTheLook(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("ALTER DOMAIN code ADD CONSTRAINT short CHECK (VALUE < 'b')")
	seen, err := r.watch.tick(t.Context())
	check(t, err)
	r.exec("ALTER DOMAIN code DROP CONSTRAINT short")
	if check(t, r.look(t.Context(), &seen.alarm)); r.account.catalog.Doubt == nil {
		t.Error("nothing is in doubt")
	}
}

// The row is inserted before one tick and commits after it, so the count of dead rows never changes.
func TestASettingThatLivesBetweenTwoTicksIsFound(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("BEGIN; ALTER DATABASE THIS SET app.x = 1")
	for range 3 {
		r.findings()
	}
	if got := r.findings(); got != "" {
		t.Errorf("found %q while nothing happened", got)
	}
	if r.exec("COMMIT", "ALTER DATABASE THIS RESET ALL"); r.findings() != "everyone" {
		t.Error("nobody is in doubt")
	}
}

func TestEachReloadIsDoubtedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.account.due = false
	for _, watched := range []bool{true, false} {
		r.reload("bytea_output", "escape")
		between := writeNow()
		if r.reload("bytea_output", "hex"); !watched {
			r.start(r.account.catalog)
		}
		after := writeNow()
		r.findings()
		if r.account.judgeReload(after); r.account.catalog.Doubt != nil {
			t.Error("a write after both reloads raised a doubt")
		}
		if r.account.judgeReload(between); r.findings() != "everyone" {
			t.Error("a write between two reloads raised no doubt")
		}
		r.account.due = false
		if r.start(r.account.catalog); r.findings() != "" || r.account.reload != nil {
			t.Error("a new fence doubts reloads that the last one saw")
		}
	}
}

func TestOldDeadRowsCountOnlyWhenTheirOwnTableChanges(t *testing.T) {
	r := parallelRig(t)
	const both = "CREATE POLICY bar ON notes USING (true); CREATE POLICY bar ON visits USING (true)"
	for range 2 {
		if r.exec(both, "DROP POLICY bar ON notes; DROP POLICY bar ON visits"); r.findings() != "notes visits" {
			t.Error("a policy went unnoticed")
		}
		r.exec("ANALYZE teams; TRUNCATE private")
		if got := r.findings(); got != "" {
			t.Errorf("found %q", got)
		}
	}
}

func TestTheApplicationsCastsDisturbNoLook(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	for _, from := range []string{"int2", "int4", "int8", "oid", "xid"} {
		r.exec("CREATE CAST (" + from + " AS text) WITH INOUT AS IMPLICIT")
	}
	if r.start(r.account.catalog); r.findings() != "everyone" {
		t.Error("nobody is in doubt")
	}
	for _, change := range []string{"ALTER ROLE clerk SET work_mem = 100", "ALTER ROLE clerk SET work_mem = 200", "GRANT INSERT ON teams TO barred"} {
		r.exec(change)
		check(t, r.nothingFound())
	}
}

func TestALockedTableStaysInDoubtAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("ALTER POLICY seen ON notes USING (id NOT IN (SELECT id FROM teams))", "GRANT SELECT ON diary TO anon", "BEGIN; LOCK TABLE teams")
	if got := r.findings(); got != "diary notes" {
		t.Errorf("found %q", got)
	}
	if r.start(r.account.catalog); r.findings() != "notes" {
		t.Error("the next fence trusts a policy that nobody has read")
	}
	r.exec("COMMIT")
	testkit.Eventually(t, "the policy to be read", func() bool { r.findings(); return r.account.catalog.Doubt == nil })
	if using := r.account.catalog.TableNamed("public", "notes").Policies[0].Using; !strings.Contains(using, "NOT") {
		t.Errorf("the policy is %s", using)
	}
}

func TestAFenceRefusesToRunBlind(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t, "track_counts=off").URL()
	_, err := setup.Install(t.Context(), url, setup.Options{})
	check(t, err)
	w, err := newWatch(t.Context(), pgtest.Connect(t, url))
	check(t, err)
	if _, err = w.tick(t.Context()); err == nil || !strings.Contains(err.Error(), "track_counts") {
		t.Errorf("got %v", err)
	}
}
