package setup_test

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestADescriptionTellsThatAnOwnersSetupCannotReadTheWordLists(t *testing.T) {
	t.Parallel()
	superuser, owner := pgtest.Start(t).NewOwnedDatabase(t)
	for _, step := range []struct {
		sql      string
		accepted map[string]bool
		refused  bool
	}{
		{"SELECT", nil, true},
		{"SELECT", map[string]bool{"word-lists": true}, false},
		{"CREATE ROLE neon_superuser", map[string]bool{}, false},
	} {
		pgtest.Exec(t, superuser, step.sql)
		_, err := setup.Install(t.Context(), owner, setup.Options{Accepted: step.accepted})
		testkit.Check(t, err)
		cat, err := setup.Describe(t.Context(), owner)
		testkit.Check(t, err)
		_, err = planner.Live(cat, "authenticated", "SELECT to_tsvector('english', 'boilers')")
		if step.refused != (err != nil) || step.refused && !strings.Contains(err.Error(), "fanlight setup --accept word-lists") {
			t.Errorf("with %v accepted after %s, got %v", step.accepted, step.sql, err)
		}
	}
}
