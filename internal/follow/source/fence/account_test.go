package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A node of 0.2.0 saves only the fields that it knows. No edit would give it the others after its upgrade.
func TestNoEditFollowsACatalogThatAnEarlierReleaseMayHaveSaved(t *testing.T) {
	t.Parallel()
	cat := &catalog.Catalog{Stamp: &catalog.Stamp{}}
	for id := range catalog.TableID(leastEditedTables) {
		cat.Tables = append(cat.Tables, &catalog.Table{ID: id + 1})
	}
	a := newAccount(cat, 1)
	for i, step := range []struct{ allReadEdits, edit bool }{{true, false}, {true, true}, {false, false}, {true, false}, {true, true}} {
		a = newAccount(a.logged, uint64(100*i+1))
		a.mayEdit, a.due = func() bool { return step.allReadEdits }, true
		if got := a.log(nil)[0].IsEdit(); got != step.edit {
			t.Errorf("catalog %d is an edit: %v", i, got)
		}
	}
}
