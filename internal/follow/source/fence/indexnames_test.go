package fence

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestAnIndexHidesAMaterializedView(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE TABLE early.t (n int); CREATE INDEX totals ON early.t (n)", "GRANT USAGE ON SCHEMA early TO PUBLIC",
		`CREATE FUNCTION reads_totals() RETURNS int STABLE LANGUAGE plpgsql SET search_path = early, public AS 'BEGIN RETURN (SELECT n FROM totals); END'`)
	for _, step := range []struct {
		sql    string
		hidden bool
	}{
		{"CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n", true},
		{"REFRESH MATERIALIZED VIEW totals", true},
		{"DROP INDEX early.totals", false},
		{"CREATE INDEX totals ON early.t (n)", true},
	} {
		r.exec(step.sql)
		r.settle()
		q, err := planner.Live(r.account.catalog, "authenticated", "SELECT reads_totals()")
		got := fmt.Sprint(err)
		if err == nil {
			got = plan.Explain(q)
		}
		if strings.Contains(got, "cannot open the index") != step.hidden {
			t.Errorf("after %s, the name gave %s", step.sql, got)
		}
	}
}
