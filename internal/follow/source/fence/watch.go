package fence

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// patient keeps the session while the node is too busy to take commits. A successor evicts a paused node's.
const patient = "SET idle_session_timeout = '1min'"

// patiently keeps a session that is in no transaction, and so holds no lock, through slow work.
func patiently(ctx context.Context, conn *pgx.Conn, work func() error) error {
	if _, err := conn.Exec(ctx, patient); err != nil {
		return err
	}
	workErr := work()
	_, err := conn.Exec(ctx, "RESET idle_session_timeout")
	return cmp.Or(workErr, err)
}

// ErrBlind means that the probes cannot work on this server.
var ErrBlind = errors.New("changes to the schema cannot be noticed: the setting track_counts must be on")

// watch is a session that notices changes to the catalogs. It sees only what happens while it lasts.
type watch struct {
	conn   *pgx.Conn
	server catalog.Server
	// next is that of the last snapshot.
	next       uint64
	migrations *gate.PossibleMigrations
	// countedIDs has the OIDs of countedCatalogs.
	countedIDs []uint32
	// pageBytes is the size of the log's pages.
	pageBytes lsn.Position
	// versioned is set if the session could read the roles' versions when it last tried.
	versioned bool
	// since is a position after the last tick that could not tell which roles had changed, and stirredRoles has one after the last change to each role since.
	since        lsn.Position
	stirredRoles map[string]lsn.Position
	// planned has when the probe of each partitioned table was last planned. That is zero if it has not been yet.
	planned map[uint32]time.Time
	// parents lists the tables that have heirs, and are not partitioned.
	parents []catalog.TableID
	// late lists the tables whose probes were used up after the last look's snapshot.
	late []uint32
	// classesPlanned is when the probe of operator classes was last planned.
	classesPlanned time.Time
	// uncommittedRows is what the last search for those found.
	uncommittedRows map[string]changes

	// failed is set if a tick has failed since the last, and may have used up probes. rolesFailed is for those of roles.
	failed, rolesFailed bool

	// These are from the last tick.
	digest       string
	loadedMicros int64
	read         []readCatalog // of countedCatalogs
	// tickedOldest is the oldest transaction that was running, or else the next. oldest moves on from there past those that the
	// witness has excused, which may have left dead rows.
	tickedOldest, oldest uint32
}

// tick is what one round trip found.
type tick struct {
	gate.Tick
	askedAt time.Time
	// floor is as floorAt gives it.
	floor uint32
	// The rest was read after those.
	alarm
}

// alarm says what may have changed since the tick before.
type alarm struct {
	// stirred lists the catalogs in which a row may have come and gone.
	stirred []string
	// roles lists those whose own rows may have changed. If anyRole is set, their probes could not tell.
	roles   []string
	anyRole bool
	// tables lists those that a look found touched, and anyTable is set if their probes could not tell.
	tables   []uint32
	anyTable bool
	// classes is set if a look found that a change to an operator class may have been committed.
	classes bool
	// other is set if a small catalog has changed, and reloaded if the server has read its configuration.
	other, reloaded bool
	// unticked is the time since the fence's tick before.
	unticked time.Duration
	// audit, if set, ended before the tick.
	audit *audit
	// loneAt is the snapshot of the look that has answered it, if that was lone.
	loneAt *gate.Activity
}

func (a *alarm) note(catalog string, stirred bool) {
	if stirred && !slices.Contains(a.stirred, catalog) {
		a.stirred = append(a.stirred, catalog)
	}
}

func (a *alarm) raised() bool {
	return len(a.stirred)+len(a.roles) > 0 || a.anyRole || a.other || a.reloaded || a.audit != nil
}

// join adds an earlier alarm that no look has answered.
func (a *alarm) join(earlier alarm) {
	for _, name := range earlier.stirred {
		a.note(name, true)
	}
	a.audit, a.unticked = cmp.Or(a.audit, earlier.audit), max(a.unticked, earlier.unticked)
	a.roles, a.tables = append(a.roles, earlier.roles...), append(a.tables, earlier.tables...)
	a.anyRole, a.anyTable = a.anyRole || earlier.anyRole, a.anyTable || earlier.anyTable
	a.classes, a.other, a.reloaded = a.classes || earlier.classes, a.other || earlier.other, a.reloaded || earlier.reloaded
}

// The names of the statements that go past the driver's cache.
const runningName, probesName, rolesName, writtenName, snapshotName, rolledBackName = "running", "probes", "roles", "written", "snapshot", "rolled back"

const watchedSQL = `SELECT int8in(textout(current_setting('wal_block_size'))), ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'p')`

const catalogIDsSQL = "SELECT $1::text[]::regclass[]::oid[]"

func newWatch(ctx context.Context, conn *pgx.Conn) (*watch, error) {
	w := &watch{
		conn: conn, read: make([]readCatalog, len(countedCatalogs)), migrations: gate.NewPossibleMigrations(),
		stirredRoles: map[string]lsn.Position{}, planned: map[uint32]time.Time{},
	}
	pipeline := conn.PgConn().StartPipeline(ctx)
	for sql := range strings.SplitSeq(byIndex+";"+patient, ";") {
		pipeline.SendQueryParams(sql, nil, nil, nil, nil)
	}
	for name, sql := range map[string]string{
		runningName: runningSQL, probesName: probesSQL, rolesName: rolesSQL, writtenName: writtenSQL, snapshotName: snapshotSQL, rolledBackName: rolledBackSQL,
	} {
		pipeline.SendPrepare(name, sql, nil)
	}
	if err := errors.Join(pipeline.Sync(), pipeline.Close()); err != nil {
		return nil, err
	}
	prepare(ctx, conn, everydayStatements(releaseOf(conn))...)
	var partitioned []uint32
	var b batch
	b.Queue(watchedSQL).QueryRow(scan((*uint64)(&w.pageBytes), &partitioned))
	askServer(&b, &w.server)
	b.Queue(versionedSQL).QueryRow(scan(&w.versioned))
	b.Queue(catalogIDsSQL, namesOf(countedCatalogs)).QueryRow(scan(&w.countedIDs))
	err := b.send(ctx, conn)
	for _, id := range partitioned {
		w.planned[id] = time.Time{}
	}
	return w, err
}

// everydayStatements lists those of the rounds after common migrations. One that is missing only costs a round trip, once.
func everydayStatements(release int) []string {
	statements := strings.Split("BEGIN;COMMIT;ROLLBACK;"+strings.Join([]string{beginLook, holdLocks, letGoOfLocks, anyPlan, indexPlans}, ";"), ";")
	statements = append(statements, watchedSQL, catalogIDsSQL, abortedSQL, serverSQL, versionedSQL, insertPositionSQL, horizonSQL, stillOpenSQL, workingSQL,
		touchedSQL, reachedSQL, plannedSQL, versionsSQL, ownSnapshotSQL, untoldSQL, slotsSQL, committedSQL, momentSQL, deadRowsSQL, deadObjectsSQL,
		filesSQL, relationsSQL, databaseSQL, namedSQL, presetsSQL, columnsSQL, mayCountSQL, materializedSQL, relabelledSQL,
		updatesSQL, columnNamesSQL, homesSQL, unrenamedSQL, dependentsSQL, newcomersSQL, someRelationsSQL, namesSQL, builtinsSQL, supportsSQL, boundsSQL, coverageSQL)
	for _, c := range numberedCatalogs {
		if release >= c.numbered.since {
			statements = append(statements, c.statement(knownSQL), c.statement(unseenSQL))
		}
	}
	return statements
}

const versionedSQL = "SELECT EXISTS (SELECT FROM fanlight.role_versions())"

// noteRoles keeps what the roles' probes found for a later fence. At the first tick they cannot tell.
func (w *watch) noteRoles(ctx context.Context, a *alarm) error {
	if len(a.roles) == 0 && !a.anyRole {
		return nil
	}
	position, err := insertPosition(ctx, w.conn)
	if err != nil {
		return err
	}
	if a.anyRole {
		w.since = position
	}
	for _, name := range a.roles {
		w.stirredRoles[name] = position
	}
	return nil
}

// rolesSince gives the roles that may have changed since a commit passed a fence, and whether the session is old enough to know them all.
func (w *watch) rolesSince(commit lsn.Position) (roles []string, known bool) {
	maps.DeleteFunc(w.stirredRoles, func(_ string, at lsn.Position) bool { return at < commit })
	return slices.Collect(maps.Keys(w.stirredRoles)), w.since < commit
}

// tick lists the locks, and then asks the probes.
//
// It runs two transactions, because a session learns of changes when it starts one. The roles' probes come
// last, when the locks that they need are held, so a tick that gives up on a lock has hardly ever used them up.
func (w *watch) tick(ctx context.Context) (t tick, err error) {
	t.askedAt = time.Now()
	pipeline := w.conn.PgConn().StartPipeline(ctx)
	send := func(statement string, args ...[]byte) {
		pipeline.SendQueryPrepared(statement, args, nil, []int16{pgx.BinaryFormatCode})
	}
	send(runningName)
	pipeline.SendPipelineSync()
	send(probesName, arrayOf(w.parents))
	send(rolesName)
	pipeline.SendPipelineSync()
	var counts, droppedBefore, droppedAfter bool
	var probed []bool
	var deadRows, digests []int64
	var loaded time.Time
	var digest string
	var oldest uint32
	if err = pipeline.Flush(); err == nil {
		err = w.scanEndings(pipeline, &t)
	}
	usedRoles := true // Unless the statement before theirs has failed.
	if err == nil {
		err = w.scan(pipeline, &counts, &probed, &deadRows, &digests, &digest, &loaded, &oldest, (*uint64)(&t.Inserted))
		usedRoles = err == nil
	}
	if err == nil {
		err = w.scan(pipeline, &droppedBefore, &t.roles, &droppedAfter)
	}
	if t.anyRole = droppedBefore || droppedAfter || w.rolesFailed; t.anyRole {
		t.roles = nil
	}
	if err = errors.Join(err, pipeline.Close()); err == nil {
		err = w.noteRoles(ctx, &t.alarm)
	}
	if err != nil {
		w.failed, w.rolesFailed = true, w.rolesFailed || usedRoles
		return t, err
	}
	if first := w.digest == "" && !w.failed; !counts || first && (slices.Contains(probed, false) || !t.anyRole) {
		return t, ErrBlind
	}
	for i, fired := range probed {
		t.note(cachedCatalogs[i].name, fired || w.failed)
	}
	for i, c := range countedCatalogs {
		t.note(c.name, w.read[i].stirred(digests[i], deadRows[i], t.Running, w.tickedOldest))
	}
	t.floor = floorAt(w.oldest, t.Running)
	t.other, t.reloaded = digest != w.digest, loaded.UnixMicro() != w.loadedMicros
	w.digest, w.loadedMicros, w.oldest, w.failed, w.rolesFailed = digest, loaded.UnixMicro(), oldest, false, false
	w.tickedOldest = oldest
	return t, nil
}

// watchHeirsIn has the next ticks read the links of a catalog's parents. Another list gives another digest, and so one more look.
func (w *watch) watchHeirsIn(cat *catalog.Catalog) {
	w.parents = nil
	for _, t := range cat.Tables {
		if len(t.Children) > 0 && !t.Partitioned {
			w.parents = append(w.parents, t.ID)
		}
	}
}

// arrayOf prints whole numbers as an array.
func arrayOf[T ~uint32 | ~uint64](numbers []T) []byte {
	items := make([]string, len(numbers))
	for i, n := range numbers {
		items[i] = strconv.FormatUint(uint64(n), 10)
	}
	return []byte("{" + strings.Join(items, ",") + "}")
}

// scanEndings reads the answer to sql/running.sql.
func (w *watch) scanEndings(pipeline *pgconn.Pipeline, t *tick) (err error) {
	var encoded pgtype.UndecodedBytes
	var age int32
	if err = w.scan(pipeline, (*uint64)(&t.Written), &t.Running, &t.Waiting, &age, &encoded); err != nil {
		return err
	}
	if t.Snapshot, err = parseSnapshot(encoded); err == nil {
		t.Next, w.next = firstTransaction+uint32(age), t.Snapshot.Next
		w.migrations.NoteTick(&t.Activity)
	}
	return err
}

// scan reads the one row of a pipeline's next statement.
func (w *watch) scan(pipeline *pgconn.Pipeline, into ...any) error {
	for {
		result, err := pipeline.GetResults()
		if err != nil {
			return err
		}
		if _, ended := result.(*pgconn.PipelineSync); !ended {
			rows := pgx.RowsFromResultReader(w.conn.TypeMap(), result.(*pgconn.ResultReader))
			_, err = pgx.ForEachRow(rows, into, func() error { return nil })
			return err
		}
	}
}
