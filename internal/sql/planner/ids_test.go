package planner_test

import (
	"math"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// PostgreSQL gives out every OID in the end. A table that a plan does not list would never update it.
func TestATableWithTheLastIDIsWatched(t *testing.T) {
	cat := sample(t).Clone()
	cat.Tables[slices.IndexFunc(cat.Tables, func(table *catalog.Table) bool { return table.Name == "orgs" })].ID = math.MaxUint32
	if tables := live(t, cat, "SELECT name FROM orgs WHERE id = 1").Tables; !slices.Equal(tables, []catalog.TableID{math.MaxUint32}) {
		t.Errorf("the plan reads the tables %v", tables)
	}
}
