package fence

import (
	"iter"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/reach"
)

// Nodes hold only the columns that something may read. The decoder and the copy put NULL in the others. To hold one less
// is like dropping it, and to hold one more takes a copy of its table. See journal/holding-columns.md.

// holding is what decides that besides the catalog.
type holding struct {
	// Roles are the clients'.
	Roles []string
	// Patterns are those of --leave-out, and LeftOut the columns that they name or have named.
	Patterns []string
	LeftOut  []reach.LeftOut
	// surplusFor is how long a column stays once nothing reads it. narrows is set in a look that lets go of such.
	surplusFor time.Duration
	narrows    bool
}

const holdingSQL = `SELECT json_build_object('roles', fanlight.client_roles(), 'patterns', fanlight.option('left_out'::text), 'leftout', fanlight.left_out_columns())`

// keepHeld adds to needed what was held in old, until a look lets go of it. A migration often takes a right away and
// gives it back in its next transaction, which must cost no copy. To let go would cost one too in a table without a key,
// which therefore never does, and in one that is being copied. No column is added that a partition's rows lack.
func (h *holding) keepHeld(needed reach.Columns, cat, old *catalog.Catalog) {
	tables, lacked, surplus := tablesByID(old), reach.None(cat), catalog.Surplus{}
	for table, i := range liveColumns(cat) {
		if was := tables[table.ID]; was != nil && i < len(was.Columns) && was.Columns[i].Unheld {
			lacked.Add(table, table.Columns[i])
		}
	}
	// A definition that could not be printed may read anything that was held. If it reads more, it is new and in doubt.
	unread, passing := len(cat.Stamp.Unread) > 0, reach.None(cat)
	for table, i := range liveColumns(cat) {
		was, column := tables[table.ID], table.Columns[i]
		switch held := was != nil && followed(was) && i < len(was.Columns) && !was.Columns[i].Vacant; {
		case lacked.Has(column):
		case held && len(was.Key) == 0:
			needed.Add(table, column)
		case held && (unread || !h.narrows && h.surplusFor > 0 || was.Copying != 0):
			passing.Add(table, column)
		}
	}
	for table, i := range liveColumns(cat) {
		if column := table.Columns[i]; cat.Stamp.Narrow && table.Unsupported == "" && passing.Has(column) && !needed.Has(column) {
			needed.Add(table, column)
			surplus.Columns++
		}
	}
	switch {
	case surplus.Columns == 0:
	case h.narrows || old.Stamp == nil || surplus.Columns > old.Stamp.Surplus.Columns:
		surplus.Until = time.Now().Add(h.surplusFor).Unix()
	default:
		surplus.Until = old.Stamp.Surplus.Until
	}
	cat.Stamp.Surplus = surplus
}

// markColumns sets Unheld, LeftOut and Vacant in a catalog that was just described, and follows old.
func (h *holding) markColumns(cat, old *catalog.Catalog) {
	needed := reach.Needed(cat, h.Roles)
	h.keepHeld(needed, cat, old)
	// The publisher tells the record what old has left out, but may not have done so yet.
	untold := slices.DeleteFunc(reach.LeftOutOf(old), func(c reach.LeftOut) bool { return !slices.Contains(h.Patterns, c.Pattern) })
	isVacant := mayBeVacant(cat, old)
	reach.Mark(cat, func(table *catalog.Table, i int) reach.Holding {
		switch {
		case !cat.Stamp.Narrow || table.Unsupported != "" || needed.Has(table.Columns[i]):
			return reach.Held
		case isVacant(table, i):
			return reach.Vacant
		}
		return reach.Unheld
	}, append(untold, h.LeftOut...))
}

// liveColumns yields the index of each column that is not dropped, with its table.
func liveColumns(cat *catalog.Catalog) iter.Seq2[*catalog.Table, int] {
	return func(yield func(*catalog.Table, int) bool) {
		for _, table := range cat.Tables {
			for i, column := range table.Columns {
				if !column.Dropped && !yield(table, i) {
					return
				}
			}
		}
	}
}

// allHeld gives columns as the database has them.
func allHeld(columns []*catalog.Column) []*catalog.Column {
	columns = slices.Clone(columns)
	for i, column := range columns {
		if column.Unheld || column.Vacant || column.LeftOut != "" {
			columns[i] = new(*column)
			columns[i].Unheld, columns[i].Vacant, columns[i].LeftOut = false, false, ""
		}
	}
	return columns
}

// holdsOtherwise reports whether the stored rows cannot serve for the columns that are held now. They lack one that is new
// to those. Without a key, one that goes told them apart, and a copy that is under way would bring it back.
func (c *tableChange) holdsOtherwise() bool {
	for i, was := range c.old.Columns {
		if is := c.now.Columns[i]; !is.Dropped && was.Blank() != is.Blank() && (was.Blank() || len(c.now.Key) == 0 || c.old.Copying != 0) {
			return true
		}
	}
	return false
}

// upgrade is what a fence knows of nodes of an earlier release. Those drop from a catalog what they do not know, and keep it
// so on their disks. So it is logged again once they have been upgraded.
type upgrade struct {
	underWay bool
	askedAt  time.Time
}

const askForEarlierEvery = time.Second

// mayNarrow reports whether the next description is to let go of all columns that are not needed, and be logged.
func (f *Fence) mayNarrow() bool {
	stamp, u := f.account.catalog.Stamp, &f.account.upgrade
	due := !stamp.Narrow || u.underWay || stamp.Surplus.Columns > 0 && time.Now().Unix() >= stamp.Surplus.Until
	if f.config.HasEarlierPeer == nil || !due && time.Since(u.askedAt) < askForEarlierEvery {
		return due
	}
	hasEarlier := f.config.HasEarlierPeer()
	u.underWay, u.askedAt = u.underWay || hasEarlier, time.Now()
	return due && !hasEarlier
}
