package planner_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// Planning cannot pause, so others wait for all that it computes.
func TestPlanningStopsComputingConstantsAtItsLimit(t *testing.T) {
	constants := make([]string, 1000)
	for i := range constants {
		constants[i] = fmt.Sprintf("repeat('%d', 5000000)", i)
	}
	cat := sqltest.Open(t).Catalog()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := planner.Live(cat, "authenticated", "SELECT "+strings.Join(constants, ", ")); err != nil {
		t.Fatal(err)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 4<<30 {
		t.Errorf("planning made %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
