package fence

import (
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// account writes what the fence knows into the commits that pass it. It does no I/O.
type account struct {
	reader uint64
	// position is that of the last commit that has passed.
	position lsn.Position
	// attendedMicros is the time of the last heartbeat that has passed, or else of the head. It is zero if that is not known.
	attendedMicros int64
	// catalog is the latest that is known, and logged the latest in an entry. Unless due is set, they
	// differ only in ways that no node needs to know. An old stamp only makes the next reader doubt more.
	catalog, logged *catalog.Catalog
	due             bool
	// voided lists the tables whose stored rows are to be dropped before the next catalog.
	voided []catalog.TableID
	// copying lists the marked tables of catalog, and lastMark is the greatest mark so far.
	copying  []catalog.TableID
	lastMark int64
	// unpublished has the tables that await publication without a mark, and since when.
	unpublished map[catalog.TableID]time.Time
	spans       []span
	// unproven has the doubts that start only if a commit lies where they could matter.
	unproven []blindSpan
	reload   *reload
	survey   *awaitedSurvey
	upgrade  upgrade
	// drops has those of columns that are in doubt. One that the witness has not shown has no position.
	drops []drop
}

// span is a doubt that lasts until a position. It also lasts for at least one commit, so that a change
// never reaches a subscriber as part of another commit's step, or not at all.
type span struct {
	doubt *catalog.Doubt
	until lsn.Position
	shown bool
}

func newAccount(cat *catalog.Catalog, headMicros int64, reader uint64) *account {
	a := &account{attendedMicros: headMicros, reader: reader, logged: cat}
	for _, table := range cat.Tables {
		a.lastMark = max(a.lastMark, table.Copying)
	}
	a.set(cat)
	return a
}

func (a *account) set(cat *catalog.Catalog) {
	a.catalog, a.copying, a.unpublished = cat, cat.Copying(), a.unpublishedIn(cat)
}

// learn takes a catalog that was just described by a look that saw nothing past a position, and what may have been otherwise.
func (a *account) learn(cat *catalog.Catalog, markTables func(*catalog.Catalog, int64), s span, until lsn.Position) {
	a.lastMark++
	markTables(cat, a.lastMark)
	tables := tablesByID(cat)
	for _, old := range a.catalog.Tables {
		if now := tables[old.ID]; now != nil && followed(old) && (now.Copying == a.lastMark || !followed(now)) {
			a.voided = append(a.voided, old.ID)
		}
	}
	cat.Stamp.Changed = a.catalog.Stamp.Changed
	if s.doubt != nil {
		a.spans = append(a.spans, s)
	}
	if s.doubt != nil || len(a.voided) > 0 || catalog.Changes(a.catalog, cat) != nil || !slices.Equal(cat.Stamp.Unread, a.catalog.Stamp.Unread) {
		a.due, cat.Stamp.Changed = true, until
	}
	a.set(a.doubting(cat))
}

// restamp has the catalog logged after changes that may have caused no doubt. The next reader could not tell that they were harmless.
func (a *account) restamp(until lsn.Position) {
	cat := a.doubting(a.catalog)
	cat.Stamp.Changed, a.due = until, true
	a.set(cat)
}

// know replaces the stamp's Known, for the next reader too.
func (a *account) know(known map[string]string, ahead *catalog.Ahead) {
	cat := a.doubting(a.catalog)
	cat.Stamp.Known, cat.Stamp.Ahead, a.due = known, ahead, true
	a.set(cat)
}

// prolong has a doubt last from the next commit until a position, and logs nothing if it lasts already.
func (a *account) prolong(doubt *catalog.Doubt, until lsn.Position) {
	a.spans = append(a.spans, span{doubt: doubt, until: until, shown: true})
	a.reviseDoubt()
}

func (a *account) reviseDoubt() {
	cat := a.doubting(a.catalog)
	a.due = a.due || !reflect.DeepEqual(cat.Doubt, a.catalog.Doubt)
	a.set(cat)
}

// doubting gives a catalog with the doubts that last.
func (a *account) doubting(cat *catalog.Catalog) *catalog.Catalog {
	doubt := unreadDoubt(cat.Stamp)
	for _, s := range a.spans {
		doubt = doubt.Join(s.doubt)
	}
	if a.reload != nil && a.reload.doubting {
		doubt = doubt.Join(a.reload.doubt(cat))
	}
	if a.survey != nil && a.survey.doubting {
		doubt = doubt.Join(catalog.DoubtOfZones())
	}
	cat = cat.Doubting(doubt)
	cat.Stamp = new(*cat.Stamp)
	cat.Stamp.Rows = maps.Clone(cat.Stamp.Rows)
	for _, table := range cat.Tables {
		if rows := cat.Stamp.Rows[table.ID]; rows != nil && rows.Earlier != nil && (doubt == nil || !slices.Contains(doubt.Names, table.Name)) {
			cat.Stamp.Rows[table.ID] = new(*rows)
			cat.Stamp.Rows[table.ID].Earlier, cat.Stamp.Rows[table.ID].OwnNames, cat.Stamp.Rows[table.ID].Has = nil, nil, nil
		}
	}
	return cat
}

// waits reports whether there is something to log that no commit up to a position can carry.
func (a *account) waits(position lsn.Position) bool {
	return a.due || slices.ContainsFunc(a.spans, func(s span) bool { return s.until < position })
}

// pass makes the entry of the next commit, with the steps of copies after its own changes.
func (a *account) pass(c *decode.Commit, steps []Step) (*entry.Entry, error) {
	a.position = c.Position
	a.endSpans(c.Position)
	if err := a.resolve(c); err != nil {
		return nil, err
	}
	a.judgeReload(c)
	a.judgeZones(c)
	e := c.Entry
	if len(c.Misfits) > 0 {
		a.markMisfits(c.Misfits)
		e.Reader = a.reader
	}
	ops := a.log(nil)
	if len(ops)+len(steps) > 0 {
		e.Reader = a.reader
	}
	if e.Packed() {
		return e, a.repack(c, ops, steps)
	}
	if len(ops) == 0 && len(steps) == 0 && !slices.ContainsFunc(e.Ops, a.defers) {
		return e, nil
	}
	e.Ops, e.Parts = a.log(a.takeSteps(a.appendDeferring(ops, c, 0, e.Ops), steps)), nil
	return e, nil
}

// appendDeferring appends a commit's ops from a place on, and defers those on tables that are being
// copied. That is left until the commit passes, because a copy may end while a transaction is open.
func (a *account) appendDeferring(dst []entry.Op, c *decode.Commit, place int, ops []entry.Op) []entry.Op {
	for i, op := range ops {
		if a.defers(op) {
			op = entry.Defer(&op, c.Position, place+i, c.Transaction)
		}
		dst = append(dst, op)
	}
	return dst
}

// repack ends pass for a packed commit, a part at a time.
func (a *account) repack(c *decode.Commit, first []entry.Op, steps []Step) error {
	if len(a.copying) > 0 {
		i, place := 0, 0
		for ops, err := range c.Runs() {
			if slices.ContainsFunc(ops, a.defers) {
				c.Parts[i], err = c.Shelve(a.appendDeferring(nil, c, place, ops))
			}
			if err != nil {
				return err
			}
			i, place = i+1, place+len(ops)
		}
	}
	if len(first) > 0 {
		c.Parts = slices.Insert(c.Parts, 0, entry.NewPart(first))
	}
	if last := a.log(a.takeSteps(nil, steps)); len(last) > 0 {
		c.Parts = append(c.Parts, entry.NewPart(last))
	}
	return nil
}

func (a *account) defers(op entry.Op) bool { return slices.Contains(a.copying, op.Table) }

func (a *account) endSpans(position lsn.Position) {
	if len(a.spans) == 0 {
		return
	}
	before := len(a.spans)
	a.spans = slices.DeleteFunc(a.spans, func(s span) bool { return s.shown && s.until < position })
	for i := range a.spans {
		a.spans[i].shown = true
	}
	if len(a.spans) < before {
		a.reviseDoubt()
	}
}

// markMisfits starts new copies of tables whose changes are missing from a commit. A copy that starts
// now has them. Nodes need not hear that one has started again, unless the next reader would carry it on.
func (a *account) markMisfits(misfits []decode.Misfit) {
	var ids []catalog.TableID
	for _, m := range misfits {
		if !slices.Contains(a.copying, m.Table) && !slices.Contains(ids, m.Table) {
			slog.Info("a table will be copied again", "reason", m.Err)
			a.voided, a.due = append(a.voided, m.Table), true
		}
		if table := a.catalog.Table(m.Table); table != nil && table.CopyProgress != nil {
			a.due = true
		}
		ids = append(ids, m.Table)
	}
	a.lastMark++
	a.set(withMarks(a.catalog, a.lastMark, ids...))
}

// log adds the catalog if nodes need it. Void rows go first, since they may not fit it.
func (a *account) log(ops []entry.Op) []entry.Op {
	if !a.due {
		return ops
	}
	for _, table := range a.logged.Tables {
		if slices.Contains(a.voided, table.ID) {
			ops = append(ops, entry.Op{Kind: entry.Truncate, Table: table.ID})
		}
	}
	a.logged, a.due, a.voided = a.hidingUnpublished(a.unjudged()), false, nil
	return append(ops, entry.Op{Kind: entry.SetCatalog, Catalog: a.logged})
}

func (a *account) current(s Step) bool {
	table := a.catalog.Table(s.Table)
	if table == nil || table.Copying != s.Mark || s.Mark == 0 {
		return false
	}
	return s.Failure != "" || s.startsAfresh() || sameCopy(table.CopyProgress, s.Progress)
}

func (a *account) takeSteps(ops []entry.Op, steps []Step) []entry.Op {
	var copied []catalog.TableID
	drifted := map[catalog.TableID][]int{}
	for i, s := range steps {
		if steps[i].taken = a.current(s); !steps[i].taken {
			continue
		}
		ops = append(ops, s.Ops...)
		switch progress := a.catalog.Table(s.Table).CopyProgress; {
		case s.Last:
			copied, drifted[s.Table] = append(copied, s.Table), s.Drifted
		case s.Failure != "":
			a.due = true
			a.set(amending(a.catalog, func(t *catalog.Table) { t.CopyFailure = s.Failure }, s.Table))
		case s.startsAfresh() && progress != s.Progress, progress != nil && s.Progress.Done > progress.Done:
			a.due = true
			a.set(amending(a.catalog, func(t *catalog.Table) { t.CopyProgress = s.Progress }, s.Table))
		}
	}
	if len(copied) > 0 {
		a.due = true
		a.set(withMarks(a.catalog, 0, copied...).Drifting(drifted))
	}
	return ops
}
