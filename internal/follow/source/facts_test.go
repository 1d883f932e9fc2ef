package source

import (
	"maps"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestAnotherVersionTextConcernsOnlyThoseWhoReadIt(t *testing.T) {
	t.Parallel()
	before := follow(t, pgtest.Start(t).URL(), notes).catalog()
	after := *before
	after.Facts = maps.Clone(before.Facts)
	after.Facts["version"] += ", built again"
	for sql, want := range map[string]bool{"SELECT version()": true, "SELECT current_database()": false, "SELECT id FROM notes": false} {
		view, reads := before.Recording()
		must(planner.Live(view, "postgres", sql))(t)
		if got := catalog.Differences(before, &after).Touches(reads); got != want {
			t.Errorf("%s is concerned: %v", sql, got)
		}
	}
}
