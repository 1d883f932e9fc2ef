package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/planner"
)

// Each named window is completed once, so the work of planning grows as the chain does.
func TestChainOfNamedWindows(t *testing.T) {
	chain := func(n int) float64 {
		var sql strings.Builder
		sql.WriteString("SELECT rank() OVER w0 FROM tasks WINDOW w0 AS (ORDER BY id)")
		for i := range n {
			fmt.Fprintf(&sql, ",w%d AS(w%d)", i+1, i)
		}
		cat := sample(t)
		return testing.AllocsPerRun(1, func() {
			if _, err := planner.Live(cat, "authenticated", sql.String()); err != nil {
				t.Fatal(err)
			}
		})
	}
	if short, long := chain(200), chain(800); long > 5*short {
		t.Errorf("a chain of four times the length takes %.0f allocations, and the short one %.0f", long, short)
	}
}

func TestNestedRecursionsSpendThePlansSteps(t *testing.T) {
	sql := "SELECT 1 WHERE 1 IN (" + strings.Repeat("1,", 2000) + "1)"
	for i := range 60 {
		sql = fmt.Sprintf("WITH RECURSIVE r%d AS (SELECT 1 UNION SELECT 1 FROM r%[1]d WHERE EXISTS (%s)) SELECT 1", i, sql)
	}
	if _, err := planner.Live(sample(t), "authenticated", sql); err == nil || !strings.Contains(err.Error(), "too complex") {
		t.Errorf("got %v, want a refusal", err)
	}
}
