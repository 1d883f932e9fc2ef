package fence

import (
	"maps"
	"slices"
)

// Applications refresh materialized views as a routine, and everyone waits for the look that follows. Over half of that is
// the names and the settings, which a refresh leaves alone.

// materializedSQL lists the materialized views and their indexes.
const materializedSQL = `WITH views AS MATERIALIZED (SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'm')
	SELECT ARRAY(TABLE views UNION ALL SELECT indexrelid FROM views JOIN pg_index ON indrelid = views.oid)`

// onlyRefreshed reports whether all that has changed is materialized views and their indexes, which have kept their names throughout.
// Such a view keeps its query and its columns' types for good. So the settings are as they were, and so are the names that do not mention it.
func (f *finding) onlyRefreshed() bool {
	if !f.lone || f.earlier == nil || f.inventory == nil || f.reloaded || f.describesAll() || len(f.before.Stamp.Unread) > 0 {
		return false
	}
	isOther := func(id uint32) bool { return !slices.Contains(f.materialized, id) }
	for kind, names := range f.changes {
		switch kind {
		case kindRelation, kindDetail:
			ids, unexplained := f.changed(kind)
			if len(unexplained) > 0 || slices.ContainsFunc(ids, isOther) || slices.ContainsFunc(ids, f.hasMoved) {
				return false
			}
		case kindOther:
			if slices.ContainsFunc(names, func(name string) bool {
				return cameOrWent(f.stamp.Versions, f.versions, kind, name) || slices.ContainsFunc(slices.Collect(maps.Keys(f.others[name])), isOther)
			}) {
				return false
			}
		default:
			return false
		}
	}
	return true
}

// hasMoved is true of a relation that has come or gone, too.
func (f *finding) hasMoved(id uint32) bool {
	return f.earlier.Relations[id].place() != f.inventory.Relations[id].place()
}
