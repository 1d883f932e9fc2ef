package fence

import (
	"reflect"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A look sees the primary's present, which the stream has yet to reach, and which a crash or a failover can undo.
// So each stamp says what it has from beyond the stream, and catalog.Stamp.On takes that out for any other server.

// edition rises whenever a description or a stamp of the release before must not be trusted as it is.
const edition = 4

// unclaimedEdition is the first whose stamps have versions of kindUnclaimed.
const unclaimedEdition = 2

// ahead gives the Ahead of a stamp that was just completed, whose look saw nothing past until. The stream has reached passed.
func (f *finding) ahead(after *catalog.Catalog, passed, until lsn.Position) *catalog.Ahead {
	before := f.stamp
	a := before.Ahead.Extended(passed, until)
	for key, version := range after.Stamp.Versions {
		if was, had := before.Versions[key]; !had || was != version {
			a.Versions = append(a.Versions, key)
		}
	}
	for id, rows := range after.Stamp.Rows {
		if old := before.Rows[id]; !atMostWider(old, rows) || f.respells(rows) || f.unwritten[id] {
			a.Tables = append(a.Tables, id)
		} else if old.Columns != rows.Columns && !slices.Contains(a.Altered, id) {
			a.Altered = append(a.Altered, id)
		}
	}
	slices.Sort(a.Versions)
	slices.Sort(a.Tables)
	a.Versions, a.Tables = slices.Compact(a.Versions), slices.Compact(a.Tables)
	return a
}

// atMostWider reports whether a table has the file, key and types that it had, and perhaps more columns.
func atMostWider(old, now *catalog.Rows) bool {
	if old == nil || len(now.Types) < len(old.Types) || !slices.Equal(now.Types[:len(old.Types)], old.Types) {
		return false
	}
	rest := *now
	rest.Types, rest.Columns = old.Types, old.Columns
	rest.Unique, rest.Earlier, rest.OwnNames, rest.Libraries = old.Unique, old.Earlier, old.OwnNames, old.Libraries
	rest.Has = old.Has
	return reflect.DeepEqual(old, &rest)
}

// distrusts reports whether a table's stored rows may rest on something that never came true.
func (f *finding) distrusts(id catalog.TableID, rows *catalog.Rows) bool {
	// The versions of columns that were lost may have been given out again, and then would not show a rewrite.
	if f.lost != nil && (slices.Contains(f.lost.Tables, id) || slices.Contains(f.lost.Altered, id) && !atMostWider(f.stamp.Rows[id], rows)) {
		return true
	}
	return slices.ContainsFunc(rows.Spelled, func(enum uint32) bool { return slices.Contains(f.mislabelled, enum) })
}
