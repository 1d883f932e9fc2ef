package planner_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// pruned answers from a catalog without all that planning did not look up.
type pruned struct {
	fanlight
	t *testing.T
}

func (db pruned) ask(u user, sql string, params []string) answer {
	view, reads := db.Catalog().Recording()
	want := outline(view, u.role, sql)
	rest := *db.Catalog()
	for field, items := range reflect.ValueOf(&rest).Elem().Fields() {
		if field.IsExported() && items.Kind() == reflect.Slice {
			prune(&rest, items, reads)
		}
	}
	if got := outline(&rest, u.role, sql); got != want {
		db.t.Errorf("%s depends on something that was not recorded: got %s, want %s", sql, got, want)
	}
	return db.askWith(&rest, u, sql, params)
}

// prune takes out of one of a catalog's lists each item whose removal touches none of the reads.
func prune(cat *catalog.Catalog, items reflect.Value, reads *catalog.Reads) {
	for i := range slices.Backward(make([]struct{}, items.Len())) {
		before, all := *cat, items.Slice(0, items.Len())
		items.Set(reflect.AppendSlice(all.Slice3(0, i, i), all.Slice(i+1, all.Len())))
		if catalog.Changes(&before, cat).Touches(reads) {
			items.Set(all)
		}
	}
}

func outline(cat *catalog.Catalog, role, sql string) string {
	q, err := planner.Live(cat, role, sql)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(q.Root.Fingerprint, q.Columns)
}

func TestAnswersDependOnlyOnWhatPlanningLookedUp(t *testing.T) {
	eachScript(t, func(t *testing.T, _ string) database { return pruned{fanlight{sqltest.Open(t)}, t} })
}

func TestAQueryUnderGrantsOnColumnsDependsOnOneOfThem(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE people (a int PRIMARY KEY, b int, secret text);
		CREATE ROLE guest; GRANT SELECT (a, b) ON people TO authenticated; GRANT SELECT (b) ON people TO guest`).Catalog()
	for query, want := range map[[2]string]string{
		{"authenticated", "SELECT b FROM people"}:        "a b",
		{"guest", "SELECT b FROM people"}:                "a b secret new", // Its ties go by all that it may read.
		{"authenticated", "SELECT count(*) FROM people"}: "a",
		{"anon", "SELECT count(*) FROM people"}:          "a b secret new",
	} {
		view, reads := cat.Recording()
		outline(view, query[0], query[1])
		got := slices.DeleteFunc([]string{"a", "b", "secret", "new"}, func(column string) bool {
			return !catalog.DoubtOfParts(map[string][]catalog.Part{"people": {{Schema: "public", Column: column}}}).Touches(reads)
		})
		if !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%s depends on %s, want %s", query, got, want)
		}
	}
}
