package planner_test

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

// PostgreSQL answers these only if the driver declares the types, which a subscription cannot.
func TestParametersThatNeedNoCast(t *testing.T) {
	db := fanlight{sqltest.Open(t, read(t, "testdata/schema.sql"))}
	for bare, cast := range map[string]string{
		"SELECT id FROM tasks WHERE ($1 IS NULL OR points = $1) AND id > $2": "SELECT id FROM tasks WHERE ($1::int IS NULL OR points = $1) AND id > $2",
		"SELECT $1 AS n, id FROM tasks WHERE points = $1 AND id > $2":        "SELECT $1::int AS n, id FROM tasks WHERE points = $1 AND id > $2",
		"SELECT id FROM tasks WHERE id > $2":                                 "SELECT id FROM tasks WHERE $1::text > '' AND id > $2",
	} {
		u, params := user{"authenticated", "{}"}, []string{"5", "2"}
		got, want := db.ask(u, bare, params), db.ask(u, cast, params)
		if len(got.rows) == 0 || !slices.Equal(got.rows, want.rows) || !slices.Equal(got.columns, want.columns) {
			t.Errorf("%s gives %v, want %v", bare, got, want)
		}
	}
}
