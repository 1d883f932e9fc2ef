package fence

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A new partition is not published, so the log lacks its rows, and a copy would hold up all readers of its parent.
// But one that has never been written needs none. So it gets no mark, and each round asks again until it is published.
// journal/partitions.md has the assumptions.

// publishedWithin bounds the time for which rounds pay for that.
const publishedWithin = 30 * time.Second

// awaitsPublication reports whether a table is known to be empty only by those questions.
func awaitsPublication(cat *catalog.Catalog, t *catalog.Table) bool {
	return t.Publication == "" && t.Copying == 0 && cat.Stamp.Rows[t.ID] != nil && cat.Stamp.Rows[t.ID].Unwritten
}

// readUnwritten finds the tables that have never had a row. It finds none if one is locked for long. conn is in no transaction.
func readUnwritten(ctx context.Context, conn *pgx.Conn, tables []catalog.TableID) (map[catalog.TableID]bool, error) {
	if len(tables) == 0 {
		return map[catalog.TableID]bool{}, nil
	}
	rows, _ := conn.Query(ctx, unwrittenSQL, tables)
	unwritten, err := pgx.CollectRows(rows, pgx.RowTo[catalog.TableID])
	if _, refused := errors.AsType[*pgconn.PgError](err); refused && !conn.IsClosed() {
		err = nil
	}
	return setOf(unwritten), err
}

// readUnwritten asks about the partitions that are new to their parents, or were awaiting publication. It comes after
// the look's snapshot, so one that is published there has all its rows in the log.
func (f *finding) readUnwritten(ctx context.Context, conn *pgx.Conn, after *catalog.Catalog) (err error) {
	before, tables := tablesByID(f.before), tablesByID(after)
	var asked, branches []catalog.TableID
	var ask func(id catalog.TableID)
	ask = func(id catalog.TableID) {
		switch t := tables[id]; {
		case t == nil:
		case t.Partitioned:
			for _, child := range t.Children {
				ask(child)
			}
			branches = append(branches, id)
		case followed(t):
			asked = append(asked, id)
		}
	}
	for _, t := range after.Tables {
		old := before[t.ID]
		if old != nil && (awaitsPublication(f.before, old) || isHiddenUnpublished(f.before, old)) {
			ask(t.ID)
		}
		if old != nil && t.Partitioned {
			for _, id := range newChildren(old, t) {
				ask(id)
			}
		}
	}
	f.unwritten, err = readUnwritten(ctx, conn, asked)
	for _, id := range branches { // Children come first. An older table may have had others.
		t := tables[id]
		written := func(child catalog.TableID) bool { return !f.unwritten[child] }
		f.unwritten[id] = before[id] == nil && !slices.Contains(f.passing[kindRelation], t.Name) && !slices.ContainsFunc(t.Children, written)
	}
	return err
}

func newChildren(old, now *catalog.Table) []catalog.TableID {
	had := setOf(old.Children)
	return slices.DeleteFunc(slices.Clone(now.Children), func(id catalog.TableID) bool { return had[id] })
}

// checkUnpublished follows a tick. It marks the tables that have been written while they awaited publication.
func (f *Fence) checkUnpublished(ctx context.Context) error {
	a := f.account
	if len(a.unpublished) == 0 {
		return nil
	}
	tables := slices.Collect(maps.Keys(a.unpublished))
	unwritten, err := readUnwritten(ctx, f.watch.conn, tables)
	if err != nil {
		return err
	}
	tables = slices.DeleteFunc(tables, func(id catalog.TableID) bool { return unwritten[id] && time.Since(a.unpublished[id]) < publishedWithin })
	if len(tables) > 0 {
		a.lastMark, a.due = a.lastMark+1, true
		a.set(withMarks(a.catalog, a.lastMark, tables...))
		f.nudger.wantEntry()
	}
	return nil
}

// unpublishedIn gives the next account.unpublished.
func (a *account) unpublishedIn(cat *catalog.Catalog) map[catalog.TableID]time.Time {
	tables := map[catalog.TableID]time.Time{}
	for _, t := range cat.Tables {
		if awaitsPublication(cat, t) {
			since, known := a.unpublished[t.ID]
			if !known {
				since = time.Now()
			}
			tables[t.ID] = since
		}
	}
	return tables
}

// isHiddenUnpublished reports whether a table awaits publication in a catalog that hidingUnpublished gave.
func isHiddenUnpublished(cat *catalog.Catalog, t *catalog.Table) bool {
	_, hides := cat.Stamp.Versions[awaitedVersion]
	return hides && followed(t) && t.Publication == "" && t.Copying == 0 && cat.Stamp.Rows[t.ID] == nil
}

// awaitedVersion is in no database, so the next reader's first look finds a change.
const awaitedVersion = kindPublication + " awaited"

// hidingUnpublished gives a catalog to log, by whose stamp the next reader takes those tables for new. One of
// an earlier release would otherwise neither ask about them nor mark them.
func (a *account) hidingUnpublished(cat *catalog.Catalog) *catalog.Catalog {
	if len(a.unpublished) == 0 {
		return cat
	}
	hiding, stamp := *cat, *cat.Stamp
	stamp.Versions, stamp.Rows = maps.Clone(stamp.Versions), maps.Clone(stamp.Rows)
	stamp.Versions[awaitedVersion] = 1
	for id := range a.unpublished {
		delete(stamp.Rows, id)
	}
	hiding.Stamp = &stamp
	return &hiding
}
