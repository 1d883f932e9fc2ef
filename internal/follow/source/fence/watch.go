package fence

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

// patient keeps the session while the node is too busy to take commits. A successor evicts a paused node's.
const patient = "; SET idle_session_timeout = '1min'"

// ErrBlind means that the probes cannot work on this server.
var ErrBlind = errors.New("changes to the schema cannot be noticed: the setting track_counts must be on")

const memberships = "memberships"

// The kinds of thing that may come and go, by whether their catalogs have a probe or are read.
var (
	probedKinds = [...]string{"relations", "functions", "operators", memberships}
	readKinds   = [...]string{"settings", "types", "casts", "checks", "collations", "orders", "builtins"}
)

// watch is a session that notices changes to the catalogs. It sees only what happens while it lasts.
type watch struct {
	conn            *pgx.Conn
	running, probes *pgconn.StatementDescription
	// pageBytes is the size of the log's pages.
	pageBytes lsn.Position
	// versioned is set if the session could read the roles' versions when it last tried.
	versioned bool
	// since is a position after the first tick, and stirredRoles has one after the last change to each role since.
	since        lsn.Position
	stirredRoles map[string]lsn.Position
	// stirredMembers is one after the last change to any membership since.
	stirredMembers lsn.Position
	// planned has when the probe of each partitioned table was last planned.
	planned map[uint32]time.Time

	// These are from the last tick.
	digest       string
	loadedMicros int64
	read         [len(readKinds)]readCatalog
	// oldest is the oldest transaction that was running, or else the next.
	oldest uint32
}

// tick is what one round trip found.
type tick struct {
	endings
	// The alarm was read after those.
	alarm
}

// alarm says what may have changed since the tick before.
type alarm struct {
	// stirred lists the kinds of thing, as sql/graves.sql names them, that may have come and gone.
	stirred []string
	// clearing has the places in readKinds of those whose old graves may be hiding a new one.
	clearing []int
	// roles lists those whose own rows may have changed.
	roles []string
	// other is set if a small catalog has changed, and reloaded if the server has read its configuration.
	other, reloaded bool
}

func (a *alarm) note(kind string, stirred bool) {
	if stirred {
		a.stirred = append(a.stirred, kind)
	}
}

func (a *alarm) raised() bool { return len(a.stirred)+len(a.roles) > 0 || a.other || a.reloaded }

func newWatch(ctx context.Context, conn *pgx.Conn) (w *watch, err error) {
	w = &watch{conn: conn, stirredRoles: map[string]lsn.Position{}}
	if _, err = conn.Exec(ctx, byIndex+patient); err != nil {
		return nil, err
	}
	if w.running, err = conn.Prepare(ctx, "running", runningSQL); err != nil {
		return nil, err
	}
	if w.probes, err = conn.Prepare(ctx, "probes", probesSQL); err != nil {
		return nil, err
	}
	if err = conn.QueryRow(ctx, "SELECT current_setting('wal_block_size')::int").Scan((*uint64)(&w.pageBytes)); err != nil {
		return nil, err
	}
	return w, w.askVersioned(ctx)
}

func (w *watch) askVersioned(ctx context.Context) error {
	return w.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM fanlight.role_versions())").Scan(&w.versioned)
}

// noteRoles takes the probes of roles and memberships that have fired. At the first tick that is all of them.
func (w *watch) noteRoles(ctx context.Context, a *alarm) error {
	members := slices.Contains(a.stirred, memberships)
	if len(a.roles) == 0 && !members {
		return nil
	}
	position, err := insertPosition(ctx, w.conn)
	if err != nil {
		w.conn.Close(ctx) // It can no longer vouch for them.
		return err
	}
	if w.since == 0 {
		w.since = position
		return nil
	}
	for _, name := range a.roles {
		w.stirredRoles[name] = position
	}
	if members {
		w.stirredMembers = position
	}
	return nil
}

// kindsSince gives the kinds of thing that may have come and gone since a commit passed a fence. An old
// grave of a membership would reset nearly everyone, so those are left out if the session can vouch for that.
func (w *watch) kindsSince(commit lsn.Position) []string {
	vouches := max(w.since, w.stirredMembers) < commit
	return slices.DeleteFunc(slices.Concat(probedKinds[:], readKinds[:]), func(kind string) bool { return vouches && kind == memberships })
}

// rolesSince gives the roles that may have changed since a commit passed a fence, unless the session is too young to know.
func (w *watch) rolesSince(commit lsn.Position) (roles []string, known bool) {
	if w.since >= commit {
		return nil, false
	}
	maps.DeleteFunc(w.stirredRoles, func(_ string, at lsn.Position) bool { return at < commit })
	return slices.Collect(maps.Keys(w.stirredRoles)), true
}

// tick runs two transactions, because a session learns of changes when it starts one. It asks about
// the commits that wait.
func (w *watch) tick(ctx context.Context, commits ...*decode.Commit) (t tick, err error) {
	inBinary, past := []int16{pgx.BinaryFormatCode}, binary.BigEndian.AppendUint64(nil, uint64(w.visibleSuffices(commits)))
	pipeline := w.conn.PgConn().StartPipeline(ctx)
	pipeline.SendQueryStatement(w.running, [][]byte{past}, inBinary, inBinary)
	pipeline.SendPipelineSync()
	pipeline.SendQueryStatement(w.probes, nil, nil, inBinary)
	pipeline.SendPipelineSync()
	var counts bool
	var probed [len(probedKinds)]bool
	var graves, digests []int64
	var loaded time.Time
	var digest string
	var oldest uint32
	err = pipeline.Flush()
	if err == nil {
		err = w.scan(pipeline, (*uint64)(&t.written), &t.running, &t.unlisted)
	}
	if err == nil {
		err = w.scan(pipeline, &counts, &probed[0], &probed[1], &probed[2], &probed[3], &t.roles, &graves, &digests, &digest, &loaded, &oldest)
	}
	if err = errors.Join(err, pipeline.Close()); err != nil {
		w.conn.Close(ctx) // It may have used up a probe.
		return t, err
	}
	if first := w.digest == ""; !counts || first && (slices.Contains(probed[:], false) || len(t.roles) == 0) {
		return t, ErrBlind
	}
	for i, fired := range probed {
		t.note(probedKinds[i], fired)
	}
	for i, kind := range readKinds {
		t.note(kind, w.read[i].stirred(digests[i], graves[i], t.running, w.oldest))
	}
	t.other, t.reloaded = digest != w.digest, loaded.UnixMicro() != w.loadedMicros
	w.digest, w.loadedMicros, w.oldest = digest, loaded.UnixMicro(), oldest
	if err = w.noteRoles(ctx, &t.alarm); err == nil {
		err = w.noteClearing(ctx, &t.alarm)
	}
	return t, err
}

// scan reads the one row of a pipeline's next transaction.
func (w *watch) scan(pipeline *pgconn.Pipeline, into ...any) error {
	result, err := pipeline.GetResults()
	if err != nil {
		return err
	}
	rows := pgx.RowsFromResultReader(w.conn.TypeMap(), result.(*pgconn.ResultReader))
	if _, err = pgx.ForEachRow(rows, into, func() error { return nil }); err == nil {
		_, err = pipeline.GetResults()
	}
	return err
}
