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
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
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
		f.pool.Outdate() // A session keeps the settings of its login.
	}
	if found.hasNews(first) {
		err = f.learn(ctx, found, first)
	} else if err = found.conclude(ctx, conn); err == nil {
		err = f.consultLog(ctx, found, f.account.catalog, first)
	}
	if err != nil {
		return err
	}
	f.watch.watchHeirsIn(f.account.catalog)
	f.inventory = cmp.Or(found.inventory, found.earlier)
	f.lookedAt = time.Now()
	if found.unwatched != nil {
		f.doubtBlind(*found.unwatched, found.rolesSteadyFrom)
	}
	return nil
}

// hasNews reports whether the look has something to describe.
func (f *finding) hasNews(first bool) bool {
	return len(f.changes) > 0 || f.narrows || f.reloaded || len(f.before.Stamp.Unread) > 0 || f.zones != f.before.Zones || f.contradicted ||
		first && (f.unwatched != nil || f.before.Doubt != nil || f.foreign)
}

// find begins a look's transaction, and compares the stamp with the database.
func (f *Fence) find(ctx context.Context, a *alarm, first bool) (*finding, error) {
	found := &finding{before: new(*f.account.catalog), earlier: f.inventory, floor: f.floor, changes: changes{}, passing: changes{}, unticked: a.unticked}
	found.words, found.narrows = f.words(), f.mayNarrow()
	found.stamp, found.lost = found.before.Stamp.On(f.watch.server, f.config.Head)
	found.before.Stamp = found.stamp
	if found.earlier == nil {
		found.earlier = inventoryIn(found.stamp, f.watch.server)
	}
	// Each session has its own time for one reload. A new one has the server's, which is the earliest.
	stamp := found.stamp
	found.reloaded = f.watch.server.Restarted(stamp.Server) || f.watch.loadedMicros > stamp.LoadedMicros || a.reloaded && !first
	found.foreign = f.watch.server != stamp.Server || stamp.Edition != edition || found.before.OrderSecret == ""
	found.zones = f.surveyor.last.Load().patches
	snapshot, err := f.findVersions(ctx, a, found)
	if err != nil {
		return nil, err
	}

	var b batch
	a.loneAt, found.seen = nil, snapshot.Activity(0)
	f.askLone(&b, snapshot, func(seen *gate.Activity) { a.loneAt = seen })
	// Without versions, only the probe shows that a role's attributes were switched and switched back.
	if roles, watched := a.roles, !a.anyRole; !f.watch.versioned {
		if first {
			roles, watched = f.watch.rolesSince(f.config.Head)
		}
		if found.changes.add(kindRole, roles...); !watched {
			found.unwatched = askMoment(&b)
		}
	}
	search := found.deadRowSearch(a)
	search.ask(&b)
	b.Queue(filesSQL).QueryRow(scan(&found.files))
	if found.hasNews(first) {
		found.askGrounds(&b, f.watch.conn)
	}
	if err = b.send(ctx, f.watch.conn); err != nil {
		return nil, err
	}
	if a.loneAt == nil {
		a.loneAt = f.loneByWitness(snapshot, found.seenUpTo)
	}
	if found.lone = a.loneAt != nil; found.lone {
		found.unwatched = nil
	}
	if err = f.findPassing(ctx, search, found); err != nil {
		return nil, err
	}
	found.contradicted = a.audit.contradicts(found)
	return found, nil
}

// A session hears of others' changes when it locks a catalog, so a look lets go of the locks that it took before they had been told.
const holdLocks, letGoOfLocks = "SAVEPOINT untold", "ROLLBACK TO untold"

// findVersions takes the look's snapshot, and asks the probes that go with it. The versions rest on that snapshot alone.
func (f *Fence) findVersions(ctx context.Context, a *alarm, found *finding) (_ gate.Snapshot, err error) {
	w, touches := f.watch, slices.Contains(a.stirred, pgClass)
	var snapshot []byte
	var untold bool
	var b batch
	if b.exec("BEGIN"); touches {
		w.askTouchedEarly(&b, a)
	}
	w.askClasses(&b, a)
	b.exec("COMMIT;" + beginLook + ";" + holdLocks)
	b.Queue(ownSnapshotSQL).QueryRow(scan(&snapshot, (*uint64)(&found.seenUpTo)))
	b.Queue(versionedSQL).QueryRow(scan(&w.versioned))
	b.exec(anyPlan)
	found.others = others{}
	found.versions, found.shares = askDigestsAndOthers(&b, found.others, versionsSQL)
	b.exec(letGoOfLocks)
	b.Queue(untoldSQL).QueryRow(scan(&untold))
	if found.slots.ask(&b); touches {
		w.askTouchedLate(&b, a)
	}
	if err = b.send(ctx, w.conn); err != nil {
		return gate.Snapshot{}, err
	}
	found.session = toldSession{w.conn}
	if untold {
		if _, err = w.conn.Exec(ctx, letGoOfLocks); err == nil {
			found.session, err = awaitTold(ctx, w.conn)
		}
	}
	found.changes.addVersions(found.stamp.Versions, found.versions)
	if found.stamp.Edition < unclaimedEdition {
		delete(found.changes, kindUnclaimed)
	}
	// The probes may not have heard of a change that the versions show, and the next stamp will explain its dead rows.
	if err == nil && len(found.changes[kindRelation]) > 0 {
		if untold || !touches {
			w.askTouchedLate(&b, a)
			err = b.send(ctx, w.conn)
		}
		a.tables = append(a.tables, w.late...)
	}
	if err != nil {
		return gate.Snapshot{}, err
	}
	return parseSnapshot(snapshot)
}

// deadRowSearch gives that for an alarm. It needs indexPlans.
func (f *finding) deadRowSearch(a *alarm) *deadRowSearch {
	stirred := slices.DeleteFunc(slices.Clone(a.stirred), func(name string) bool { return name == pgOpclass && !a.classes })
	if len(f.changes[kindName]) > 0 { // As with tables, the probes may not have heard of that.
		stirred = append(stirred, namesOf(catalogsWhere(func(c *systemCatalog) bool { return c.numbered != nil && c.numbered.mover == kindName }))...)
	}
	return &deadRowSearch{stamp: f.stamp, changed: f.changes, tables: a.tables, stirred: stirred, words: f.words, counted: f.bury()}
}

// findPassing adds to a finding what dead rows show.
func (f *Fence) findPassing(ctx context.Context, search *deadRowSearch, found *finding) error {
	deadRows, err := search.finish(ctx, f.watch.conn)
	found.slots, found.deadRows = search.slots, deadRows
	for in, things := range deadRows {
		if !found.lone {
			found.passing.join(things)
			found.changes.join(things)
		}
		if !slices.Contains(f.unexplained, in) {
			f.unexplained = append(f.unexplained, in)
		}
	}
	return err
}

// conclude ends the transaction of a look that has nothing to learn.
func (f *finding) conclude(ctx context.Context, conn *pgx.Conn) error {
	var b batch
	if f.inventory == nil && (f.earlier == nil || f.earlier.Files != f.files) {
		f.inventory = askInventory(&b, f.shares, f.earlier)
	}
	if err := f.completeInventory(ctx, conn, &b); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, "COMMIT")
	return err
}

// completeInventory first sends a batch. It does nothing more if none was asked for.
func (f *finding) completeInventory(ctx context.Context, conn *pgx.Conn, b *batch) error {
	if err := b.send(ctx, conn); err != nil || f.inventory == nil {
		return err
	}
	err := f.inventory.completeColumns(ctx, conn, f.earlier)
	f.noteReplaced()
	return err
}

// askGrounds asks for all that describe needs, and that depends only on the versions. It needs indexPlans.
func (f *finding) askGrounds(b *batch, conn *pgx.Conn) {
	f.inventory = askInventory(b, f.shares, f.earlier)
	b.Queue(materializedSQL).QueryRow(scan(&f.materialized))
	b.Queue(mayCountSQL).QueryRow(scan(&f.mayCount))
	f.known, f.dropped = askKnown(b, releaseOf(conn), f.before.Stamp.Known)
	b.Queue(relabelledSQL).Query(list(&f.relabelled))
	if f.before.Stamp.Edition == 0 { // It may have kept a label through its rename.
		b.Queue(alteredEnumsSQL).Query(list(&f.mislabelled))
	}
}

// describe ends a look's transaction, unless it fails.
func (f *finding) describe(ctx context.Context, conn *pgx.Conn) (*description, error) {
	var b batch
	if f.inventory == nil {
		f.askGrounds(&b, conn)
	}
	if err := f.completeInventory(ctx, conn, &b); err != nil {
		return nil, err
	}
	if err := f.askHistories(ctx, conn, &b); err != nil {
		return nil, err
	}
	f.askUnrenamed(&b)
	b.exec(anyPlan)
	f.askDependents(&b)
	f.askNewcomers(&b)
	b.exec(indexPlans)
	if err := b.send(ctx, conn); err != nil {
		return nil, err
	}
	if err := f.completeHistories(ctx, conn); err != nil {
		return nil, err
	}
	b.exec(anyPlan)
	read := askDescription(&b, f.session, f.scope())
	b.exec("ROLLBACK")
	return read, b.send(ctx, conn)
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
	found.refreshed = !first && found.onlyRefreshed()
	if !found.refreshed || libraries != nil {
		beside.Go(askSettings)
	}
	read, err := found.describe(ctx, conn)
	var endErr error
	if conn.PgConn().TxStatus() != 'I' {
		_, endErr = conn.Exec(ctx, "ROLLBACK")
	}
	beside.Wait()
	if err == nil && found.changesLogin(conn.PgConn().ParameterStatus("session_authorization")) {
		f.pool.Outdate()
		askSettings()
	}
	if err = errors.Join(err, endErr, settingsErr); err != nil {
		return err
	}
	if err := loaded.settle(ctx, f.watch); err != nil {
		return err
	}
	stamp := &catalog.Stamp{Versions: found.versions, Known: found.known, Dropped: found.dropped, Server: f.watch.server, LoadedMicros: found.before.Stamp.LoadedMicros}
	stamp.Edition, stamp.Inventory, stamp.Narrow = edition, found.inventory.encode(), found.before.Stamp.Narrow || found.narrows
	read.holding.surplusFor, read.holding.narrows = f.config.SurplusFor, found.narrows
	cat, err := read.assemble(found.before, stamp, settings)
	if err != nil {
		return err
	}
	if err := f.consultLog(ctx, found, cat, first); err != nil {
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
	stamp.Buried = found.bury()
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
	doubted := span{doubt: found.doubt(cat).Join(f.judgeAudit(found, cat)), until: until}
	if first {
		doubted = f.retrace(ctx, found, cat, doubted, f.account.inherit(found.before))
	}
	if found.changesUnlocked() {
		f.unlockedUntil = until
	}
	f.account.learn(cat, found.markTables, doubted, until)
	if found.outdatesStamp(cat) || found.lost != nil || found.narrows || found.before.Stamp.Edition != edition {
		f.account.restamp(until)
	}
	if found.narrows {
		f.account.upgrade.underWay = false
	}
	if f.account.due {
		f.pace.Reserve()
		f.nudger.wantEntry()
	}
	f.findDrops(ctx, conn, found.retraced)
	return nil
}
