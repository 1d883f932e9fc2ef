package planner_test

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestASubscribersTextForExecuteIsBounded(t *testing.T) {
	cat := guarded(t, "hunter2").Catalog()
	live(t, cat, "SELECT shown(repeat('1,', 100) || 1)")
	_, err := planner.Live(cat, "authenticated", "SELECT shown(repeat('1,', 700000) || 1)")
	if err == nil || !strings.Contains(err.Error(), "the limit is 65536") {
		t.Errorf("got %v", err)
	}
}
