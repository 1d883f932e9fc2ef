package fence

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The stream leaves out the commit of a refresh, and sessions hear of it only after later commits may have been made.
// So a materialized view is marked from when its refresh could commit, which the locks show. A refresh keeps other writers
// out from its start. Once it has its rows it takes a weaker lock as well, to write them or to build the indexes.
// journal/materialized-views.md has the assumptions and the cost.

func materializedIn(cat *catalog.Catalog) (views []catalog.TableID) {
	for _, t := range cat.Tables {
		if t.Materialized && followed(t) {
			views = append(views, t.ID)
		}
	}
	return views
}

// noteRefreshes takes a tick's rewritten relations, and reports whether it has marked any. No copy of one goes on until the next tick.
func (a *account) noteRefreshes(rewritten []uint32) bool {
	var unmarked []catalog.TableID
	a.refreshing = nil
	for _, id := range a.materialized {
		if !slices.Contains(rewritten, uint32(id)) {
			continue
		}
		a.refreshing = append(a.refreshing, id)
		if !slices.Contains(a.copying, id) {
			unmarked = append(unmarked, id)
		}
	}
	if len(unmarked) == 0 {
		return false
	}
	a.lastMark++
	a.voided, a.due = append(a.voided, unmarked...), true
	a.set(withMarks(a.catalog, a.lastMark, unmarked...))
	return true
}
