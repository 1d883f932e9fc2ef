package planner_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// run gives the visible rows of one of a query's plans.
func run(t *testing.T, db *sqltest.DB, q, way *plan.Query, user sqlgen.User, params []*string) (texts []string, err error) {
	pin := db.Store.PinHead()
	defer pin.Release()
	session, err := q.Subscriber(params, user.Role, user.Claims, value.Null)
	testkit.Check(t, err)
	args, err := q.Arguments(session)
	testkit.Check(t, err)
	rows, err := exec.Query(t.Context(), pin.Snapshot(), way, way.Widen(args), session)
	for _, row := range rows {
		text := ""
		for _, column := range way.Output {
			if v := row.Value(column); !v.IsNull() {
				text += v.String()
			}
			text += "|"
		}
		texts = append(texts, text)
	}
	return texts, err
}

// boastful is a copy of a catalog that calls each column unique.
func boastful(t *testing.T, cat *catalog.Catalog) *catalog.Catalog {
	text, err := json.Marshal(cat)
	testkit.Check(t, err)
	copied := &catalog.Catalog{}
	testkit.Check(t, json.Unmarshal(text, copied))
	for _, table := range copied.Tables {
		for column := range table.Columns {
			table.Indexes = append(table.Indexes, &catalog.Index{Name: fmt.Sprint(table.Name, column), Unique: true, Columns: []value.Order{{Column: column}}})
		}
	}
	return copied
}

func TestNoResultDependsOnAUniqueIndex(t *testing.T) {
	for seed := range uint64(3) {
		g := sqlgen.New(seed)
		db := sqltest.Open(t, g.Schema()...)
		honest := db.Catalog()
		lying := boastful(t, honest)
		for range 100 {
			user, asked := g.User(), g.Query()
			q, err := planner.Live(honest, user.Role, asked.SQL)
			if err != nil {
				continue
			}
			want, err := run(t, db, q, q, user, asked.Params)
			testkit.Check(t, err)
			q, err = planner.Live(lying, user.Role, asked.SQL)
			testkit.Check(t, err)
			slices.Sort(want)
			for i, way := range q.Plans() {
				got, err := run(t, db, q, way, user, asked.Params)
				if slices.Sort(got); err != nil || !slices.Equal(got, want) {
					t.Fatalf("seed %d, plan %d of %s\n got %q, %v\nwant %q", seed, i, asked.SQL, got, err, want)
				}
			}
		}
	}
}
