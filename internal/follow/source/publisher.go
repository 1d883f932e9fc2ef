package source

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/reach"
)

const (
	// inspectEvery is how long PostgreSQL can refuse updates of a table that lost its key, if no new
	// catalog tells of that sooner.
	inspectEvery = 250 * time.Millisecond
	// reviewEvery is for what no catalog shows, such as a table that someone added to a publication.
	reviewEvery = 10 * time.Second
	// restoreGrace is how long a script that dropped a publication has to create it again.
	restoreGrace = time.Second
	// trappedFor is how long an index build may keep updates failing, before all tables pay for ending that.
	trappedFor = 250 * time.Millisecond
	// settleFor is how long a table or a publication must have been left alone before it is altered. See settled.
	settleFor = time.Second
	// publishBatch bounds the tables that one transaction locks.
	publishBatch = 128
	// Others wait behind the publisher while it queues for a lock. So it does that for only patientTables
	// in a pass, and in only one pass in patientEvery.
	patientTables = 2
	patientEvery  = 200 * time.Millisecond
	// Once in insistEvery it queues longer, for one table that needed an exclusive lock the last time too.
	insistEvery = 5 * time.Second
	// A pass that left something undone is followed by another after a pause between these.
	minPublishPause, maxPublishPause = 20 * time.Millisecond, time.Second
	// firstPublishWait is how long a copy of all tables waits for busy ones. They are copied later otherwise.
	firstPublishWait = 500 * time.Millisecond
)

// publisher keeps the publications as the view fanlight.coverage wants them. No answer depends on it:
// a table that is not published whole is marked in the catalog, whatever the publisher does. So two
// may run at once, and it keeps nothing that a successor would need.
type publisher struct {
	*Source
	// missingSince is when a publication was first found missing.
	missingSince time.Time
	// trappedSince is when the view fanlight.trapped was first found to have a row.
	trappedSince time.Time
	// leftOut has the columns that the reader's catalog leaves out.
	leftOut []reach.LeftOut
	// stuck holds the tables that had a chore in the last pass.
	stuck     []uint32
	patientAt time.Time
	// keyless holds the tables that needed an identity at insistedAt.
	keyless    []uint32
	insistedAt time.Time
	holders    holders.Seen
	vacuums    interrupter
	// closing is set while others have rights on Fanlight's schema, and opened waits for the restore that gave those.
	closing bool
	opened  grantWatch
	// sawRestore is set if the last pass did.
	sawRestore bool
	published  published
	// seen has when each version of a table that is to be altered was first seen. It is nil before a first copy,
	// which is no reaction to a migration.
	seen map[string]time.Time
	// edit names the versions of publications whose options are wrong, and editedAt is when those were first seen.
	edit     string
	editedAt time.Time
}

// run makes a pass whenever the catalog changes, until ctx ends.
func (p *publisher) run(ctx context.Context, described func() (*catalog.Catalog, <-chan struct{})) {
	p.seen, p.vacuums.ended = map[string]time.Time{}, make(chan struct{}, 1)
	defer p.vacuums.running.Wait()
	for pause := minPublishPause; ctx.Err() == nil; {
		cat, changed := described()
		next := reviewEvery
		p.leftOut = reach.LeftOutOf(cat)
		done, err := p.pass(ctx)
		if err != nil && ctx.Err() == nil && pause == maxPublishPause {
			slog.Warn("could not publish tables, and will retry", "error", explain("publishing", err))
			pause = reviewEvery / 2
		}
		if done {
			pause = minPublishPause
		} else {
			next, pause = pause, min(2*pause, maxPublishPause)
		}
		if p.closing || p.sawRestore {
			next = min(next, grantsSettle)
		}
		p.rest(ctx, next, changed)
	}
}

// rest returns early if the catalog changes, if autovacuum may have given way, or if the publications need an urgent repair.
func (p *publisher) rest(ctx context.Context, most time.Duration, changed <-chan struct{}) {
	for over, due := time.After(most), false; !due; {
		select {
		case <-time.After(inspectEvery):
			_ = p.pool.QueryRow(ctx, "SELECT fanlight.needs_repair(only_creating => false)").Scan(&due) // The next pass reports a failure.
		case <-over:
			return
		case <-changed:
			return
		case <-p.vacuums.ended:
			return
		case <-ctx.Done():
			return
		}
	}
}

// prepare returns when the publications exist, and hold the tables that could be added in a short while.
func (p *publisher) prepare(ctx context.Context) error {
	for deadline := time.Now().Add(firstPublishWait); ; {
		before := p.vacuums.started
		done, err := p.pass(ctx)
		if p.vacuums.started > before { // The first copy is much quicker than a later one.
			p.vacuums.running.Wait()
			deadline = time.Now().Add(firstPublishWait)
		}
		switch late := time.Now().After(deadline); {
		case done:
			return nil
		case late && p.missingSince.IsZero() && len(p.stuck) > 0 && !errors.Is(err, errOptionsLost):
			slog.Info("some tables cannot be published yet, and will be copied later", "tables", len(p.stuck), "error", err)
			return nil
		case late && err != nil:
			return err
		}
		if err := wait.Sleep(ctx, minPublishPause); err != nil {
			return err
		}
	}
}

// pass does what can be done now, and reports whether it found nothing to do.
func (p *publisher) pass(ctx context.Context) (done bool, err error) {
	var restoring bool
	if _, err = p.pool.Exec(ctx, "SELECT fanlight.check_strangers()"); err == nil {
		restoring, err = p.restoring(ctx)
	}
	if err != nil {
		p.stuck = nil
		return false, err
	}
	if p.config.Roles != nil {
		_, err = p.pool.Exec(ctx, "SELECT fanlight.serve_roles($1::text[])", p.config.Roles)
	}
	// A restore also gives tables their keys last. Without the options, the chores may have tables that are left out.
	recallErr := p.recallOptions(ctx, restoring)
	mayAdd := recallErr == nil && !restoring
	err = errors.Join(err, recallErr)
	if mayAdd {
		err = errors.Join(err, p.claimSlots(ctx), p.keepOptions(ctx, p.leftOut...))
	}
	var drop, identify, add, rekey []uint32
	var trapped, begun bool
	if listErr := p.pool.QueryRow(ctx, `SELECT array_agg(id) FILTER (WHERE chore = 'drop'), array_agg(id) FILTER (WHERE chore = 'identify'),
		array_agg(id) FILTER (WHERE chore <> 'drop'),
		ARRAY(SELECT id FROM fanlight.overidentified), EXISTS (SELECT FROM fanlight.trapped), `+restoreUnderWay+`
		FROM fanlight.chores()`).Scan(&drop, &identify, &add, &rekey, &trapped, &begun); listErr != nil {
		p.stuck = nil
		return false, errors.Join(err, listErr)
	}
	restoring = restoring || begun
	p.sawRestore = restoring
	locks, heldErr := p.holders.Look(ctx, p.pool, slices.Concat(rekey, add))
	held := holders.Staying(locks)
	unheld := func(tables []uint32) []uint32 { return without(tables, held) }
	restored, restoredErr := p.published.beingRestored(ctx, p.pool, add)
	// What ends the refusal of a table's updates comes first.
	err = errors.Join(err, heldErr, restoredErr, p.each(ctx, "identify_by_key", unheld(rekey), 1), p.each(ctx, "drop_tables", drop, publishBatch),
		p.free(ctx, trapped), p.repair(ctx, restoring))
	if mayAdd && !restoring && restoredErr == nil {
		add, identify := without(add, restored), without(identify, restored)
		p.vacuums.consider(ctx, p.Source, add, identify, locks)
		identify, settleErr := p.settled(ctx, identify)
		err = errors.Join(err, settleErr, p.each(ctx, "identify", unheld(identify), 1), p.insist(ctx, identify, held),
			p.each(ctx, "add_tables", add, publishBatch))
	}
	p.stuck = slices.Concat(drop, add, rekey)
	return err == nil && len(p.stuck) == 0 && p.missingSince.IsZero() && p.edit == "", err
}

func without(tables, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(tables), func(table uint32) bool { return slices.Contains(others, table) })
}

// claimSlots has the database note how this cluster's slots are named, so that they are known after a rename.
func (p *publisher) claimSlots(ctx context.Context) (err error) {
	if !p.config.Private {
		_, err = p.pool.Exec(ctx, "SELECT fanlight.claim_slots($1::text)", p.slotPrefix)
	}
	return err
}

// free takes whether a table is trapped now, and ends that once it has lasted.
func (p *publisher) free(ctx context.Context, trapped bool) error {
	if !trapped {
		p.trappedSince = time.Time{}
		return nil
	}
	if p.trappedSince = cmp.Or(p.trappedSince, time.Now()); time.Since(p.trappedSince) < trappedFor {
		return nil
	}
	slog.Warn("a table without a key is locked in the publication, so that is made anew, and its tables are copied again")
	_, err := p.pool.Exec(ctx, "SELECT fanlight.free_trapped()")
	return err
}

// settled leaves out the tables that a migration may still be at work on. Before PostgreSQL 18, GRANT and
// REVOKE take no lock, and fail if the table's row in pg_class is changed at the same moment.
func (p *publisher) settled(ctx context.Context, tables []uint32) (settled []uint32, err error) {
	if p.seen == nil || len(tables) == 0 {
		return tables, nil
	}
	rows, _ := p.pool.Query(ctx, `SELECT oid, concat_ws(' ', oid, xmin, xmax), int4in(textout(current_setting('server_version_num'))) >= 180000
		FROM pg_class WHERE oid = ANY ($1)`, tables)
	var id uint32
	var version string
	var grantLocks bool
	seen := map[string]time.Time{}
	_, err = pgx.ForEachRow(rows, []any{&id, &version, &grantLocks}, func() error {
		if seen[version] = cmp.Or(p.seen[version], time.Now()); grantLocks || time.Since(seen[version]) >= settleFor {
			settled = append(settled, id)
		}
		return nil
	})
	p.seen = seen
	return settled, err
}

// each calls a function for the tables that are free. For a few that are left from the last pass,
// it queues briefly, since a busy table may never be free.
func (p *publisher) each(ctx context.Context, function string, tables []uint32, batch int) (err error) {
	call := func(tables []uint32, patient bool) {
		_, callErr := p.pool.Exec(ctx, "SELECT fanlight."+function+"($1::oid[], $2::boolean)", tables, patient)
		err = errors.Join(err, callErr)
	}
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	var others []uint32
	mayQueue := time.Since(p.patientAt) >= patientEvery
	for i, table := range tables {
		if mayQueue && i-len(others) < patientTables && slices.Contains(p.stuck, table) {
			call([]uint32{table}, true)
			p.patientAt = time.Now()
		} else {
			others = append(others, table)
		}
	}
	for run := range slices.Chunk(others, batch) {
		call(run, false)
	}
	return err
}

// insist takes the tables that need an identity, and those behind whose locks nothing may queue.
func (p *publisher) insist(ctx context.Context, identify, held []uint32) error {
	if time.Since(p.insistedAt) < insistEvery {
		return nil
	}
	busy := without(identify, slices.Concat(without(identify, p.keyless), held))
	p.keyless, p.insistedAt = identify, time.Now()
	if len(busy) == 0 {
		return nil
	}
	_, err := p.pool.Exec(ctx, `SELECT fanlight.identify_busy(id) FROM fanlight.fitness WHERE id = $1 AND NOT identified`, busy[rand.IntN(len(busy))])
	return err
}

// schemaIsOpen tests for what a restore has given to the holders of default privileges, or to everyone if it had no privileges.
const schemaIsOpen = `SELECT EXISTS (SELECT FROM fanlight.planters())
	OR has_function_privilege('public', 'fanlight.repair(boolean)', 'EXECUTE') AND cardinality(fanlight.kept('engine'::text)) > 0 OR EXISTS (
	SELECT FROM (SELECT relacl FROM pg_class WHERE oid IN ('fanlight.control'::regclass, 'fanlight.lease'::regclass)
		UNION ALL SELECT proacl FROM pg_proc WHERE oid = 'fanlight.repair(boolean)'::regprocedure) objects, aclexplode(relacl)
	WHERE privilege_type <> 'SELECT' AND grantee <> fanlight.publisher() AND pg_get_userbyid(grantee) <> ALL (fanlight.option('engine'::text))
		AND (privilege_type, pg_get_userbyid(grantee)) <> ('EXECUTE', 'pg_read_all_data') AND grantee IN (SELECT grantee FROM pg_default_acl, aclexplode(defaclacl)))`

// closeSchema takes that back once the restore is over.
func (p *publisher) closeSchema(ctx context.Context) {
	var open bool
	err := p.pool.QueryRow(ctx, schemaIsOpen).Scan(&open)
	if open {
		err = p.opened.regainAccess(ctx, p.pool, nil)
	}
	if p.closing = errors.Is(err, errAwaitingGrants); err != nil && !p.closing {
		slog.Debug("could not check the privileges on Fanlight's schema", "error", err)
	}
}

// beingEdited reports whether only the publications' options are wrong, and their editor may still be at work.
// Setting those takes no lock, and fails if another does so at the same moment.
func (p *publisher) beingEdited(ctx context.Context) (bool, error) {
	if p.seen == nil {
		return false, nil
	}
	var edit string
	err := p.pool.QueryRow(ctx, `SELECT concat(array_agg(version ORDER BY id)) FROM fanlight.publications
		WHERE (SELECT every(step = 5) FROM fanlight.repairs)`).Scan(&edit)
	if edit != p.edit {
		p.edit, p.editedAt = edit, time.Now()
	}
	return edit != "" && time.Since(p.editedAt) < settleFor, err
}

func (p *publisher) repair(ctx context.Context, restoring bool) error {
	p.closeSchema(ctx)
	if waits, err := p.beingEdited(ctx); waits || err != nil {
		return err
	}
	mayCreate := !restoring && !p.missingSince.IsZero() && time.Since(p.missingSince) >= restoreGrace
	var statements []string
	err := p.pool.QueryRow(ctx, "SELECT array_agg(ran), CASE WHEN count(*) > 0 THEN fanlight.give_way() END FROM fanlight.repair($1::boolean) ran",
		mayCreate).Scan(&statements, nil)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		slog.Warn("repaired a publication", "statement", statement)
	}
	var missing bool
	if err := p.pool.QueryRow(ctx, "SELECT fanlight.needs_repair(only_creating => true)").Scan(&missing); err != nil {
		return err
	}
	if !missing {
		p.missingSince = time.Time{}
	} else if p.missingSince.IsZero() || restoring {
		p.missingSince = time.Now()
	}
	return nil
}
