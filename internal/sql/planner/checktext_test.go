package planner_test

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// A node formats a query's checks when its rows go stale.
func TestChecksOfParametersHaveAText(t *testing.T) {
	cat := sqltest.Open(t, "CREATE DOMAIN positive AS int CHECK (VALUE > 0)").Catalog()
	for sql, want := range map[string]string{
		"SELECT 'a' LIKE $1::text || '%'": "early(",
		"SELECT $1::positive[]":           "each element(",
	} {
		var text strings.Builder
		for _, check := range live(t, cat, sql).Checks {
			text.WriteString(plan.Format(check, nil))
		}
		if !strings.Contains(text.String(), want) {
			t.Errorf("%s has the checks %q", sql, text.String())
		}
	}
}
