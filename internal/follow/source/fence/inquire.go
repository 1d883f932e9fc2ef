package fence

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const beginLook = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// look finds out what an alarm was about. After an error it has learnt nothing, and may have left a transaction open.
//
// That transaction holds locks on the catalogs. So it never waits for another connection, which could be
// queued behind someone who wants them, and leaves slow work until it has ended.
func (f *Fence) look(ctx context.Context, a *alarm) error {
	if short := 1 - f.pace.Tokens(); short > 0 {
		if err := wait.Sleep(ctx, time.Duration(short*float64(describeEvery))); err != nil {
			return err
		}
	}
	conn, first := f.watch.conn, f.lookedAt.IsZero()
	if first { // The stamp is older than anything that the session has seen.
		a.stirred, a.anyTable, a.classes = namesOf(catalogsWhere((*systemCatalog).stirs)), true, true
	}
	found, err := f.findSettled(ctx, func() (*finding, error) { return f.find(ctx, a, first) })
	if err != nil {
		return err
	}
	if first {
		f.pool.Reset() // A session keeps the settings of its login.
	}
	if len(found.changes) > 0 || first && found.unwatched != nil || found.reloaded || len(found.before.Stamp.Unread) > 0 || found.zones != found.before.Zones ||
		found.contradicted || first && (found.before.Doubt != nil || found.foreign) {
		err = f.learn(ctx, found, first)
	} else {
		err = found.conclude(ctx, conn)
	}
	if err != nil {
		return err
	}
	f.watch.watchHeirsIn(f.account.catalog)
	f.inventory = cmp.Or(found.inventory, found.earlier)
	if f.lookedAt = time.Now(); found.unwatched != nil {
		f.doubtBlind(*found.unwatched)
	}
	return nil
}

// find begins a look's transaction, and compares the stamp with the database.
func (f *Fence) find(ctx context.Context, a *alarm, first bool) (found *finding, err error) {
	conn := f.watch.conn
	if err := f.watch.touch(ctx, a); err != nil {
		return nil, err
	}
	if err := f.watch.noteClasses(ctx, a); err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, beginLook); err != nil {
		return nil, err
	}
	found = &finding{before: new(*f.account.catalog), earlier: f.inventory, floor: f.floor, changes: changes{}, passing: changes{}, unticked: a.unticked}
	found.words = f.words()
	if found.session, err = awaitTold(ctx, conn); err != nil {
		return nil, err
	}
	found.stamp, found.lost = found.before.Stamp.On(f.watch.server, f.config.Head)
	if found.before.Stamp = found.stamp; found.earlier == nil {
		found.earlier = inventoryIn(found.stamp, f.watch.server)
	}
	var snapshot []byte
	var b batch
	b.Queue(versionedSQL).QueryRow(scan(&f.watch.versioned))
	b.exec(anyPlan)
	found.versions, found.shares = askDigests(&b, versionsSQL)
	b.exec(indexPlans)
	b.Queue(ownSnapshotSQL).QueryRow(scan(&snapshot))
	if err = b.send(ctx, conn); err != nil {
		return nil, err
	}
	found.changes.addVersions(found.before.Stamp.Versions, found.versions)
	if found.before.Stamp.Edition < unclaimedEdition {
		delete(found.changes, kindUnclaimed)
	}
	if a.loneAt, err = f.readLone(ctx, snapshot); err != nil {
		return nil, err
	}
	found.lone = a.loneAt != nil
	if err = f.findPassing(ctx, a, found); err != nil {
		return nil, err
	}
	// Without versions, only the probe shows that a role's attributes were switched and switched back.
	if roles, watched := a.roles, !a.anyRole; !f.watch.versioned {
		if first {
			roles, watched = f.watch.rolesSince(f.config.Head)
		}
		found.changes.add(kindRole, roles...)
		if !watched && !found.lone {
			if found.unwatched, err = readMoment(ctx, conn); err != nil {
				return nil, err
			}
		}
	}
	// Each session has its own time for one reload. A new one has the server's, which is the earliest.
	stamp := found.before.Stamp
	found.reloaded = f.watch.server.Restarted(stamp.Server) || f.watch.loadedMicros > stamp.LoadedMicros || a.reloaded && !first
	found.foreign = f.watch.server != stamp.Server || stamp.Edition != edition || found.before.OrderSecret == ""
	found.zones, found.contradicted = f.surveyor.last.Load().patches, a.audit.contradicts(found)
	return found, nil
}

// findPassing adds to a finding what dead rows show. It needs indexPlans.
func (f *Fence) findPassing(ctx context.Context, a *alarm, found *finding) (err error) {
	stirred := slices.DeleteFunc(slices.Clone(a.stirred), func(name string) bool { return name == pgOpclass && !a.classes })
	// The probes may not have heard of a change that the versions show, and the next stamp will explain its dead rows.
	if len(found.changes[kindName]) > 0 {
		stirred = append(stirred, namesOf(catalogsWhere(func(c *systemCatalog) bool { return c.numbered != nil && c.numbered.mover == kindName }))...)
	}
	if len(found.changes[kindRelation]) > 0 {
		if err = f.watch.touchLate(ctx, a); err != nil {
			return err
		}
	}
	counted := *found.stamp
	if counted.Buried, err = f.watch.bury(ctx, found); err != nil {
		return err
	}
	deadRows, err := f.watch.deadRows(ctx, &counted, found.changes, a.tables, stirred, found.words)
	if err != nil {
		return err
	}
	for in, things := range deadRows {
		if !found.lone {
			found.passing.join(things)
			found.changes.join(things)
		}
		if !slices.Contains(f.unexplained, in) {
			f.unexplained = append(f.unexplained, in)
		}
	}
	return nil
}

// conclude ends the transaction of a look that has nothing to learn.
func (f *finding) conclude(ctx context.Context, conn *pgx.Conn) (err error) {
	var files string
	if err = conn.QueryRow(ctx, filesSQL).Scan(&files); err != nil {
		return err
	}
	if f.earlier == nil || f.earlier.Files != files {
		if err = f.takeInventory(ctx, conn); err != nil {
			return err
		}
	}
	_, err = conn.Exec(ctx, "COMMIT")
	return err
}

func (f *finding) takeInventory(ctx context.Context, conn *pgx.Conn) (err error) {
	if f.inventory, err = readInventory(ctx, conn, f.shares, f.earlier); err != nil {
		return err
	}
	return f.noteReplaced(ctx, conn)
}

// describe ends the work of a look's transaction.
func (f *finding) describe(ctx context.Context, conn *pgx.Conn) (_ *description, err error) {
	if err = f.takeInventory(ctx, conn); err != nil {
		return nil, err
	}
	if err = f.readHistories(ctx, conn); err != nil {
		return nil, err
	}
	if err = f.readUnrenamed(ctx, conn); err != nil {
		return nil, err
	}
	var b batch
	f.known, f.dropped = askKnown(&b, releaseOf(conn), f.before.Stamp.Known)
	b.Queue(relabelledSQL).Query(func(rows pgx.Rows) (err error) {
		f.relabelled, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	b.exec(anyPlan)
	if err = b.send(ctx, conn); err != nil {
		return nil, err
	}
	if err = f.readDependents(ctx, conn); err != nil {
		return nil, err
	}
	if err = f.readNewcomers(ctx, conn); err != nil {
		return nil, err
	}
	if err = f.readOldLabels(ctx, conn); err != nil {
		return nil, err
	}
	return readDescription(ctx, f.session, f.scope())
}

// judgeTables first completes the histories with what only new partitions can tell, once the look's transaction has ended.
func (f *finding) judgeTables(ctx context.Context, conn *pgx.Conn, after *catalog.Catalog) error {
	if err := f.readUnwritten(ctx, conn, after); err != nil {
		return err
	}
	if err := f.readNewPartitions(ctx, conn, after); err != nil {
		return err
	}
	f.verdicts = map[catalog.TableID]tableVerdict{}
	for id, h := range f.tables {
		f.verdicts[id] = h.judge()
	}
	return nil
}

// learn describes what has changed, and ends the look's transaction. The first time, it also takes over the doubt at the head.
func (f *Fence) learn(ctx context.Context, found *finding, first bool) error {
	conn := f.watch.conn
	var settings fields
	var loaded loading
	var settingsErr error
	var beside sync.WaitGroup
	libraries := found.libraryQuestion(f.watch.server)
	askSettings := func() { settings, loaded, settingsErr = f.readSettings(ctx, found.reloaded, libraries) }
	beside.Go(askSettings)
	read, err := found.describe(ctx, conn)
	_, endErr := conn.Exec(ctx, "ROLLBACK")
	beside.Wait()
	if err == nil && found.changesLogin(conn.PgConn().ParameterStatus("session_authorization")) {
		f.pool.Reset() // No open session will do, even if no other can log in.
		askSettings()
	}
	if err = errors.Join(err, endErr, settingsErr); err != nil {
		return err
	}
	if err := loaded.settle(ctx, f.watch); err != nil {
		return err
	}
	stamp := &catalog.Stamp{Versions: found.versions, Known: found.known, Dropped: found.dropped, Server: f.watch.server, LoadedMicros: found.before.Stamp.LoadedMicros}
	stamp.Edition, stamp.Inventory = edition, found.inventory.encode()
	cat, err := read.assemble(found.before, stamp, settings)
	if err != nil {
		return err
	}
	if err := found.judgeTables(ctx, conn, cat); err != nil {
		return err
	}
	found.searchLabels(ctx, f.pool, cat, f.labelSearchLimit)
	if found.reloaded {
		stamp.LoadedMicros = f.watch.loadedMicros
	}
	cat.Zones, cat.OrderSecret = found.zones, cmp.Or(cat.OrderSecret, catalog.NewOrderSecret())
	cat.MixedZones = mixedZones(found.before, cat, f.account.survey)
	noteLibraries(cat)
	if stamp.Buried, err = f.watch.bury(ctx, found); err != nil {
		return err
	}
	until, err := insertPosition(ctx, conn)
	if err != nil {
		return err
	}
	stamp.Ahead = found.ahead(cat, f.reached(), until)
	if err := f.suspectReload(ctx, found, loaded, until); err != nil {
		return err
	}
	if found.reloaded {
		f.askForSurvey()
	}
	doubt := found.doubt(cat).Join(f.judgeAudit(found, cat))
	if first {
		doubt = doubt.Join(f.account.inherit(found.before))
	}
	f.account.learn(cat, found.markTables, doubt, until)
	if found.outdatesStamp(cat) || found.lost != nil || found.before.Stamp.Edition != edition {
		f.account.restamp(until)
	}
	if f.account.due {
		f.pace.Reserve()
		f.nudger.wantEntry()
	}
	return nil
}
